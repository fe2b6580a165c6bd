#include "fileserver/load_meter.h"

#include <random>
#include <utility>

#include "base/random.h"

namespace cellfs::fileserver {
namespace {

constexpr int64_t kMeanSampleCost = 128 * kKiB;

}  // namespace

void LoadMeter::record_call(Key key, size_t cost) {
  thread_local int64_t remaining_cost = 0;
  remaining_cost -= static_cast<int64_t>(cost);
  if (remaining_cost >= 0) return;
  // A fixed interval could alias with a periodic workload.
  thread_local std::minstd_rand random(generate_random_id());
  std::uniform_int_distribution<int64_t> interval(kMeanSampleCost / 2, 3 * kMeanSampleCost / 2);
  uint64_t sampled_cost = 0;
  for (; remaining_cost < 0; remaining_cost += interval(random)) sampled_cost += kMeanSampleCost;
  const std::scoped_lock lock(mutex_);
  costs_[key] += sampled_cost;
}

LoadMeter::Costs LoadMeter::take_costs() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(costs_, {});
}

}  // namespace cellfs::fileserver
