// Whatever the load and the faults were, an idle server completes every call that still waits.
#include <random>

#include "simulation/rpc/overload_model.h"
#include "support/testing.h"

namespace cellfs::rpc {
namespace {

template <typename T>
T choose_value(std::initializer_list<T> values, std::mt19937_64& random) {
  return values.begin()[random() % values.size()];
}

ClientGroupModel make_random_group(std::mt19937_64& random) {
  return {.client_count = choose_value({1, 2, 5, 60}, random),
          .user_count = choose_value({1, 60}, random),
          .machine_count = choose_value({1, 60}, random),
          .calls_per_second = choose_value({30., 300., 5000.}, random),
          .max_pending_call_count = choose_value<size_t>({1, 4, 100}, random),
          .request_bytes = choose_value<size_t>({100, 100 * kKiB, kMiB}, random),
          .reply_bytes = choose_value<size_t>({100, 100 * kKiB, kMiB}, random),
          .has_mixed_sizes = true,
          .cpu_time = choose_value({8us, 200us, 5000us}, random),
          .is_maintenance = random() % 4 == 0,
          .reservation_probability = choose_value({0., 0.5, 1.}, random),
          .faults_per_second = choose_value({0., 10., 200.}, random),
          .end_time = choose_value({20ms, 100ms, 500ms}, random),
          .round_trip = choose_value({50us, 1000us, 50'000us}, random),
          .tcp_window_bytes = choose_value<size_t>({256 * kKiB, kGiB}, random),
          .uplink = {.bytes_per_second = choose_value({10e6, 1e12}, random)}};
}

TEST(DrainSimulationTest, EveryCallCompletesAfterRandomLoadAndFaults) {
  for (uint64_t seed = 1; seed <= 1100; ++seed) {
    std::mt19937_64 random(seed);
    const LinkModel link{.bytes_per_second = choose_value({12e6, 125e6, 1e12}, random),
                         .jitter = choose_value({0ms, 0ms, 1ms, 10ms}, random)};
    std::vector<ClientGroupModel> groups(1 + random() % 4);
    for (ClientGroupModel& group : groups) group = make_random_group(random);
    for (const GroupResult& result : simulate_overload(link, groups, 10min, seed)) {
      EXPECT_EQ(result.pending_call_count, 0) << "seed " << seed;
      EXPECT_EQ(result.disconnect_count, 0) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace cellfs::rpc
