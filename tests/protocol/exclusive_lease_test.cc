#include "base/limits.h"
#include "protocol/fixture.h"

namespace cellfs {
namespace {

class ExclusiveLeaseTest : public ProtocolTest {
 protected:
  static PendingCall<pb::SetLock> start_lease_call(RawClient& client, uint64_t file,
                                                   std::string_view mode, uint64_t token = 0) {
    return client.start_call<pb::SetLock>(
        "inode: {} lock <kind: LOCK_KIND_LEASE mode: LOCK_MODE_{}> header <lock_token: {}>", file,
        mode, token);
  }

  // The session gets recalls, but has no callback that a writer would wait for.
  static uint64_t acquire_lease(RawClient& client, uint64_t file) {
    client.call<pb::RenewLease>("");
    return get_value(start_lease_call(client, file, "EXCLUSIVE").wait_for_reply()).lock_token();
  }

  static PendingCall<pb::WriteFile> start_write(RawClient& client, uint64_t file) {
    return client.start_call<pb::WriteFile>("inode: {} data: 'write'", file);
  }

  std::optional<ErrorCode> write_back(uint64_t token, std::string_view fields = "data: 'page'") {
    return owner_.get_error<pb::WriteFile>(
        "inode: {} {} is_write_back: true header <lock_token: {}>", file_, fields, token);
  }

  // With an exclusive lock on the first 10 bytes.
  pb::SetLock::Reply request_delegation(RawClient& client) const {
    client.call<pb::RenewLease>("");
    return client.call<pb::SetLock>(
        "inode: {} lock <mode: LOCK_MODE_EXCLUSIVE length: 10> requests_delegation: true", file_);
  }

  // Replaces that lock by one on the next 10 bytes.
  pb::SetLock::Reply return_delegation(RawClient& client, uint64_t token) const {
    return client.call<pb::SetLock>(
        "inode: {} header <lock_token: {}> lock <length: 10> "
        "more_locks <mode: LOCK_MODE_EXCLUSIVE offset: 10 length: 10> "
        "more_locks <kind: LOCK_KIND_LEASE>",
        file_, token);
  }

