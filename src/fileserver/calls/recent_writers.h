#pragma once

#include <atomic>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"

namespace cellfs::fileserver {

// Which users have changed each volume recently. Thread-safe. The answers only guide caching, so
// volumes may share a slot, and concurrent updates may be lost.
class RecentWriters {
 public:
  static constexpr Duration kDuration = 60s;

  void record_mutation(VolumeId volume, PrincipalId user, TimePoint now) {
    Slot& slot = slots_[get_index(volume)];
    if (slot.user.load() != user) {
      slot.user = user;
      slot.previous_user_expiry = slot.expiry.load();
    }
    slot.expiry.store(now + kDuration, std::memory_order_relaxed);
  }

  bool has_other_writer(VolumeId volume, PrincipalId user, TimePoint now) const {
    const Slot& slot = slots_[get_index(volume)];
    return now < (slot.user.load() == user ? slot.previous_user_expiry : slot.expiry).load();
  }

 private:
  static constexpr size_t kSlotCount = 32'749;  // A prime, so that strided IDs use every slot.

  struct Slot {
    std::atomic<PrincipalId> user;
    std::atomic<TimePoint> expiry;
    std::atomic<TimePoint> previous_user_expiry;
  };

  static size_t get_index(VolumeId volume) { return std::to_underlying(volume) % kSlotCount; }

  std::vector<Slot> slots_{kSlotCount};
};

}  // namespace cellfs::fileserver
