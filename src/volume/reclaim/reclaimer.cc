#include "volume/reclaim/reclaimer.h"

#include "base/log.h"
#include "base/metrics.h"
#include "base/periodic_thread.h"
#include "base/request_retention.h"
#include "store/background_work.h"
#include "volume/deferred_erasure.h"
#include "volume/reclaim/snapshot_collector.h"
#include "volume/reclaim/volume_purge.h"
#include "volume/staging.h"

namespace cellfs::volume {
namespace {

constexpr Duration kSearchInterval = 500ms;
constexpr Duration kRequestExpiryInterval = 1min;

}  // namespace

void Reclaimer::start(DescriptorPredicate requires_mirror) {
  requires_mirror_ = std::move(requires_mirror);
  cleaner_.start();
  // Users may be waiting for the quota of a removed file.
  erasures_.start("volume-erase", /*is_urgent=*/[] { return true; });
  snapshot_deletions_.start("volume-history");
  purges_.start("volume-purge");
  search_thread_ =
      start_periodic_thread("volume-reclaim", kSearchInterval, [this](const std::stop_token&) {
        if (!context_.store->check_health()) return;
        store::set_background_account(nullptr, sched::kUrgentAccount);
        add_tasks();
        if (const Result<> result = expire_requests(); !result)
          log_warning("cannot erase expired requests: {}", result.error().message);
      });
}

Result<> Reclaimer::reclaim_all() {
  // A task of the first round may have been about to end, or may free a snapshot.
  for (int round = 0; round < 2; ++round) {
    add_tasks();
    for (VolumeTaskQueue* queue : {&purges_, &erasures_, &snapshot_deletions_})
      TRY(queue->finish_all_tasks());
  }
  return cleaner_.clean_all_segments();
}

Result<> Reclaimer::delete_snapshots(const VolumePtr& volume) {
  TRY(snapshot_deletions_.finish_task(volume));  // It may not see the caller's changes.
  snapshot_deletions_.add_task(volume, make_snapshot_deletion_task(volume));
  return snapshot_deletions_.finish_task(volume);
}

void Reclaimer::collect_status(pb::ServerStatus& status) const {
  const size_t task_count =
      erasures_.get_task_count() + snapshot_deletions_.get_task_count() + purges_.get_task_count();
  add_metric(status, "cellfs_partition_reclaim_tasks", static_cast<double>(task_count),
             {{"partition", context_.store->get_options().directory}});
}

void Reclaimer::add_tasks() {
  const std::lock_guard lock(search_mutex_);
  for (const VolumePtr& volume : catalog_.list_volumes()) {
    VolumeState& state = volume->get_state();
    if (state.is_removed) {
      purges_.add_task(volume, make_purge_task(catalog_, volume));
    } else if (state.needs_collection) {
      state.needs_collection = false;
      if (add_volume_tasks(volume)) state.needs_collection = true;
    }
  }
}

bool Reclaimer::add_volume_tasks(const VolumePtr& volume) {
  const auto metadata = volume->get_info().metadata;
  // Such a stream was unsealed when the partition was opened.
  const bool has_abandoned_stream = metadata->has_staging() && !metadata->staging().is_sealed() &&
                                    volume->get_state().staging_generation == 0;
  if (has_abandoned_stream) {
    purges_.add_task(volume, [rollback = StagingRollback(*volume, make_staging_guard(0, {}))](
                                 MutationGroup&) mutable { return rollback.run_step(); });
  }
  const bool has_erasures = !metadata->erasing_inodes().empty();
  if (has_erasures) erasures_.add_task(volume, make_erasure_task(volume));
  const bool has_snapshots = may_have_unreferenced_snapshots(*metadata);
  if (has_snapshots) snapshot_deletions_.add_task(volume, make_snapshot_deletion_task(volume));
  return has_abandoned_stream || has_erasures || has_snapshots;
}

// A volume that is staging a stream, is damaged or lacks its mirror is tried again, without a log
// entry for each attempt.
VolumeTask Reclaimer::make_erasure_task(VolumePtr volume) const {
  return [this, volume = std::move(volume)](MutationGroup&) -> Result<bool> {
    const Result<> step = volume->mutate_and_wait([&](Transaction& transaction) -> Result<> {
      if (requires_mirror_ && requires_mirror_(transaction.get_metadata().volume()) &&
          !volume->get_state().has_mirror()) {
        return make_error(ErrorCode::kConflict, "the volume has no mirror");
      }
      return run_erasure_step(transaction.get_change_set());
    });
    return step && !volume->get_info().metadata->erasing_inodes().empty();
  };
}

Result<> Reclaimer::expire_requests() {
  if (Clock::now() < next_expiry_time_) return {};
  next_expiry_time_ = Clock::now() + kRequestExpiryInterval;
  store::Batch batch;
  context_.requests.erase_idle_sessions(Clock::now() - kRequestRetention, batch);
  return batch.get_operations().empty() ? Result<>()
                                        : context_.store->commit_and_wait(std::move(batch));
}

}  // namespace cellfs::volume
