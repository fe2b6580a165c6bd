// Chooses the servers for the new copies of one round, and counts what it has given to each.
#pragma once

#include <vector>

#include "location/planner/attempt_history.h"
#include "location/planner/cell_view.h"

namespace cellfs::location {

struct CopyRequirements {
  uint64_t byte_count = 0;  // 0 if unknown. The receiver checks the space again.
  // The volume has a current copy meanwhile, so the new one waits for a stable server that has
  // never failed it.
  bool is_elective = false;
  uint64_t max_used_percent = 100;  // Of the target's disk, beside client::has_space_for_copy.
  bool needs_other_zone = false;
  bool needs_home = false;
};

class TargetChooser {
 public:
  TargetChooser(const CellView& cell, const AttemptHistory& history);

  // Counts a copy that `server` is receiving or will receive.
  void add_incoming_copy(const ServerView& server, uint64_t byte_count);

  // These count the copy. Null if no server can take it.
  const ServerView* choose_standby_server(const pb::VolumeEntry& entry,
                                          const CopyRequirements& requirements);
  const ServerView* choose_replica_server(const pb::VolumeEntry& entry);

 private:
  struct Target {
    uint64_t name_hash = 0;
    size_t zone_index = 0;
    bool accepts_copies = false;
    bool is_nearly_full = false;
    uint64_t capacity_bytes = 0;  // Of its partitions that are not slow.
    uint64_t used_bytes = 0;
    uint64_t incoming_bytes = 0;
    size_t incoming_count = 0;
  };

  bool has_space(const ServerView& server, const CopyRequirements& requirements) const;
  // Among the servers for which `get_rank` has a value, one of the lowest rank.
  const ServerView* choose_server(uint64_t volume_id, const CopyRequirements& requirements,
                                  auto get_rank);

  const CellView& cell_;
  const AttemptHistory& history_;
  std::vector<Target> targets_;  // By ServerView::index.
};

}  // namespace cellfs::location
