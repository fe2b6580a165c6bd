// Fairness and the bounds on a server's resources.
#include <list>
#include <map>
#include <set>

#include "base/cpu_time.h"
#include "sched/parameters.h"
#include "unit/rpc/raw_client.h"

namespace cellfs::rpc {
namespace {

constexpr size_t kMemoryBudget = 32 * kMiB;

void consume_cpu(Duration duration) {
  const Duration end_time = read_cpu_time(CLOCK_THREAD_CPUTIME_ID) + duration;
  while (read_cpu_time(CLOCK_THREAD_CPUTIME_ID) < end_time) {
  }
}

// Reads the replies or refusals of `call_count` calls.
void read_answers(RawClient& client, size_t call_count) {
  for (size_t answer_count = 0; answer_count < call_count;) {
    const RawClient::Frame frame = client.read_frame();
    if (frame.header.type == FrameType::kBusy) {
      answer_count += get_value(Channel::parse_payload<pb::Busy>(frame.payload)).call_ids_size();
    } else {
      EXPECT_EQ(frame.header.type, FrameType::kReply);
      ++answer_count;
    }
  }
}

class OverloadTest : public RpcTest {
 protected:
  OverloadTest() {
    options_.memory_budget_bytes = kMemoryBudget;
    create_server();
  }

  size_t count_busy_replies(const std::vector<PendingReply>& replies) {
    return std::ranges::count_if(replies, [&](const PendingReply& pending) {
      const Reply reply = wait_for_reply(pending);
      if (reply) return false;
      EXPECT_EQ(reply.error().code, ErrorCode::kBusy) << reply.error().message;
      EXPECT_GE(reply.error().retry_delay, sched::kBusyRetryDelay);
      return true;
    });
  }

