#include "client/disk_cache.h"
#include "unit/client/scripted_servers.h"

namespace cellfs::client {
namespace {

constexpr InodeId kOtherFile{3};

// Its tasks end when the test sets `done`.
struct BlockingObserver : CacheObserver {
  Task<> invalidate(pb::Invalidation invalidation) override {
    invalidated_inodes.push_back(InodeId{invalidation.inode()});
    if (invalidation.inode() != 0) co_await done;
  }
  Task<> prepare_release_switch(const ReleaseSwitch& /*change*/) override { co_await done; }
  void commit_release_switch(const ReleaseSwitch& change) override {
    committed_release = change.new_view.number;
  }

  Completion<> done;
  std::vector<InodeId> invalidated_inodes;
  uint64_t committed_release = 0;
};

class CoherenceTest : public ScriptedServersTest {
 protected:
  CoherenceTest() { create_client({.observer = &observer_}); }

  bool is_cached(View view, InodeId inode) { return client_->find_status(view, inode).has_value(); }

  // Answers the renewal that a reply with a higher invalidation_sequence has caused.
  void send_invalidation(View view, InodeId inode) {
    auto renewal = receive_call<pb::RenewLease>();
    pb::Invalidation& invalidation = *renewal.reply.add_invalidations();
    invalidation.set_sequence(lease_.invalidation_sequence());
    invalidation.set_volume_id(std::to_underlying(view.volume));
    invalidation.set_kind(view.kind);
    invalidation.set_inode(std::to_underlying(inode));
    renewal.send_reply();
  }

  void send_release(uint64_t release) {
    auto call = receive_call<pb::GetVolumeInfo>();
    call.reply.set_release(release);
    call.reply.set_has_callback(true);
    call.send_reply();
  }

  void fetch_first_release() {
    start_operation(client_->get_status(kReadOnly, kFile));
    send_release(1);
    send_status(receive_call<pb::GetAttributes>(), 5);
  }

