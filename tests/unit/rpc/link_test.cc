#include <sys/socket.h>

#include "rpc/shard.h"
#include "rpc/socket.h"
#include "unit/rpc/rpc_fixture.h"

namespace cellfs::rpc {
namespace {

constexpr double kRate = 100 * kMiB;

// Reports a long queue in two intervals that end at `end_time`.
void report_congestion(LinkMonitor& monitor, TimePoint end_time, int user_count) {
  monitor.update_limit(end_time - 40ms);
  for (const TimePoint time : {end_time - 20ms, end_time}) {
    monitor.record_traffic(PrincipalId{1}, kMiB);
    for (int user = 1; user <= user_count; ++user) {
      monitor.record_sample({PrincipalId(user), DelaySample::Source::kProbe, 50ms}, time - 20ms);
    }
    monitor.update_limit(time);
  }
}

TEST(LinkMonitorTest, NeverLimitsALoneUser) {
  LinkMonitor monitor;
  report_congestion(monitor, TimePoint(1h), 1);
  EXPECT_EQ(monitor.get_user_rate_limit(), kUnlimitedRate);
}

TEST(LinkMonitorTest, EndsTheLimitWhenTheOtherUsersLeave) {
  LinkMonitor monitor;
  report_congestion(monitor, TimePoint(1h), 2);
  EXPECT_LT(monitor.get_user_rate_limit(), kUnlimitedRate);
  report_congestion(monitor, TimePoint(1h) + LinkController::kSampleTimeout, 1);
  EXPECT_EQ(monitor.get_user_rate_limit(), kUnlimitedRate);
}

TEST(LinkMonitorTest, ProbesOnlyAfterTrafficAndAlternatesUsers) {
  LinkMonitor monitor;
  const auto first = monitor.get_share(PrincipalId{1});
  const auto second = monitor.get_share(PrincipalId{2});
  EXPECT_EQ(monitor.get_share(PrincipalId{1}), first);
  const TimePoint now(1h);
  EXPECT_FALSE(monitor.try_start_probe(*first, now));
  monitor.record_traffic(PrincipalId{1}, kMiB);
  EXPECT_TRUE(monitor.try_start_probe(*first, now));
  monitor.record_traffic(PrincipalId{1}, kMiB);
  EXPECT_FALSE(monitor.try_start_probe(*second, now + 1ms));
  EXPECT_FALSE(monitor.try_start_probe(*first, now + 3ms));
  EXPECT_TRUE(monitor.try_start_probe(*second, now + 3ms));
  EXPECT_FALSE(monitor.try_start_probe(*first, now + 1s));
}

TEST(LinkShareTest, AllowsABurstAndThenTheRate) {
  LinkShare share;
  const TimePoint now(1h);
  share.charge_cost(256 * kKiB, kRate, now);
  EXPECT_FALSE(share.is_over_limit(now));
  share.charge_cost(4 * kMiB, kRate, now);
  EXPECT_TRUE(share.is_over_limit(now + 38ms));
  EXPECT_FALSE(share.is_over_limit(now + 40ms));
  share.charge_cost(kGiB, kRate, now);
  EXPECT_FALSE(share.is_over_limit(now + LinkShare::kMaxPause));
}

TEST(LinkShareTest, ShrinksGrantsWhenManyConnectionsWait) {
  LinkShare share;
  EXPECT_EQ(share.get_grant_size(kUnlimitedRate), 256 * kKiB);
  EXPECT_NEAR(share.get_grant_size(kRate), kRate / 1000, 1);
  share.add_paused_connections(10'000);
  EXPECT_EQ(share.get_grant_size(kRate), 2 * kKiB);
}

// One server thread that treats its clients as other machines.
class LinkTest : public RpcTest {
 protected:
  LinkTest() {
    const auto context = std::make_shared<ServerContext>();
    context->options = options_;
    context->tls = get_value(ServerTlsContext::create(options_.certificate));
    context->methods[kEcho.id()] = {pb::CALL_CLASS_USER, ~0U, handle_echo};
    context->paces_local_peers = true;
    shard_ = std::make_shared<Shard>(context);
    thread_ = std::jthread([this] { shard_->run(); });
    endpoint_.address = fmt::format("127.0.0.1:{}", get_local_port(listener_.get()));
    loop_.watch_descriptor(listener_.get(), [this] {
      FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK));
      shard_->post([this, socket = std::move(socket)]() mutable {
        shard_->add_connection(std::move(socket), {}, false);
      });
    });
  }

