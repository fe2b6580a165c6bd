#include "fileserver/calls/orphan_collector.h"

#include <algorithm>

#include "fileserver/calls/removed_directories.h"

namespace cellfs::fileserver {
namespace {

constexpr size_t kOrphanBatchSize = 64;
constexpr Duration kRouteTimeout = 10s;
constexpr Duration kPruningDelay = 5s;  // Most orphans are deleted by then.
constexpr Duration kUsedRecordCheckInterval = 1min;

std::vector<std::span<const InodeId>> split_into_batches(std::span<const InodeId> inodes) {
  std::vector<std::span<const InodeId>> batches;
  for (size_t index = 0; index < inodes.size(); index += kOrphanBatchSize)
    batches.push_back(inodes.subspan(index, std::min(kOrphanBatchSize, inodes.size() - index)));
  return batches;
}

}  // namespace

void OrphanCollector::track_volume(VolumeId volume) {
  const std::scoped_lock lock(mutex_);
  if (tracked_volumes_.insert(volume).second) unsearched_volumes_.try_emplace(volume);
}

void OrphanCollector::request_search(VolumeId volume) {
  const std::scoped_lock lock(mutex_);
  tracked_volumes_.insert(volume);
  searched_volumes_.erase(volume);
  unsearched_volumes_[volume] = Clock::now() + kRouteTimeout;
}

// The volume's next mutation then starts another search.
void OrphanCollector::forget_volume(VolumeId volume) {
  tracked_volumes_.erase(volume);
  searched_volumes_.erase(volume);
}

bool OrphanCollector::is_searched(VolumeId volume) {
  const std::scoped_lock lock(mutex_);
  return searched_volumes_.contains(volume);
}

void OrphanCollector::collect_orphans() {
  start_searches();
  start_record_pruning();
  for (auto& [volume, inodes] : open_files_.list_closed_orphans(Clock::now())) {
    const Result<ResolvedView> view = resolve_volume(volume);
    if (!view) open_files_.forget_orphans(volume, inodes);
    const std::scoped_lock lock(mutex_);
    if (!view) forget_volume(volume);
    if (!view || busy_volumes_.contains(volume)) continue;
    start_work(volume, *view, [this, id = volume, orphans = std::move(inodes)] {
      Result<> result;
      for (const std::span<const InodeId> batch : split_into_batches(orphans)) {
        if (result) result = delete_orphans(id, batch);
        open_files_.forget_orphans(id, batch);
      }
      return result;
    });
  }
}

void OrphanCollector::request_record_pruning(VolumeId volume) {
  const TimePoint time = Clock::now() + kPruningDelay;
  const std::scoped_lock lock(mutex_);
  TimePoint& pruning_time = pruning_times_.try_emplace(volume, time).first->second;
  pruning_time = std::min(pruning_time, time);
}

void OrphanCollector::start_record_pruning() {
  std::unique_lock lock(mutex_);
  const auto pruning_times = pruning_times_;
  lock.unlock();
  for (const auto& [volume, time] : pruning_times) {
    if (Clock::now() < time) continue;
    const Result<ResolvedView> view = resolve_volume(volume);
    const std::scoped_lock volume_lock(mutex_);
    if (busy_volumes_.contains(volume)) continue;
    pruning_times_.erase(volume);
    view ? start_work(volume, *view, [this, id = volume] { return prune_records(id); })
         : forget_volume(volume);
  }
}

Result<> OrphanCollector::prune_records(VolumeId volume) {
  TRY_ASSIGN(const ResolvedView view, resolve_volume(volume));
  TRY_ASSIGN(const DirectoryRecords records, list_directory_records(*view.copy->volume));
  for (const std::span<const InodeId> batch : split_into_batches(records.unused_directories)) {
    TRY(view.copy->volume->mutate_and_wait([&](volume::Transaction& transaction) -> Result<> {
      TRY(view.check_writable());
      for (const InodeId inode : batch) {
        TRY(transaction.set_record(volume::RecordTable::kRemovedDirectories,
                                   std::to_underlying(inode), {}));
      }
      return {};
    }));
  }
  const std::scoped_lock lock(mutex_);
  if (records.used_count > 0)
    pruning_times_.try_emplace(volume, Clock::now() + kUsedRecordCheckInterval);
  return {};
}

void OrphanCollector::start_searches() {
  std::unique_lock lock(mutex_);
  const auto volumes = std::exchange(unsearched_volumes_, {});
  lock.unlock();
  for (const auto& [volume, deadline] : volumes) {
    const Result<ResolvedView> view = resolve_volume(volume);
    const std::scoped_lock volume_lock(mutex_);
    if (view && !busy_volumes_.contains(volume)) {
      start_work(volume, *view, [this, id = volume] { return find_stored_orphans(id); });
    } else if (view || Clock::now() < deadline || view.error().code == ErrorCode::kUnavailable ||
               view.error().code == ErrorCode::kClaimed) {
      unsearched_volumes_.try_emplace(volume, deadline);
    } else {
      forget_volume(volume);
    }
  }
}

void OrphanCollector::start_work(VolumeId volume, const ResolvedView& view, Work work) {
  busy_volumes_.insert(volume);
  ThreadPool& thread = threads_.try_emplace(view.copy->partition, "orphans", 1).first->second;
  thread.post([this, volume, work = std::move(work)]() mutable {
    const Result<> result = work();
    const std::scoped_lock lock(mutex_);
    busy_volumes_.erase(volume);
    if (!result) forget_volume(volume);
  });
}

Result<ResolvedView> OrphanCollector::resolve_volume(VolumeId volume) const {
  pb::VolumeView view;
  view.set_volume_id(std::to_underlying(volume));
  return volumes_.resolve_view(view);
}

Result<> OrphanCollector::find_stored_orphans(VolumeId volume) {
  TRY_ASSIGN(const ResolvedView view, resolve_volume(volume));
  TRY_ASSIGN(const std::vector<InodeId> inodes, view.copy->volume->list_orphans());
  // The list omits pending commits. Only a transaction is ordered with the link that names a file.
  for (const std::span<const InodeId> batch : split_into_batches(inodes)) {
    TRY(view.copy->volume->mutate_and_wait([&](volume::Transaction& transaction) -> Result<> {
      for (const InodeId inode : batch) {
        const auto file = transaction.get_inode(inode);
        // kStale can be a deleted file whose erasure only another copy had scheduled.
        if (file && (*file)->attributes().link_count() > 0) continue;
        open_files_.adopt_orphan(
            {volume, inode}, file ? count_charged_bytes((*file)->attributes()) : 0, Clock::now());
      }
      return {};
    }));
  }
  request_record_pruning(volume);
  const std::scoped_lock lock(mutex_);
  searched_volumes_.insert(volume);
  return {};
}

Result<> OrphanCollector::delete_orphans(VolumeId volume, std::span<const InodeId> inodes) {
  TRY_ASSIGN(const ResolvedView view, resolve_volume(volume));
  return view.copy->volume->mutate_and_wait([&](volume::Transaction& transaction) -> Result<> {
    TRY(view.check_writable());
    for (const InodeId inode : inodes) TRY(transaction.delete_orphan(inode));
    return {};
  });
}

}  // namespace cellfs::fileserver
