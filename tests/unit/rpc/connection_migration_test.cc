// Connections that migrate between a server's loops.
#include "unit/rpc/rpc_fixture.h"

namespace cellfs::rpc {
namespace {

class ConnectionMigrationTest : public RpcTest {
 protected:
  ConnectionMigrationTest() {
    options_.thread_count = 2;
    create_server();
    server_->add_raw_handler(kCustom, [](Call call, std::string_view) {
      call.send_reply(make_payload(fmt::format("{}", static_cast<void*>(&call.get_loop()))));
    });
    server_->add_disconnect_handler([this](const auto&) { ++disconnection_count_; });
    start_server();
    first_channel_ = open_channel("7", SessionId{1});
    first_loop_ = get_loop_address(*first_channel_);
    channel_ = open_channel("7", SessionId{2});
    second_loop_ = get_loop_address(*channel_);
  }

  ~ConnectionMigrationTest() override { server_->stop(); }

  std::string get_loop_address(Channel& channel) {
    return get_value(call_method(channel, kCustom));
  }

  void wait_for_loop(const std::string& address) {
    wait_until([&] { return get_loop_address(*channel_) == address; });
  }

  Call hold_call(PendingReply& reply) {
    wait_until([&] {
      reply = start_call(*channel_, kHold);
      wait_until([&] { return reply->has_value() || get_held_count() > 0; });
      return !reply->has_value();  // Otherwise it was refused as busy.
    });
    return std::move(take_held_calls(1)[0]);
  }

  std::atomic<int> disconnection_count_ = 0;
  std::unique_ptr<Channel> first_channel_;
  std::unique_ptr<Channel> channel_;  // It begins on the second loop.
  std::string first_loop_;
  std::string second_loop_;
};

TEST_F(ConnectionMigrationTest, ConnectionLeavesAnInactiveLoopAndReturns) {
  ASSERT_NE(first_loop_, second_loop_);
  server_->set_active_loop_count(1);
  wait_for_loop(first_loop_);
  const std::string large_text(kMiB, 'x');  // It needs grants in both directions.
  EXPECT_EQ(get_value(call_method(*channel_, kEcho, large_text)), large_text);
  server_->set_active_loop_count(2);
  wait_for_loop(second_loop_);
  EXPECT_EQ(get_metric("cellfs_rpc_migrations_total"), 2);
  EXPECT_EQ(get_metric("cellfs_rpc_handshakes_total"), 2);
  EXPECT_EQ(disconnection_count_, 0);
}

TEST_F(ConnectionMigrationTest, UnansweredCallKeepsItsConnectionOnItsLoop) {
  PendingReply reply;
  Call call = hold_call(reply);
  server_->set_active_loop_count(1);
  for (int index = 0; index < 20; ++index) EXPECT_EQ(get_loop_address(*channel_), second_loop_);
  call.mark_parked();
  call.send_reply(make_payload("answer"));
  EXPECT_EQ(get_value(wait_for_reply(reply)), "answer");
  wait_for_loop(first_loop_);
}

TEST_F(ConnectionMigrationTest, NotificationsStayCompleteAndOrdered) {
  int received_count = 0;
  channel_->set_notification_handler([&](uint32_t, std::string_view payload) {
    EXPECT_EQ(get_value(Channel::parse_payload<Payload>(payload)).value(),
              std::to_string(received_count++));
  });
  PendingReply reply;
  const Peer::Notifier notify = hold_call(reply).get_peer()->make_notifier();
  std::atomic<int> sent_count = 0;
  std::atomic<int> allowed_count = 0;
  std::jthread sender([&](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); std::this_thread::sleep_for(20us)) {
      if (sent_count < allowed_count) notify(kCustom, make_payload(std::to_string(sent_count++)));
    }
  });
  for (int round = 0; round < 50; ++round) {
    allowed_count += 10;
    server_->set_active_loop_count(1 + round % 2);
    wait_for_loop(round % 2 == 0 ? first_loop_ : second_loop_);
  }
  wait_until([&] { return received_count == allowed_count; });
  EXPECT_EQ(get_metric("cellfs_rpc_migrations_total"), 50);
}

TEST_F(ConnectionMigrationTest, EveryConnectionIsClosedOnceIfTheServerStopsMeanwhile) {
  std::vector<std::unique_ptr<Channel>> channels;
  for (int index = 0; index < 30; ++index)
    EXPECT_OK(call_method(*channels.emplace_back(open_channel(std::to_string(10 + index)))));
  server_->set_active_loop_count(1);
  for (const auto& channel : channels) start_call(*channel, kEcho);
  run_loop_for(0s);
  server_->stop();
  EXPECT_EQ(disconnection_count_, 32);
  EXPECT_EQ(get_metric("cellfs_rpc_connections"), 0);
}

}  // namespace
}  // namespace cellfs::rpc
