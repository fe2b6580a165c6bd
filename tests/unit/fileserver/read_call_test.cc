// Calls whose thread is preempted after it has resolved the volume, and before it adds a callback.
#include "auth/acl.h"
#include "fileserver/calls/handlers.h"
#include "unit/rpc/rpc_fixture.h"

namespace cellfs::fileserver {
namespace {

constexpr VolumeId kVolume{7};
constexpr SessionKey kReader{SessionId{1}, PrincipalId{7}};

class PreemptedReadTest : public rpc::RpcTest {
 protected:
  PreemptedReadTest() {
    EXPECT_OK(copy_.volume->mutate_and_wait([](volume::Transaction& transaction) {
      return transaction.create_root({.type = pb::FILE_TYPE_DIRECTORY}, {});
    }));
    view_.set_volume_id(std::to_underlying(kVolume));
    view_.set_incarnation(copy_.incarnation);
    publish_copy(copy_);
    register_read_handlers(state_, *server_);
    register_mutation_handlers(state_, *server_);
    start_server();
  }
  ~PreemptedReadTest() override { server_.reset(); }

  void publish_copy(Result<ServedCopy> copy) {
    table_.publish_route(kVolume, {std::move(copy), make_error(ErrorCode::kReleaseMissing, "none")},
                         true);
  }

  // Runs `action` while no other thread can add a callback on `inode`: a notifier runs under the
  // lock of the callback's shard.
  void run_under_callback_lock(InodeId inode, const std::function<void()>& action) {
    const auto holder = std::make_shared<Session>(SessionKey{}, 1, 1h, Clock::now());
    holder->set_notifier([&](const pb::Invalidate::Request&) { action(); });
    const CallbackTable::Grant grant = state_.callbacks.begin_call(holder, kVolume, Clock::now());
    ASSERT_TRUE(state_.callbacks.add_callback(grant, {kVolume, inode}, false, Clock::now()));
    state_.callbacks.break_callbacks({kVolume, inode}, {}, nullptr, nullptr, Clock::now());
  }

  // Reads the root's attributes as the volume's owner, and runs `change` during the preemption.
  Result<pb::GetAttributes::Reply> read_across(const std::function<void()>& change) {
    pb::GetAttributes::Request request;
    *request.mutable_header()->mutable_view() = view_;
    request.mutable_header()->set_requests_callback(true);
    request.set_inode(std::to_underlying(kRootInode));
    const auto channel = open_channel("7", kReader.session);
    const auto session = state_.sessions.open_session(kReader, Clock::now());
    std::optional<Result<pb::GetAttributes::Reply>> reply;
    run_under_callback_lock(kWholeVolume, [&] {
      spawn_task(channel->call_until_admitted<pb::GetAttributes>(request, Clock::now() + 60s),
                 [&](auto result) { reply = std::move(result); });
      // A read renews its lease between the two steps.
      wait_until([&] { return session->has_valid_lease(Clock::now()); });
      change();
    });
    wait_until([&] { return reply.has_value(); });
    return *reply;
  }

  // Changes the root's attributes, and runs `change` between the commit and its callback.
  Result<pb::SetAttributes::Reply> mutate_across(const std::function<void()>& change) {
    EXPECT_OK(copy_.volume->mutate_and_wait([](volume::Transaction& transaction) {
      pb::Acl acl;
      pb::AclEntry& entry = *acl.add_entries();
      entry.set_principal(std::to_underlying(kReader.user));
      entry.set_rights(auth::kAllRights);
      return transaction.set_acl(kRootInode, acl);
    }));
    pb::SetAttributes::Request request;
    *request.mutable_header()->mutable_view() = view_;
    request.mutable_header()->set_requests_callback(true);
    request.mutable_header()->set_sequence(1);
    request.mutable_header()->set_reply_when_durable(true);
    request.set_inode(std::to_underlying(kRootInode));
    request.mutable_changes()->set_modification_time_ns(1);
    const auto channel = open_channel("7", kReader.session);
    const uint64_t version = copy_.volume->get_info().usage.version;
    std::optional<Result<pb::SetAttributes::Reply>> reply;
    run_under_callback_lock(kRootInode, [&] {
      spawn_task(channel->call_until_admitted<pb::SetAttributes>(request, Clock::now() + 60s),
                 [&](auto result) { reply = std::move(result); });
      wait_until([&] { return reply || copy_.volume->get_info().usage.version > version; });
      change();
    });
    wait_until([&] { return reply.has_value(); });
    return *reply;
  }