  RawClient& other_ = owner_elsewhere_;
  const uint64_t file_ = owner_.create_file(kRoot, "file");
};

TEST_F(ExclusiveLeaseTest, ChangesAndLocksWaitForItsReturnButReadsAndMaintenanceDoNot) {
  const uint64_t token = acquire_lease(owner_, file_);
  const auto write = start_write(other_, file_);
  const auto truncation =
      other_.start_call<pb::SetAttributes>("inode: {} changes <size: 9>", file_);
  const auto hole = other_.start_call<pb::PunchHole>("inode: {} offset: 6 length: 1", file_);
  const auto lock =
      other_.start_call<pb::SetLock>("inode: {} lock <mode: LOCK_MODE_SHARED>", file_);
  const pb::RecallLease::Request recall = owner_.wait_for_recall();
  EXPECT_EQ(recall.inode(), file_);
  EXPECT_FALSE(recall.is_in_cycle());

  EXPECT_TRUE(other_.can_read(file_));
  other_.call<pb::SetAttributes>("inode: {} changes <mode: 0600>", file_);
  take_snapshot();
  owner_.wait_for_recall();
  EXPECT_EQ(write_back(token), std::nullopt);
  EXPECT_FALSE(write.is_answered() || truncation.is_answered() || hole.is_answered() ||
               lock.is_answered());

  EXPECT_OK(start_lease_call(owner_, file_, "UNLOCKED", token).wait_for_reply());
  EXPECT_OK(write.wait_for_reply());
  EXPECT_OK(truncation.wait_for_reply());
  EXPECT_OK(hole.wait_for_reply());
  EXPECT_OK(lock.wait_for_reply());
  EXPECT_EQ(write_back(token), ErrorCode::kLockLost);
  EXPECT_EQ(write_back(0), ErrorCode::kLockLost);
}

TEST_F(ExclusiveLeaseTest, ADowngradeResolvesACycleAndAdmitsOnlyWrites) {
  const uint64_t other_file = owner_.create_file(kRoot, "other");
  const uint64_t token = acquire_lease(owner_, file_);
  acquire_lease(other_, other_file);
  const auto own_write = start_write(owner_, other_file);
  EXPECT_FALSE(other_.wait_for_recall().is_in_cycle());
  const auto write = start_write(other_, file_);
  wait_until([&] { return owner_.wait_for_recall().is_in_cycle(); });

  const auto acquisition = start_lease_call(other_, file_, "EXCLUSIVE");
  EXPECT_OK(start_lease_call(owner_, file_, "SHARED", token).wait_for_reply());
  EXPECT_OK(write.wait_for_reply());
  EXPECT_EQ(write_back(token), ErrorCode::kLockLost);
  owner_.wait_for_recall();
  EXPECT_FALSE(acquisition.is_answered() || own_write.is_answered());
  EXPECT_OK(start_lease_call(owner_, file_, "UNLOCKED", token).wait_for_reply());
  EXPECT_OK(acquisition.wait_for_reply());
  start_lease_call(other_, other_file, "UNLOCKED").wait_for_reply().value();
  EXPECT_OK(own_write.wait_for_reply());
}

TEST_F(ExclusiveLeaseTest, ItSurvivesARestartAndAMove) {
  const uint64_t token = acquire_lease(owner_, file_);
  crash_server();
  move_volume();
  owner_.call<pb::RenewLease>("");
  const auto write = start_write(other_, file_);
  owner_.wait_for_recall();
  EXPECT_EQ(write_back(token), std::nullopt);
  EXPECT_FALSE(write.is_answered());
  EXPECT_OK(start_lease_call(owner_, file_, "UNLOCKED", token).wait_for_reply());
  EXPECT_OK(write.wait_for_reply());
}

TEST_F(ExclusiveLeaseTest, OtherClientsSeeTheLocksWithWhichADelegationIsReturned) {
  const pb::SetLock::Reply grant = request_delegation(owner_);
  ASSERT_TRUE(grant.is_delegated());
  crash_server();
  move_volume();
  owner_.call<pb::RenewLease>("");
  const auto query =
      other_.start_call<pb::TestLock>("inode: {} lock <mode: LOCK_MODE_SHARED>", file_);
  EXPECT_EQ(owner_.wait_for_recall().inode(), file_);
  const auto start_lock = [&](uint64_t offset) {
    return other_.start_call<pb::SetLock>(
        "inode: {} lock <mode: LOCK_MODE_SHARED offset: {} length: 1>", file_, offset);
  };
  const auto free_lock = start_lock(0);
  const auto held_lock = start_lock(10);
  EXPECT_OK(start_write(other_, file_).wait_for_reply());
  EXPECT_FALSE(query.is_answered() || free_lock.is_answered() || held_lock.is_answered());

  const pb::SetLock::Reply reply = return_delegation(owner_, grant.lock_token());
  EXPECT_TRUE(reply.has_applied_more_locks());
  EXPECT_EQ(reply.lock_token(), grant.lock_token());
  EXPECT_EQ(get_value(query.wait_for_reply()).conflict().offset(), 10);
  EXPECT_OK(free_lock.wait_for_reply());
  EXPECT_EQ(get_error_code(held_lock.wait_for_reply()), ErrorCode::kLocked);
}

TEST_F(ExclusiveLeaseTest, ADelegationNeedsTheRightToWriteButItsReturnDoesNot) {
  set_rights("/", "member", "rlk");
  const pb::SetLock::Reply refusal = request_delegation(member_);
  EXPECT_FALSE(refusal.is_delegated());
  EXPECT_FALSE(return_delegation(member_, refusal.lock_token()).has_applied_more_locks());
  set_rights("/", "member", "rlw");
  const pb::SetLock::Reply grant = request_delegation(member_);
  ASSERT_TRUE(grant.is_delegated());
  set_rights("/", "member", "l");
  EXPECT_EQ(return_delegation(member_, grant.lock_token()).lock_token(), grant.lock_token());
}

TEST_F(ExclusiveLeaseTest, NoDelegationIsGrantedBesideAnotherClientsLock) {
  other_.call<pb::SetLock>("inode: {} lock <mode: LOCK_MODE_SHARED offset: 100>", file_);
  EXPECT_FALSE(request_delegation(owner_).is_delegated());
}

TEST_F(ExclusiveLeaseTest, ItNeedsTheRightToWriteAndTheWholeFile) {
  set_rights("/", "member", "rlk");
  for (const std::string_view mode : {"EXCLUSIVE", "SHARED"}) {
    EXPECT_EQ(get_error_code(start_lease_call(member_, file_, mode).wait_for_reply()),
              ErrorCode::kAccessDenied);
  }
  EXPECT_EQ(
      owner_.get_error<pb::SetLock>(
          "inode: {} lock <kind: LOCK_KIND_LEASE mode: LOCK_MODE_EXCLUSIVE length: 1>", file_),
      ErrorCode::kInvalidArgument);
}

TEST_F(ExclusiveLeaseTest, AnOlderMountsMappingLockExcludesItAndKeepsRemoteWrites) {
  constexpr std::string_view kMapping = "lock <kind: LOCK_KIND_MAPPING mode: LOCK_MODE_EXCLUSIVE>";
  const uint64_t token = acquire_lease(owner_, file_);
  EXPECT_EQ(other_.get_error<pb::SetLock>("inode: {} {}", file_, kMapping), ErrorCode::kLocked);
  EXPECT_OK(start_lease_call(owner_, file_, "UNLOCKED", token).wait_for_reply());

  const auto mapping = other_.call<pb::SetLock>("inode: {} {}", file_, kMapping);
  EXPECT_EQ(get_error_code(start_lease_call(owner_, file_, "EXCLUSIVE").wait_for_reply()),
            ErrorCode::kLocked);
  EXPECT_OK(start_write(owner_, file_).wait_for_reply());
  other_.call<pb::WriteFile>("inode: {} data: 'contentS' base_data_version: {}", file_,
                             mapping.status().attributes().data_version());
  EXPECT_EQ(owner_.call<pb::ReadFile>("inode: {} length: 99", file_).data(), "writentS");
}

TEST_F(ExclusiveLeaseTest, AWriteCanRequireTheLocksOnAnotherFile) {
  const uint64_t other_file = owner_.create_file(kRoot, "other");
  const uint64_t token = acquire_lease(owner_, file_);
  const auto write_other_file = [&] {
    return owner_.get_error<pb::WriteFile>(
        "inode: {} data: 'x' header <required_lock_tokens <key: {} value: {}>>", other_file, file_,
        token);
  };
  EXPECT_EQ(write_other_file(), std::nullopt);
  EXPECT_OK(start_lease_call(owner_, file_, "UNLOCKED", token).wait_for_reply());
  EXPECT_EQ(write_other_file(), ErrorCode::kConflict);
}

TEST_F(ExclusiveLeaseTest, TheExtentsOfAWriteBackAreStoredTogetherOrNotAtAll) {
  const uint64_t token = acquire_lease(owner_, file_);
  const auto write_extents = [&](uint64_t last_offset, std::string_view last_data) {
    return write_back(token, fmt::format("data: 'C' more_extents <offset: 2 data: 'N'> "
                                         "more_extents <offset: {} data: '{}'>",
                                         last_offset, last_data));
  };
  const auto read_data = [&] {
    return owner_.call<pb::ReadFile>("inode: {} length: 99", file_).data();
  };
  EXPECT_EQ(write_extents(7, std::string(kMiB, 'x')), ErrorCode::kTooLarge);
  EXPECT_NE(write_extents(UINT64_MAX, "S"), std::nullopt);
  EXPECT_EQ(read_data(), "contents");
  EXPECT_EQ(write_extents(7, "S"), std::nullopt);
  EXPECT_EQ(read_data(), "CoNtentS");
}

TEST_F(ExclusiveLeaseTest, WriteBacksExceedTheQuotaByABoundedAmount) {
  const uint64_t token = acquire_lease(owner_, file_);
  const std::string data(kMiB, 'x');
  uint64_t offset = 0;
  while (offset < 32 * kMiB &&
         !write_back(token, fmt::format("offset: {} data: '{}'", offset, data)))
    offset += kMiB;
  EXPECT_EQ(offset, 18 * kMiB);  // Twice the quota of 1 MiB, and 16 MiB.
  EXPECT_EQ(write_back(token, fmt::format("offset: {} data: 'x'", offset)),
            ErrorCode::kQuotaExceeded);
}

}  // namespace
}  // namespace cellfs
