#include "fileserver/calls/callback_table.h"

#include "fileserver/calls/hold_table.h"
#include "fileserver/calls/max_lease_expiry.h"
#include "fileserver/calls/recent_writers.h"
#include "fileserver/calls/session_table.h"
#include "support/testing.h"

namespace cellfs::fileserver {
namespace {

using ::testing::IsEmpty;

constexpr Duration kLease = 5s;
constexpr VolumeId kVolume{1};
constexpr ObjectKey kObject{kVolume, InodeId{2}};
constexpr size_t kCapacity = 4096;

class CallbackTableTest : public ::testing::Test {
 protected:
  std::shared_ptr<Session> open_session(int32_t user) {
    return sessions_.open_session({static_cast<SessionId>(user), PrincipalId{user}}, now_);
  }

  bool cache_object(const std::shared_ptr<Session>& session, ObjectKey key = kObject) {
    return table_.add_callback(table_.begin_call(session, key.volume, now_), key, true, now_);
  }

  size_t change_object(const Session* writer = nullptr, ObjectKey key = kObject) {
    pb::Invalidation details;
    details.add_names("name");
    const auto barrier = std::make_shared<Barrier>([this](bool) { ++acknowledged_count_; });
    return table_.break_callbacks(key, details, writer, barrier, now_).invalidation_count;
  }

  // Confirms and returns the session's invalidations.
  auto confirm_invalidations(Session& session) {
    const auto reply = session.renew_lease({}, now_);
    pb::RenewLease::Request request;
    request.set_callback_epoch(reply.lease().callback_epoch());
    request.set_confirmed_sequence(reply.lease().invalidation_sequence());
    session.renew_lease(request, now_);
    return reply.invalidations();
  }

  void advance_time(Duration duration) { table_.advance_time(now_ += duration); }

