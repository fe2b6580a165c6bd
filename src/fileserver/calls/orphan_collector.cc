#include "fileserver/calls/orphan_collector.h"

#include <algorithm>

namespace cellfs::fileserver {
namespace {

constexpr size_t kOrphanBatchSize = 64;

}  // namespace

void OrphanCollector::track_volume(VolumeId volume) {
  const std::scoped_lock lock(mutex_);
  if (tracked_volumes_.insert(volume).second) unsearched_volumes_.push_back(volume);
}

void OrphanCollector::forget_volume(VolumeId volume) {
  const std::scoped_lock lock(mutex_);
  tracked_volumes_.erase(volume);
}

// After a failure the volume is forgotten, so that its next mutation starts another search.
void OrphanCollector::collect_orphans() {
  std::unique_lock lock(mutex_);
  const std::vector<VolumeId> volumes = std::exchange(unsearched_volumes_, {});
  lock.unlock();
  for (const VolumeId volume : volumes) {
    if (!find_stored_orphans(volume)) forget_volume(volume);
  }
  VolumeId volume{};
  while (true) {
    const std::vector<ObjectKey> orphans =
        holds_.take_unheld_orphans(kOrphanBatchSize, Clock::now(), volume);
    if (orphans.empty()) return;
    volume = orphans.front().volume;
    if (!delete_orphans(orphans)) forget_volume(volume);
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
  for (const InodeId inode : inodes) {
    holds_.adopt_orphan({volume, inode}, Clock::now());
  }
  return {};
}

Result<> OrphanCollector::delete_orphans(std::span<const ObjectKey> orphans) {
  TRY_ASSIGN(const ResolvedView view, resolve_volume(orphans.front().volume));
  return view.copy->volume->mutate_and_wait([&](volume::Transaction& transaction) -> Result<> {
    TRY(view.check_writable());
    for (const ObjectKey orphan : orphans) TRY(transaction.delete_orphan(orphan.inode));
    return {};
  });
}

}  // namespace cellfs::fileserver
