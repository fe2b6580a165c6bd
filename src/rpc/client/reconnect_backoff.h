#pragma once

#include "rpc/client/pending_call.h"

namespace cellfs::rpc {

// When a Channel may try to connect again. No I/O or clock, and not thread-safe.
class ReconnectBackoff {
 public:
  // During the backoff, it fails with the last attempt's error and a retry delay.
  Result<> check_attempt(TimePoint now) const {
    if (now >= retry_time_) return {};
    Error error = error_;
    error.retry_delay =
        std::chrono::ceil<std::chrono::milliseconds>(std::min(retry_time_ - now, kMaxDelay));
    return std::unexpected(error);
  }

  // Sets the retry delay of `error`.
  void record_failure(Error& error, TimePoint now) {
    delay_ = error.code == ErrorCode::kBusy ? std::clamp(delay_, kMinBusyDelay, kMaxBusyDelay)
                                            : std::min(delay_, kMaxDelay);
    if (error.code == ErrorCode::kUnavailable) delay_ = std::min(delay_, kMaxUnavailableDelay);
    error.retry_delay = add_jitter(delay_);
    retry_time_ = now + error.retry_delay;
    delay_ *= 2;
    error_ = error;
  }
  void record_success() { delay_ = kMinDelay; }
  void allow_attempt() { retry_time_ = {}; }
  void forbid_attempts(Error error) {
    retry_time_ = TimePoint::max();
    error_ = std::move(error);
  }

 private:
  static constexpr Duration kMinDelay = 20ms;
  static constexpr Duration kMaxDelay = 1s;
  // Such an attempt costs no handshake, and the delay adds to every restart.
  static constexpr Duration kMaxUnavailableDelay = 400ms;
  // After the server has refused the connection.
  static constexpr Duration kMinBusyDelay = 500ms;
  static constexpr Duration kMaxBusyDelay = 8s;

  Duration delay_ = kMinDelay;
  TimePoint retry_time_;
  Error error_;
};

}  // namespace cellfs::rpc
