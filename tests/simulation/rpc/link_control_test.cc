// A LinkController regulates a link with one deep queue, in simulated time.
#include "rpc/link_control.h"

#include <map>
#include <random>

#include "base/limits.h"
#include "support/testing.h"

namespace cellfs::rpc {
namespace {

constexpr double kGigabitRate = 125e6;
constexpr Duration kStep = 2ms;
constexpr Duration kMaxQueueDelay = 200ms;
constexpr int kSeedCount = 5;

struct Scenario {
  double capacity = kGigabitRate;
  // These three are fractions of `capacity`.
  double light_demand = 0.1;  // Of all light users together.
  double heavy_demand = 3;    // Of each heavy user.
  double foreign_demand = 0;  // Not the server's traffic.
  int light_user_count = 100;
  int heavy_user_count = 1;
  // The first distant_user_count light users have a random delay of their own, with this mean.
  int distant_user_count = 0;
  Duration distant_delay = 50ms;
  bool has_tcp_samples = true;  // Uploads and small calls give none.
};

struct Outcome {
  Duration p99_delay;
  double utilization;
  double heavy_fraction;  // The part of their demand that heavy users transferred.
  double min_limit;
};

class Simulation {
 public:
  // Begins with 10 s of light traffic.
  Simulation(Scenario scenario, uint64_t seed) : random_(seed) {
    scenario.heavy_user_count = 0;
    run(scenario, 10s);
  }

  Outcome run(const Scenario& scenario, Duration duration) {
    const auto step_count = duration / kStep;
    Outcome outcome{.min_limit = kUnlimitedRate};
    std::vector<Duration> delays;
    while (std::ssize(delays) < step_count) {
      now_ += kStep;
      const double heavy_load = transfer_traffic(scenario);
      take_samples(scenario);
      controller_.update_limit(now_);
      delays.push_back(queue_delay_);
      outcome.utilization += (queue_delay_ > 0s ? 1 : load_) / step_count;
      outcome.heavy_fraction += heavy_load / scenario.heavy_demand / step_count;
      outcome.min_limit = std::min(outcome.min_limit, controller_.get_user_rate_limit());
    }
    std::ranges::sort(delays);
    outcome.p99_delay = delays[delays.size() * 99 / 100];
    return outcome;
  }

 private:
  static PrincipalId get_heavy_user(int index) { return PrincipalId(1000 + index); }
  int draw_light_user(const Scenario& scenario) {
    return std::uniform_int_distribution(0, scenario.light_user_count - 1)(random_);
  }

  // Returns one heavy user's fraction of the capacity.
  double transfer_traffic(const Scenario& scenario) {
    const double step_bytes = scenario.capacity * to_seconds(kStep);
    const double light_load = scenario.light_demand * std::exponential_distribution()(random_);
    // TCP grows a queue gradually, and stops when it is full.
    const double max_load = queue_delay_ < kMaxQueueDelay ? 1.5 : 1;
    const double heavy_load =
        std::min({scenario.heavy_demand, controller_.get_user_rate_limit() / scenario.capacity,
                  max_load / std::max(scenario.heavy_user_count, 1)});
    controller_.record_traffic(PrincipalId(draw_light_user(scenario)),
                               static_cast<size_t>(light_load * step_bytes));
    for (int index = 0; index < scenario.heavy_user_count; ++index) {
      controller_.record_traffic(get_heavy_user(index),
                                 static_cast<size_t>(heavy_load * step_bytes));
    }
    load_ = light_load + heavy_load * scenario.heavy_user_count + scenario.foreign_demand;
    const auto growth = std::chrono::duration_cast<Duration>((load_ - 1) * kStep);
    queue_delay_ = std::clamp<Duration>(queue_delay_ + growth, 0s, kMaxQueueDelay);
    return heavy_load;
  }

  void take_samples(const Scenario& scenario) {
    const int user = draw_light_user(scenario);
    const Duration mean_noise = user < scenario.distant_user_count ? scenario.distant_delay : 100us;
    const auto delay = std::chrono::duration_cast<Duration>(
        queue_delay_ + mean_noise * std::exponential_distribution()(random_));
    probes_.emplace(now_ + delay,
                    DelaySample{PrincipalId(user), DelaySample::Source::kProbe, delay});
    while (!probes_.empty() && probes_.begin()->first <= now_) {
      controller_.record_sample(probes_.extract(probes_.begin()).mapped());
    }
    tcp_delay_ += (queue_delay_ - tcp_delay_) / 100;
    if (scenario.has_tcp_samples && scenario.heavy_user_count > 0) {
      controller_.record_sample({get_heavy_user(0), DelaySample::Source::kTcp, tcp_delay_});
    }
  }

