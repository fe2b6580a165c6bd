#include "fileserver/calls/orphan_collector.h"

#include <algorithm>

namespace cellfs::fileserver {
namespace {

constexpr size_t kOrphanBatchSize = 64;
constexpr Duration kRouteTimeout = 10s;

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
        if (file ? (*file)->attributes().link_count() > 0 : file.error().code == ErrorCode::kStale)
          continue;
        open_files_.adopt_orphan({volume, inode},
                                 file ? (*file)->attributes().allocated_bytes() : 0, Clock::now());
      }
      return {};
    }));
  }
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
