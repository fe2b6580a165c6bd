// One client reads from four copies in simulated time, while its preferred ones fail for a while.
#include "client/replica_choice.h"

#include <array>
#include <deque>
#include <map>

#include "support/testing.h"

namespace cellfs::client {
namespace {

constexpr TimePoint kFaultStart(2s);
constexpr TimePoint kFaultEnd(12s);
constexpr TimePoint kRecoveryEnd(20s);
constexpr TimePoint kEnd(22s);
constexpr Duration kSilenceTimeout = 5s;  // After which a channel fails its calls.

// kSilent is a frozen server, or one that is cut off in either direction. With kStuckDisk, reads
// that hit the server's memory are served.
enum class Fault { kKilled, kSilent, kBusy, kSlow, kStuckDisk };

struct Outcome {
  Duration max_latency{};
  size_t read_count = 0;
  size_t attempt_count = 0;
  size_t late_wait_count = 0;  // Reads that waited, of those after the fault's first second.
  size_t misplaced_count = 0;  // Reads that avoided the preferred copy after its recovery.
};

class Simulation {
 public:
  Simulation(Fault fault, size_t faulty_count, Duration mean_interval, uint64_t seed)
      : fault_(fault), faulty_count_(faulty_count), random_(seed) {
    for (TimePoint time(1s); time < kEnd; time += draw_duration(2 * mean_interval)) {
      events_.emplace(time, [this] { start_read(); });
    }
  }