  std::mt19937_64 random_;
  LinkController controller_;
  TimePoint now_{1h};
  double load_ = 0;
  Duration queue_delay_{0};
  Duration tcp_delay_{0};
  std::multimap<TimePoint, DelaySample> probes_;
};

class LinkControlTest : public ::testing::TestWithParam<int> {
 protected:
  // Measures 20 s of the overload, after `settling_duration`.
  static Outcome run_overload(const Scenario& scenario, Duration settling_duration = kStep) {
    Simulation simulation(scenario, GetParam());
    simulation.run(scenario, settling_duration);
    return simulation.run(scenario, 20s);
  }

  static void expect_regulated(const Outcome& outcome) {
    EXPECT_LT(to_seconds(outcome.p99_delay), 0.010);
    EXPECT_GT(outcome.utilization, 0.95);
  }
};

TEST_P(LinkControlTest, KeepsTheQueueShortAndTheLinkFull) {
  for (const double gigabit_count : {0.1, 1.0, 10.0}) {
    for (const int heavy_user_count : {1, 3, 10}) {
      SCOPED_TRACE(fmt::format("{} Gbit/s, {} users", gigabit_count, heavy_user_count));
      expect_regulated(run_overload(
          {.capacity = gigabit_count * kGigabitRate, .heavy_user_count = heavy_user_count}, 2s));
    }
  }
}

TEST_P(LinkControlTest, EndsASuddenOverloadWithinHalfASecond) {
  Simulation simulation({}, GetParam());
  EXPECT_LT(to_seconds(simulation.run({}, 500ms).p99_delay), 0.040);
  EXPECT_LT(to_seconds(simulation.run({}, 1s).p99_delay), 0.010);
}

TEST_P(LinkControlTest, ProtectsASingleOtherUser) {
  expect_regulated(run_overload({.light_user_count = 1}, 3s));
}

TEST_P(LinkControlTest, StaysRegulatedForTenMinutes) {
  for (const bool has_tcp_samples : {false, true}) {
    expect_regulated(run_overload({.has_tcp_samples = has_tcp_samples}, 10min));
  }
}

TEST_P(LinkControlTest, FollowsTheCapacityThatForeignTrafficLeaves) {
  Simulation simulation({}, GetParam());
  for (const double foreign_demand : {0.0, 0.6, 0.0}) {
    simulation.run({.foreign_demand = foreign_demand}, 3s);
    expect_regulated(simulation.run({.foreign_demand = foreign_demand}, 5s));
  }
}

TEST_P(LinkControlTest, SetsNoLimitWhileTheLinkHasSpareCapacity) {
  EXPECT_EQ(run_overload({.heavy_demand = 0.7}).min_limit, kUnlimitedRate);
}

TEST_P(LinkControlTest, EndsTheLimitAfterTheOverload) {
  Simulation simulation({}, GetParam());
  EXPECT_LT(simulation.run({}, 5s).min_limit, kGigabitRate);
  simulation.run({.heavy_user_count = 0}, 1s);
  EXPECT_EQ(simulation.run({.heavy_user_count = 0}, 1s).min_limit, kUnlimitedRate);
}

TEST_P(LinkControlTest, OneDistantUserLimitsNobody) {
  for (const int light_user_count : {1, 2, 5, 100}) {
    for (const bool has_tcp_samples : {false, true}) {
      const Outcome outcome = run_overload({.heavy_demand = 0.7,
                                            .light_user_count = light_user_count,
                                            .distant_user_count = 1,
                                            .has_tcp_samples = has_tcp_samples});
      EXPECT_GT(outcome.heavy_fraction, 0.999) << light_user_count << " " << has_tcp_samples;
    }
  }
}

TEST_P(LinkControlTest, LearnsADelayThatAllClientsHave) {
  for (const int user_count : {2, 100}) {
    const Outcome outcome = run_overload({.heavy_demand = 0.7,
                                          .light_user_count = user_count,
                                          .distant_user_count = user_count,
                                          .distant_delay = 15ms,
                                          .has_tcp_samples = false});
    EXPECT_GT(outcome.heavy_fraction, 0.85) << user_count;
  }
}

TEST_P(LinkControlTest, RecoversWhenAllClientsBecomeDistantDuringAnOverload) {
  for (const bool has_tcp_samples : {false, true}) {
    Scenario scenario{.distant_delay = 20ms, .has_tcp_samples = has_tcp_samples};
    Simulation simulation(scenario, GetParam());
    simulation.run(scenario, 5s);
    scenario.distant_user_count = scenario.light_user_count;
    simulation.run(scenario, 60s);
    EXPECT_GT(simulation.run(scenario, 20s).utilization, 0.85) << has_tcp_samples;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, LinkControlTest, ::testing::Range(0, kSeedCount));

}  // namespace
}  // namespace cellfs::rpc
