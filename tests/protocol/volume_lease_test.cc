#include "base/write_behind_limits.h"
#include "proto/write_behind.pb.h"
#include "protocol/fixture.h"

namespace cellfs {
namespace {

class VolumeLeaseTest : public ProtocolTest {
 protected:
  // The session keeps no callback that a writer would wait for.
  void acquire_lease(RawClient& client) {
    grant_ = client.call<pb::AcquireVolumeLease>("header <requests_callback: true>");
    client.call<pb::SurrenderLease>("");
  }

  // `number` selects the inode and the version.
  std::string format_creation(uint64_t number, std::string_view name,
                              uint64_t directory = kRoot) const {
    return fmt::format(
        "changes <create <directory: {} name: '{}' type: FILE_TYPE_REGULAR> new_inode: {} "
        "version: {} time_ns: {}>",
        directory, name, grant_.first_inode() + number, grant_.volume_version() + number + 1,
        grant_.lease().server_time_ns() + number);
  }

  PendingCall<pb::ApplyChanges> start_batch(RawClient& client, uint64_t first_index,
                                            const std::string& changes) const {
    return client.start_call<pb::ApplyChanges>("lease_token: {} first_index: {} {}",
                                               grant_.lease_token(), first_index, changes);
  }

  std::optional<ErrorCode> apply_batch(RawClient& client, const std::string& changes) const {
    return get_error_code(start_batch(client, 0, changes).wait_for_reply());
  }

