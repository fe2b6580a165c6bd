#include "volume/reclaim/reclaimer.h"

#include "base/log.h"
#include "base/periodic_thread.h"
#include "base/thread_priority.h"
#include "volume/reclaim/segment_cleaner.h"
#include "volume/reclaim/snapshot_collector.h"
#include "volume/staging.h"

namespace cellfs::volume {
namespace {

constexpr Duration kPassInterval = 500ms;
constexpr Duration kMaxCleaningTime = 2s;  // Per pass, so that snapshots are still deleted.
constexpr Duration kRequestLifetime = 1h;
constexpr Duration kRequestExpiryInterval = 1min;

// Above this rate of users' mutations, each step is followed by a pause of a multiple of its time.
constexpr double kBusyRequestsPerSecond = 1000;
constexpr int kPauseFactor = 4;

constexpr size_t kPurgeBatchSize = 512;
constexpr size_t kVolumesPerStep = 128;
constexpr uint64_t kMinGarbageBytes = 2 * kMiB;

Result<> erase_table(const VolumeState& volume, VolumeTable table,
                     const std::function<Result<>()>& pause) {
  store::KeyRange range = make_volume_range(volume.get_id(), table);
  while (!range.is_empty()) {
    TRY_ASSIGN(const auto entries, volume.get_store().get_index().scan(range, kPurgeBatchSize));
    if (entries.empty()) continue;
    store::Batch batch;
    for (const store::KeyValue& entry : entries) {
      batch.erase(entry.key);
      if (table != VolumeTable::kNodes) continue;
      TRY_ASSIGN(const NodePtr node, parse_node(entry.value));
      for (const store::BlobPointer& blob : get_owned_blobs(node.get())) batch.release_blob(blob);
    }
    TRY(volume.get_store().commit_and_wait(std::move(batch)));
    TRY(pause());
  }
  return {};
}

// Discards a stream that was unsealed when the partition was opened.
Result<> discard_abandoned_stream(const Volume& volume) {
  const auto metadata = volume.get_info().metadata;
  if (!metadata->has_staging() || metadata->staging().is_sealed() ||
      volume.get_state().staging_generation != 0)
    return {};
  return roll_back_staging(volume, make_staging_guard(0, {}));
}

}  // namespace

void Reclaimer::start() {
  thread_ = start_periodic_thread(
      "volume-reclaim", kPassInterval, [this](const std::stop_token& stop_token) {
        const std::lock_guard lock(pass_mutex_);
        stop_token_ = stop_token;
        if (!context_.store->check_health()) return;
        const Result<> result = run_background_pass();
        if (!result && result.error().code != ErrorCode::kCancelled &&
            result.error().code != ErrorCode::kNoSuchVolume) {
          log_warning("reclaiming space will be retried: {}", result.error().message);
        }
      });
}

Result<> Reclaimer::reclaim_all() {
  ++waiting_caller_count_;
  const std::lock_guard lock(pass_mutex_);
  Result<> result = [this]() -> Result<> {
    for (bool has_changed = true; has_changed;) {
      TRY_ASSIGN(has_changed, collect_volumes());
    }
    TRY(context_.store->close_segments());
    for (bool has_cleaned = true; has_cleaned;) {
      TRY_ASSIGN(has_cleaned, clean_best_segment());
    }
    return {};
  }();
  --waiting_caller_count_;
  return result;
}

Result<> Reclaimer::run_background_pass() {
  set_thread_priority(ThreadPriority::kLow);
  step_start_time_ = Clock::now();
  step_start_request_count_ = context_.requests.get_added_count();
  TRY(expire_requests());
  TRY(collect_volumes());
  const TimePoint deadline = Clock::now() + kMaxCleaningTime;
  while (has_excess_garbage() && Clock::now() < deadline) {
    TRY_ASSIGN(const bool has_cleaned, clean_best_segment());
    if (!has_cleaned) return close_segments_with_garbage();
  }
  return {};
}

Result<> Reclaimer::pause() {
  const Duration step_time = Clock::now() - step_start_time_;
  const auto request_count =
      static_cast<double>(context_.requests.get_added_count() - step_start_request_count_);
  const store::SpaceUsage space = context_.store->get_space_usage();
  const bool is_urgent =
      waiting_caller_count_ > 0 || space.available_bytes + space.live_bytes < space.segment_bytes;
  if (!is_urgent && request_count > kBusyRequestsPerSecond * to_seconds(step_time)) {
    sleep_unless_stopped(stop_token_, kPauseFactor * step_time);
  }
  step_start_time_ = Clock::now();
  step_start_request_count_ = context_.requests.get_added_count();
  if (stop_token_.stop_requested())
    return make_error(ErrorCode::kCancelled, "the partition is closing");
  return {};
}

Result<> Reclaimer::expire_requests() {
  if (Clock::now() < next_expiry_time_) return {};
  next_expiry_time_ = Clock::now() + kRequestExpiryInterval;
  store::Batch batch;
  context_.requests.erase_idle_sessions(Clock::now() - kRequestLifetime, batch);
  return batch.get_operations().empty() ? Result<>()
                                        : context_.store->commit_and_wait(std::move(batch));
}

Result<bool> Reclaimer::collect_volumes() {
  std::vector<VolumePtr> volumes;
  MutationGroup retirements(kVolumesPerStep);
  for (const VolumePtr& volume : catalog_.list_volumes()) {
    VolumeState& state = volume->get_state();
    if (state.is_removed) {
      TRY(purge_volume(*volume));
    } else if (state.needs_collection) {
      TRY(discard_abandoned_stream(*volume));
      state.needs_collection = false;
      const bool is_settled = retire_snapshots(*volume, retirements) &&
                              volume->get_info().metadata->deleted_snapshot_ids().empty();
      if (is_settled) continue;
      state.needs_collection = true;
      volumes.push_back(volume);
    }
  }
  TRY(retirements.wait_for_all());
  std::erase_if(volumes, [](const VolumePtr& volume) {
    return volume->get_info().metadata->deleted_snapshot_ids().empty();
  });
  TRY(collect_history(volumes));
  return !volumes.empty();
}

Result<> Reclaimer::purge_volume(const Volume& volume) {
  // This fails, but only after the volume's earlier transactions are durable.
  std::ignore = volume.mutate_and_wait({});
  const VolumeState& state = volume.get_state();
  for (const auto table : {VolumeTable::kNodes, VolumeTable::kChanges, VolumeTable::kRecords}) {
    TRY(erase_table(state, table, [this] { return pause(); }));
  }
  store::Batch batch;
  for (const auto table : {CatalogTable::kMetadata, CatalogTable::kUsage, CatalogTable::kRemoved}) {
    batch.erase(make_catalog_key(table, state.get_id()));
  }
  TRY(context_.store->commit_and_wait(std::move(batch)));
  catalog_.erase_volume(state.get_id());
  return {};
}

Result<> Reclaimer::collect_history(const std::vector<VolumePtr>& volumes) {
  std::vector<HistoryCollector> collectors;
  for (auto next_volume = volumes.begin(); next_volume != volumes.end() || !collectors.empty();) {
    while (next_volume != volumes.end() && collectors.size() < kVolumesPerStep)
      collectors.emplace_back(**next_volume++);
    {
      const std::lock_guard lock(context_.history_mutex);
      MutationGroup commits(collectors.size());
      Result<> status;
      for (HistoryCollector& collector : collectors) {
        if (status) status = collector.submit_step(commits);
      }
      TRY(commits.wait_for_all());
      TRY(status);
    }
    std::erase_if(collectors, std::mem_fn(&HistoryCollector::is_done));
    TRY(pause());
  }
  return {};
}

// Leaves room for the tables within a total of 1.3 times the live data.
bool Reclaimer::has_excess_garbage() const {
  const store::SpaceUsage space = context_.store->get_space_usage();
  return space.segment_bytes > space.live_bytes + std::max(space.live_bytes / 6, kMinGarbageBytes);
}

Result<> Reclaimer::close_segments_with_garbage() const {
  const store::SpaceUsage space = context_.store->get_space_usage();
  uint64_t open_garbage_bytes = space.segment_bytes - space.live_bytes;  // Modulo 2^64.
  for (const store::SegmentUsage& segment : context_.store->list_cleanable_segments()) {
    open_garbage_bytes -= segment.size - segment.live_bytes;
  }
  if (std::cmp_less(static_cast<int64_t>(open_garbage_bytes), kMinGarbageBytes / 2)) return {};
  return context_.store->close_segments();
}

Result<bool> Reclaimer::clean_best_segment() {
  std::vector<store::SegmentUsage> segments = context_.store->list_cleanable_segments();
  std::erase_if(segments, [this](const store::SegmentUsage& segment) {
    if (unreadable_segments_.contains(segment.id)) return true;
    const int64_t size_after_cleaning =
        segment.live_bytes + segment.live_bytes / 10 + 16 * store::kBlockBytes;
    return segment.live_bytes > 0 && (damaged_segments_.contains(segment.id) ||
                                      std::cmp_less(segment.size, size_after_cleaning));
  });
  if (segments.empty()) return false;
  const store::SegmentUsage segment =
      std::ranges::min(segments, {}, [](const store::SegmentUsage& usage) {
        return static_cast<double>(usage.live_bytes) / static_cast<double>(usage.size + 1);
      });

  const Result<> result = clean_segment(segment);
  if (result) return true;
  // A bad sector in one segment must not keep all others from being cleaned.
  if (const ErrorCode code = result.error().code;
      code == ErrorCode::kIo || code == ErrorCode::kCorrupt || code == ErrorCode::kNotFound) {
    unreadable_segments_.insert(segment.id);
  }
  return std::unexpected(result.error());
}

Result<> Reclaimer::clean_segment(const store::SegmentUsage& segment) {
  store::Store& store = *context_.store;
  TRY_ASSIGN(const store::SegmentContents contents, store.list_blobs(segment.id));
  SegmentCleaner cleaner(context_, catalog_, contents.blobs);
  while (!cleaner.is_done()) {
    TRY(cleaner.run_step());
    TRY(pause());
  }
  if (contents.is_complete || segment.live_bytes <= 0) {
    TRY(store.remove_segment(segment.id));
    damaged_segments_.erase(segment.id);
  } else {
    damaged_segments_.insert(segment.id);
  }
  return {};
}

}  // namespace cellfs::volume
