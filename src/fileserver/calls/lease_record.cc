#include "fileserver/calls/lease_record.h"

#include <algorithm>
#include <ranges>

namespace cellfs::fileserver {

void LeaseRecord::add_volume(VolumeId volume) {
  const uint64_t count = volume_count_;
  if (count > kMaxVolumeCount || std::ranges::count(std::span(volumes_).first(count), volume) > 0)
    return;
  if (count < kMaxVolumeCount) volumes_[count] = volume;
  volume_count_ = count + 1;
}

LeaseRecordTable::LeaseRecordTable(std::span<LeaseRecord> records, Duration lease_duration,
                                   TimePoint now)
    : inherited_lease_end_(now + lease_duration) {
  for (LeaseRecord& record : std::views::reverse(records)) {
    // A later expiry is from the clock of an earlier boot.
    const TimePoint expiry = std::min(record.expiry_.load(), inherited_lease_end_);
    if (expiry <= now) {
      free_records_.push_back(&record);
      continue;
    }
    record.set_expiry(expiry);
    inherited_records_.push_back(&record);
    InheritedLease lease{.holder = record.holder_, .expiry = expiry};
    if (const uint64_t count = record.volume_count_; count <= LeaseRecord::kMaxVolumeCount)
      lease.volumes.emplace(record.volumes_.begin(), record.volumes_.begin() + count);
    inherited_leases_.push_back(std::move(lease));
  }
}

LeaseRecord* LeaseRecordTable::allocate_record(const LeaseHolder& holder, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (free_records_.empty() && now >= inherited_lease_end_) free_records_.swap(inherited_records_);
  if (free_records_.empty()) return nullptr;
  LeaseRecord* const record = free_records_.back();
  free_records_.pop_back();
  record->holder_ = holder;
  record->volume_count_ = 0;
  return record;
}

void LeaseRecordTable::release_record(LeaseRecord& record) {
  record.set_expiry(TimePoint());
  const std::scoped_lock lock(mutex_);
  free_records_.push_back(&record);
}

}  // namespace cellfs::fileserver
