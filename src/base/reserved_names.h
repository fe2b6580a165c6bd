// Names that a mount provides without listing them, so that tools which copy or remove a tree skip
// them. A stored entry of the same name takes precedence.
#pragma once

#include <string_view>

namespace cellfs {

inline constexpr std::string_view kSnapshotListName = "OldFiles";
inline constexpr std::string_view kReadWriteRootName = ".rw";
inline constexpr std::string_view kPlatformLinkName = "@sys";

inline bool is_reserved_name(std::string_view name, bool is_in_volume_root) {
  return name == kPlatformLinkName ||
         (is_in_volume_root && (name == kSnapshotListName || name == kReadWriteRootName));
}

}  // namespace cellfs
