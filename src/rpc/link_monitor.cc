#include "rpc/link_monitor.h"

#include <utility>

#include "base/limits.h"

namespace cellfs::rpc {
namespace {

constexpr Duration kSampleInterval = 2ms;
constexpr size_t kTrafficBatchBytes = 32 * kKiB;

}  // namespace

std::shared_ptr<LinkShare> LinkMonitor::get_share(PrincipalId user) {
  const std::scoped_lock lock(mutex_);
  if (shares_.size() > cleanup_share_count_) {
    std::erase_if(shares_, [](const auto& entry) { return entry.second.expired(); });
    cleanup_share_count_ = 2 * shares_.size();
  }
  std::shared_ptr<LinkShare> share = shares_[user].lock();
  if (!share) shares_[user] = share = std::make_shared<LinkShare>();
  return share;
}

void LinkMonitor::record_traffic(PrincipalId user, size_t byte_count) {
  if (!has_unprobed_traffic_) has_unprobed_traffic_ = true;
  const std::scoped_lock lock(mutex_);
  controller_.record_traffic(user, byte_count);
}

// Threads that race here start a probe each, which is harmless.
bool LinkMonitor::try_start_probe(LinkShare& share, TimePoint now) {
  if (now < next_probe_time_.load() || !has_unprobed_traffic_ || !share.try_start_probe(now)) {
    return false;
  }
  next_probe_time_ = now + kSampleInterval;
  has_unprobed_traffic_ = false;
  return true;
}

bool LinkMonitor::try_start_tcp_sample(TimePoint now) {
  if (now < next_tcp_sample_time_.load()) return false;
  next_tcp_sample_time_ = now + kSampleInterval;
  return true;
}

void LinkMonitor::record_sample(const DelaySample& sample, TimePoint now) {
  {
    const std::scoped_lock lock(mutex_);
    controller_.record_sample(sample);
  }
  update_limit(now);
}

void LinkMonitor::update_limit(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  controller_.update_limit(now);
  user_rate_limit_ = controller_.get_user_rate_limit();
  delay_ = controller_.get_delay();
}

void TrafficCounter::record_traffic(PrincipalId user, size_t byte_count) {
  unreported_byte_count_ += byte_count;
  if (unreported_byte_count_ >= kTrafficBatchBytes) {
    monitor_.record_traffic(user, std::exchange(unreported_byte_count_, 0));
  }
}

}  // namespace cellfs::rpc