  ~LinkTest() override {
    loop_.unwatch_descriptor(listener_.get());
    shard_->stop();
  }

  // Calls on all channels at once. A loaded machine can cause busy replies, which it retries.
  void expect_echoes(std::span<const std::unique_ptr<Channel>> channels, size_t call_count,
                     size_t byte_count) {
    std::vector<std::tuple<Channel*, std::string, PendingReply>> calls;
    for (const auto& channel : channels) {
      for (size_t index = 0; index < call_count; ++index) {
        const std::string text(byte_count, static_cast<char>('a' + calls.size() % 26));
        calls.emplace_back(channel.get(), text, start_call(*channel, kEcho, text));
      }
    }
    for (const auto& [channel, text, pending_reply] : calls) {
      Reply reply = wait_for_reply(pending_reply);
      if (get_error_code(reply) == ErrorCode::kBusy) reply = call_method(*channel, kEcho, text);
      EXPECT_TRUE(get_value(reply) == text);
    }
  }

  LinkMonitor& get_monitor() { return shard_->get_context().link; }

  FileDescriptor listener_ = get_value(open_listener("127.0.0.1:0"));
  std::shared_ptr<Shard> shard_;
  std::jthread thread_;
};

TEST_F(LinkTest, ClientsAnswerProbes) {
  const std::array channels{open_channel("7"), open_channel("8")};
  wait_until([&] {
    expect_echoes(channels, 1, 8 * kKiB);
    return get_monitor().get_delay() > 0s;
  });
}

// Its limit stays constant, because the monitor's interval begins tomorrow.
class CongestedLinkTest : public LinkTest {
 protected:
  CongestedLinkTest() { report_congestion(get_monitor(), Clock::now() + 24h, 2); }
};

TEST_F(CongestedLinkTest, LimitsAllConnectionsOfAUserTogether) {
  const std::array channels{open_channel(), open_channel(), open_channel(), open_channel()};
  const TimePoint start_time = Clock::now();
  expect_echoes(channels, 1, kMiB);
  const double rate_limit = get_monitor().get_user_rate_limit();
  ASSERT_LT(rate_limit, kUnlimitedRate);
  EXPECT_GT(to_seconds(Clock::now() - start_time) * rate_limit, 7 * kMiB);
}

TEST_F(CongestedLinkTest, AnswersSmallCallsThatClientsSendAtIntervals) {
  std::vector<std::unique_ptr<Channel>> channels(20);
  std::ranges::generate(channels, [&] { return open_channel(); });
  for (int round = 0; round < 3; ++round) expect_echoes(channels, 30, kKiB);
}

TEST_F(CongestedLinkTest, ResumesConnectionsAfterOthersCloseAndTheLimitEnds) {
  std::array channels{open_channel(), open_channel(), open_channel(), open_channel()};
  for (const auto& channel : channels) start_call(*channel, kEcho, std::string(4 * kMiB, 'x'));
  EXPECT_OK(call_method(*open_channel(), kEcho, std::string(256 * kKiB, 'x')));
  channels[0]->disconnect();
  channels[2]->disconnect();
  EXPECT_OK(call_method(*open_channel(), kEcho, std::string(256 * kKiB, 'x')));
  get_monitor().update_limit(Clock::now() + 48h);
  ASSERT_EQ(get_monitor().get_user_rate_limit(), kUnlimitedRate);
  expect_echoes(channels, 1, kMiB);
}

}  // namespace
}  // namespace cellfs::rpc
