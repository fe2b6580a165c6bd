#include "fileserver/calls/orphan_collector.h"

#include <algorithm>

namespace cellfs::fileserver {
namespace {

constexpr size_t kOrphanBatchSize = 64;

std::vector<std::span<const InodeId>> split_into_batches(std::span<const InodeId> inodes) {
  std::vector<std::span<const InodeId>> batches;
  for (size_t index = 0; index < inodes.size(); index += kOrphanBatchSize)
    batches.push_back(inodes.subspan(index, std::min(kOrphanBatchSize, inodes.size() - index)));
  return batches;
}

}  // namespace

void OrphanCollector::track_volume(VolumeId volume) {
  const std::scoped_lock lock(mutex_);
  if (tracked_volumes_.insert(volume).second) unsearched_volumes_.push_back(volume);
}

void OrphanCollector::forget_volume(VolumeId volume) {
  const std::scoped_lock lock(mutex_);
  tracked_volumes_.erase(volume);
  searched_volumes_.erase(volume);
}

bool OrphanCollector::is_searched(VolumeId volume) {
  const std::scoped_lock lock(mutex_);
  return searched_volumes_.contains(volume);
}

// After a failure the volume is forgotten, so that its next mutation starts another search.
void OrphanCollector::collect_orphans() {
  std::unique_lock lock(mutex_);
  const std::vector<VolumeId> volumes = std::exchange(unsearched_volumes_, {});
  lock.unlock();
  for (const VolumeId volume : volumes) {
    if (!find_stored_orphans(volume)) forget_volume(volume);
  }
  for (const auto& [volume, inodes] : open_files_.list_closed_orphans(Clock::now())) {
    for (const std::span<const InodeId> batch : split_into_batches(inodes)) {
      if (!delete_orphans(volume, batch)) forget_volume(volume);
      open_files_.forget_orphans(volume, batch);
    }
  }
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