  BlockingObserver observer_;
};

TEST_F(CoherenceTest, ConfirmsAnInvalidationAfterTheObserverAndReadsMeanwhile) {
  EXPECT_GT(fetch_status(kReadWrite, kFile, 1).cache_expiry, Clock::now());
  lease_.set_invalidation_sequence(1);
  fetch_status(kReadWrite, kOtherFile, 1);
  send_invalidation(kReadWrite, kFile);
  EXPECT_TRUE(is_cached(kReadWrite, kOtherFile));
  EXPECT_EQ(fetch_status(kReadWrite, kFile, 2).attributes.version(), 2U);
  EXPECT_TRUE(attempts_.empty());
  observer_.done.set_value();
  EXPECT_EQ(receive_call<pb::RenewLease>().request.confirmed_sequence(), 1U);
}

TEST_F(CoherenceTest, ServerRestartEndsCallbacksAndOneCallRevalidatesTheVolume) {
  fetch_status(kReadWrite, kFile, 1);
  lease_.set_callback_epoch(2);
  fetch_status(kReadWrite, kOtherFile, 1);
  EXPECT_FALSE(is_cached(kReadWrite, kFile));
  EXPECT_THAT(observer_.invalidated_inodes, testing::ElementsAre(InodeId{}));
  EXPECT_THAT(receive_call<pb::GetManyAttributes>().request.inodes(), testing::ElementsAre(2, 3));
}

TEST_F(CoherenceTest, InvalidationOfAllVolumesCoversAFirstReplyInFlight) {
  const auto status = start_operation(client_->get_status(kReadWrite, kFile));
  auto overtaken_call = receive_call<pb::GetAttributes>();
  pb::LookupVolume::Reply other_volume;
  other_volume.mutable_volume()->set_id(std::to_underlying(kReadWrite.volume) + 1);
  other_volume.mutable_volume()->set_name("other");
  other_volume.mutable_volume()->set_incarnation(1);
  other_volume.mutable_volume()->set_server(overtaken_call.server);
  locations_->add_location(other_volume);
  lease_.set_invalidation_sequence(1);
  fetch_status({VolumeId{other_volume.volume().id()}}, kFile, 1);
  send_invalidation({}, InodeId{});
  send_status(std::move(overtaken_call), 1);
  EXPECT_OK(wait_for_result(status));
  EXPECT_FALSE(is_cached(kReadWrite, kFile));
}

TEST_F(CoherenceTest, AbandonedMutationEndsCallbacksAndIsReportedToTheServer) {
  fetch_status(kReadWrite, kFile, 1);
  Cancellation cancellation;
  start_write({.cancellation = &cancellation});
  cancellation.cancel();
  start_operation(client_->get_status(kReadWrite, kFile));
  auto read = receive_call<pb::GetAttributes>();
  EXPECT_EQ(read.request.header().abandoned_sequence(),
            receive_call<pb::WriteFile>().request.header().sequence());
  send_status(std::move(read), 1);
}

TEST_F(CoherenceTest, ExpiredLeaseEndsCacheHitsOfOpenFiles) {
  lease_.set_lease_ms(50);
  const OpenFile file = client_->open_file(fetch_status(kReadWrite, kFile, 1).view, kFile);
  const TimePoint lease_end = Clock::now() + 50ms;
  wait_until([&] { return Clock::now() >= lease_end; });
  EXPECT_FALSE(is_cached(kReadWrite, kFile));
}

TEST_F(CoherenceTest, SwitchesReleaseAfterTheObserverAndKeepsUnchangedInodes) {
  lease_.set_invalidation_sequence(1);
  fetch_first_release();
  fetch_status(kReadOnly, kOtherFile, 1);
  send_invalidation(kReadOnly, InodeId{});
  send_release(2);
  auto changes = receive_call<pb::ListChanges>();
  changes.reply.add_inodes(std::to_underlying(kFile));
  changes.reply.set_is_complete(true);
  changes.send_reply();

  const Status staged = get_value(run_to_completion(loop_, client_->get_status(kReadOnly, kFile)));
  EXPECT_EQ(staged.view.number, 1U);
  EXPECT_LT(staged.cache_expiry, Clock::now());
  EXPECT_GT(client_->get_cache_expiry(kReadOnly, kOtherFile), TimePoint{});

  observer_.done.set_value();
  EXPECT_EQ(observer_.committed_release, 2U);
  EXPECT_EQ(client_->find_status(kReadOnly, kOtherFile).value().view.number, 2U);
  // The lower version is that of a rollback.
  fetch_status(kReadOnly, kFile, 4);
  EXPECT_EQ(client_->find_status(kReadOnly, kFile).value().attributes.version(), 4U);
  EXPECT_EQ(fetch_status(staged.view, kFile, 5).view.number, 1U);
}

TEST_F(CoherenceTest, OneReplyBringsAReleaseAndItsChanges) {
  observer_.done.set_value();
  lease_.set_invalidation_sequence(1);
  fetch_first_release();
  fetch_status(kReadOnly, kOtherFile, 1);
  send_invalidation(kReadOnly, InodeId{});
  auto call = receive_call<pb::GetVolumeInfo>();
  EXPECT_EQ(call.request.base_release(), 1U);
  call.reply.set_release(2);
  call.reply.set_has_callback(true);
  call.reply.mutable_changes()->add_inodes(std::to_underlying(kFile));
  call.reply.mutable_changes()->set_is_complete(true);
  call.send_reply();
  EXPECT_EQ(observer_.committed_release, 2U);
  EXPECT_FALSE(is_cached(kReadOnly, kFile));
  EXPECT_TRUE(is_cached(kReadOnly, kOtherFile));
}

TEST_F(CoherenceTest, ReadThatAwaitsAReleaseCheckSeesTheNewRelease) {
  lease_.set_invalidation_sequence(1);
  fetch_first_release();
  send_invalidation(kReadOnly, InodeId{});
  auto call = receive_call<pb::GetVolumeInfo>();
  const auto status = start_operation(client_->get_status(kReadOnly, kFile));
  call.reply.set_release(2);
  call.reply.set_has_callback(true);
  call.reply.mutable_changes()->set_is_complete(true);
  call.send_reply();
  observer_.done.set_value();
  EXPECT_EQ(get_value(wait_for_result(status)).view.number, 2U);
}

TEST_F(CoherenceTest, ReadOfAReleaseRenewsTheLease) {
  fetch_first_release();
  lease_.set_lease_ms(3 * lease_.lease_ms());
  EXPECT_GT(fetch_status(kReadOnly, kOtherFile, 1).cache_expiry, Clock::now() + 2h);
}

TEST_F(CoherenceTest, RemountDoesNotReturnToTheReleaseOfALaggingCopy) {
  const TemporaryDirectory directory;
  for (const uint64_t copy_release : {3, 2}) {
    create_client(
        {.disk_cache = get_value(open_disk_cache(loop_, directory.get_path(), kGiB, "cell"))});
    start_operation(client_->get_status(kReadOnly, kFile));
    send_release(copy_release);
    auto read = receive_call<pb::GetAttributes>();
    EXPECT_EQ(read.request.header().view().number(), 3U);
    send_status(std::move(read), 1);
    client_.reset();
    attempts_.clear();
  }
}

TEST_F(CoherenceTest, SwitchesReleaseWhenOnlyASilentCopyRetainsTheCurrentOne) {
  fetch_first_release();
  observer_.done.set_value();
  const auto status = start_operation(client_->get_status(kReadOnly, kOtherFile));
  const auto unanswered_call = receive_call<pb::GetAttributes>();
  receive_call<pb::GetAttributes>().send_error(ErrorCode::kStale);
  send_release(9);
  auto changes = receive_call<pb::ListChanges>();
  attempts_.clear();
  changes.reply.set_is_complete(true);
  changes.send_reply();
  send_status(receive_call<pb::GetAttributes>(), 1);
  EXPECT_EQ(get_value(wait_for_result(status)).view.number, 9U);
}

TEST_F(CoherenceTest, InodeIsStaleOnlyBetweenTwoReportsOfTheRelease) {
  fetch_first_release();
  const auto status = start_operation(client_->get_status(kReadOnly, kOtherFile));
  for (int index = 0; index < 3; ++index)
    receive_call<pb::GetAttributes>().send_error(ErrorCode::kStale);
  send_release(1);
  receive_call<pb::GetAttributes>().send_error(ErrorCode::kStale);
  ASSERT_FALSE(status->has_value());
  send_release(1);
  EXPECT_EQ(get_error_code(wait_for_result(status)), ErrorCode::kStale);
}

TEST_F(CoherenceTest, SwitchesReleaseThatItsServerHasDroppedSinceItsReport) {
  fetch_first_release();
  observer_.done.set_value();
  const auto status = start_operation(client_->get_status(kReadOnly, kOtherFile));
  for (int index = 0; index < 3; ++index)
    receive_call<pb::GetAttributes>().send_error(ErrorCode::kStale);
  send_release(1);
  receive_call<pb::GetAttributes>().send_error(ErrorCode::kStale);
  ASSERT_FALSE(status->has_value());
  send_release(9);
  auto changes = receive_call<pb::ListChanges>();
  changes.reply.set_is_complete(true);
  changes.send_reply();
  send_status(receive_call<pb::GetAttributes>(), 1);
  EXPECT_EQ(get_value(wait_for_result(status)).view.number, 9U);
}

TEST_F(CoherenceTest, OpenFileWaitsForTheOnlyCopyThatRetainsItsRelease) {
  fetch_first_release();
  const View view = client_->find_status(kReadOnly, kFile).value().view;
  const OpenFile file = client_->open_file(view, kOtherFile);
  const auto status = start_operation(client_->get_status(view, kOtherFile));
  auto slow_call = receive_call<pb::GetAttributes>();
  receive_call<pb::GetAttributes>().send_error(ErrorCode::kStale);
  run_to_completion(loop_, loop_.sleep_for(300ms));
  send_status(std::move(slow_call), 1);
  EXPECT_OK(wait_for_result(status));
}

TEST_F(CoherenceTest, ServesACachedReleaseWhileNoCopyAnswers) {
  lease_.set_invalidation_sequence(1);
  fetch_first_release();
  send_invalidation(kReadOnly, InodeId{});
  EXPECT_OK(run_to_completion(loop_, client_->get_status(kReadOnly, kFile)));
  EXPECT_TRUE(start_operation(client_->get_status(kReadOnly, kFile))->has_value());
}

}  // namespace
}  // namespace cellfs::client
