// A mount point that a restore drops would disconnect its volume at the next release.
#pragma once

#include "client/path.h"
#include "maintenance/release_copies.h"
#include "proto/stream.pb.h"
#include "tree_copy/tree_builder.h"

namespace cellfs::maintenance {

// The position of a dump in the history of `volume_id`. That of another volume precedes all others.
VolumePosition get_position(const pb::StreamHeader& dump, uint64_t volume_id);

// A mount point of the release, or a directory with one below it.
struct ReleasedNode {
  client::TreeEntry entry;
  std::vector<ReleasedNode> children;
};

// The mount points of a volume's release, with the directories that lead there. There are none
// unless the release may be newer than the restored contents. Each `entry` is the volume's.
class ReleasedMountPoints {
 public:
  // If `top` has a name, only that directory is restored.
  ReleasedMountPoints(Tool& tool, VolumePosition restored, client::EntryAddress top = {})
      : tool_(tool), restored_(restored), top_(std::move(top)) {}

  // The other methods call it too. It reads each release once.
  Task<Result<>> read_release(const pb::VolumeEntry& entry);
  bool is_empty() const { return root_.children.empty(); }
  // Takes from the directories the access that the volume has revoked since the release. The volume
  // must still have the contents that the restore replaces.
  Task<Result<>> apply_revocations(const pb::VolumeEntry& entry);
  // Call it after the restore. A failure is kOutcomeUnknown, meaning partly done.
  // With a `staging_name`, it adds them to that sibling of `top` instead.
  Task<Result<>> add_to_volume(const pb::VolumeEntry& entry, std::string staging_name = "");

 private:
  Task<Result<uint64_t>> merge_release(const pb::VolumeEntry& entry, std::string staging_name);

  Tool& tool_;
  const VolumePosition restored_;
  const client::EntryAddress top_;
  uint64_t release_ = 0;  // That of root_.
  ReleasedNode root_;     // The root directory, or top_.
};

// Permits releases of a volume that has kUnfinishedRestoreLabel. A failure is kOutcomeUnknown.
Task<Result<>> remove_unfinished_label(Tool& tool, const pb::VolumeEntry& entry);

}  // namespace cellfs::maintenance
