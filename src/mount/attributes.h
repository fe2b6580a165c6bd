// Conversions between the cell's attributes and the kernel's. No I/O.
#pragma once

#include <sys/stat.h>

#include "client/types.h"

namespace cellfs::mount {

// Shows the mount's cell user as the local user, because git and ssh compare owners with getuid().
// The two IDs are swapped, so the map is its own inverse.
struct OwnerMap {
  uint32_t map_owner(uint32_t id) const {
    if (id == cell_user) return local_user;
    return id == local_user ? cell_user : id;
  }

  uint32_t cell_user = 0;
  uid_t local_user = 0;
  // Samba applies the mode bits itself, and would deny what an ACL allows on others' files.
  bool shows_only_local_user = false;
};

mode_t to_type_bits(pb::FileType type);
pb::FileType to_file_type(mode_t mode);

struct stat make_stat(const pb::Attributes& attributes, uint64_t inode_number,
                      const OwnerMap& owners);

// The subset of R_OK, W_OK and X_OK that the rights allow, and the owner's mode bits too unless
// `ignores_mode`. Both access and open use it, so they agree.
int get_permitted_access(const client::Status& status, bool ignores_mode);

}  // namespace cellfs::mount
