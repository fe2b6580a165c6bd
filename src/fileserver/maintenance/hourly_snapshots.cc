#include "fileserver/maintenance/hourly_snapshots.h"

#include "base/metrics.h"
#include "fileserver/maintenance/handlers.h"
#include "volume/reclaim/snapshot_collector.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kScanInterval = 500ms;
constexpr Duration kMaxCommitSpacing = 20ms;
constexpr size_t kMaxEvictionCount = 128;  // In progress on one partition.

// Null if no hourly snapshot retains anything.
const std::string* find_oldest_label(const volume::VolumeInfo& info) {
  for (const pb::Snapshot& snapshot : info.metadata->snapshots()) {
    if (snapshot.volume_version() == info.usage.version) break;
    for (const std::string& label : snapshot.labels()) {
      if (label.starts_with(kHourlyLabelPrefix)) return &label;
    }
  }
  return nullptr;
}

// Those of the volume's two copies, which retain the same data. 0: no standby.
std::array<uint64_t, 2> list_store_ids(const LocalVolume& local) {
  return {local.read_write.partition->get_store_id(),
          local.entry ? local.entry->standby().store_id() : 0};
}

}  // namespace

void HourlySnapshots::start() {
  spawn_task(run_schedule());
  spawn_task(monitor_space());
}

Task<> HourlySnapshots::run_schedule() {
  // After a start, the disks first serve the returning clients and standbys.
  co_await context_.loop.sleep_for(policy_.interval / 4);
  for (const auto& volumes = context_.volumes.get_volumes();;) {
    for (const auto& [id, local] : volumes) {
      if (!local.read_write || !start_due_commit(local)) continue;
      // Overdue volumes catch up at twice the steady rate, and never in a burst.
      const Duration spacing = policy_.interval / (2 * std::ssize(volumes));
      co_await context_.loop.sleep_for(std::min(spacing, kMaxCommitSpacing));
    }
    co_await context_.loop.sleep_for(kScanInterval);
  }
}

bool HourlySnapshots::start_due_commit(const LocalVolume& local) {
  const int64_t time_ns = get_wall_time_ns();
  const int64_t interval = get_interval_number(policy_, local.id, time_ns);
  VolumeState& state = states_[local.id];
  const StoredCopy copy =
      state.finished_interval == interval ? StoredCopy() : find_idle_copy(local);
  if (!copy) return false;
  const volume::VolumeInfo info = copy.volume->get_info();
  HourlyPlan plan = plan_hourly_snapshots(policy_, *info.metadata, info.usage, time_ns);
  for (const uint64_t store_id : list_store_ids(local)) {
    if (!plan.takes_snapshot || !short_stores_.contains(store_id)) continue;
    plan.takes_snapshot = false;
    reported_store_ids_.insert(store_id);
  }
  if (plan.is_empty()) state.finished_interval = interval;
  // Users' mutations would wait while a snapshot finishes the erasure of a large file.
  if (plan.is_empty() || (plan.takes_snapshot && !info.metadata->erasing_inodes().empty()))
    return false;
  spawn_task(commit_plan(local.id, plan, time_ns), [this, &state, plan, interval](bool is_done) {
    if (!is_done) return;
    state.finished_interval = interval;
    taken_count_ += plan.takes_snapshot ? 1 : 0;
    expired_count_ += plan.expired_labels.size();
  });
  return true;
}

Task<> HourlySnapshots::monitor_space() {
  while (true) {
    short_stores_.clear();
    for (const auto& [server, stores] : context_.short_standby_stores)
      short_stores_.insert(stores.begin(), stores.end());
    for (const ServedPartition* partition : context_.volumes.get_partitions()) {
      if (partition->check_usable() &&
          is_short_of_space(partition->get_storage().get_space_usage()))
        short_stores_[partition->get_store_id()] = partition->is_nearly_full();
    }
    std::erase_if(reported_store_ids_, [this](uint64_t id) { return !short_stores_.contains(id); });
    for (const auto& [store_id, is_nearly_full] : short_stores_)
      evict_snapshots(store_id, is_nearly_full);
    co_await context_.loop.sleep_for(kScanInterval);
  }
}

