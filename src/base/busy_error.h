#pragma once

#include "base/clock.h"
#include "base/result.h"

namespace cellfs {

// The detail of the kBusy for a mutation that has waited for another client's exclusive lease.
inline constexpr std::string_view kParkedCallDetail = "parked call";

// A refusal under load. The caller may repeat the call after `retry_delay`.
[[nodiscard]] inline std::unexpected<Error> make_busy_error(std::chrono::milliseconds retry_delay,
                                                            std::string message) {
  return std::unexpected(
      Error{.code = ErrorCode::kBusy, .message = std::move(message), .retry_delay = retry_delay});
}

}  // namespace cellfs
