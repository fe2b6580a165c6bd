#include <gtest/gtest.h>

#include "base/write_behind_limits.h"
#include "fileserver/calls/hold_table.h"

namespace cellfs::fileserver {
namespace {

constexpr VolumeId kVolume{2};
constexpr ObjectKey kLease{kVolume, kVolumeLeaseInode};
constexpr SessionKey kHolder{SessionId{1}, PrincipalId{7}};
constexpr TimePoint kStart = TimePoint() + 1h;

TEST(VolumeHold, AHolderThatIgnoresRecallsCannotRenewForever) {
  HoldTable holds;
  holds.hold_locks(kLease, kHolder, kStart);
  const TimePoint renewal_end = kStart + HoldTable::kMaxRecalledRenewalDuration;
  for (TimePoint now = kStart; now < renewal_end + HoldTable::kHoldDuration - 1s; now += 1s) {
    ASSERT_TRUE(holds.is_lock_holder_alive(kLease, kHolder, now));
    holds.record_volume_recall(kVolume, kHolder, now);
    EXPECT_EQ(holds.find_volume_recall_time(kVolume), now);
    EXPECT_EQ(holds.renew_locks(kLease, kHolder, now), now < renewal_end);
  }
  EXPECT_FALSE(holds.is_lock_holder_alive(kLease, kHolder, renewal_end + HoldTable::kHoldDuration));
}

TEST(VolumeHold, OnlyLapsedHoldsOnWholeVolumesAreListed) {
  HoldTable holds;
  holds.hold_locks({VolumeId{1}, InodeId{5}}, kHolder, kStart);
  holds.hold_locks(kLease, kHolder, kStart);
  holds.hold_locks({kVolume, InodeId{5}}, kHolder, kStart);
  holds.hold_locks({VolumeId{3}, kVolumeLeaseInode}, kHolder, kStart + 1s);
  EXPECT_EQ(holds.list_lapsed_volume_holds(kStart + HoldTable::kHoldDuration),
            std::vector({std::pair(kLease, kHolder)}));
}

}  // namespace
}  // namespace cellfs::fileserver
