// Reads a whole snapshot once, and keeps what the consistency rules need.
#pragma once

#include <map>

#include "proto/maintenance.pb.h"
#include "volume/keys.h"
#include "volume/volume.h"

namespace cellfs::volume {

struct SurveyedInode {
  pb::FileType type = pb::FILE_TYPE_UNSPECIFIED;  // Unspecified: node 0 is missing.
  uint32_t link_count = 0;
  InodeId parent{};
  std::vector<Entry> entries;  // Of a directory.
  bool is_malformed = false;   // Its nodes contradict each other.
};

struct Survey {
  SnapshotPin snapshot;
  std::map<InodeId, SurveyedInode> inodes;
  std::optional<VolumeUsage> recorded_usage;  // Unknown while a stream is staged.
  uint64_t used_bytes = 0;
  uint64_t max_version = 0;
  bool has_lost_metadata = false;

  // Only with a scrub.
  std::vector<pb::DamagedRange> damaged_ranges;
  uint64_t scrubbed_bytes = 0;
};

// Blocks. Takes a temporary snapshot.
Result<Survey> survey_volume(const Volume& volume, bool scrubs_data,
                             const std::function<void()>& yield = {});

// Names inodes by one of their paths, or by number if they have none.
class PathIndex {
 public:
  explicit PathIndex(const Survey& survey);
  std::string get_path(InodeId inode) const;

 private:
  std::map<InodeId, std::pair<InodeId, std::string_view>> links_;  // To a directory and a name.
};

}  // namespace cellfs::volume
