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
  searched_volumes_.erase(volume);
}

bool OrphanCollector::is_searched(VolumeId volume) {
  const std::scoped_lock lock(mutex_);
  return searched_volumes_.contains(volume);
}

void OrphanCollector::add_quota_credit(ObjectKey orphan, uint64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  VolumeCredit& credit = credits_[orphan.volume];
  if (credit.bytes_by_inode.emplace(orphan.inode, byte_count).second)
    credit.byte_count += byte_count;
  credit.expiry = Clock::now() + 2 * HoldTable::kHoldDuration;
}

volume::QuotaCredit OrphanCollector::get_quota_credit(VolumeId volume) {
  const std::scoped_lock lock(mutex_);
  const auto credit = credits_.find(volume);
  if (credit == credits_.end()) return {};
  return {credit->second.byte_count, credit->second.bytes_by_inode.size()};
}

void OrphanCollector::remove_quota_credits(std::span<const ObjectKey> orphans) {
  const std::scoped_lock lock(mutex_);
  const auto credit = credits_.find(orphans.front().volume);
  if (credit == credits_.end()) return;
  for (const ObjectKey orphan : orphans) {
    if (const auto removed = credit->second.bytes_by_inode.extract(orphan.inode)) {
      credit->second.byte_count -= removed.mapped();
    }
  }
}

// After a failure the volume is forgotten, so that its next mutation starts another search.
void OrphanCollector::collect_orphans() {
  std::unique_lock lock(mutex_);
  const std::vector<VolumeId> volumes = std::exchange(unsearched_volumes_, {});
  std::erase_if(credits_, [](const auto& item) { return item.second.expiry <= Clock::now(); });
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
    remove_quota_credits(orphans);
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
  const volume::Reader reader = view.get_reader(volume::ReadMode::kBlocking);
  for (const InodeId inode : inodes) {
    if (!holds_.adopt_orphan({volume, inode}, Clock::now())) continue;
    if (const auto orphan = reader.get_inode(inode)) {
      add_quota_credit({volume, inode}, (*orphan)->attributes().allocated_bytes());
    }
  }
  const std::scoped_lock lock(mutex_);
  searched_volumes_.insert(volume);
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
