#include "fileserver/calls/recovery_hold.h"

#include "fileserver/calls/session_table.h"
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

TEST(RecoveryHold, EndOfAnotherServersLeasesKeepsTheOtherLeases) {
  RecoveryHold hold;
  for (const VolumeId volume : {VolumeId{1}, VolumeId{2}, VolumeId{3}})
    hold.add_lease({.volumes = std::vector{volume}, .expiry = kNow + kLease});
  hold.add_lease({kFirst, std::vector{VolumeId{2}}, kNow + kLease});
  hold.end_server_leases(VolumeId{1});
  hold.end_server_leases(VolumeId{2});
  EXPECT_FALSE(hold.hold_for_volume(VolumeId{1}, nullptr, kNow));
  EXPECT_TRUE(hold.hold_for_volume(VolumeId{2}, nullptr, kNow));
  EXPECT_TRUE(hold.hold_for_volume(VolumeId{3}, nullptr, kNow));
}

TEST(LeaseRecordTable, PlannedStopPassesOnOnlyTheLeasesOfRequiredCallbacks) {
  std::array<LeaseRecord, 2> file;
  LeaseRecordTable records(file, kLease, kNow);
  SessionTable sessions(kLease, /*first_epoch=*/1, &records);
  for (const LeaseHolder& holder : {kFirst, kSecond}) {
    const auto session = sessions.open_session({holder.session, holder.user}, kNow);
    session->begin_call(VolumeId{1}, kNow);
    session->add_volume_callback(VolumeId{1}, kNow);
    if (holder == kFirst) session->mark_callback_required();
  }
  sessions.start_recall(kNow);
  EXPECT_FALSE(sessions.is_recall_complete(kNow));
  sessions.find_session({kSecond.session, kSecond.user})->surrender_lease();
  EXPECT_TRUE(sessions.is_recall_complete(kNow));
  sessions.finish_recall();

  const LeaseRecordTable next_process(file, kLease, kNow);
  ASSERT_EQ(next_process.get_inherited_leases().size(), 1);
  EXPECT_EQ(next_process.get_inherited_leases()[0].holder->session, kFirst.session);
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
