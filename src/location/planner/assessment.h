// Which volumes deviate from the protection policy. No I/O.
#pragma once

#include <vector>

#include "location/database/database.h"
#include "location/planner/cell_view.h"

namespace cellfs::location {

struct Assessment {
  bool operator==(const Assessment&) const = default;

  bool lacks_standby = false;
  bool is_out_of_sync = false;
  bool is_in_one_zone = false;
  bool has_slow_primary = false;  // And a standby to hand the volume to.
  bool has_slow_standby = false;
  bool has_draining_standby = false;
  bool has_full_standby = false;
  bool has_stopping_primary = false;
  bool is_away_from_home = false;  // The home server has the standby, and can take the volume.
  bool lacks_copy_at_home = false;
  bool has_silent_replica = false;
  bool has_replica_replacement = false;
  bool has_next_standby = false;
  bool has_handover = false;
};

Assessment assess_volume(const CellView& cell, const pb::VolumeEntry& entry);

// Has what a round needs to count or skip the volume, because reading every deviating entry takes
// 200 ms after the loss of a zone with 300,000 volumes.
struct AssessedVolume {
  AssessedVolume(const CellView& cell, const pb::VolumeEntry& entry, Assessment assessment);
  bool operator==(const AssessedVolume&) const = default;

  uint64_t id;
  // These are values of ServerView::index.
  uint16_t primary_index;
  uint16_t standby_index;
  uint16_t next_standby_index;
  uint16_t home_index;
  uint16_t silent_former_index;  // Of a former standby that was_silent and still has its disk.
  Assessment assessment;
  bool has_job;
  bool has_obstructing_job;   // A release or move that a failover would fail.
  bool has_settled_location;  // No job other than a release decides where its copies go.
  bool has_working_primary;   // Only that can replace a copy that a step gives up.
  bool can_hand_over;
  bool was_ever_in_sync;  // The standby then catches up by difference.
};

// Assesses only the entries that have changed, unless a server's condition has.
class DeviationIndex {
 public:
  // In order of ID.
  const std::vector<AssessedVolume>& list_deviations(const Database& database,
                                                     const CellView& cell);

 private:
  std::vector<AssessedVolume> volumes_;
  uint64_t fingerprint_ = 0;
  uint64_t cell_incarnation_ = 0;
  uint64_t generation_ = 0;
};

void add_to_sample(const Database& database, const AssessedVolume& volume,
                   pb::VolumeSample& sample);
pb::ProtectionStatus summarize_protection(const Database& database,
                                          const std::vector<AssessedVolume>& volumes);

}  // namespace cellfs::location
