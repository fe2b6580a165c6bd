#include "base/busy_error.h"
#include "base/retirement.h"
#include "unit/client/scripted_servers.h"

namespace cellfs::client {
namespace {

class CallsTest : public ScriptedServersTest {
 protected:
  CallsTest() { create_client({.cache_bytes = 0, .max_pending_calls = 2}); }

  static void send_release_status(ScriptedCall<pb::GetAttributes> call, uint64_t release) {
    call.reply.mutable_header()->set_release(release);
    send_status(std::move(call), release);
  }
};

TEST_F(CallsTest, RetryKeepsItsRequestIdAcrossALostReplyAndAMove) {
  const auto write = start_write();
  auto first = receive_call<pb::WriteFile>();
  first.send_error(ErrorCode::kOutcomeUnknown);
  pb::Redirect redirect;
  redirect.set_server("file-3");
  redirect.set_address("unused");
  redirect.set_generation(2);
  receive_call<pb::WriteFile>().send_error(ErrorCode::kMoved, redirect.SerializeAsString());
  auto last = receive_call<pb::WriteFile>();
  EXPECT_EQ(last.server, "file-3");
  EXPECT_EQ(last.request.header().sequence(), first.request.header().sequence());
  last.send_reply();
  EXPECT_OK(wait_for_result(write));

  redirect.set_server("file-0");
  redirect.set_generation(1);
  locations_->apply_redirect(kReadWrite.volume, redirect);
  EXPECT_EQ(locations_->find_location(kReadWrite.volume)->server.name, "file-3");
}

TEST_F(CallsTest, ServerWithoutTheVolumeDoesNotProveItsRemoval) {
  const auto status = start_operation(client_->get_status(kReadWrite, kFile, {Clock::now() + 1h}));
  receive_call<pb::GetAttributes>().send_error(ErrorCode::kNoSuchVolume);
  run_to_completion(loop_, loop_.sleep_for(3100ms));
  receive_call<pb::GetAttributes>().send_error(ErrorCode::kNoSuchVolume);
  send_status(receive_call<pb::GetAttributes>(), 1);
  EXPECT_OK(wait_for_result(status));
}

TEST_F(CallsTest, LockKeepsItsRequestIdThroughALongOutage) {
  pb::FileLock lock;
  lock.set_mode(pb::LOCK_MODE_EXCLUSIVE);
  const TimePoint deadline = Clock::now() + 1min;  // The longest attempt.
  const auto result = start_operation(
      client_->set_lock(client_->open_file(kReadWrite, kFile), lock, false, {deadline}));
  auto first = receive_call<pb::SetLock>();
  EXPECT_EQ(last_deadline_, deadline);
  first.send_error(ErrorCode::kOutcomeUnknown);
  auto second = receive_call<pb::SetLock>();
  EXPECT_EQ(second.request.header().sequence(), first.request.header().sequence());
  second.send_reply();
  EXPECT_OK(wait_for_result(result));
}

TEST_F(CallsTest, RefusedUnlockIsRepeatedAndPrecedesTheNextLock) {
  const OpenFile file = client_->open_file(kReadWrite, kFile);
  const auto start_change = [&](pb::LockMode mode) {
    pb::FileLock lock;
    lock.set_mode(mode);
    return start_operation(client_->set_lock(file, lock, false, {Clock::now() + 1h}));
  };
  const auto receive_change = [&](pb::LockMode expected_mode) {
    auto call = receive_call<pb::SetLock>();
    EXPECT_EQ(call.request.lock().mode(), expected_mode);
    call.reply.set_lock_token(1);  // Another lock of the file remains.
    return call;
  };
  const auto first_lock = start_change(pb::LOCK_MODE_EXCLUSIVE);
  receive_change(pb::LOCK_MODE_EXCLUSIVE).send_reply();
  EXPECT_OK(wait_for_result(first_lock));
  const auto unlock = start_change(pb::LOCK_MODE_UNLOCKED);
  receive_change(pb::LOCK_MODE_UNLOCKED).send_error(ErrorCode::kIo);
  EXPECT_EQ(get_error_code(wait_for_result(unlock)), ErrorCode::kIo);
  receive_change(pb::LOCK_MODE_UNLOCKED).send_error(ErrorCode::kIo);

  const auto second_lock = start_change(pb::LOCK_MODE_SHARED);
  receive_change(pb::LOCK_MODE_UNLOCKED).send_reply();
  receive_change(pb::LOCK_MODE_SHARED).send_reply();
  EXPECT_OK(wait_for_result(second_lock));
}

TEST_F(CallsTest, WriteThatOverlapsTheLastUnlockDoesNotWaitForTheNextLock) {
  const OpenFile file = client_->open_file(kReadWrite, kFile);
  const auto start_change = [&](pb::LockMode mode) {
    pb::FileLock lock;
    lock.set_mode(mode);
    const auto result = start_operation(client_->set_lock(file, lock, false, {Clock::now() + 1h}));
    return std::pair(result, receive_call<pb::SetLock>());
  };
  auto [lock, lock_call] = start_change(pb::LOCK_MODE_EXCLUSIVE);
  lock_call.reply.set_lock_token(1);
  lock_call.send_reply();
  EXPECT_OK(wait_for_result(lock));
  const auto write = start_write();
  auto write_call = receive_call<pb::WriteFile>();
  auto [unlock, unlock_call] = start_change(pb::LOCK_MODE_UNLOCKED);
  unlock_call.send_reply();
  EXPECT_OK(wait_for_result(unlock));

  auto [parked_lock, parked_call] = start_change(pb::LOCK_MODE_EXCLUSIVE);
  write_call.send_error(ErrorCode::kLockLost);
  receive_call<pb::WriteFile>().send_reply();
  EXPECT_OK(wait_for_result(write));
  parked_call.send_reply();
  EXPECT_OK(wait_for_result(parked_lock));
}

TEST_F(CallsTest, ParkedMutationDoesNotDelayThoseAfterAnAbandonedOne) {
  const auto parked_write = start_write();
  auto parked = receive_call<pb::WriteFile>();
  Cancellation cancellation;
  const auto interrupted = start_write({.cancellation = &cancellation});
  const auto abandoned = receive_call<pb::WriteFile>();
  cancellation.cancel();
  EXPECT_EQ(get_error_code(wait_for_result(interrupted)), ErrorCode::kOutcomeUnknown);
  parked.send_error(ErrorCode::kBusy, std::string(kParkedCallDetail));
  auto repeated = receive_call<pb::WriteFile>();
  EXPECT_GT(repeated.request.header().watermark(), abandoned.request.header().sequence());
  repeated.send_reply();
  EXPECT_OK(wait_for_result(parked_write));
}

TEST_F(CallsTest, WatermarkStaysAtTheOldestPendingMutation) {
  start_write();
  auto oldest = receive_call<pb::WriteFile>();
  start_write();
  auto second = receive_call<pb::WriteFile>();
  EXPECT_EQ(second.request.header().watermark(), oldest.request.header().sequence());
  second.send_reply();
  oldest.send_reply();
  start_write();
  auto third = receive_call<pb::WriteFile>();
  EXPECT_EQ(third.request.header().watermark(), third.request.header().sequence());
  third.send_reply();
}

TEST_F(CallsTest, MutationAfterAnAbandonedOneHasAWatermarkAboveIt) {
  start_write();
  auto oldest = receive_call<pb::WriteFile>();
  Cancellation cancellation;
  const auto interrupted = start_write({.cancellation = &cancellation});
  const auto abandoned = receive_call<pb::WriteFile>();
  cancellation.cancel();
  EXPECT_EQ(get_error_code(wait_for_result(interrupted)), ErrorCode::kOutcomeUnknown);

  const auto expired = start_write({.deadline = Clock::now() + 10ms});
  const auto write = start_write();
  ASSERT_EQ(std::ranges::count(attempts_, rpc::get_declaration<pb::WriteFile>().id(),
                               &Attempt::method_id),
            0);
  EXPECT_EQ(get_error_code(wait_for_result(expired)), ErrorCode::kTimeout);
  oldest.send_reply();
  auto next = receive_call<pb::WriteFile>();
  EXPECT_GT(next.request.header().watermark(), abandoned.request.header().sequence());
  next.send_reply();
  EXPECT_OK(wait_for_result(write));
}

TEST_F(CallsTest, PendingMutationDoesNotHoldBackTheWatermarkOfAnotherVolume) {
  pb::LookupVolume::Reply location;
  location.mutable_volume()->set_id(10);
  location.mutable_volume()->set_server("file-1");
  locations_->add_location(location);
  start_write();
  auto pending = receive_call<pb::WriteFile>();
  start_operation(client_->mutate<pb::WriteFile>({VolumeId{10}}, {}));
  auto other = receive_call<pb::WriteFile>();
  EXPECT_EQ(other.request.header().watermark(), other.request.header().sequence());
  other.send_reply();
  pending.send_reply();
}

TEST_F(CallsTest, RefusalMeansNotExecutedOnlyIfEveryAttemptWasAnswered) {
  for (const ErrorCode first_error : {ErrorCode::kBusy, ErrorCode::kOutcomeUnknown}) {
    const auto write = start_write();
    receive_call<pb::WriteFile>().send_error(first_error);
    receive_call<pb::WriteFile>().send_error(ErrorCode::kUnauthenticated);
    EXPECT_EQ(get_error_code(wait_for_result(write)),
              first_error == ErrorCode::kBusy ? ErrorCode::kUnauthenticated : first_error);
  }
}

TEST_F(CallsTest, WriteThatAnUnlockOvertakesIsRepeatedUnlessTheLockWasLost) {
  const OpenFile file = client_->open_file(fetch_status(kReadWrite, kFile, 1).view, kFile);
  for (const bool is_lost : {false, true}) {
    pb::FileLock lock;
    lock.set_mode(pb::LOCK_MODE_EXCLUSIVE);
    start_operation(client_->set_lock(file, lock, /*waits=*/false));
    auto grant = receive_call<pb::SetLock>();
    grant.reply.set_lock_token(7);
    grant.send_reply();

    const auto write = start_write();
    start_operation(client_->set_lock(file, {}, /*waits=*/false));
    receive_call<pb::WriteFile>().send_error(ErrorCode::kLockLost);
    if (is_lost) {
      receive_call<pb::SetLock>().send_error(ErrorCode::kLockLost);
    } else {
      receive_call<pb::SetLock>().send_reply();
      receive_call<pb::WriteFile>().send_reply();
    }
    EXPECT_EQ(wait_for_result(write).has_value(), !is_lost);
    EXPECT_EQ(Client::is_lock_lost(file), is_lost);
  }
}

TEST_F(CallsTest, ObeysTheRetryDelay) {
  start_write();
  const TimePoint start_time = Clock::now();
  receive_call<pb::WriteFile>().on_reply(
      std::unexpected(Error{.code = ErrorCode::kBusy, .retry_delay = 100ms}));
  receive_call<pb::WriteFile>().send_reply();
  EXPECT_GE(Clock::now() - start_time, 100ms);
}

TEST_F(CallsTest, RefusesCallsBeyondTheLimitAndCancelsPendingOnes) {
  Cancellation cancellation;
  const auto write = start_write({.cancellation = &cancellation});
  const auto read =
      start_operation(client_->get_status(kReadWrite, kFile, {.cancellation = &cancellation}));
  EXPECT_EQ(get_error_code(wait_for_result(start_write())), ErrorCode::kBusy);
  cancellation.cancel();
  EXPECT_EQ(get_error_code(wait_for_result(write)), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(get_error_code(wait_for_result(read)), ErrorCode::kCancelled);
  receive_call<pb::WriteFile>().send_reply();  // A late reply is ignored.
}

TEST_F(CallsTest, MountWaitsAtTheCallLimit) {
  create_client({.cache_bytes = 0, .max_pending_calls = 2, .waits_for_offline_volumes = true});
  const std::array writes = {start_write(), start_write(), start_write()};
  EXPECT_EQ(attempts_.size(), 2);
  ASSERT_FALSE(writes.back()->has_value());
  for (const auto& write : writes) {
    receive_call<pb::WriteFile>().send_reply();
    EXPECT_OK(wait_for_result(write));
  }
}

TEST_F(CallsTest, RenewsManyLocksInSeveralCalls) {
  constexpr size_t kMaxListLength = 16384;
  std::vector<OpenFile> files;
  for (uint64_t inode = 1; inode <= kMaxListLength + 1; ++inode) {
    pb::CreateFile::Reply reply;
    reply.mutable_child()->mutable_attributes()->set_inode(inode);
    reply.set_lock_token(inode);
    files.push_back(client_->open_created_file(kReadWrite, reply));
  }
  std::set<uint64_t> inodes;
  for (int count = 0; count < 2; ++count) {
    auto call = receive_call<pb::RenewHolds>();
    EXPECT_LE(call.request.lock_tokens_size(), kMaxListLength);
    EXPECT_LE(call.request.open_orphans_size(), kMaxListLength);
    for (const auto& [inode, token] : call.request.lock_tokens()) inodes.insert(inode);
    call.send_reply();
  }
  EXPECT_EQ(inodes.size(), files.size());
}

TEST_F(CallsTest, CurrentViewFollowsARestoreAndAnExactViewIsStale) {
  const View old_view = fetch_status(kReadWrite, kFile, 1).view;
  const auto status = start_operation(client_->get_status(kReadWrite, kFile));
  receive_call<pb::GetAttributes>().send_error(ErrorCode::kStale, "2");
  send_status(receive_call<pb::GetAttributes>(), 1);
  EXPECT_EQ(get_value(wait_for_result(status)).view.incarnation, 2U);
  EXPECT_EQ(get_error_code(run_to_completion(loop_, client_->get_status(old_view, kFile))),
            ErrorCode::kStale);
}

TEST_F(CallsTest, RestoredCellReplacesLocationsOfAnyGeneration) {
  const auto add_location = [this](uint64_t cell_incarnation, uint64_t generation,
                                   const char* server) {
    pb::LookupVolume::Reply reply;
    reply.mutable_freshness()->set_cell_incarnation(cell_incarnation);
    reply.mutable_volume()->set_id(std::to_underlying(kReadWrite.volume));
    reply.mutable_volume()->set_generation(generation);
    reply.mutable_volume()->set_server(server);
    return locations_->add_location(reply).server.name;
  };
  EXPECT_EQ(add_location(1, 50, "file-1"), "file-1");
  EXPECT_EQ(add_location(1, 49, "file-2"), "file-1");
  EXPECT_EQ(add_location(2, 1, "file-3"), "file-3");
  EXPECT_EQ(add_location(1, 51, "file-1"), "file-3");
}

TEST_F(CallsTest, UnansweredMutationIsNotRepeatedInARestoredVolume) {
  const auto write = start_write();
  receive_call<pb::WriteFile>().send_error(ErrorCode::kOutcomeUnknown);
  receive_call<pb::WriteFile>().send_error(ErrorCode::kStale, "2");
  EXPECT_EQ(get_error_code(wait_for_result(write)), ErrorCode::kOutcomeUnknown);
}

TEST_F(CallsTest, LateReplyFromAnOlderReleaseIsNotDelivered) {
  const auto slow = start_operation(client_->get_status(kReadOnly, kFile));
  auto slow_call = receive_call<pb::GetAttributes>();
  start_operation(client_->get_status(kReadOnly, kFile));
  send_release_status(receive_call<pb::GetAttributes>(), 2);
  send_release_status(std::move(slow_call), 1);
  auto retry = receive_call<pb::GetAttributes>();
  EXPECT_EQ(retry.request.header().view().number(), 2U);
  send_release_status(std::move(retry), 2);
  EXPECT_EQ(get_value(wait_for_result(slow)).view.number, 2U);
}

TEST_F(CallsTest, HedgesAStalledReadAndThenAvoidsItsServer) {
  const auto status = start_operation(client_->get_status(kReadOnly, kFile));
  const auto stalled = receive_call<pb::GetAttributes>();
  send_release_status(receive_call<pb::GetAttributes>(), 1);
  EXPECT_OK(wait_for_result(status));
  attempts_.clear();
  start_operation(client_->get_status(kReadOnly, kFile));
  auto later = receive_call<pb::GetAttributes>();
  EXPECT_NE(later.server, stalled.server);
  send_release_status(std::move(later), 1);
}

TEST_F(CallsTest, LearnsNewCopiesFromAReply) {
  start_operation(client_->get_status(kReadOnly, kFile));
  auto first = receive_call<pb::GetAttributes>();
  pb::ReplicaList& list = *first.reply.mutable_header()->mutable_replica_list();
  list.set_generation(7);
  list.add_replicas()->set_server("file-3");
  send_release_status(std::move(first), 1);
  start_operation(client_->get_status(kReadOnly, kFile));
  auto second = receive_call<pb::GetAttributes>();
  EXPECT_EQ(second.server, "file-3");
  EXPECT_EQ(second.request.header().replica_generation(), 7U);
  send_release_status(std::move(second), 1);
}

TEST_F(CallsTest, AsksEveryCopyBeforeTheReadWriteServer) {
  pb::ReplicaList list;
  list.set_generation(7);
  for (int index = 1; index <= 8; ++index)
    list.add_replicas()->set_server(fmt::format("file-{}", index));
  locations_->apply_replica_list(kReadOnly.volume, list);
  start_operation(client_->get_status(kReadOnly, kFile));
  for (int count = 0; count < list.replicas_size(); ++count) {
    auto call = receive_call<pb::GetAttributes>();
    EXPECT_NE(call.server, "file-0");
    call.send_error(ErrorCode::kIo);
  }
  send_release_status(receive_call<pb::GetAttributes>(), 1);
}

TEST_F(CallsTest, AvoidsARemovedCopyWithoutALocationLookup) {
  run_to_completion(loop_, loop_.sleep_for(150ms));  // Past the least interval between lookups.
  const TimePoint lookup_time = locations_->find_location(kReadOnly.volume)->lookup_time;
  start_operation(client_->get_status(kReadOnly, kFile));
  auto declined = receive_call<pb::GetAttributes>();
  declined.send_error(ErrorCode::kNoSuchVolume);
  send_release_status(receive_call<pb::GetAttributes>(), 1);
  start_operation(client_->get_status(kReadOnly, kFile));
  auto later = receive_call<pb::GetAttributes>();
  EXPECT_NE(later.server, declined.server);
  send_release_status(std::move(later), 1);
  EXPECT_EQ(locations_->find_location(kReadOnly.volume)->lookup_time, lookup_time);
}

TEST_F(CallsTest, LeavesACopyThatReportsLoad) {
  std::set<std::string> servers;
  wait_until([&] {
    start_operation(client_->get_status(kReadOnly, kFile));
    auto call = receive_call<pb::GetAttributes>();
    servers.insert(call.server);
    call.reply.mutable_header()->set_server_load(50);
    send_release_status(std::move(call), 1);
    return servers.size() > 1;
  });
  EXPECT_THAT(servers, testing::ElementsAre("file-1", "file-2"));
}

TEST_F(CallsTest, ErasesTheStateOfOldViewsUnlessTheyAreInUse) {
  View view{kReadWrite.volume, pb::VIEW_KIND_SNAPSHOT};
  view.number = 1;
  const auto status = start_operation(client_->get_status(view, kFile));
  while (++view.number < 1000) client_->open_file(view, kFile);
  wait_until([&] { return client_->get_view_count() == 1; });
  send_status(receive_call<pb::GetAttributes>(), 1);
  EXPECT_OK(wait_for_result(status));
}

TEST_F(CallsTest, SlowCopyServesAReadThatAnotherDiskFailed) {
  const auto status = start_operation(client_->get_status(kReadOnly, kFile));
  receive_call<pb::GetAttributes>().send_error(ErrorCode::kIo);
  auto slow_call = receive_call<pb::GetAttributes>();
  run_to_completion(loop_, loop_.sleep_for(300ms));
  send_release_status(std::move(slow_call), 1);
  EXPECT_OK(wait_for_result(status));
}

TEST_F(CallsTest, RetriesBusyAndUnreachableCopiesAfterDamage) {
  const auto status = start_operation(client_->get_status(kReadOnly, kFile));
  for (const ErrorCode code : {ErrorCode::kIo, ErrorCode::kBusy, ErrorCode::kUnavailable})
    receive_call<pb::GetAttributes>().send_error(code);
  ASSERT_FALSE(status->has_value());
  send_release_status(receive_call<pb::GetAttributes>(), 1);
  EXPECT_OK(wait_for_result(status));
}

TEST_F(CallsTest, OnlyTheDenialOfAnIsolatedCopyIsRetried) {
  for (const ErrorCode code : {ErrorCode::kAccessDenied, ErrorCode::kUnauthenticated}) {
    const auto status = start_operation(client_->get_status(kReadOnly, kFile));
    receive_call<pb::GetAttributes>().send_error(code, std::string(kIsolatedDenialDetail));
    ASSERT_FALSE(status->has_value());
    receive_call<pb::GetAttributes>().send_error(code);
    EXPECT_EQ(get_error_code(wait_for_result(status)), code);
  }
}

TEST_F(CallsTest, OpenFileWaitsForTheUnreachableCopyThatMayRetainItsRelease) {
  const View view{kReadOnly.volume, pb::VIEW_KIND_RELEASE, 1, 1};
  const OpenFile file = client_->open_file(view, kFile);
  const auto status = start_operation(client_->get_status(view, kFile));
  for (bool is_restarting = true; is_restarting;) {
    auto call = receive_call<pb::GetAttributes>();
    is_restarting = call.server != "file-1";
    call.send_error(is_restarting ? ErrorCode::kStale : ErrorCode::kUnavailable);
  }
  for (bool is_served = false; !is_served;) {
    ASSERT_FALSE(status->has_value());
    auto call = receive_call<pb::GetAttributes>();
    is_served = call.server == "file-1";
    is_served ? send_release_status(std::move(call), 1) : call.send_error(ErrorCode::kStale);
  }
  EXPECT_OK(wait_for_result(status));
}

TEST_F(CallsTest, ReportsDamageOnlyAfterEveryCopyHas) {
  const auto status = start_operation(client_->get_status(kReadOnly, kFile));
  for (int index = 0; index < 3; ++index) {
    ASSERT_FALSE(status->has_value());
    receive_call<pb::GetAttributes>().send_error(ErrorCode::kIo);
  }
  EXPECT_EQ(get_error_code(wait_for_result(status)), ErrorCode::kIo);
}

}  // namespace
}  // namespace cellfs::client
