#pragma once

#include <memory>
#include <mutex>

#include "rpc/link_control.h"

namespace cellfs::rpc {

// The state of a server's network link, which all its threads share. Thread-safe.
class LinkMonitor {
 public:
  // Returns the same object for `user` while anyone holds it.
  std::shared_ptr<LinkShare> get_share(PrincipalId user);

  void record_traffic(PrincipalId user, size_t byte_count);
  // These two limit the rate of samples. A probe also needs traffic since the last one.
  bool try_start_probe(LinkShare& share, TimePoint now);
  bool try_start_tcp_sample(TimePoint now);
  void record_sample(const DelaySample& sample, TimePoint now);
  // Must be called periodically, so that a limit ends when the samples do.
  void update_limit(TimePoint now);

  void record_pause() { ++pause_count_; }

  uint64_t get_pause_count() const { return pause_count_; }
  double get_user_rate_limit() const { return user_rate_limit_; }
  Duration get_delay() const { return delay_; }

 private:
  std::mutex mutex_;
  LinkController controller_;
  std::unordered_map<PrincipalId, std::weak_ptr<LinkShare>> shares_;
  size_t cleanup_share_count_ = 0;  // Expired shares are removed when there are more than this.
  std::atomic<uint64_t> pause_count_ = 0;

  // Read at each transfer, without the lock.
  alignas(64) std::atomic<double> user_rate_limit_ = kUnlimitedRate;
  std::atomic<Duration> delay_{};
  std::atomic<TimePoint> next_probe_time_{};
  std::atomic<TimePoint> next_tcp_sample_time_{};
  std::atomic<bool> has_unprobed_traffic_ = false;
};

// Reports one thread's traffic in batches, which keeps the monitor's lock off small calls. A batch
// counts for the user who completes it, which is right on average.
class TrafficCounter {
 public:
  explicit TrafficCounter(LinkMonitor& monitor) : monitor_(monitor) {}

  void record_traffic(PrincipalId user, size_t byte_count);

 private:
  LinkMonitor& monitor_;
  size_t unreported_byte_count_ = 0;
};

}  // namespace cellfs::rpc
