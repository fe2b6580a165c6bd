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
  bool is_away_from_home = false;
  bool has_silent_replica = false;
  bool has_replica_replacement = false;
  bool has_step_in_progress = false;  // A next standby or a handover.
};

Assessment assess_volume(const CellView& cell, const pb::VolumeEntry& entry);

struct AssessedVolume {
  const pb::VolumeEntry* entry = nullptr;
  Assessment assessment;
};

// Finds the deviating volumes without a scan of the database, unless a server's condition changes.
class DeviationIndex {
 public:
  // In order of ID. The entries are valid until the database changes.
  std::vector<AssessedVolume> list_deviations(const Database& database, const CellView& cell);

 private:
  std::vector<uint64_t> ids_;
  uint64_t fingerprint_ = 0;
  uint64_t cell_incarnation_ = 0;
  uint64_t generation_ = 0;
};

pb::ProtectionStatus summarize_protection(const CellView& cell,
                                          const std::vector<AssessedVolume>& volumes);

}  // namespace cellfs::location