  Outcome run() {
    while (!events_.empty()) {
      auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    for (const Read& read : reads_) EXPECT_TRUE(read.is_done);
    return outcome_;
  }

 private:
  struct Read {
    HedgedRead attempts;
    TimePoint start_time;
    bool needs_disk;
    bool is_done = false;
  };

  Duration draw_duration(Duration limit) { return Duration(random_() % limit.count()); }

  std::pair<AttemptOutcome, Duration> draw_response(size_t server, bool needs_disk) {
    if (server < faulty_count_ && now_ >= kFaultStart && now_ < kFaultEnd) {
      if (fault_ == Fault::kKilled) return {AttemptOutcome::kUnreachable, 1ms};
      if (fault_ == Fault::kSilent) return {AttemptOutcome::kUnreachable, kSilenceTimeout};
      if (fault_ == Fault::kBusy) return {AttemptOutcome::kBusy, draw_duration(200ms)};
      if (fault_ == Fault::kSlow) return {AttemptOutcome::kServed, 200ms + draw_duration(700ms)};
      if (needs_disk) return {AttemptOutcome::kServed, kFaultEnd - now_};
    }
    return {AttemptOutcome::kServed, 100us + draw_duration(2ms)};
  }

  void start_read() {
    ++outcome_.read_count;
    Read& read = reads_.emplace_back(HedgedRead(budget_), now_, random_() % 4 == 0);
    for (size_t server = 0; server < health_.size(); ++server) {
      read.attempts.add_copy(health_[server], /*is_last_resort=*/false);
      if (!health_[server].try_start_probe(now_)) continue;
      const auto [outcome, latency] = draw_response(server, /*needs_disk=*/true);
      events_.emplace(now_ + std::min(latency, kSuspectDelay),
                      [=, this] { health_[server].finish_probe(now_, outcome, latency); });
    }
    advance_read(read);
  }

  void advance_read(Read& read) {
    if (read.is_done) return;
    if (const std::optional<size_t> server = read.attempts.start_attempt(now_)) {
      ++outcome_.attempt_count;
      outcome_.misplaced_count += now_ >= kRecoveryEnd && *server != 0;
      const auto [outcome, latency] = draw_response(*server, read.needs_disk);
      events_.emplace(now_ + latency, [=, &read, this] { finish_attempt(read, *server, outcome); });
    }
    const TimePoint next_time = read.attempts.get_next_attempt_time();
    if (next_time != TimePoint::max()) events_.emplace(next_time, [&] { advance_read(read); });
  }

  void finish_attempt(Read& read, size_t server, AttemptOutcome outcome) {
    read.attempts.finish_attempt(server, outcome, now_);
    if (outcome != AttemptOutcome::kServed) {
      read.attempts.delay_copy(server, now_ + 50ms);
      return advance_read(read);
    }
    if (std::exchange(read.is_done, true)) return;
    budget_.record_success();
    const Duration latency = now_ - read.start_time;
    outcome_.max_latency = std::max(outcome_.max_latency, latency);
    outcome_.late_wait_count += read.start_time > kFaultStart + 1s && latency >= kMinHedgeDelay;
  }

  Fault fault_;
  size_t faulty_count_;
  std::mt19937_64 random_;
  TimePoint now_;
  std::multimap<TimePoint, std::function<void()>> events_;
  std::array<ServerHealth, 4> health_;
  HedgeBudget budget_;
  std::deque<Read> reads_;
  Outcome outcome_;
};

using ReplicaChoiceTest = testing::TestWithParam<std::tuple<Fault, int, int>>;

TEST_P(ReplicaChoiceTest, ReadsLeaveFaultyCopiesAndReturnAfterRecovery) {
  const auto [fault, faulty_count, reads_per_second] = GetParam();
  for (uint64_t seed = 0; seed < 3; ++seed) {
    SCOPED_TRACE(seed);
    const Outcome outcome =
        Simulation(fault, faulty_count, Duration(1s) / reads_per_second, seed).run();
    RecordProperty(fmt::format("seed_{}", seed),
                   fmt::format("max_ms={} late_waits={} extra_attempts={}",
                               to_milliseconds(outcome.max_latency), outcome.late_wait_count,
                               outcome.attempt_count - outcome.read_count));
    EXPECT_LT(to_milliseconds(outcome.max_latency), 500);
    // A slow reader may meet each faulty copy for the first time after more than a second.
    EXPECT_LE(outcome.late_wait_count, static_cast<size_t>(faulty_count));
    EXPECT_LT(outcome.attempt_count, outcome.read_count * 11 / 10);
    EXPECT_EQ(outcome.misplaced_count, 0U);
  }
}

TEST(ReplicaOverloadTest, ReadsDoNotMultiplyWhenEveryCopyIsSlow) {
  const Outcome outcome = Simulation(Fault::kSlow, 4, 10ms, 1).run();
  EXPECT_LT(outcome.attempt_count, outcome.read_count * 11 / 10);
}

TEST(ReplicaReconnectTest, DisconnectedCopyIsOnlyAFallbackUntilItsReconnectTime) {
  constexpr TimePoint kStart(1s);
  constexpr TimePoint kReconnectTime = kStart + kMaxReconnectDelay;
  std::array<ServerHealth, 2> copies;
  copies[0].record_disconnect(kReconnectTime);
  HedgeBudget budget;
  HedgedRead early_read(budget);
  HedgedRead late_read(budget);
  for (ServerHealth& copy : copies) {
    early_read.add_copy(copy, /*is_last_resort=*/false);
    late_read.add_copy(copy, /*is_last_resort=*/false);
  }
  EXPECT_EQ(early_read.start_attempt(kStart), 1);
  EXPECT_EQ(early_read.start_attempt(kStart + kRerouteDelay), std::nullopt);
  EXPECT_EQ(early_read.start_attempt(kStart + kReconnectHedgeDelay), 0);
  early_read.finish_attempt(1, AttemptOutcome::kDeclined, kStart + kReconnectHedgeDelay);
  EXPECT_EQ(late_read.start_attempt(kReconnectTime), 0);
}

INSTANTIATE_TEST_SUITE_P(Faults, ReplicaChoiceTest,
                         testing::Combine(testing::Values(Fault::kKilled, Fault::kSilent,
                                                          Fault::kBusy, Fault::kSlow,
                                                          Fault::kStuckDisk),
                                          testing::Values(1, 3), testing::Values(20, 2000)));

}  // namespace
}  // namespace cellfs::client