  std::list<RawClient> occupy_handshake_slots() {
    std::list<RawClient> clients;
    for (size_t index = 0; index < sched::kHandshakeSlotCount; ++index)
      CHECK(write(clients.emplace_back(*server_).get_socket(), "\x16", 1) == 1);
    return clients;
  }
};

TEST_F(OverloadTest, LightUserOvertakesAUserWithManyConnections) {
  std::optional<RawClient> light_client;
  std::vector<int32_t> served_users;
  server_->add_raw_handler(kCustom, [&](Call call, auto) {
    served_users.push_back(std::to_underlying(call.get_identity().user));
    // Sent from the handler, so that the position of the call in the backlog is known.
    if (served_users.size() == 10) light_client->send_call(kCustom);
    consume_cpu(500us);
    call.send_reply(Payload());
  });
  const auto costly_method = declare_method(9);
  server_->add_raw_handler(costly_method, [](Call call, auto) {
    consume_cpu(200ms);
    call.send_reply(Payload());
  });
  start_server();
  light_client.emplace(*server_).log_in("2");
  std::vector<std::unique_ptr<Channel>> heavy_channels(50);
  for (auto& heavy_channel : heavy_channels) {
    heavy_channel = open_channel("1");
    ASSERT_OK(call_method(*heavy_channel));
  }
  // A user counts as light until its cost is comparable to that of the handshakes.
  ASSERT_OK(call_method(*heavy_channels.front(), costly_method));

  std::vector<PendingReply> replies;
  for (const auto& heavy_channel : heavy_channels) {
    std::ranges::move(start_calls(*heavy_channel, 100, kCustom), std::back_inserter(replies));
  }
  const size_t busy_count = count_busy_replies(replies);
  server_->stop();
  EXPECT_GT(busy_count, 0);
  EXPECT_EQ(std::ranges::count(served_users, 1), replies.size() - busy_count);
  EXPECT_LE(std::ranges::find(served_users, 2) - served_users.begin(), 12);
}

TEST_F(OverloadTest, OnlyAUserWhoLoadsTheServerIsHeavy) {
  server_->add_raw_handler(kCustom, [](Call call, auto) {
    consume_cpu(10ms);
    call.send_reply(make_payload(call.is_user_heavy() ? "heavy" : "light"));
  });
  start_server();
  const auto channel = open_channel("1");
  wait_until([&] { return get_value(call_method(*channel, kCustom)) == "heavy"; });
  EXPECT_EQ(get_value(call_method(*open_channel("2"), kCustom)), "light");
}

TEST_F(OverloadTest, MetricNamesTheResourceThatDelaysCalls) {
  server_->add_raw_handler(kCustom, [](Call call, auto) {
    consume_cpu(500us);
    call.send_reply(Payload());
  });
  start_server();
  count_busy_replies(start_calls(*open_channel(), 250, kCustom));
  EXPECT_GT(get_metric("cellfs_rpc_delays_total", "cpu"), 0);
  EXPECT_EQ(get_metric("cellfs_rpc_delays_total", "disk"), 0);
}

TEST_F(OverloadTest, ShedsFloodsOfEveryClassButConsensus) {
  std::vector<pb::MethodDeclaration> methods;
  for (const auto call_class : {pb::CALL_CLASS_USER, pb::CALL_CLASS_LEASE,
                                pb::CALL_CLASS_MAINTENANCE, pb::CALL_CLASS_CONTROL}) {
    methods.push_back(declare_method(10 + call_class, call_class));
    server_->add_raw_handler(methods.back(), [](Call call, auto) {
      consume_cpu(500us);
      call.send_reply(Payload());
    });
  }
  start_server();
  for (const pb::MethodDeclaration& method : methods) {
    const size_t busy_count = count_busy_replies(start_calls(*open_channel(), 250, method));
    EXPECT_EQ(busy_count == 0, method.call_class() == pb::CALL_CLASS_CONTROL) << method.id();
  }
}

TEST_F(OverloadTest, ClientThatIgnoresCreditsIsDisconnectedAndLearnsWhatWasNotExecuted) {
  std::multiset<std::string> executed_texts;
  server_->add_raw_handler(kCustom, [&](Call call, std::string_view payload) {
    consume_cpu(2ms);
    executed_texts.insert(get_value(Channel::parse_payload<Payload>(payload)).value());
    call.send_reply(Payload());
  });
  start_server();
  const auto channel = open_channel();
  channel->ignore_credits();
  std::map<std::string, PendingReply> replies;
  for (int index = 0; index < 1000; ++index)
    replies[std::to_string(index)] = start_call(*channel, kCustom, std::to_string(index));
  std::multiset<std::string> answered_texts;
  for (const auto& [text, reply] : replies) {
    if (count_busy_replies({reply}) == 0) answered_texts.insert(text);
  }
  EXPECT_EQ(get_refusal_count("credit_exceeded"), 1);
  server_->stop();
  EXPECT_EQ(executed_texts, answered_texts);
}

TEST_F(OverloadTest, CreditsHoldCallsInTheClientExceptParkedAndLeaseCalls) {
  start_server();
  const auto channel = open_channel();
  std::vector<Call> calls;
  // Credit is withheld only while the user's calls wait for a resource that is not stuck.
  wait_until([&] {
    start_calls(*channel, sched::kMaxGrantCallCount, kHold);
    EXPECT_OK(call_method(*channel, kLeaseEcho));
    std::ranges::move(take_held_calls(0), std::back_inserter(calls));
    if (calls.size() <= 2 * sched::kMaxUserCallCount) return false;
    calls.pop_back();
    EXPECT_OK(call_method(*channel, kLeaseEcho));
    const Reply reply = wait_for_reply(start_call(*channel, kEcho));
    return !reply && reply.error().detail == Channel::kNoCreditDetail;
  });
  EXPECT_OK(call_method(*open_channel("8")));

  PendingReply reserved_reply;
  channel->reserve_credit(kEcho, Payload(), TimePoint::max(), [&](const auto& result) {
    EXPECT_OK(result);
    const uint64_t sent_count = channel->get_sent_call_count();
    reserved_reply = start_call(*channel, kEcho);
    EXPECT_EQ(channel->get_sent_call_count(), sent_count + 1);
  });
  for (Call& call : calls) call.mark_parked();
  wait_until([&] { return reserved_reply != nullptr; });
}

TEST_F(OverloadTest, UnusedCreditPassesToEveryLaterReservation) {
  start_server();
  const auto channel = open_channel();
  constexpr int kReservationCount = 100 * sched::kMaxGrantCallCount;
  int credit_count = 0;
  for (int index = 0; index < kReservationCount; ++index) {
    channel->reserve_credit(kEcho, Payload(), TimePoint::max(),
                            [&](const auto& result) { credit_count += result.has_value(); });
  }
  wait_until([&] { return credit_count == kReservationCount; });
  EXPECT_EQ(channel->get_sent_call_count(), 0);
}

TEST_F(OverloadTest, DemandIsGrantedWhenItsReportWithdrawsTheAllowance) {
  start_server();
  RawClient client(*server_);
  client.log_in();
  client.send_call(kEcho);
  client.read_frame_of_type(FrameType::kProbe);
  std::this_thread::sleep_for(4 * sched::kCongestionDelay);
  FrameQueue frames;
  frames.push(*encode_frame({.type = FrameType::kProbe}));
  frames.push_credits(FrameType::kDemand, {.call_count = 2});
  frames.pop_bytes(0, [&](std::string_view bytes) { client.write_bytes(bytes); });
  while (get_value(parse_credits(client.read_frame_of_type(FrameType::kCredit))).call_count != 2) {
  }
}

TEST_F(OverloadTest, ReservationOutlastsItsConnection) {
  start_server();
  const auto channel = open_channel();
  ASSERT_OK(call_method(*channel));
  std::optional<bool> has_credit;
  channel->reserve_credit(kEcho, Payload(), TimePoint::max(),
                          [&](const auto& result) { has_credit = result.has_value(); });
  channel->disconnect();
  wait_until([&] { return has_credit.has_value(); });
  EXPECT_EQ(has_credit, true);
}

TEST_F(OverloadTest, StuckCallsDoNotBlockTheirUserForLong) {
  start_server();
  const auto channel = open_channel();
  wait_until([&] {
    start_calls(*channel, sched::kMaxGrantCallCount, kHold);
    return get_held_count() > 2 * sched::kMaxUserCallCount;
  });
  std::vector<Call> calls = take_held_calls(1);
  calls.pop_back();
  EXPECT_OK(call_method(*channel, kLeaseEcho));
  EXPECT_OK(call_method(*channel));
}

TEST_F(OverloadTest, UserWhoseCallsAllTimeOutSendsFewAtOnce) {
  start_server();
  const auto channel = open_channel();
  // A round can fail, because the limit grows while the machine stalls.
  wait_until([&] {
    start_calls(*channel, sched::kMaxGrantCallCount, kHold);
    run_loop_for(2 * sched::kQueueTimeout);
    std::vector<Call> calls = take_held_calls(0);
    for (Call& call : calls) call.send_error({.code = ErrorCode::kBusy});
    return calls.size() <= 4 && get_refusal_count("resource_queue") >= sched::kMaxUserCallCount;
  });
}

TEST_F(OverloadTest, HeavyUserWhoseOnlyCallIsRefusedSendsFewAtOnce) {
  server_->add_raw_handler(kCustom, [](Call call, auto) {
    consume_cpu(10ms);
    call.send_reply(make_payload(call.is_user_heavy() ? "heavy" : "light"));
  });
  start_server();
  const auto channel = open_channel();
  // A round can fail, because the limit grows while the machine stalls.
  wait_until([&] {
    if (call_method(*channel, kCustom).value_or("") != "heavy") return false;
    const PendingReply refusal = start_call(*channel, kHold);
    run_loop_for(2 * sched::kQueueTimeout);
    for (Call& call : take_held_calls(0)) call.send_error({.code = ErrorCode::kBusy});
    EXPECT_FALSE(wait_for_reply(refusal));
    start_calls(*channel, sched::kMaxGrantCallCount, kHold);
    run_loop_for(sched::kQueueTimeout);
    std::vector<Call> calls = take_held_calls(0);
    for (Call& call : calls) call.mark_parked();  // Their ends then do not lower the limit.
    return !calls.empty() && calls.size() <= 4;
  });
}

TEST_F(OverloadTest, ParkedCallsAreNotChargedForTheirConnectionsLargeReplies) {
  const auto parking_method = declare_method(9);
  server_->add_raw_handler(parking_method, [this](Call call, auto) {
    call.mark_parked();
    const std::scoped_lock lock(mutex_);
    held_calls_.push_back(std::move(call));
  });
  server_->add_raw_handler(
      kCustom, [](Call call, auto) { call.send_reply(make_payload(std::string(kMiB, 'x'))); });
  start_server();
  const auto channel = open_channel();
  for (size_t count = 1; count <= kMemoryBudget / kMiB; ++count) {
    ASSERT_OK(call_method(*channel, kCustom));
    wait_until([&] {
      const PendingReply reply = start_call(*channel, parking_method);
      wait_until([&] { return reply->has_value() || get_held_count() == count; });
      return !reply->has_value();
    });
  }
}

TEST_F(OverloadTest, ClientQueueIsBounded) {
  start_server();
  const auto channel = open_channel();
  const auto replies = start_calls(*channel, 5000, kHold);
  EXPECT_EQ(count_busy_replies({replies.begin() + 2000, replies.end()}), 3000);
}

TEST_F(OverloadTest, StuckHandlersHoldBoundedMemory) {
  start_server();
  const auto channel = open_channel("1");
  wait_until([&] {
    const size_t expected_count = get_held_count() + 64;
    const auto replies = start_calls(*channel, 64, kHold, std::string(kMiB, 'x'));
    const auto is_answered = [](const PendingReply& reply) { return reply->has_value(); };
    wait_until([&] {
      return get_held_count() + std::ranges::count_if(replies, is_answered) == expected_count;
    });
    return get_held_count() > 4 && get_held_count() + 64 == expected_count;
  });

  EXPECT_LE(get_held_count() * kMiB, kMemoryBudget / 2);
  EXPECT_OK(call_method(*open_channel("2"), kEcho, std::string(kMiB, 'x')));
}

TEST_F(OverloadTest, HalfSentFramesHoldBoundedMemory) {
  start_server();
  std::list<RawClient> clients;
  for (int user = 100; user < 200; ++user) {
    clients.emplace_back(*server_).log_in(std::to_string(user));
    clients.back().write_header({.payload_size = kMaxFrameBytes,
                                 .type = FrameType::kCall,
                                 .is_fragmented = 1,
                                 .needs_credit = 1,
                                 .method_id = kEcho.id(),
                                 .timeout_ms = 60'000});
  }
  wait_until([&] { return get_metric("cellfs_rpc_received_calls_total") == 100; });
  EXPECT_OK(call_method(*open_channel(), kEcho, std::string(kMiB, 'x')));
  EXPECT_GE(get_refusal_count("memory_share") + get_refusal_count("fair_share"),
            100 - kMemoryBudget / kMaxFrameBytes);
}

TEST_F(OverloadTest, ClientThatNeverReadsStopsBeingServed) {
  std::atomic<size_t> served_count = 0;
  const auto method = declare_method(9, pb::CALL_CLASS_LEASE);
  server_->add_raw_handler(method, [&](Call call, auto) {
    ++served_count;
    call.send_reply(make_payload(std::string(kMiB, 'x')));
  });
  start_server();
  RawClient client(*server_);
  client.log_in();
  for (int index = 0; index < 100; ++index) client.send_call(method);
  run_loop_for(500ms);
  EXPECT_OK(call_method(*open_channel()));
  EXPECT_LT(served_count, 50);  // The kernel's socket buffers hold the rest.
  read_answers(client, 100);
  client.send_call(method);
  EXPECT_GT(client.read_frame().payload.size(), kMiB);
}

TEST_F(OverloadTest, BusyReplyOvertakesUnsentReplies) {
  constexpr size_t kCallCount = 30;
  start_server();
  RawClient client(*server_);
  client.log_in();
  for (size_t count = 1; count <= kCallCount; ++count) {
    client.send_call(kHold);
    wait_until([&] { return get_held_count() + get_refusal_count("fair_share") == count; });
  }
  std::vector<Call> calls = take_held_calls(2);
  const size_t reply_count = calls.size() - 1;
  for (Call& call : std::span(calls).first(reply_count))
    call.send_reply(make_payload(std::string(kMiB, 'x')));
  calls.back().send_error({.code = ErrorCode::kBusy});
  wait_until([&] { return get_refusal_count("resource_queue") == 1; });
  size_t earlier_reply_count = 0;
  for (FrameType type{}; type != FrameType::kError; type = client.read_frame().header.type)
    earlier_reply_count += type == FrameType::kReply ? 1 : 0;
  EXPECT_LT(earlier_reply_count, reply_count);  // Those in the kernel's socket buffers.
}

TEST_F(OverloadTest, UnreadRepliesBeyondTheBudgetCloseTheirConnection) {
  start_server();
  const auto other_channel = open_channel();
  EXPECT_OK(call_method(*other_channel));
  RawClient client(*server_);
  client.log_in();
  wait_until([&] {
    client.acquire_call_credit();
    client.send_call(kHold);
    return get_held_count() >= 100;
  });
  for (Call& call : take_held_calls(100)) call.send_reply(make_payload(std::string(kMiB, 'x')));
  wait_until([&] { return get_refusal_count("slow_client") == 1; });
  EXPECT_OK(call_method(*other_channel));
  EXPECT_EQ(get_metric("cellfs_rpc_handshakes_total"), 2);
}

TEST_F(OverloadTest, IdleConnectionsCannotLockOtherUsersOut) {
  options_.max_connection_count = 20;
  create_server();
  start_server();
  const auto earlier_channel = open_channel("2");
  earlier_channel->set_disconnect_handler([] { ADD_FAILURE() << "the wrong user was evicted"; });
  EXPECT_OK(call_method(*earlier_channel));
  std::list<RawClient> clients;
  for (int index = 0; index < 40; ++index) clients.emplace_back(*server_).log_in("1");
  for (int index = 0; index < 40; ++index) clients.emplace_back(*server_);

  EXPECT_OK(call_method(*open_channel("3")));
  EXPECT_OK(call_method(*earlier_channel));
  EXPECT_LE(get_metric("cellfs_rpc_connections"), 20);
}

TEST_F(OverloadTest, CallIsBusyWhileItsHandshakeIsQueued) {
  start_server();
  std::list<RawClient> stalled_clients = occupy_handshake_slots();
  const auto channel = open_channel();
  for (const PendingReply& pending :
       {start_call(*channel, kEcho), start_call(*channel, kLeaseEcho)}) {
    const Reply reply = wait_for_reply(pending);
    ASSERT_EQ(get_error_code(reply), ErrorCode::kBusy);
    EXPECT_EQ(reply.error().detail, Channel::kNoCreditDetail);
  }

  stalled_clients.clear();
  EXPECT_OK(call_method(*channel));
  EXPECT_EQ(get_metric("cellfs_rpc_accepted_connections_total"), sched::kHandshakeSlotCount + 1);
}

TEST_F(OverloadTest, HandshakeOfANotifiedSessionPrecedesTheOthers) {
  start_server();
  std::vector<Peer::Notifier> notifiers;
  for (const SessionId session : {SessionId{1}, SessionId{2}}) {
    const auto channel = open_channel("", session);
    start_call(*channel, kHold);
    notifiers.push_back(take_held_calls(1)[0].get_peer()->make_notifier());
  }
  wait_until([&] { return get_metric("cellfs_rpc_connections") == 0; });
  const std::list<RawClient> stalled_clients = occupy_handshake_slots();
  // They never complete their first record, and are never silent for long enough to lose a slot.
  const std::jthread sender([&](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); std::this_thread::sleep_for(100ms)) {
      for (const RawClient& client : stalled_clients)
        std::ignore = write(client.get_socket(), "\3", 1);
    }
  });
  const auto other_channel = open_channel("", SessionId{3});
  ASSERT_EQ(get_error_code(wait_for_reply(start_call(*other_channel, kEcho))), ErrorCode::kBusy);

  // One notification precedes the ClientHello, and the other follows it.
  notifiers[0](kCustom, Payload());
  EXPECT_OK(call_method(*open_channel("", SessionId{1})));
  const auto channel = open_channel("", SessionId{2});
  ASSERT_EQ(get_error_code(wait_for_reply(start_call(*channel, kEcho))), ErrorCode::kBusy);
  notifiers[1](kCustom, Payload());
  EXPECT_OK(call_method(*channel));
  EXPECT_EQ(get_metric("cellfs_rpc_handshakes_total"), 4);
}

TEST_F(OverloadTest, SessionKeepsItsResponsiveConnection) {
  options_.thread_count = 2;
  create_server();
  start_server();
  const SessionId session{5};
  const auto first = open_channel("1", session);
  const PendingReply held_reply = start_call(*first, kHold);
  const std::vector<Call> calls = take_held_calls(1);

  auto second = open_channel("1", session);
  EXPECT_EQ(get_error_code(wait_for_reply(start_call(*second, kEcho))), ErrorCode::kBusy);
  EXPECT_EQ(get_refusal_count("duplicate_session"), 1);
  EXPECT_OK(call_method(*open_channel("2", session)));

  first->pause();
  EXPECT_OK(call_method(*second));
  first->resume();
  EXPECT_EQ(get_error_code(wait_for_reply(held_reply)), ErrorCode::kOutcomeUnknown);
}

TEST_F(OverloadTest, CapLimitsOneUserUntilItIsRemoved) {
  start_server();
  const auto channel = open_channel("1");
  pb::UserCaps caps;
  (*caps.mutable_by_user())["user1"].set_calls_per_s(1);
  server_->set_user_caps(caps);
  EXPECT_GE(count_busy_replies(start_calls(*channel, 100, kEcho)), 90);
  EXPECT_GT(get_refusal_count("user_cap"), 0);

  const double refusal_count = get_refusal_count("user_cap");
  EXPECT_OK(call_method(*channel, kLeaseEcho));
  EXPECT_OK(call_method(*open_channel("2")));
  server_->set_user_caps({});
  for (int index = 0; index < 10; ++index) EXPECT_OK(call_method(*channel));
  EXPECT_EQ(get_refusal_count("user_cap"), refusal_count);
}

}  // namespace
}  // namespace cellfs::rpc
