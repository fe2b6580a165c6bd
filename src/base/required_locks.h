// What clients and servers agree on for MutationHeader.required_lock_tokens.
#pragma once

#include <cstddef>
#include <string_view>

namespace cellfs {

inline constexpr size_t kMaxRequiredLockCount = 256;
// The detail of the kConflict for a token that has ended.
inline constexpr std::string_view kRequiredLockDetail = "required lock";

}  // namespace cellfs
