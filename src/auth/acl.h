// Directory ACLs. Pure functions.
#pragma once

#include <string>
#include <string_view>

#include "auth/identity.h"
#include "proto/common.pb.h"

namespace cellfs::auth {

// The bits have the same values as in AFS.
using Rights = uint32_t;
inline constexpr Rights kReadRight = 1;
inline constexpr Rights kWriteRight = 2;
inline constexpr Rights kInsertRight = 4;
inline constexpr Rights kLookupRight = 8;
inline constexpr Rights kDeleteRight = 16;
inline constexpr Rights kLockRight = 32;
inline constexpr Rights kAdministerRight = 64;
inline constexpr Rights kAllRights = 127;
// Not in AFS. It is the part of kLookupRight that leads to accessible subdirectories, so a caller's
// effective rights include at most one of the two.
inline constexpr Rights kTraverseRight = 128;
inline constexpr Rights kLookupOrTraverse = kLookupRight | kTraverseRight;
// Not in AFS, and never among a caller's rights. It makes an entry a share: see auth/shares.h.
inline constexpr Rights kShareRight = 256;

inline Rights drop_implied_rights(Rights rights) {
  return (rights & kLookupRight) != 0 ? rights & ~kTraverseRight : rights;
}

inline Rights add_implied_rights(Rights rights) {
  return (rights & kLookupRight) != 0 ? rights | kTraverseRight : rights;
}

// Whether only its owner may use the file's data, whatever the ACL says.
inline bool is_private_file(const pb::Attributes& file) {
  return file.type() == pb::FILE_TYPE_REGULAR && (file.mode() & 0066) == 0;
}

// The same for everything below a directory.
inline bool is_private_directory(const pb::Attributes& directory) {
  return directory.type() == pb::FILE_TYPE_DIRECTORY && (directory.mode() & 0077) == 0;
}

// Accepts letters of "rlidwkats", or read, write, all or none.
Result<Rights> parse_rights(std::string_view text);
std::string format_rights(Rights rights);

}  // namespace cellfs::auth
