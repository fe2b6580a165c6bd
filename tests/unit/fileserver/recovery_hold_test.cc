#include "fileserver/calls/recovery_hold.h"

#include "support/testing.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kLease = 5s;
constexpr TimePoint kNow{1h};
constexpr LeaseHolder kFirst{SessionId{1}, PrincipalId{1}, 10};
constexpr LeaseHolder kSecond{SessionId{2}, PrincipalId{2}, 20};

TEST(RecoveryHold, ReleasesAVolumeWhenItsHoldersHaveCheckedInOrExpired) {
  bool is_released = false;
  RecoveryHold hold;
  hold.add_lease({kFirst, std::vector{VolumeId{1}}, kNow + kLease});
  EXPECT_FALSE(hold.hold_for_volume(VolumeId{2}, nullptr, kNow));
  hold.add_lease({.holder = kSecond, .expiry = kNow + 1s});
  EXPECT_TRUE(hold.hold_for_volume(VolumeId{2}, nullptr, kNow));
  hold.hold_for_volume(VolumeId{1}, std::make_shared<Barrier>([&](bool) { is_released = true; }),
                       kNow);

  hold.expire_leases(kNow + 1s);
  EXPECT_FALSE(hold.hold_for_volume(VolumeId{2}, nullptr, kNow + 1s));
  hold.check_in({kFirst.session, kSecond.user, kFirst.epoch});
  hold.check_in({kFirst.session, kFirst.user, kSecond.epoch});
  EXPECT_FALSE(is_released);
  hold.check_in(kFirst);
  EXPECT_TRUE(is_released);
  EXPECT_TRUE(hold.hold_until_expiry(nullptr, kNow + 1s));
}

TEST(LeaseRecordTable, ARecordWithTooManyVolumesCoversAllAndSurvivesTwoCrashes) {
  std::array<LeaseRecord, 1> file;
  LeaseRecordTable first_process(file, kLease, kNow);
  LeaseRecord& record = *first_process.allocate_record(kFirst, kNow);
  for (uint64_t id = 0; id <= LeaseRecord::kMaxVolumeCount; ++id)
    record.add_volume(VolumeId{id + 1});
  record.set_expiry(kNow + kLease);
  EXPECT_EQ(LeaseRecordTable(file, kLease, kNow).allocate_record(kSecond, kNow), nullptr);

  LeaseRecordTable third_process(file, kLease, kNow);
  ASSERT_EQ(third_process.get_inherited_leases().size(), 1);
  EXPECT_EQ(third_process.get_inherited_leases()[0].holder, kFirst);
  EXPECT_EQ(third_process.get_inherited_leases()[0].volumes, std::nullopt);
  EXPECT_NE(third_process.allocate_record(kSecond, kNow + kLease), nullptr);
}

}  // namespace
}  // namespace cellfs::fileserver