  TimePoint now_{1h};
  size_t acknowledged_count_ = 0;
  SessionTable sessions_{kLease, 1};
  CallbackTable table_{{.max_callback_count = kCapacity, .shard_count = 1}};
  std::shared_ptr<Session> reader_ = open_session(1);
  std::shared_ptr<Session> writer_ = open_session(2);
};

TEST_F(CallbackTableTest, LaterMutationsWaitForAnEarlierInvalidation) {
  ASSERT_TRUE(cache_object(reader_));
  EXPECT_EQ(change_object(), 1);
  EXPECT_EQ(change_object(), 0);
  EXPECT_EQ(acknowledged_count_, 0);
  confirm_invalidations(*reader_);
  EXPECT_EQ(acknowledged_count_, 2);
}

TEST_F(CallbackTableTest, DeferredInvalidationHoldsOnlyTheCompletionBarrier) {
  for (const bool is_lease_expiring : {false, true}) {
    ASSERT_TRUE(cache_object(reader_));
    acknowledged_count_ = 0;
    const auto count_release = [this](bool) { ++acknowledged_count_; };
    table_.break_callbacks(
        kObject, {}, nullptr,
        std::make_shared<Barrier>(count_release, std::make_shared<Barrier>(count_release)), now_);
    const pb::LeaseState lease = reader_->renew_lease({}, now_).lease();
    pb::RenewLease::Request request;
    request.set_callback_epoch(lease.callback_epoch());
    request.set_confirmed_sequence(lease.invalidation_sequence());
    request.set_completed_sequence(lease.invalidation_sequence() - 1);
    reader_->renew_lease(request, now_);
    EXPECT_EQ(acknowledged_count_, 1);
    is_lease_expiring ? advance_time(kLease) : void(confirm_invalidations(*reader_));
    EXPECT_EQ(acknowledged_count_, 2);
  }
}

TEST_F(CallbackTableTest, ManyReadersCollectAReleaseInvalidationWithoutNotification) {
  constexpr ObjectKey kRelease{kVolume, kCurrentRelease};
  constexpr size_t kLimit = CallbackTable::kMaxNotifiedReaderCount;
  size_t notification_count = 0;
  for (const size_t reader_count : {kLimit, kLimit + 1}) {
    for (size_t user = 1; user <= reader_count; ++user) {
      open_session(user)->set_notifier([&](const auto&) { ++notification_count; });
      ASSERT_TRUE(cache_object(open_session(user), kRelease));
    }
    EXPECT_EQ(change_object(nullptr, kRelease), reader_count);
    EXPECT_EQ(notification_count, kLimit);
    EXPECT_EQ(reader_->begin_call(kVolume, now_).lease.lease_ms(), 0);
    EXPECT_EQ(confirm_invalidations(*reader_).size(), 1);
  }
}

TEST_F(CallbackTableTest, OneObjectMayHaveMoreHoldersThanItsShardsShare) {
  constexpr int32_t kSessionCount = kCapacity / 4;
  CallbackTable table({.max_callback_count = kCapacity, .shard_count = 64});
  for (int32_t user = 1; user <= kSessionCount; ++user) {
    const auto grant = table.begin_call(open_session(user), kVolume, now_);
    ASSERT_TRUE(table.add_callback(grant, kObject, true, now_)) << user;
  }
  table.advance_time(now_);
  const auto barrier = std::make_shared<Barrier>([](bool) {});
  EXPECT_EQ(table.break_callbacks(kObject, {}, nullptr, barrier, now_).invalidation_count,
            kSessionCount);
}

TEST_F(CallbackTableTest, RenewingWithoutConfirmingDelaysAWriterForOneLease) {
  ASSERT_TRUE(cache_object(reader_));
  change_object();
  advance_time(kLease - 1ms);
  EXPECT_EQ(table_.begin_call(reader_, kVolume, now_).lease.lease_ms(), 0);
  EXPECT_EQ(reader_->renew_lease({}, now_).invalidations_size(), 1);
  EXPECT_EQ(acknowledged_count_, 0);
  advance_time(1ms);
  EXPECT_EQ(acknowledged_count_, 1);
  advance_time(kLease);
  EXPECT_EQ(reader_->renew_lease({}, now_).lease().lease_ms(), 0);
  confirm_invalidations(*reader_);
  EXPECT_TRUE(reader_->has_valid_lease(now_));
}

TEST_F(CallbackTableTest, ALapsedOrSurrenderedLeaseDelaysNobody) {
  ASSERT_TRUE(cache_object(reader_));
  advance_time(kLease);
  ASSERT_TRUE(cache_object(writer_));
  change_object();
  writer_->surrender_lease();
  EXPECT_EQ(acknowledged_count_, 1);
  EXPECT_EQ(confirm_invalidations(*reader_).size(), 1);
}

TEST_F(CallbackTableTest, AUserWhoDelaysOtherWritersCachesOnlyStableOrRequiredObjects) {
  CallbackTable::Grant grant = table_.begin_call(reader_, kVolume, now_);
  grant.request.delays_other_writers = true;
  EXPECT_FALSE(table_.add_callback(grant, kObject, true, now_, RecentWriters::kDuration - 1s));
  EXPECT_TRUE(table_.add_callback(grant, kObject, true, now_, RecentWriters::kDuration));
  grant.request.is_required = true;
  EXPECT_TRUE(table_.add_callback(grant, kObject, true, now_, 0s));
}

TEST_F(CallbackTableTest, AFullTableHasAReserveForRequiredCallbacks) {
  ObjectKey key = kObject;
  while (cache_object(writer_, key)) key.inode = InodeId{std::to_underlying(key.inode) + 1};
  CallbackTable::Grant grant = table_.begin_call(reader_, kVolume, now_);
  EXPECT_FALSE(table_.add_callback(grant, key, true, now_));
  grant.request.is_required = true;
  EXPECT_TRUE(table_.add_callback(grant, key, true, now_));
}

TEST(RecentWritersTest, RemembersAnotherWriterForALimitedTime) {
  constexpr PrincipalId kFirstUser{1};
  constexpr PrincipalId kSecondUser{2};
  const TimePoint now{1h};
  RecentWriters writers;
  writers.record_mutation(kVolume, kFirstUser, now);
  EXPECT_FALSE(writers.has_other_writer(kVolume, kFirstUser, now));
  EXPECT_TRUE(writers.has_other_writer(kVolume, kSecondUser, now));
  EXPECT_FALSE(writers.has_other_writer(VolumeId{2}, kSecondUser, now));
  for (const Duration delay : {1s, 2s}) writers.record_mutation(kVolume, kSecondUser, now + delay);
  EXPECT_TRUE(writers.has_other_writer(kVolume, kSecondUser, now + 2s));
  EXPECT_FALSE(writers.has_other_writer(kVolume, kSecondUser, now + RecentWriters::kDuration));
}

TEST_F(CallbackTableTest, AVolatileObjectIsCachedOnlyByItsSoleWriterOrIfRequired) {
  for (int index = 0; index < ChangeHistory::kVolatileChangeCount; ++index) {
    ASSERT_TRUE(cache_object(reader_));
    change_object(writer_.get());
    confirm_invalidations(*reader_);
  }
  EXPECT_FALSE(cache_object(reader_));
  EXPECT_TRUE(cache_object(writer_));
  CallbackTable::Grant grant = table_.begin_call(open_session(3), kVolume, now_);
  grant.request.is_required = true;
  EXPECT_TRUE(table_.add_callback(grant, kObject, true, now_));
  advance_time(1s);
  EXPECT_TRUE(cache_object(reader_));
}

TEST_F(CallbackTableTest, NamesAreTrackedForALimitedTime) {
  reader_->update_options(true, 0);
  ASSERT_TRUE(cache_object(reader_));
  change_object();
  EXPECT_TRUE(confirm_invalidations(*reader_).at(0).keeps_callback());
  advance_time(CallbackTable::kNameTrackingDuration);
  change_object();
  EXPECT_FALSE(confirm_invalidations(*reader_).at(0).keeps_callback());
  EXPECT_EQ(change_object(), 0);
}

TEST_F(CallbackTableTest, EvictionSparesAUserWithFewCallbacks) {
  for (uint64_t inode = 1; inode < 1000; ++inode)
    ASSERT_TRUE(cache_object(reader_, {kVolume, InodeId{inode}}));
  for (uint64_t inode = 1; inode < 5 * kCapacity; ++inode) {
    ASSERT_TRUE(cache_object(writer_, {kVolume, InodeId{inode}}));
    ASSERT_LE(table_.get_callback_count(), kCapacity);
    if (inode % 64 != 0) continue;
    advance_time(1ms);
    confirm_invalidations(*writer_);
  }
  EXPECT_THAT(confirm_invalidations(*reader_), IsEmpty());
}

TEST_F(CallbackTableTest, AnOverflowingSessionEndsOnlyAfterItsLease) {
  constexpr uint64_t kCount = Session::kMaxUnconfirmedCount + 1;
  for (uint64_t inode = 1; inode <= kCount; ++inode)
    ASSERT_TRUE(cache_object(reader_, {kVolume, InodeId{inode}}));
  for (uint64_t inode = 1; inode <= kCount; ++inode)
    change_object(nullptr, {kVolume, InodeId{inode}});
  EXPECT_EQ(reader_->renew_lease({}, now_).lease().lease_ms(), 0);
  EXPECT_FALSE(reader_->is_ended());
  EXPECT_EQ(acknowledged_count_, 0);
  advance_time(kLease);
  EXPECT_EQ(acknowledged_count_, kCount);
  reader_->renew_lease({}, now_);
  EXPECT_NE(open_session(1), reader_);
}

TEST_F(CallbackTableTest, NamesAreNotSentWithoutTheRightToReadThem) {
  ASSERT_TRUE(table_.add_callback(table_.begin_call(reader_, kVolume, now_), kObject, false, now_));
  change_object();
  EXPECT_THAT(confirm_invalidations(*reader_).at(0).names(), IsEmpty());

  ASSERT_TRUE(cache_object(reader_));
  table_.break_callbacks({kVolume, kWholeVolume}, {}, nullptr, nullptr, now_);
  change_object();
  EXPECT_EQ(acknowledged_count_, 1);
  EXPECT_EQ(confirm_invalidations(*reader_).size(), 1);
  EXPECT_EQ(acknowledged_count_, 2);
}

TEST(HoldTable, AnUnknownLockHolderGetsOneHold) {
  HoldTable holds;
  const TimePoint start{1h};
  EXPECT_TRUE(holds.is_lock_holder_alive(kObject, {SessionId{1}}, start));
  EXPECT_FALSE(
      holds.is_lock_holder_alive(kObject, {SessionId{1}}, start + HoldTable::kHoldDuration));
}

TEST(HoldTable, AHoldCountsFromTheStartOfTheService) {
  HoldTable holds;
  const TimePoint start{1h};
  const TimePoint end = start + HoldTable::kHoldDuration;
  EXPECT_FALSE(holds.is_lock_holder_alive(kObject, {SessionId{1}}, end, start));
  holds.hold_locks(kObject, {SessionId{2}}, start - 1min);
  EXPECT_TRUE(holds.is_lock_holder_alive(kObject, {SessionId{2}}, end - 1s, start));
  holds.forget_volume(kObject.volume, end);
  EXPECT_TRUE(holds.is_lock_holder_alive(kObject, {SessionId{2}}, end + 1s, start));
}

TEST(HoldTable, ALapseExtendsAHoldByItsDuration) {
  HoldTable holds;
  const TimePoint start{1h};
  holds.hold_locks(kObject, {SessionId{1}}, start);
  holds.extend_holds(kObject.volume, 2s, start + 12s);
  EXPECT_TRUE(holds.is_lock_holder_alive(kObject, {SessionId{1}}, start + 21s, start));
  EXPECT_FALSE(holds.is_lock_holder_alive(kObject, {SessionId{1}}, start + 22s, start));
  EXPECT_TRUE(holds.is_lock_holder_alive(kObject, {SessionId{2}}, start + 31s, start));
}

TEST(HoldTable, OnlyARenewalRestartsAHoldDuringRepeatedMoves) {
  const SessionKey dead{SessionId{1}};
  const SessionKey live{SessionId{2}};
  UnrenewedDurations durations;
  TimePoint start{1h};
  for (int move_count = 1; move_count <= 3; ++move_count, start += 1min) {
    HoldTable holds;
    holds.forget_volume(kObject.volume, start, durations);
    if (move_count == 2) {
      EXPECT_TRUE(holds.renew_locks(kObject, live, start + 1s));
    }
    durations = holds.measure_unrenewed_durations(kObject.volume, {dead, live}, start + 4s, start);
  }
  EXPECT_EQ(durations, (UnrenewedDurations{{dead, 12s}, {live, 4s}}));

  HoldTable holds;
  holds.forget_volume(kObject.volume, start, durations);
  EXPECT_TRUE(holds.is_lock_holder_alive(kObject, dead, start + 7s, start));
  EXPECT_FALSE(holds.is_lock_holder_alive(kObject, dead, start + 8s, start));
  EXPECT_TRUE(holds.renew_locks(kObject, live, start + 8s));
  EXPECT_TRUE(holds.is_lock_holder_alive(kObject, live, start + 29s, start + 10s));
}

TEST(MaxLeaseExpiry, HoldsAcknowledgementsOnlyWhileALeaseCanBeValid) {
  const TemporaryDirectory directory;
  const auto open_expiry = [&](const char* name) {
    return get_value(MaxLeaseExpiry::open(directory.get_path() / name));
  };
  const TimePoint now{1h};
  EXPECT_EQ(open_expiry("missing").recover(true, kLease, now), now + kLease);
  EXPECT_EQ(open_expiry("missing").recover(true, kLease, now + 1s), now + kLease);

  EXPECT_LT(open_expiry("new").recover(false, kLease, now), now);
  EXPECT_LT(open_expiry("new").recover(true, kLease, now), now);
  open_expiry("new").extend(now + 2s);
  const TimePoint recovery_end = open_expiry("new").recover(true, kLease, now);
  EXPECT_GE(recovery_end, now + 2s);
  EXPECT_LT(recovery_end, now + 3s);
}

}  // namespace
}  // namespace cellfs::fileserver