// Deletes the oldest ones and waits for what they free, or all if writes are about to fail.
void HourlySnapshots::evict_snapshots(uint64_t store_id, bool is_urgent) {
  std::vector<std::pair<std::string, const LocalVolume*>> oldest_labels;
  size_t pending_count = 0;
  for (const auto& [id, local] : context_.volumes.get_volumes()) {
    if (!local.read_write || std::ranges::count(list_store_ids(local), store_id) == 0) continue;
    const volume::VolumeInfo info = local.read_write.volume->get_info();
    if (!is_urgent && volume::may_have_unreferenced_snapshots(*info.metadata)) {
      ++pending_count;
    } else if (const std::string* label = find_oldest_label(info)) {
      oldest_labels.emplace_back(*label, &local);
    }
  }
  std::ranges::sort(oldest_labels);
  for (const auto& [oldest_label, local] : oldest_labels) {
    if (pending_count >= kMaxEvictionCount) return;
    const StoredCopy copy = find_idle_copy(*local);
    if (!copy) continue;
    const volume::VolumeInfo info = copy.volume->get_info();
    HourlyPlan plan;
    for (const HourlySnapshot& snapshot : list_hourly_snapshots(*info.metadata)) {
      if (is_urgent ? snapshot.volume_version != info.usage.version
                    : snapshot.label == oldest_label)
        plan.expired_labels.push_back(snapshot.label);
    }
    ++pending_count;
    reported_store_ids_.insert(store_id);
    spawn_task(commit_plan(local->id, plan, 0), [this, plan](bool is_done) {
      if (is_done) evicted_count_ += plan.expired_labels.size();
    });
  }
}

StoredCopy HourlySnapshots::find_idle_copy(const LocalVolume& local) {
  if (states_[local.id].is_committing || context_.claims.is_claimed(local.id)) return {};
  StoredCopy copy = context_.volumes.get_online_copy(local).value_or(StoredCopy());
  if (!copy || copy.get_metadata()->has_staging() || copy.partition->is_stalled()) return {};
  return copy;
}

// A later scan repeats a commit that has failed.
Task<bool> HourlySnapshots::commit_plan(VolumeId volume, HourlyPlan plan, int64_t time_ns) {
  VolumeState& state = states_[volume];
  state.is_committing = true;
  const Result<> committed = co_await commit_under_claim(
      context_, {volume, context_.self.name, "hourly snapshot"},
      [&](volume::Transaction& transaction) -> Result<> {
        for (const std::string& label : plan.expired_labels) transaction.remove_label(label);
        if (!plan.takes_snapshot) return {};
        // After the clock has stepped back, an interval starts at the same second again.
        while (volume::find_snapshot(transaction.get_metadata(), make_hourly_label(time_ns)))
          time_ns += std::nano::den;
        TRY_ASSIGN(const volume::SnapshotPin pin, transaction.create_snapshot());
        return transaction.set_label(make_hourly_label(time_ns), SnapshotId{pin->id()});
      });
  state.is_committing = false;
  co_return committed.has_value();
}

void HourlySnapshots::collect_status(pb::ServerStatus& status) const {
  for (const auto& [event, count] : {std::pair("taken", taken_count_),
                                     {"expired", expired_count_},
                                     {"evicted", evicted_count_}}) {
    add_metric(status, "cellfs_hourly_snapshots_total", count, {{"event", event}});
  }
  for (const uint64_t store_id : reported_store_ids_) {
    add_problem(status, fmt::format("store {:016x} is too full to keep hourly snapshots", store_id),
                "Free a tenth of its disk, for example with `cellfs balance`.");
  }
}

}  // namespace cellfs::fileserver
