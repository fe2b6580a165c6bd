// Takes from a volume's earlier contents the access that the volume has revoked since. An inode is
// limited by what it has become, and by whatever has its path now. See journal/kept-revocations.md.
#pragma once

#include <map>

#include "auth/acl_operations.h"
#include "fileserver/calls/access_history.h"
#include "fileserver/calls/service_state.h"
#include "proto/stream.pb.h"

namespace cellfs::fileserver {

// Blocks. An inode whose later state is forgotten or unreadable is closed to all but its owner.
class RevocationFilter {
 public:
  // `origin` describes the earlier contents. Only a loss of the rights in `mask` counts.
  RevocationFilter(volume::VolumePtr volume, const pb::StreamHeader& origin,
                   auth::Rights mask = auth::kEveryRight);

  // Whether the contents are this volume's, or those of one whose name it has taken.
  bool is_related() const { return is_same_volume_ || has_same_name_; }
  PrincipalId get_volume_owner() const { return copy_.owner; }
  // Call it after restrict_inode for `directory`, and before that for `child`.
  void add_entry(InodeId directory, std::string_view name, InodeId child);
  // Returns whether it changed `inode`. A deleted inode that precedes its parent keeps less access.
  bool restrict_inode(pb::StreamInode& inode);

 private:
  // What is known of an inode's present or last state.
  struct LaterState {
    pb::Attributes attributes;
    std::optional<pb::Acl> acl;
  };

  struct Directory {
    pb::Acl former_acl;
    pb::Acl last_acl;
    // These two include the shares that reach the directory.
    auth::AclEntries last_access;
    auth::AclEntries restricted_access;
    // The directories that it has become, or that have its path.
    boost::container::small_vector<InodeId, 2> successors;
    InodeId location = kRootInode;  // A successor, or else the nearest ancestor's.
  };

  volume::InodePtr find_inode(InodeId id, pb::FileType type);
  std::optional<LaterState> find_last_state(const pb::Attributes& former);
  auth::AclEntries find_current_access(InodeId directory);
  const Directory& get_directory(InodeId id);
  pb::Acl find_last_acl(const LaterState& state, const Directory& former_parent);
  std::vector<pb::Acl> list_barriers(const pb::Attributes& last, const Directory& former_parent);
  bool restrict_directory(pb::StreamInode& inode, const std::optional<LaterState>& last,
                          const volume::InodePtr& replacement);
  std::vector<pb::Acl> list_narrower_acls(const pb::Attributes& former, const pb::Attributes& last);

  const ServedCopy copy_;
  ReaderSource source_;
  SnapshotId snapshot_{};  // The access history before it is irrelevant.
  const auth::Rights mask_;
  bool is_same_volume_;
  bool has_same_name_;
  bool is_same_incarnation_;  // Otherwise a restore may have reused inode numbers.
  std::map<InodeId, Directory> directories_;
  std::map<InodeId, InodeId> replacements_;  // The inodes that have the paths of earlier ones.
};

}  // namespace cellfs::fileserver
