// Which sessions hold leases on which read-write volumes, in memory that outlives the process.
// See journal/check-in.md.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"

namespace cellfs::fileserver {

// One callback epoch of one client.
struct LeaseHolder {
  SessionId session{};
  PrincipalId user{};
  uint64_t epoch = 0;

  auto operator<=>(const LeaseHolder&) const = default;
};

// A lease that this process did not grant.
struct InheritedLease {
  std::optional<LeaseHolder> holder = {};             // Nothing: unknown clients.
  std::optional<std::vector<VolumeId>> volumes = {};  // Nothing: any volume.
  TimePoint expiry;
};

// One thread at a time changes it, before the reply that the change covers is sent. The order of
// the stores leaves a valid record wherever the process dies. Zero bytes are an expired record.
class LeaseRecord {
 public:
  // A record with more volumes stands for all volumes.
  static constexpr size_t kMaxVolumeCount = 27;

  void set_expiry(TimePoint expiry) { expiry_.store(expiry, std::memory_order_release); }
  void add_volume(VolumeId volume);

 private:
  friend class LeaseRecordTable;

  std::atomic<TimePoint> expiry_;
  LeaseHolder holder_;
  std::atomic<uint64_t> volume_count_ = 0;
  std::array<VolumeId, kMaxVolumeCount> volumes_{};
};

// Thread-safe. Its lock follows a session's.
class LeaseRecordTable {
 public:
  // `records` holds what earlier processes left, and must outlive the table.
  LeaseRecordTable(std::span<LeaseRecord> records, Duration lease_duration, TimePoint now);

  // The leases that were valid at construction. Their records stay until they have expired, in case
  // this process dies too.
  const std::vector<InheritedLease>& get_inherited_leases() const { return inherited_leases_; }

  // Returns an expired record without volumes, or null if the table is full.
  LeaseRecord* allocate_record(const LeaseHolder& holder, TimePoint now);
  // The holder no longer uses what it cached.
  void release_record(LeaseRecord& record);

 private:
  std::vector<InheritedLease> inherited_leases_;
  const TimePoint inherited_lease_end_;

  std::mutex mutex_;
  std::vector<LeaseRecord*> inherited_records_;
  std::vector<LeaseRecord*> free_records_;
};

}  // namespace cellfs::fileserver