  TemporaryDirectory directory_;
  std::unique_ptr<ServedPartition> partition_ = get_value(ServedPartition::open(
      {.directory = directory_.get_path() / "data"}, 0, directory_.get_path(), "key"));
  ServedCopy copy_{.volume = partition_->get_storage().create_volume({}),
                   .partition = partition_.get(),
                   .incarnation = 1,
                   .owner = kReader.user};
  pb::VolumeView view_;
  VolumeTable table_;
  ServiceState state_{{.may_inherit_leases = false, .lease_duration = 1h},
                      table_,
                      get_value(MaxLeaseExpiry::open(directory_.get_path() / "lease_horizon")),
                      std::make_shared<LeaseRecordFile>()};
};

TEST_F(PreemptedReadTest, GetsACallbackIfTheCopyIsStillServed) {
  EXPECT_TRUE(get_value(read_across([&] { publish_copy(copy_); })).status().has_callback());
}

TEST_F(PreemptedReadTest, IsRedirectedAfterAHandoff) {
  const auto reply = read_across([&] { publish_copy(make_error(ErrorCode::kMoved, "moved")); });
  EXPECT_EQ(get_error_code(reply), ErrorCode::kMoved);
}

TEST_F(PreemptedReadTest, IsStaleAfterARestoreIntoTheSameCopy) {
  ++copy_.incarnation;
  EXPECT_EQ(get_error_code(read_across([&] { publish_copy(copy_); })), ErrorCode::kStale);
}

TEST_F(PreemptedReadTest, LosesTheRightsOfTheFormerOwner) {
  copy_.owner = PrincipalId{8};
  EXPECT_EQ(get_error_code(read_across([&] { publish_copy(copy_); })), ErrorCode::kAccessDenied);
}

using PreemptedMutationTest = PreemptedReadTest;

TEST_F(PreemptedMutationTest, GetsACallbackIfTheCopyIsStillServed) {
  EXPECT_TRUE(get_value(mutate_across([&] { publish_copy(copy_); })).status().has_callback());
}

// Such a move breaks no callback, and the former copy does not see the changes of the new one.
TEST_F(PreemptedMutationTest, GetsNoCallbackAfterAMoveWithinTheServer) {
  ServedCopy target = copy_;
  target.volume = partition_->get_storage().create_volume({});
  EXPECT_FALSE(get_value(mutate_across([&] { publish_copy(target); })).status().has_callback());
}

// No invalidation reports an ACL change that precedes the callback on the whole volume.
TEST_F(PreemptedReadTest, ReusesNoRightsThatItEvaluatedBeforeItsCallback) {
  pb::Acl acl;
  pb::AclEntry& entry = *acl.add_entries();
  entry.set_principal(8);
  entry.set_rights(auth::kAllRights);
  const auto set_acl = [&](volume::Transaction& transaction) {
    return transaction.set_acl(kRootInode, acl);
  };
  ASSERT_OK(copy_.volume->mutate_and_wait(set_acl));
  const auto identity = get_value(authenticator_->authenticate("8"));
  ReaderSource source(copy_, volume::ReadMode::kBlocking, volume::kLiveView);
  AccessChecker access(*identity, source);
  const auto session = state_.sessions.open_session({SessionId{2}, identity->user}, Clock::now());
  ASSERT_TRUE(state_.begin_call(session, view_, access, Clock::now()).allows_callbacks);

  acl.Clear();
  ASSERT_OK(copy_.volume->mutate_and_wait(set_acl));
  volume::Inode file;
  file.mutable_attributes()->set_type(pb::FILE_TYPE_REGULAR);
  file.mutable_attributes()->set_parent(std::to_underlying(kRootInode));
  EXPECT_EQ(get_value(access.get_rights(file)), 0);
}

}  // namespace
}  // namespace cellfs::fileserver
