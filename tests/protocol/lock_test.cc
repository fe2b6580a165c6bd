#include "protocol/fixture.h"

namespace cellfs {
namespace {

class LockTest : public ProtocolTest {
 protected:
  Result<pb::SetLock::Reply> set_lock(RawClient& client, std::string_view lock,
                                      uint64_t token = 0) {
    return client
        .start_call<pb::SetLock>("inode: {} lock <{}> header <lock_token: {}>", file_, lock, token)
        .wait_for_reply();
  }

  PendingCall<pb::TestLock> wait_for_unlock(RawClient& client) {
    return client.start_call<pb::TestLock>("inode: {} lock <{}> max_wait_ms: 30000", file_,
                                           kExclusive);
  }

  static constexpr std::string_view kExclusive = "mode: LOCK_MODE_EXCLUSIVE";
  RawClient& other_ = owner_elsewhere_;
  const uint64_t file_ = owner_.create_file(kRoot, "file");
};

TEST_F(LockTest, AnUnlockResumesAWaiter) {
  const uint64_t token = get_value(set_lock(owner_, kExclusive)).lock_token();
  EXPECT_EQ(get_error_code(set_lock(other_, kExclusive)), ErrorCode::kLocked);
  const auto waiter = wait_for_unlock(other_);
  run_loop_for(300ms);
  EXPECT_FALSE(waiter.is_answered());
  EXPECT_EQ(get_value(set_lock(owner_, "", token)).lock_token(), 0);
  EXPECT_FALSE(get_value(waiter.wait_for_reply()).has_conflict());
  EXPECT_OK(set_lock(other_, kExclusive));
}

TEST_F(LockTest, AMutationOfAnotherFileReleasesLocksOnlyIfItSucceedsAndHasTheirToken) {
  const auto create_and_release = [&](RawClient& client, std::string_view name, uint64_t token) {
    return client.get_error<pb::CreateFile>(
        "directory: 1 name: '{}' type: 1 header <released_locks <inode: {} lock_token: {}>>", name,
        file_, token);
  };
  const uint64_t old_token = get_value(set_lock(owner_, kExclusive)).lock_token();
  const uint64_t token = get_value(set_lock(owner_, kExclusive)).lock_token();
  EXPECT_EQ(create_and_release(owner_, "a", old_token), std::nullopt);
  EXPECT_EQ(create_and_release(other_, "b", token), std::nullopt);
  EXPECT_NE(create_and_release(owner_, "a", token), std::nullopt);
  EXPECT_EQ(get_error_code(set_lock(other_, kExclusive)), ErrorCode::kLocked);

  const auto waiter = wait_for_unlock(other_);
  EXPECT_EQ(create_and_release(owner_, "c", token), std::nullopt);
  EXPECT_FALSE(get_value(waiter.wait_for_reply()).has_conflict());
  const uint64_t other_token = get_value(set_lock(other_, kExclusive)).lock_token();
  other_.call<pb::SetLock>("header <released_locks <inode: {} lock_token: {}>>", file_,
                           other_token);
  EXPECT_OK(set_lock(owner_, kExclusive));
}

TEST_F(LockTest, AMappingConflictsOnlyWithMappings) {
  constexpr std::string_view kMapping = "kind: LOCK_KIND_MAPPING mode: LOCK_MODE_EXCLUSIVE";
  const auto created =
      owner_.call<pb::CreateFile>("directory: 1 name: 'mapped' type: 1 lock <{}>", kMapping);
  const uint64_t file = created.child().attributes().inode();
  EXPECT_NE(created.lock_token(), 0);
  EXPECT_EQ(other_.get_error<pb::SetLock>("inode: {} lock <{}>", file, kMapping),
            ErrorCode::kLocked);
  other_.call<pb::SetLock>("inode: {} lock <{}>", file, kExclusive);
}

TEST_F(LockTest, HoldsSurviveARestartAndAMoveUntilTheirClientIsDead) {
  const uint64_t token = get_value(set_lock(owner_, kExclusive)).lock_token();
  const uint64_t orphan =
      owner_
          .call<pb::CreateFile>(
              "directory: 1 name: 'orphan' data: 'contents' type: 1 mode: CREATE_MODE_UNNAMED")
          .child()
          .attributes()
          .inode();
  const auto write_under_lock = [&] {
    return owner_.get_error<pb::WriteFile>("inode: {} data: 'x' header <lock_token: {}>", file_,
                                           token);
  };
  const auto count_lost_locks = [&] {
    return owner_
        .call<pb::RenewHolds>("lock_tokens <key: {} value: {}> open_orphans: {}", file_, token,
                              orphan)
        .lost_lock_inodes_size();
  };
  const auto expect_held = [&] {
    EXPECT_EQ(get_error_code(set_lock(other_, kExclusive)), ErrorCode::kLocked);
    EXPECT_EQ(write_under_lock(), std::nullopt);
    EXPECT_EQ(count_lost_locks(), 0);
    EXPECT_TRUE(owner_.can_read(orphan));
  };
  crash_server();
  expect_held();
  move_volume();
  expect_held();

  EXPECT_FALSE(get_value(wait_for_unlock(other_).wait_for_reply()).has_conflict());
  EXPECT_OK(set_lock(other_, kExclusive));
  EXPECT_EQ(write_under_lock(), ErrorCode::kLockLost);
  wait_until([&] {
    return owner_.get_error<pb::GetAttributes>("inode: {}", orphan) == ErrorCode::kStale;
  });
  EXPECT_EQ(count_lost_locks(), 1);
}

}  // namespace
}  // namespace cellfs
