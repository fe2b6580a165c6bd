// Parsing of requests from untrusted callers. Thread-safe.
#pragma once

#include <google/protobuf/message.h>

#include "auth/identity.h"

namespace cellfs::rpc {

// An empty submessage takes 2 bytes in a frame and an allocation in memory, so the frame size alone
// does not bound the cost of parsing.
inline constexpr size_t kMaxRequestFieldCount = 65'536;

// Whether the caller has a role that needs large batches.
bool is_privileged(const auth::Identity& caller);

// kTooLarge if an unprivileged caller's `payload` has over kMaxRequestFieldCount fields, at any
// depth.
Result<> parse_request(const auth::Identity& caller, std::string_view payload,
                       google::protobuf::Message& request);

}  // namespace cellfs::rpc
