#include "sched/parameters.h"
#include "unit/rpc/rpc_fixture.h"

namespace cellfs::rpc {
namespace {

using ::testing::HasSubstr;
using ChannelTest = RpcTest;

TEST_F(ChannelTest, EchoesPayloadsOfEverySize) {
  start_server();
  const auto channel = open_channel();
  for (const size_t size : {size_t{0}, size_t{1}, 16 * kKiB, 256 * kKiB + 1, kMaxFrameBytes - 8}) {
    std::string text(size, '\0');
    for (size_t index = 0; index < size; ++index) text[index] = static_cast<char>(index % 251);
    EXPECT_TRUE(get_value(call_method(*channel, kEcho, text)) == text) << size;
  }
}

TEST_F(ChannelTest, RefusesOversizedRequestsAndReplies) {
  const std::string oversized(kMaxFrameBytes, 'x');
  server_->add_raw_handler(kCustom,
                           [&](Call call, auto) { call.send_reply(make_payload(oversized)); });
  start_server();
  const auto channel = open_channel();
  EXPECT_EQ(get_error_code(call_method(*channel, kEcho, oversized)), ErrorCode::kTooLarge);
  EXPECT_EQ(get_error_code(call_method(*channel, kCustom)), ErrorCode::kTooLarge);
  EXPECT_OK(call_method(*channel));
}

TEST_F(ChannelTest, SlowCallDoesNotBlockOthersOrOpenAConnection) {
  start_server();
  const auto channel = open_channel();
  const PendingReply slow_reply = start_call(*channel, kHold);
  std::vector<Call> calls = take_held_calls(1);
  EXPECT_OK(call_method(*channel));
  calls[0].send_reply(make_payload("late"));
  EXPECT_EQ(get_value(wait_for_reply(slow_reply)), "late");
  EXPECT_EQ(get_metric("cellfs_rpc_handshakes_total"), 1);
}

TEST_F(ChannelTest, CallIsAdmittedWhenItIsParked) {
  start_server();
  const auto channel = open_channel();
  std::optional<Duration> admitted_duration;
  wait_until([&] {
    admitted_duration.reset();
    channel->start_call(kHold, Payload(), TimePoint::max(), [&](const auto&) {
      const TimePoint admission_time = channel->get_admission_time();
      admitted_duration = Clock::now() - admission_time;
    });
    wait_until([&] { return admitted_duration || get_held_count() > 0; });
    return !admitted_duration;  // Otherwise it was refused as busy.
  });
  Call call = std::move(take_held_calls(1)[0]);
  call.mark_parked();
  run_loop_for(100ms);
  call.send_reply(Payload());
  wait_until([&] { return admitted_duration.has_value(); });
  EXPECT_GE(admitted_duration, 100ms);
}

TEST_F(ChannelTest, UploadIsAdmittedBeforeItIsExecuted) {
  start_server();
  const auto channel = open_channel();
  std::optional<TimePoint> admission_time;
  wait_until([&] {
    admission_time.reset();
    channel->start_call(kHold, make_payload(std::string(kMiB, 'x')), TimePoint::max(),
                        [&](const auto&) { admission_time = channel->get_admission_time(); });
    wait_until([&] { return admission_time || get_held_count() > 0; });
    return !admission_time;  // Otherwise it was refused as busy.
  });
  const TimePoint execution_time = Clock::now();
  Call call = std::move(take_held_calls(1)[0]);
  EXPECT_TRUE(call.is_admitted());
  call.send_reply(Payload());
  wait_until([&] { return admission_time.has_value(); });
  EXPECT_LT(admission_time, execution_time);
}

TEST_F(ChannelTest, StalledServerIsNotTakenForBusy) {
  std::atomic<bool> is_stalled = false;
  server_->add_raw_handler(kCustom, [&](Call call, std::string_view payload) {
    is_stalled.wait(true);
    handle_echo(std::move(call), payload);
  });
  start_server();
  // A loaded machine can make the server busy before it stalls.
  EXPECT_NO_THROW(wait_until([&] {
    const auto channel = open_channel();
    EXPECT_OK(call_method(*channel));
    is_stalled = true;
    const auto replies = start_calls(*channel, 4 * sched::kMaxGrantCallCount, kCustom);
    run_loop_for(4 * sched::kCreditTimeout);
    const bool is_refused = replies.back()->has_value();
    is_stalled = false;
    is_stalled.notify_all();
    return !is_refused;
  }));
  server_->stop();
}

TEST_F(ChannelTest, ResolvesHostNames) {
  start_server();
  endpoint_.address = fmt::format("localhost:{}", server_->get_port());
  EXPECT_OK(call_method(*open_channel()));
}

TEST_F(ChannelTest, VerifiesTheServerName) {
  start_server();
  for (const char* name : {"file-1", ""}) {
    endpoint_.name = name;
    EXPECT_THAT(call_method(*open_channel()).error().message, HasSubstr("hostname mismatch"));
  }
}

TEST_F(ChannelTest, RejectsAnotherCellsServer) {
  start_server();
  const auto other_authority = get_value(auth::create_certificate_authority("test"));
  tls_ = get_value(create_client_tls_context(other_authority.certificate_pem));
  EXPECT_EQ(get_error_code(call_method(*open_channel())), ErrorCode::kUnavailable);
}

TEST_F(ChannelTest, ChecksTokensMethodsAndRoles) {
  const auto method = declare_method(9, pb::CALL_CLASS_USER, pb::ROLE_OPERATOR);
  server_->add_raw_handler(method, handle_echo);
  start_server();
  EXPECT_EQ(get_error_code(call_method(*open_channel("bad"))), ErrorCode::kUnauthenticated);
  EXPECT_OK(call_method(*open_channel("")));
  EXPECT_EQ(get_error_code(call_method(*open_channel(""), method)), ErrorCode::kUnauthenticated);

  const auto channel = open_channel();
  EXPECT_EQ(get_error_code(call_method(*channel, kCustom)), ErrorCode::kUnsupported);
  EXPECT_EQ(get_error_code(call_method(*channel, method)), ErrorCode::kAccessDenied);
  authenticator_->extra_role_mask = 1U << pb::ROLE_OPERATOR;
  ++authenticator_->generation;
  EXPECT_OK(call_method(*channel, method));
}

TEST_F(ChannelTest, TokenExpiresOnAnOpenConnection) {
  start_server();
  const auto channel = open_channel();
  EXPECT_OK(call_method(*channel));
  wait_until([&] {
    authenticator_->expiry_time_ns = get_wall_time_ns() + Duration(100ms).count();
    ++authenticator_->generation;
    return call_method(*channel).has_value();
  });
  run_loop_for(110ms);
  EXPECT_EQ(get_error_code(call_method(*channel)), ErrorCode::kUnauthenticated);
}

TEST_F(ChannelTest, RefusedLoginIsNoProgress) {
  start_server();
  const auto channel = open_channel("bad");
  EXPECT_EQ(get_error_code(call_method(*channel)), ErrorCode::kUnauthenticated);
  EXPECT_EQ(channel->get_progress_time(), TimePoint{});
}

TEST_F(ChannelTest, TokenIsReplacedOnlyByOneOfTheSameUser) {
  start_server();
  const auto channel = open_channel("7");
  EXPECT_OK(call_method(*channel));
  channel->set_token("8");
  EXPECT_EQ(get_error_code(call_method(*channel)), ErrorCode::kUnauthenticated);
  channel->set_token("07");
  EXPECT_OK(call_method(*channel));
  EXPECT_EQ(get_metric("cellfs_rpc_handshakes_total"), 1);
}

TEST_F(ChannelTest, DistinguishesUnsentCallsFromUnknownOutcomes) {
  start_server();
  const auto channel = open_channel();
  EXPECT_OK(call_method(*channel));
  EXPECT_EQ(get_error_code(wait_for_reply(start_call(*channel, kEcho, "", 0s))),
            ErrorCode::kTimeout);
  EXPECT_EQ(get_error_code(wait_for_reply(start_call(*channel, kHold, "", 200ms))),
            ErrorCode::kOutcomeUnknown);

  const PendingReply abandoned = start_call(*channel, kHold);
  take_held_calls(2);
  EXPECT_EQ(get_error_code(wait_for_reply(abandoned)), ErrorCode::kOutcomeUnknown);

  const PendingReply interrupted = start_call(*channel, kHold);
  std::vector<Call> calls = take_held_calls(1);
  server_.reset();
  calls[0].send_reply(Payload());
  EXPECT_EQ(get_error_code(wait_for_reply(interrupted)), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(get_error_code(call_method(*channel)), ErrorCode::kUnavailable);
}

TEST_F(ChannelTest, SentRequestTimesOutBesideOtherTransfers) {
  start_server();
  const auto channel = open_channel();
  const std::string text(256 * kKiB, 'x');
  wait_until([&] {
    const PendingReply reply = start_call(*channel, kHold, text, 500ms);
    wait_until([&] { return call_method(*channel, kEcho, text) && reply->has_value(); });
    return get_error_code(**reply) == ErrorCode::kOutcomeUnknown;
  });
}

TEST_F(ChannelTest, ReconnectsAfterARestart) {
  start_server();
  const auto channel = open_channel();
  std::string events;
  channel->set_connect_handler([&] { events += "connect "; });
  channel->set_disconnect_handler([&] { events += "disconnect "; });
  EXPECT_OK(call_method(*channel));
  options_.listen_address = endpoint_.address;
  create_server();
  start_server();
  wait_until([&] { return call_method(*channel).has_value(); });
  EXPECT_EQ(events, "connect disconnect connect ");
}

TEST_F(ChannelTest, BacksOffBetweenFailedConnections) {
  start_server();
  const auto channel = open_channel("bad");
  const TimePoint start_time = Clock::now();
  for (int index = 0; index < 500; ++index) EXPECT_FALSE(call_method(*channel));
  EXPECT_LE(get_metric("cellfs_rpc_accepted_connections_total"),
            8 + (Clock::now() - start_time) / 500ms);
}

TEST_F(ChannelTest, ClosesOnlyAWhollySilentConnection) {
  std::promise<void> release;
  options_.thread_count = 2;
  create_server();
  server_->add_raw_handler(
      kCustom, [released = release.get_future().share()](Call, auto) { released.wait(); });
  start_server();
  const auto slow_channel = open_channel();
  PendingReply slow_reply;
  wait_until([&] {
    slow_reply = start_call(*slow_channel, kHold);
    wait_until([&] { return slow_reply->has_value() || get_held_count() > 0; });
    return !slow_reply->has_value();  // Otherwise it was refused as busy.
  });
  std::vector<Call> calls = take_held_calls(1);

  const TimePoint start_time = Clock::now();
  EXPECT_THAT(call_method(*open_channel(), kCustom).error().message, HasSubstr("no response"));
  EXPECT_GE(Clock::now() - start_time, 5s);
  pb::ServerStatus status;
  server_->collect_status(status);
  EXPECT_GE(status.stall_ms(), 4000);
  release.set_value();

  calls[0].send_reply(Payload());
  EXPECT_OK(wait_for_reply(slow_reply));
}

class SilentServerTest : public RpcTest {
 protected:
  SilentServerTest() {
    server_->add_raw_handler(
        blocking_method_,
        [is_blocked = is_blocked_, released = release_.get_future().share()](Call, auto) {
          *is_blocked = true;
          released.wait();
        });
    start_server();
  }

  // Until the test ends.
  void block_server(Channel& channel) {
    ASSERT_OK(call_method(channel));
    start_call(channel, blocking_method_);
    wait_until([&] { return is_blocked_->load(); });
    run_loop_for(100ms);  // An unread probe would let a large request begin.
  }

 private:
  // Never shed.
  const pb::MethodDeclaration blocking_method_ = declare_method(kCustom.id(), pb::CALL_CLASS_LEASE);
  const std::shared_ptr<std::atomic<bool>> is_blocked_ = std::make_shared<std::atomic<bool>>();
  std::promise<void> release_;
};

TEST_F(SilentServerTest, RepeatedCallWithoutCreditFails) {
  pb::UserCaps caps;
  (*caps.mutable_by_user())["user1"].set_bytes_per_s(1);
  server_->set_user_caps(caps);
  const auto channel = open_channel("1");
  const std::string text(kMiB, 'x');
  wait_until([&] {
    const Reply reply = wait_for_reply(start_call(*channel, kEcho, text));
    return !reply && reply.error().detail == Channel::kNoCreditDetail;
  });
  const auto blocking_channel = open_channel("2");
  block_server(*blocking_channel);
  EXPECT_THAT(call_method(*channel, kEcho, text).error().message, HasSubstr("no response"));
}

TEST_F(SilentServerTest, ReservationFailsWhenTheServerStaysSilent) {
  const auto channel = open_channel();
  block_server(*channel);
  const auto result = std::make_shared<std::optional<ErrorCode>>();
  channel->reserve_credit(kEcho, make_payload(std::string(kMiB, 'x')), TimePoint::max(),
                          [result](const auto& credit) { *result = get_error_code(credit); });
  wait_until([&] { return result->has_value(); });
  EXPECT_EQ(*result, ErrorCode::kUnavailable);
}

TEST_F(ChannelTest, DeliversNotificationsAfterEarlierReplies) {
  const auto disconnected_session = std::make_shared<std::atomic<SessionId>>();
  server_->add_disconnect_handler(
      [=](const auto& peer) { *disconnected_session = peer->get_session(); });
  start_server();
  auto channel = open_channel("7", SessionId{42});
  const PendingReply reply = start_call(*channel, kHold);
  bool is_notified = false;
  channel->set_notification_handler([&](uint32_t method_id, std::string_view payload) {
    EXPECT_TRUE(reply->has_value());
    EXPECT_EQ(method_id, kCustom.id());
    EXPECT_EQ(payload, make_payload("changed").SerializeAsString());
    is_notified = true;
  });

  Call call = std::move(take_held_calls(1)[0]);
  const std::shared_ptr<Peer> peer = call.get_peer();
  call.send_reply(Payload());
  peer->make_notifier()(kCustom, make_payload("changed"));
  wait_until([&] { return is_notified; });
  EXPECT_EQ(peer->get_channel_binding(), channel->get_channel_binding());
  EXPECT_EQ(peer->get_channel_binding().size(), 32);

  channel.reset();
  wait_until([&] { return *disconnected_session == SessionId{42}; });
  peer->make_notifier()(kCustom, Payload());
}

TEST_F(ChannelTest, CallbackMayDestroyTheChannel) {
  start_server();
  auto channel = open_channel();
  const PendingReply held_reply = start_call(*channel, kHold);
  channel->start_call(kEcho, Payload(), TimePoint::max(), [&](const auto&) { channel.reset(); });
  EXPECT_EQ(get_error_code(wait_for_reply(held_reply)), ErrorCode::kOutcomeUnknown);
}

}  // namespace
}  // namespace cellfs::rpc