  pb::AcquireVolumeLease::Reply grant_;
};

TEST_F(VolumeLeaseTest, OtherSessionsWaitForItsReturnAlsoAfterACrashAndAMove) {
  acquire_lease(owner_);
  crash_server();
  move_volume();
  owner_.call<pb::RenewLease>("");
  const auto lookup = owner_elsewhere_.start_call<pb::Lookup>("directory: 1 name: 'file'");
  const auto creation =
      owner_elsewhere_.start_call<pb::CreateFile>("directory: 1 name: 'file' type: FILE_TYPE_FIFO");
  EXPECT_EQ(owner_.wait_for_recall().inode(), 0);
  EXPECT_EQ(apply_batch(owner_, format_creation(0, "file")), std::nullopt);
  EXPECT_FALSE(lookup.is_answered() || creation.is_answered());

  owner_.call<pb::ReleaseVolumeLease>("lease_token: {}", grant_.lease_token());
  const pb::Attributes attributes = get_value(lookup.wait_for_reply()).child().attributes();
  EXPECT_EQ(attributes.inode(), grant_.first_inode());
  EXPECT_EQ(attributes.version(), grant_.volume_version() + 1);
  EXPECT_EQ(attributes.change_time_ns(), grant_.lease().server_time_ns());
  EXPECT_EQ(get_error_code(creation.wait_for_reply()), ErrorCode::kExists);
  EXPECT_EQ(get_error_code(start_batch(owner_, 1, format_creation(1, "late")).wait_for_reply()),
            ErrorCode::kLockLost);
  EXPECT_GE(owner_elsewhere_.create_file(kRoot, "next"), grant_.end_inode());
}

TEST_F(VolumeLeaseTest, ItsHolderCannotRestartTheTimeoutOfARecall) {
  acquire_lease(owner_);
  owner_.call<pb::RenewLease>("");
  const auto lookup = owner_elsewhere_.start_call<pb::Lookup>("directory: 1 name: 'file'");
  owner_.wait_for_recall();
  const auto grant = owner_.start_call<pb::AcquireVolumeLease>("header <requests_callback: true>")
                         .wait_for_reply();
  ASSERT_EQ(get_error_code(grant), ErrorCode::kLocked);
  EXPECT_EQ(grant.error().retry_delay, 0s);  // A pause between two recalls would not help.
  EXPECT_EQ(
      owner_.get_error<pb::SetLock>(
          "header <lock_token: {}> inode: 0 lock <mode: LOCK_MODE_UNLOCKED>", grant_.lease_token()),
      ErrorCode::kInvalidArgument);
  owner_.call<pb::ReleaseVolumeLease>("lease_token: {}", grant_.lease_token());
  EXPECT_OK(lookup.wait_for_reply());
}

TEST_F(VolumeLeaseTest, ABatchWaitsForItsPredecessor) {
  acquire_lease(owner_);
  const auto second =
      start_batch(owner_, 1,
                  fmt::format("changes <remove <directory: 1 name: 'file'> version: {}>",
                              grant_.volume_version() + 2));
  owner_.call<pb::GetAttributes>("inode: 1");
  EXPECT_FALSE(second.is_answered());
  EXPECT_EQ(apply_batch(owner_, format_creation(0, "file")), std::nullopt);
  EXPECT_OK(second.wait_for_reply());
  EXPECT_EQ(apply_batch(owner_, format_creation(2, "again")), ErrorCode::kInvalidArgument);
}

TEST_F(VolumeLeaseTest, ItGivesNoRights) {
  const uint64_t closed = owner_.create_directory(kRoot, "closed");
  set_rights("/", "member", "read");
  EXPECT_EQ(member_.get_error<pb::AcquireVolumeLease>(""), ErrorCode::kAccessDenied);
  set_rights("/", "member", "write");
  acquire_lease(member_);
  EXPECT_EQ(apply_batch(member_, format_creation(0, "open") + format_creation(1, "file", closed)),
            ErrorCode::kAccessDenied);
  EXPECT_FALSE(member_.call<pb::Lookup>("directory: 1 name: 'open'").has_child());
}

TEST_F(VolumeLeaseTest, ACallerWithoutAccessNeitherWaitsNorUsesIt) {
  acquire_lease(owner_);
  EXPECT_EQ(outsider_.get_error<pb::GetAttributes>("inode: 1"), ErrorCode::kAccessDenied);
  EXPECT_EQ(apply_batch(outsider_, format_creation(0, "file")), ErrorCode::kAccessDenied);
  outsider_.call<pb::ReleaseVolumeLease>("lease_token: {}", grant_.lease_token());
  EXPECT_EQ(apply_batch(owner_, format_creation(0, "file")), std::nullopt);
}

TEST_F(VolumeLeaseTest, ItIsRefusedWhileAnotherMountUsesTheVolume) {
  const uint64_t file = owner_.create_file(kRoot, "file");
  owner_elsewhere_.is_mount = true;
  const auto request_lease = [&] {
    return owner_.get_error<pb::AcquireVolumeLease>(
        "header <requests_callback: true reply_when_durable: true>");
  };
  // A stalled machine can make that mount idle between the two calls.
  wait_until([&] {
    const uint64_t last_token = owner_.sequence;
    owner_.call<pb::ReleaseVolumeLease>("lease_token: {}", last_token);
    owner_elsewhere_.call<pb::GetAttributes>("inode: {}", file);
    return request_lease() == ErrorCode::kLocked;
  });
  wait_until([&] { return !request_lease(); });
  EXPECT_EQ(owner_elsewhere_.wait_for_invalidation().inode(), 0);
}

TEST_F(VolumeLeaseTest, InvalidBatchesAreRefused) {
  const uint64_t file = owner_.create_file(kRoot, "old");
  owner_.call<pb::SetAttributes>("inode: {} changes <size: {}>", file, kGiB);
  acquire_lease(owner_);
  const uint64_t version = grant_.volume_version() + 1;
  const std::string creation = "create <directory: 1 name: 'file' type: FILE_TYPE_REGULAR>";
  for (const std::string& change : {
           fmt::format("{} version: {} new_inode: {}", creation, version, file),
           fmt::format("{} version: {} new_inode: {}", creation, version, grant_.end_inode()),
           fmt::format("{} version: {} new_inode: {}", creation, UINT64_MAX, grant_.first_inode()),
           fmt::format("set_attributes <inode: {} changes <size: 0>> version: {}", file, version),
           fmt::format("version: {}", version),
       }) {
    EXPECT_EQ(apply_batch(owner_, fmt::format("changes <{}>", change)), ErrorCode::kInvalidArgument)
        << change;
  }
  std::string changes;
  for (int index = 0; index <= kMaxBatchChangeCount; ++index)
    changes += format_creation(index, std::to_string(index));
  EXPECT_EQ(apply_batch(owner_, changes), ErrorCode::kTooLarge);
}

TEST_F(VolumeLeaseTest, TheGrantListsTheFilesThatOthersHaveLocked) {
  const uint64_t file = owner_.create_file(kRoot, "file");
  owner_elsewhere_.call<pb::SetLock>("inode: {} lock <mode: LOCK_MODE_SHARED>", file);
  crash_server();
  acquire_lease(owner_);
  EXPECT_EQ(std::vector(grant_.locked_inodes().begin(), grant_.locked_inodes().end()),
            std::vector{file});
}

}  // namespace
}  // namespace cellfs
