// Reads a whole snapshot once, and keeps what the consistency rules need.
#pragma once

#include <boost/container/deque.hpp>
#include <boost/container/flat_map.hpp>
#include <map>

#include "proto/maintenance.pb.h"
#include "volume/keys.h"
#include "volume/volume.h"

namespace cellfs::volume {

struct ScannedInode {
  pb::FileType type = pb::FILE_TYPE_UNSPECIFIED;  // Unspecified: node 0 is missing.
  uint32_t link_count = 0;
  InodeId parent{};
  bool is_malformed = false;      // Its nodes contradict each other.
  bool has_hidden_pages = false;  // Only in the snapshot that starts a repair.
};

// A deque, because a vector needs three times its size while it grows.
using ScannedInodes =
    boost::container::flat_map<InodeId, ScannedInode, std::less<>,
                               boost::container::deque<std::pair<InodeId, ScannedInode>>>;

struct VolumeScan {
  void visit_entries(InodeId directory, const std::function<void(const Entry&)>& visit) const;

  SnapshotPin snapshot;
  ScannedInodes inodes;
  std::multimap<InodeId, std::string>
      directory_leaves;                       // Their entries stay encoded to save memory.
  std::optional<VolumeUsage> recorded_usage;  // Unknown while a stream is staged.
  uint64_t used_bytes = 0;
  uint64_t max_version = 0;
  bool has_lost_metadata = false;

  // Only with a scrub.
  std::vector<pb::DamagedRange> damaged_ranges;
  uint64_t scrubbed_bytes = 0;
};

// Blocks. Without a `snapshot`, it takes a temporary one.
Result<VolumeScan> scan_volume(const Volume& volume, bool scrubs_data, SnapshotPin snapshot = {});

// Blocks. Extends a scrub to the data that only older, labelled snapshots hold. Data whose loss was
// accepted does not count.
Result<> scrub_older_snapshots(const Volume& volume, VolumeScan& scan);

// Names inodes by one of their paths, or by number if they have none.
class PathIndex {
 public:
  explicit PathIndex(const VolumeScan& scan);
  std::string get_path(InodeId inode) const;

 private:
  std::map<InodeId, std::pair<InodeId, std::string>> links_;  // To a directory and a name.
};

}  // namespace cellfs::volume
