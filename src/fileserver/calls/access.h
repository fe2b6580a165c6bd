// The access rules of docs/user/access.md.
#pragma once

#include "base/limits.h"
#include "volume/acl_path.h"

namespace cellfs::fileserver {

// The most of the quota's remainder that a writer learns without may_inspect_volume. It is twice
// what a mount buffers.
inline constexpr uint64_t kMaxRevealedAvailableBytes = 256 * kMiB;

// One state of a volume: a reader or a transaction.
class InodeSource {
 public:
  virtual ~InodeSource() = default;
  virtual Result<volume::InodePtr> get_inode(InodeId inode) = 0;
  virtual Result<volume::AclPath> get_acl_path(InodeId directory) = 0;
  virtual Result<std::string> get_record(volume::RecordTable table, uint64_t id) = 0;
  virtual PrincipalId get_volume_owner() = 0;
  virtual SnapshotId get_snapshot() { return volume::kLiveView; }
  virtual bool has_access_history() { return true; }
};

// Evaluates one caller's rights during one call. Errors of the source are passed on.
class AccessChecker {
 public:
  // If `source` is a snapshot, `live` checks the same caller in the live volume.
  AccessChecker(const auth::Identity& identity, InodeSource& source, AccessChecker* live = nullptr)
      : identity_(identity), source_(source), live_(live), reads_snapshot_(live != nullptr) {
    if (live != nullptr) live->reads_snapshot_ = true;
  }

  Result<auth::Rights> get_rights(const volume::Inode& inode);
  // Returns the caller's rights, or kAccessDenied unless they include one of `alternatives`.
  Result<auth::Rights> require_rights(const volume::Inode& inode, auth::Rights alternatives);
  // Returns the caller's rights, or kAccessDenied unless the caller may see the attributes.
  Result<auth::Rights> require_visibility(const volume::Inode& inode);
  Result<> require_volume_access();
  Result<> require_volume_owner();
  // Whether the caller may learn what concerns the whole volume: its quota, totals and activity.
  // Passing through the root, on the way to a share, does not suffice.
  Result<bool> may_inspect_volume();
  // Whether the caller may write `inode`, or add or remove its names. False if it does not exist.
  Result<bool> may_change(InodeId inode);
  // The last inode on which get_rights has found such a right, or 0.
  InodeId get_writable_inode() const { return writable_inode_; }
  // Replaces `error` for a caller without any access, to whom it would reveal which inodes exist,
  // and keeps the quota from one who may not inspect the volume.
  Error redact_error(Error error);

  // Checks that the caller may give `inode` a name in `directory`, which may widen access to it.
  Result<> require_transfer(const volume::Inode& inode, const volume::Inode& directory);
  // Whether everyone who can pass through `directory` can certainly also pass through `other`.
  Result<bool> is_traversal_subset(InodeId directory, InodeId other);
  // Whether a tree certainly gives nobody more access below `directory` than below `other`.
  Result<bool> is_subtree_access_subset(InodeId directory, InodeId other);
  // Whether the caller is the inode's owner, or in the group that is. The volume's owner also owns
  // its root.
  bool is_owner(const pb::Attributes& attributes);
  bool is_volume_owner();
  // Call it between the mutations of one transaction.
  void forget_rights() { memoized_directory_ = {}; }

 private:
  auth::Rights evaluate_directory(const volume::DirectoryAccess& directory);
  auth::Rights evaluate_path(const volume::AclPath& path);
  Result<auth::Rights> get_rights_without_directory(const volume::Inode& orphan);
  Result<auth::Rights> get_directory_rights(InodeId directory);
  Result<auth::Rights> get_own_view_rights(const volume::Inode& inode);
  Result<auth::Rights> get_live_rights(const volume::Inode& inode);
  Result<auth::Rights> get_deleted_inode_rights(InodeId inode);
  Result<volume::InodePtr> find_deleted_inode(InodeId inode);
  auth::Rights derive_file_rights(const volume::Inode& file, auth::Rights directory_rights) const;

  const auth::Identity& identity_;
  InodeSource& source_;
  AccessChecker* live_;
  bool reads_snapshot_;
  InodeId writable_inode_{};
  // The last result of get_directory_rights, which serves all entries of a listing.
  InodeId memoized_directory_{};
  auth::Rights memoized_rights_ = 0;
  auth::AclEntries memoized_shares_;  // What that directory passes to its subdirectories.
};

// Whether a file certainly gives nobody more access in `directory` than in `other`.
Result<bool> is_file_access_subset(InodeSource& source, InodeId directory, InodeId other);
bool is_file_access_subset(volume::AclPath path, const volume::AclPath& other_path);

using volume::get_inode_id;
using volume::is_directory;

inline InodeId get_parent(const volume::Inode& inode) {
  return InodeId{inode.attributes().parent()};
}

}  // namespace cellfs::fileserver
