#include "client/server_load.h"

#include <algorithm>
#include <utility>

namespace cellfs::client {
namespace {

constexpr Duration kReportLifetime = 5s;
constexpr Duration kMeanSampleInterval = 1s;
// So that busy readers leave first. An occasional reader's handshake costs more than its reads.
constexpr Duration kMaxReportWeight = 50ms;
constexpr Duration kMaxSampleLifetime = 10s;
// An occasional reader avoids a server for up to this many of its intervals between reads there.
constexpr int kAvoidedReadCount = 16;
constexpr Duration kMaxReadInterval = 10s;

}  // namespace

void ServerLoad::record_report(TimePoint now, uint32_t load, std::minstd_rand& random) {
  report_interval_ = now - std::exchange(report_time_, now);
  if (load < kCongestedLoad) load = 0;
  congestion_end_time_ = load > 0 ? now + kReportLifetime : TimePoint{};
  if (load == get_sampled_load(now)) return;
  std::uniform_real_distribution<double> fractions;
  // The longer the queue, the more clients must leave, and the sooner.
  const double urgency = std::max(1.0, static_cast<double>(load) / kCongestedLoad);
  if (kMeanSampleInterval * fractions(random) >=
      urgency * std::min(report_interval_, kMaxReportWeight))
    return;
  sampled_load_ = load;
  sample_expiry_time_ =
      now + std::chrono::duration_cast<Duration>(kMaxSampleLifetime * fractions(random));
}

void ServerLoad::record_wasted_reply(TimePoint now, std::minstd_rand& random) {
  if (now < avoidance_end_time_) return;
  const Duration limit = kAvoidedReadCount * std::min(report_interval_, kMaxReadInterval);
  avoidance_end_time_ =
      now + Duration(std::uniform_int_distribution<Duration::rep>(0, limit.count())(random));
}

}  // namespace cellfs::client
