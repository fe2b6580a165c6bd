#include "fileserver/maintenance/hourly_plan.h"

#include <fmt/chrono.h>

#include <ctime>

#include "base/snapshot_labels.h"
#include "location_client/copy_space.h"

namespace cellfs::fileserver {
namespace {

// In each interval. So a clock that jumps ahead does not delete a volume's whole day at once.
constexpr size_t kMaxExpiryCount = 2;

int64_t parse_label_time_ns(const std::string& label) {
  std::tm fields{};
  if (strptime(label.c_str() + kHourlyLabelPrefix.size(), "%Y-%m-%dT%H%M%SZ", &fields) == nullptr)
    return 0;
  return to_nanoseconds({.tv_sec = timegm(&fields)});
}

}  // namespace

int64_t get_interval_number(const HourlyPolicy& policy, VolumeId volume, int64_t time_ns) {
  // Fibonacci hashing spreads any arithmetic sequence of IDs evenly.
  const uint64_t fraction = std::to_underlying(volume) * 0x9e3779b97f4a7c15 >> 48;
  // Whole seconds, like the labels' times.
  const int64_t offset_s = static_cast<int64_t>(fraction) * (policy.interval / 1s) >> 16;
  return (time_ns / std::nano::den + offset_s) / (policy.interval / 1s);
}

std::string make_hourly_label(int64_t time_ns) {
  return fmt::format("{}{:%Y-%m-%dT%H%M%SZ}", kHourlyLabelPrefix,
                     fmt::gmtime(time_ns / std::nano::den));
}

std::vector<HourlySnapshot> list_hourly_snapshots(const pb::VolumeMetadata& metadata) {
  std::vector<HourlySnapshot> snapshots;
  for (const pb::Snapshot& snapshot : metadata.snapshots()) {
    for (const std::string& label : snapshot.labels()) {
      if (label.starts_with(kHourlyLabelPrefix))
        snapshots.push_back({label, parse_label_time_ns(label), snapshot.volume_version()});
    }
  }
  return snapshots;
}

HourlyPlan plan_hourly_snapshots(const HourlyPolicy& policy, const pb::VolumeMetadata& metadata,
                                 const volume::VolumeUsage& usage, int64_t time_ns) {
  const std::vector<HourlySnapshot> snapshots = list_hourly_snapshots(metadata);
  HourlyPlan plan;
  if (policy.retained_interval_count == 0) {
    for (const HourlySnapshot& snapshot : snapshots) plan.expired_labels.push_back(snapshot.label);
    return plan;
  }
  const auto get_age = [&](const HourlySnapshot& snapshot) {
    const VolumeId volume{metadata.volume().id()};
    return std::abs(get_interval_number(policy, volume, time_ns) -
                    get_interval_number(policy, volume, snapshot.time_ns));
  };
  plan.takes_snapshot = snapshots.empty() ? usage.file_count > 1
                                          : snapshots.back().volume_version != usage.version &&
                                                get_age(snapshots.back()) != 0;
  // A snapshot holds the files that were deleted before its successor, so their day starts there.
  for (size_t index = 1; index < snapshots.size(); ++index) {
    if (get_age(snapshots[index]) >= policy.retained_interval_count &&
        plan.expired_labels.size() < kMaxExpiryCount) {
      plan.expired_labels.push_back(snapshots[index - 1].label);
    }
  }
  return plan;
}

bool is_short_of_space(const volume::SpaceUsage& space) {
  // On a disk that other programs have filled, deleting more than `live_bytes` is impossible.
  return space.available_bytes < std::min(space.capacity_bytes / 10, space.live_bytes) ||
         client::is_out_of_space(space.capacity_bytes, space.available_bytes);
}

}  // namespace cellfs::fileserver
