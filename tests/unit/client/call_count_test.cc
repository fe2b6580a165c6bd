// A caching client sends at most one call for each operation.
#include "unit/client/scripted_servers.h"

namespace cellfs::client {
namespace {

constexpr InodeId kOtherFile{3};

class ReleaseCallCountTest : public ScriptedServersTest {
 protected:
  ReleaseCallCountTest() {
    pb::LookupVolume::Reply location;
    pb::VolumeEntry& entry = *location.mutable_volume();
    entry.set_id(std::to_underlying(kReadOnly.volume));
    entry.set_incarnation(1);
    entry.set_release_incarnation(1);
    entry.set_release(1);
    entry.set_server("file-0");  // The only copy, so that no read is hedged.
    locations_->add_location(location);
    create_client({.prefetches = true});
    lease_.set_lease_ms(10);
    EXPECT_EQ(wait_for_result(answer_miss(kFile))->view.number, kRelease);
    lease_.set_lease_ms(3'600'000);
    run_to_completion(loop_, loop_.sleep_for(1010ms));  // Until the next check is due.
  }

  Pending<Result<Status>> answer_miss(InodeId inode, bool is_release_current = true,
                                      uint64_t identity_digest = 0) {
    auto status = start_operation(client_->get_status(kReadOnly, inode));
    auto call = receive_call<pb::GetAttributes>();
    EXPECT_TRUE(call.request.header().has_expected_volume_name());
    call.reply.mutable_header()->set_release(kRelease);
    call.reply.mutable_header()->set_has_release_callback(is_release_current);
    call.reply.mutable_header()->set_identity_digest(identity_digest);
    send_status(std::move(call), 1);
    return status;
  }

  void answer_listing(uint64_t version) {
    auto call = receive_call<pb::ListDirectory>();
    call.reply.mutable_header()->clear_lease();
    call.reply.set_is_complete(true);
    describe_directory(version, *call.reply.mutable_directory());
    call.send_reply();
  }

  static void describe_directory(uint64_t version, pb::FileStatus& status) {
    status.set_rights(auth::kAllRights);
    status.mutable_attributes()->set_inode(std::to_underlying(kRootInode));
    status.mutable_attributes()->set_data_version(version);
  }

  void answer_check(uint64_t release) {
    auto call = receive_call<pb::GetVolumeInfo>();
    call.reply.mutable_changes()->add_inodes(std::to_underlying(kRootInode));
    call.reply.set_release(release);
    call.reply.set_has_callback(true);
    call.reply.mutable_changes()->set_is_complete(true);
    call.send_reply();
  }

  static constexpr uint64_t kRelease = 4;
};

TEST_F(ReleaseCallCountTest, MissConfirmsTheReleaseWithItsOwnCall) {
  EXPECT_GT(wait_for_result(answer_miss(kOtherFile))->cache_expiry, Clock::now() + 30min);
  EXPECT_TRUE(start_operation(client_->get_status(kReadOnly, kFile))->has_value());
  EXPECT_TRUE(attempts_.empty());
}

TEST_F(ReleaseCallCountTest, MissThatFindsTheReleaseSupersededSwitchesFirst) {
  lease_.set_invalidation_sequence(1);
  const auto status = answer_miss(kOtherFile, /*is_release_current=*/false);
  EXPECT_FALSE(status->has_value());
  answer_check(kRelease + 1);
  EXPECT_EQ(wait_for_result(status)->view.number, kRelease + 1);
}

TEST_F(ReleaseCallCountTest, AnotherCopyConfirmsTheCacheInOneCall) {
  pb::ReplicaList replicas;
  replicas.set_generation(2);
  replicas.add_replicas()->set_server("file-1");
  locations_->apply_replica_list(kReadOnly.volume, replicas);
  const auto status = start_operation(client_->get_status(kReadOnly, kFile));
  ASSERT_EQ(attempts_.front().server, "file-1");
  answer_check(kRelease);
  EXPECT_TRUE(status->has_value());
  EXPECT_TRUE(attempts_.empty());
}

TEST_F(ReleaseCallCountTest, ChangedDirectoryIsListedInsteadOfLookedUpNameByName) {
  const View first_release = client_->find_status(kReadOnly, kFile).value().view;
  start_operation(client_->list_directory(first_release, kRootInode));
  answer_listing(1);
  start_operation(client_->get_status(kReadOnly, kRootInode));
  answer_check(kRelease + 1);
  auto call = receive_call<pb::GetAttributes>();
  describe_directory(2, *call.reply.mutable_status());
  call.send_reply();
  const auto lookup = start_operation(client_->lookup_name(kReadOnly, kRootInode, "name"));
  answer_listing(2);
  EXPECT_TRUE(lookup->has_value());
}

TEST_F(ReleaseCallCountTest, ChangeOfGroupsEndsTheCachedRights) {
  answer_miss(kOtherFile, /*is_release_current=*/true, /*identity_digest=*/7);
  EXPECT_FALSE(client_->find_status(kReadOnly, kFile));
}

class SharedMissTest : public ScriptedServersTest {
 protected:
  SharedMissTest() {
    create_client();
    start_write();
    receive_call<pb::WriteFile>().send_error(ErrorCode::kBusy);
    start_operation(client_->get_status(kReadWrite, kFile, {.cancellation = &cancellation_}));
    duplicate_ = start_operation(client_->get_status(kReadWrite, kFile));
    EXPECT_EQ(attempts_.size(), 1U);
  }
  ~SharedMissTest() override { receive_call<pb::WriteFile>().send_reply(); }

  Cancellation cancellation_;
  Pending<Result<Status>> duplicate_;
};

TEST_F(SharedMissTest, OneReplyAnswersBoth) {
  send_status(receive_call<pb::GetAttributes>(), 1);
  EXPECT_TRUE(duplicate_->has_value());
}

TEST_F(SharedMissTest, ReplyWithoutACallbackAnswersOnlyItsOwnOperation) {
  auto call = receive_call<pb::GetAttributes>();
  call.request.mutable_header()->set_requests_callback(false);
  send_status(std::move(call), 1);
  send_status(receive_call<pb::GetAttributes>(), 2);
  EXPECT_EQ(wait_for_result(duplicate_)->attributes.version(), 2U);
}

TEST_F(SharedMissTest, ExpiredLeaseIsRenewedWithoutCredit) {
  lease_.set_lease_ms(0);
  auto call = receive_call<pb::GetAttributes>();
  lease_.set_lease_ms(3'600'000);
  send_status(std::move(call), 1);
  receive_call<pb::RenewLease>().send_reply();
  EXPECT_TRUE(client_->find_status(kReadWrite, kFile));
  send_status(receive_call<pb::GetAttributes>(), 1);
}

TEST_F(SharedMissTest, DuplicateSurvivesTheCancellationOfTheFirst) {
  const auto abandoned_call = receive_call<pb::GetAttributes>();
  cancellation_.cancel();
  send_status(receive_call<pb::GetAttributes>(), 1);
  EXPECT_OK(wait_for_result(duplicate_));
}

}  // namespace
}  // namespace cellfs::client
