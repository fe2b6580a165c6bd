// The ACLs that govern access to the contents of a directory.
#pragma once

#include "auth/acl_entry.h"
#include "base/prefetch.h"
#include "volume/types.h"

namespace cellfs::volume {

class NodeSource;

// Bounds the walk from a directory to the root. No path within PATH_MAX is deeper.
inline constexpr size_t kMaxDirectoryDepth = 2048;

// An extended attribute of an inode that its owner put in a drop box.
inline constexpr std::string_view kSubmissionAttribute = "cellfs.submission";

bool is_submission(const pb::Node& inode);

// What of a directory decides access to its contents.
struct DirectoryAccess {
  auth::AclEntries acl;
  // The remaining fields are set only for a private directory.
  PrincipalId owner{};
  bool is_private = false;
  bool is_root = false;
  bool is_submission = false;

  bool operator==(const DirectoryAccess&) const = default;
};

DirectoryAccess get_directory_access(const pb::Node& directory);

// A directory and then its ancestors, without those that equal the preceding one. Each ACL includes
// the shares that reach it.
using AclPath = boost::container::small_vector<DirectoryAccess, 1>;

Result<AclPath> load_acl_path(NodeSource& source, InodeId directory);
// For a path that the caller has assembled.
void propagate_shares(AclPath& path);

// Whether replacing the node `before` by `after` can change a path. Either may be null.
bool changes_acl_paths(const pb::Node* before, const pb::Node* after);

// One thread's most recently used paths. A hit saves a walk that nearly every call needs.
class AclPathCache {
 public:
  struct Key {
    // Read before the path. Unique within the process, and changes whenever a path of the volume
    // may have changed.
    uint64_t stamp = 0;
    SnapshotId snapshot{};
    InodeId directory{};

    bool operator==(const Key&) const = default;
  };

  void prefetch_path(const Key& key) { prefetch_object(&get_slot(key)); }
  // Loads the path from `source` after a miss.
  Result<AclPath> get_path(const Key& key, NodeSource& source);

 private:
  static constexpr size_t kSlotCount = 32'768;

  struct alignas(64) Slot {
    Key key;
    AclPath path;
  };

  Slot& get_slot(const Key& key);

  std::vector<Slot> slots_{kSlotCount};
};

}  // namespace cellfs::volume
