// Decides which hourly snapshots a volume gets and loses. Pure functions. See
// journal/hourly-snapshots.md.
#pragma once

#include <string>
#include <vector>

#include "base/clock.h"
#include "volume/partition.h"

namespace cellfs::fileserver {

struct HourlyPolicy {
  Duration interval{};
  int64_t retained_interval_count = 0;  // 0: the volume has no hourly snapshots.
};

struct HourlySnapshot {
  std::string label;
  int64_t time_ns = 0;  // From the label, because it may be later than the snapshot that it is on.
  uint64_t volume_version = 0;
};

struct HourlyPlan {
  bool takes_snapshot = false;
  std::vector<std::string> expired_labels;

  bool is_empty() const { return !takes_snapshot && expired_labels.empty(); }
};

// Each volume's intervals start at a time that depends only on its ID, so every server agrees on
// it.
int64_t get_interval_number(const HourlyPolicy& policy, VolumeId volume, int64_t time_ns);

std::string make_hourly_label(int64_t time_ns);
std::vector<HourlySnapshot> list_hourly_snapshots(
    const pb::VolumeMetadata& metadata);  // Oldest first.

// For the start of an interval.
HourlyPlan plan_hourly_snapshots(const HourlyPolicy& policy, const pb::VolumeMetadata& metadata,
                                 const volume::VolumeUsage& usage, int64_t time_ns);

// Whether the partition takes no optional snapshots, and gives up its hourly ones.
bool is_short_of_space(const volume::SpaceUsage& space);

}  // namespace cellfs::fileserver
