// The calls of the echo benchmark. The method selects a fixed reply.
#pragma once

#include <array>

#include "support/echo_service.h"

namespace cellfs::echo {

enum MethodId : uint32_t { kSmallReplyMethod, kPageReplyMethod, kBulkReplyMethod, kMethodCount };

inline constexpr char kServerName[] = "echo";

inline const rpc::Payload& get_reply(uint32_t method_id) {
  static const std::array replies{rpc::make_payload(std::string(150, 's')),
                                  rpc::make_payload(std::string(4 * kKiB, 'p')),
                                  rpc::make_payload(std::string(kMiB, 'b'))};
  return replies.at(method_id);
}

}  // namespace cellfs::echo
