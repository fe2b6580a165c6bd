#include "volume/reclaim/reclaimer.h"

#include "base/log.h"
#include "base/periodic_thread.h"
#include "base/request_retention.h"
#include "store/background_work.h"
#include "volume/deferred_erasure.h"
#include "volume/reclaim/segment_cleaner.h"
#include "volume/reclaim/snapshot_collector.h"
#include "volume/staging.h"

namespace cellfs::volume {
namespace {

constexpr Duration kPassInterval = 500ms;
constexpr Duration kSpaceCheckInterval = 50ms;
constexpr Duration kSelectionInterval = 5s;  // Without excess garbage.
constexpr Duration kMaxTaskTime = 2s;        // Per pass, so that the other tasks still run.
constexpr Duration kRequestExpiryInterval = 1min;
constexpr Duration kMaxDeferralDelay = 1h;

constexpr size_t kPurgeBatchSize = 512;
constexpr size_t kVolumesPerStep = 128;
// The cleaner copies at most this many bytes to free one.
constexpr int64_t kMaxWriteAmplification = 64;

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
    volume.get_store().wait_for_log_admission(volume.get_maintenance_account());
    volume.get_store().charge_account(volume.get_maintenance_account(), batch);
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

void Reclaimer::start(DescriptorPredicate requires_mirror) {
  requires_mirror_ = std::move(requires_mirror);
  thread_ = start_periodic_thread(
      "volume-reclaim", kSpaceCheckInterval, [this](const std::stop_token& stop_token) {
        const std::lock_guard lock(pass_mutex_);
        stop_token_ = stop_token;
        is_background_pass_ = true;
        if (!context_.store->check_health()) return;
        const Result<> result = run_background_pass();
        if (!result && result.error().code != ErrorCode::kCancelled &&
            result.error().code != ErrorCode::kNoSuchVolume) {
          log_warning("reclaiming space will be retried: {}", result.error().message);
        }
      });
}

Result<> Reclaimer::collect_once() {
  return run_without_pauses([this]() -> Result<bool> {
    TRY(collect_volumes());
    return false;
  });
}

Result<> Reclaimer::reclaim_all() {
  TRY(run_without_pauses([this] { return collect_volumes(); }));
  TRY(context_.store->close_segments());
  return run_without_pauses([this]() -> Result<bool> {
    const std::optional<store::SegmentUsage> segment = select_segment().emptiest;
    TRY(segment ? clean_segment(*segment) : remove_emptied_segments(/*forces_checkpoint=*/true));
    return segment.has_value();
  });
}

// Repeats `run_step` while it returns true.
Result<> Reclaimer::run_without_pauses(const std::function<Result<bool>()>& run_step) {
  ++waiting_caller_count_;
  const std::lock_guard lock(pass_mutex_);
  is_background_pass_ = false;
  Result<bool> has_more = true;
  while (has_more.value_or(false)) has_more = run_step();
  --waiting_caller_count_;
  TRY(has_more);
  return {};
}

Result<> Reclaimer::run_background_pass() {
  if (Clock::now() < next_pass_time_ && !context_.store->get_disk_space().needs_cleaning())
    return {};
  update_account();
  // Cleaning comes first, because the other tasks need space for their commits.
  const Result<> cleaned = clean_segments();
  next_pass_time_ = Clock::now() + kPassInterval;
  TRY(expire_requests());
  TRY(collect_volumes());
  TRY(cleaned);
  return {};
}

Result<> Reclaimer::finish_collection_step() {
  if (context_.store->get_disk_space().needs_cleaning()) TRY(clean_segments());
  return pause();
}

void Reclaimer::update_account() const {
  const store::SpaceUsage space = context_.store->get_space_usage();
  const bool is_urgent = waiting_caller_count_ > 0 ||
                         space.available_bytes < space.capacity_bytes / 100 ||
                         context_.store->get_disk_space().needs_cleaning();
  store::set_background_account(&context_.store->get_disk_queue(),
                                is_urgent ? sched::kUrgentAccount : sched::kMaintenanceAccount);
}

Result<> Reclaimer::pause() {
  if (is_background_pass_) update_account();
  store::yield_to_users();
  if (stop_token_.stop_requested())
    return make_error(ErrorCode::kCancelled, "the partition is closing");
  return {};
}

Result<> Reclaimer::expire_requests() {
  if (Clock::now() < next_expiry_time_) return {};
  next_expiry_time_ = Clock::now() + kRequestExpiryInterval;
  store::Batch batch;
  context_.requests.erase_idle_sessions(Clock::now() - kRequestRetention, batch);
  return batch.get_operations().empty() ? Result<>()
                                        : context_.store->commit_and_wait(std::move(batch));
}

Result<bool> Reclaimer::collect_volumes() {
  std::vector<VolumePtr> volumes;
  bool has_erased_pages = false;
  MutationGroup retirements(kVolumesPerStep);
  for (const VolumePtr& volume : catalog_.list_volumes()) {
    VolumeState& state = volume->get_state();
    if (state.is_removed) {
      TRY(purge_volume(*volume));
    } else if (state.needs_collection) {
      TRY(discard_abandoned_stream(*volume));
      state.needs_collection = false;
      if (!volume->get_info().metadata->erasing_inodes().empty()) {
        state.needs_collection = true;
        // A volume that is staging a stream or is damaged must not block the others.
        has_erased_pages |= run_deferred_erasures(*volume).has_value();
      }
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
  return has_erased_pages || !volumes.empty();
}

Result<> Reclaimer::run_deferred_erasures(const Volume& volume) {
  const TimePoint deadline = Clock::now() + kMaxTaskTime;
  while (!volume.get_info().metadata->erasing_inodes().empty() && Clock::now() < deadline) {
    TRY(volume.mutate_and_wait([&](Transaction& transaction) -> Result<> {
      if (requires_mirror_ && requires_mirror_(transaction.get_metadata().volume()) &&
          !volume.get_state().has_mirror()) {
        return make_error(ErrorCode::kConflict, "the volume has no mirror");
      }
      return run_erasure_step(transaction.get_change_set());
    }));
    TRY(finish_collection_step());
  }
  return {};
}

Result<> Reclaimer::purge_volume(const Volume& volume) {
  // This fails, but only after the volume's earlier transactions are durable.
  std::ignore = volume.mutate_and_wait({});
  const VolumeState& state = volume.get_state();
  for (const auto table : {VolumeTable::kNodes, VolumeTable::kChanges, VolumeTable::kRecords}) {
    TRY(erase_table(state, table, [this] { return finish_collection_step(); }));
  }
  store::Batch batch;
  batch.erase(make_metadata_copy_key(state.get_id()));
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
      const store::NoWaitScope no_wait;
      MutationGroup commits(collectors.size());
      Result<> status;
      for (HistoryCollector& collector : collectors) {
        if (status) status = collector.submit_step(commits);
      }
      TRY(commits.wait_for_all());
      TRY(status);
    }
    std::erase_if(collectors, std::mem_fn(&HistoryCollector::is_done));
    TRY(finish_collection_step());
  }
  return {};
}

// Leaves room for the tables within a total of 1.3 times the live data.
bool Reclaimer::has_excess_garbage() const {
  store::SpaceUsage space = context_.store->get_space_usage();
  for (const auto& [id, segment] : emptied_segments_) space.segment_bytes -= segment.size;
  return space.segment_bytes >
             space.live_bytes + std::max(space.live_bytes / 6, store::kMinGarbageBytes) ||
         context_.store->get_disk_space().needs_cleaning();
}

Result<> Reclaimer::clean_segments() {
  if (emptied_segments_.empty() && !has_excess_garbage() && Clock::now() < next_selection_time_)
    return {};
  const TimePoint deadline = Clock::now() + kMaxTaskTime;
  while (Clock::now() < deadline) {
    const Result<bool> has_more = run_cleaning_step();
    // kNoSuchVolume: a volume was removed during the step, and the next one skips its blobs.
    if (has_more ? *has_more : has_more.error().code == ErrorCode::kNoSuchVolume) continue;
    // Writers must not wait for a cleaner that fails.
    if (!has_more) context_.store->get_disk_space().set_unreclaimable_bytes(UINT64_MAX);
    next_selection_time_ = Clock::now() + (has_more ? kSelectionInterval : kPassInterval);
    TRY(has_more);
    break;
  }
  return {};
}

Reclaimer::SegmentSelection Reclaimer::select_segment() {
  store::DiskSpace& disk_space = context_.store->get_disk_space();
  const store::SpaceUsage space = disk_space.get_usage();
  const auto get_live_fraction = [](const store::SegmentUsage& segment) {
    return static_cast<double>(segment.live_bytes) / static_cast<double>(segment.size + 1);
  };
  SegmentSelection selection{.open_garbage_bytes =
                                 static_cast<int64_t>(space.segment_bytes - space.live_bytes)};
  int64_t unreclaimable_bytes = 0;
  for (const store::SegmentUsage& segment : context_.store->list_cleanable_segments()) {
    selection.open_garbage_bytes -= segment.get_garbage_bytes();
    if (emptied_segments_.contains(segment.id)) continue;
    const bool is_worth_copying =
        std::cmp_greater(segment.get_garbage_bytes(),
                         segment.live_bytes / kMaxWriteAmplification + 8 * store::kBlockBytes) &&
        std::cmp_less(segment.live_bytes, disk_space.get_writable_bytes() / 2);
    if (is_deferred(segment) || (segment.live_bytes > 0 && !is_worth_copying)) {
      unreclaimable_bytes += segment.get_garbage_bytes();
    } else if (!selection.emptiest ||
               get_live_fraction(segment) < get_live_fraction(*selection.emptiest)) {
      selection.emptiest = segment;
    }
  }
  disk_space.set_unreclaimable_bytes(std::max<int64_t>(unreclaimable_bytes, 0));
  return selection;
}

Result<bool> Reclaimer::run_cleaning_step() {
  TRY(remove_emptied_segments(context_.store->get_disk_space().needs_cleaning()));
  const auto [segment, open_garbage_bytes] = select_segment();
  const bool is_nearly_empty =
      segment && std::cmp_less_equal(segment->live_bytes, segment->size / 16);
  if (!is_nearly_empty) {
    if (!has_excess_garbage()) return false;
    // Closing costs a checkpoint, so it precedes cleaning only while space is short.
    const bool is_space_short = context_.store->get_disk_space().needs_cleaning();
    if (std::cmp_greater(open_garbage_bytes, store::kMinGarbageBytes / 2) &&
        Clock::now() >= next_closing_time_ &&
        (!segment || (is_space_short && open_garbage_bytes > segment->get_garbage_bytes()))) {
      TRY(context_.store->close_segments());
      next_closing_time_ = Clock::now() + (is_space_short ? kSpaceCheckInterval : kPassInterval);
      return true;
    }
  }
  if (segment) TRY(clean_segment(*segment));
  return segment.has_value();
}

bool Reclaimer::is_deferred(const store::SegmentUsage& segment) const {
  const auto entry = deferred_segments_.find(segment.id);
  return entry != deferred_segments_.end() && Clock::now() < entry->second.retry_time &&
         (entry->second.has_error || segment.live_bytes > 0);
}

Result<> Reclaimer::clean_segment(const store::SegmentUsage& segment) {
  const Result<bool> is_empty = relocate_blobs(segment);
  if (is_empty.value_or(false)) {
    deferred_segments_.erase(segment.id);
    emptied_segments_[segment.id] = {segment.size, context_.store->get_durable_position()};
    return {};
  }
  // A bad sector in one segment must not keep all others from being cleaned.
  if (is_empty.has_value() || is_empty.error().code == ErrorCode::kIo ||
      is_empty.error().code == ErrorCode::kCorrupt ||
      is_empty.error().code == ErrorCode::kNotFound) {
    Deferral& deferral = deferred_segments_[segment.id];
    deferral = {Clock::now() + deferral.delay, std::min(2 * deferral.delay, kMaxDeferralDelay),
                !is_empty.has_value()};
  }
  TRY(is_empty);
  return {};
}

Result<bool> Reclaimer::relocate_blobs(const store::SegmentUsage& segment) {
  TRY_ASSIGN(const store::SegmentContents contents, context_.store->list_blobs(segment.id));
  SegmentCleaner cleaner(context_, catalog_, contents.blobs);
  while (!cleaner.is_done()) {
    TRY(cleaner.run_step());
    TRY(pause());
  }
  return !cleaner.has_skipped_blobs() && (contents.is_complete || segment.live_bytes <= 0);
}

Result<> Reclaimer::remove_emptied_segments(bool forces_checkpoint) {
  store::Store& store = *context_.store;
  for (auto entry = emptied_segments_.begin(); entry != emptied_segments_.end();) {
    if (entry->second.position > store.get_checkpoint_position()) {
      if (!forces_checkpoint) {
        ++entry;
        continue;
      }
      // On a completely full disk, only the removal makes room for a checkpoint.
      const Result<> written = store.write_checkpoint();
      if (!written && written.error().code != ErrorCode::kNoSpace) TRY(written);
    }
    TRY(store.remove_segment(emptied_segments_.extract(entry++).key()));
  }
  return {};
}

}  // namespace cellfs::volume
