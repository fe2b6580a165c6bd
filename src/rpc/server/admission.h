// The rules by which a server admits calls. State machines without I/O or a clock.
#pragma once

#include <algorithm>
#include <atomic>
#include <unordered_map>

#include "base/clock.h"
#include "rpc/frame.h"
#include "rpc/tls/tls.h"
#include "sched/parameters.h"

namespace cellfs::rpc {

// Leaves descriptors for outgoing connections, the control channel and each partition, which stops
// if it cannot open a file.
inline size_t compute_connection_limit(size_t descriptor_limit, size_t partition_count) {
  constexpr size_t kDescriptorsPerPartition = 512;
  return descriptor_limit -
         std::min(descriptor_limit / 2,
                  partition_count * kDescriptorsPerPartition + descriptor_limit / 50);
}

// Shares memory among users without knowing how many there are: a user may hold half as much as is
// still free. A lone user gets a third of the budget, and any number of them leave room for more.
class MemoryBudget {
 public:
  explicit MemoryBudget(size_t budget_bytes) : budget_bytes_(budget_bytes) {}

  // `user_bytes` includes the call in question.
  bool can_admit(int64_t user_bytes, pb::CallClass call_class) const {
    if (is_priority_class(call_class)) return 2 * user_bytes <= budget_bytes_ && !is_exceeded();
    return 2 * user_bytes <= budget_bytes_ - used_bytes_;
  }

  // The size of a reply is unknown at admission, so use can pass the budget. Beyond this point,
  // connections must be closed.
  bool is_exceeded() const { return 2 * used_bytes_ > 3 * budget_bytes_; }

  void add_usage(int64_t change_bytes) { used_bytes_ += change_bytes; }
  int64_t get_used_bytes() const { return used_bytes_; }

 private:
  int64_t budget_bytes_;
  int64_t used_bytes_ = 0;
};

// Slows the new connections of tokens whose calls are being refused. More connections would get
// their user no more service, and each one adds to the cost of refusing.
class ConnectionThrottle {
 public:
  void record_refusal(Digest token, TimePoint now) {
    if (now >= next_cleanup_time_) {
      std::erase_if(tokens_, [&](const auto& entry) { return entry.second.end_time <= now; });
      next_cleanup_time_ = now + sched::kThrottleDuration;
    }
    tokens_[token].end_time = now + sched::kThrottleDuration;
  }

  // For a connection that was established. Clients that have exceeded their credit would otherwise
  // all return together, each with its backlog.
  void record_close(Digest token, bool has_kept_to_credit = true) {
    if (const auto entry = tokens_.find(token); entry != tokens_.end())
      entry->second.spare_count = has_kept_to_credit ? entry->second.spare_count + 1 : 0;
  }

  bool try_admit_connection(Digest token, TimePoint now) {
    const auto entry = tokens_.find(token);
    if (entry == tokens_.end() || entry->second.end_time <= now) return true;
    if (entry->second.spare_count > 0) {
      --entry->second.spare_count;
      return true;
    }
    if (now < next_admission_time_) return false;
    next_admission_time_ = now + sched::kThrottledConnectionInterval;
    return true;
  }

 private:
  struct ThrottledToken {
    TimePoint end_time;
    // A token may add one connection, and replace any, without competing with a storm.
    size_t spare_count = 1;
  };

  std::unordered_map<Digest, ThrottledToken> tokens_;
  TimePoint next_cleanup_time_;
  TimePoint next_admission_time_;
};

// An operator's limit on one user's rates, shared by all threads. A rate of 0 is unlimited.
class RateCap {
 public:
  RateCap(uint64_t calls_per_second, uint64_t bytes_per_second)
      : calls_{calls_per_second}, bytes_{bytes_per_second} {}

  // Counts one call and returns zero, or else returns how long the user must wait.
  Duration try_admit_call(TimePoint now) {
    const TimePoint arrival_time = std::max(calls_.arrival_time.load(), bytes_.arrival_time.load());
    if (arrival_time > now + sched::kUserCapBurst) return arrival_time - now - sched::kUserCapBurst;
    calls_.consume(1, now);
    return 0s;
  }
  void consume_bytes(size_t byte_count, TimePoint now) { bytes_.consume(byte_count, now); }

 private:
  struct Bucket {
    void consume(size_t amount, TimePoint now) {
      if (rate == 0) return;
      const Duration cost(Duration(1s).count() * amount / rate);
      TimePoint time = arrival_time;
      while (!arrival_time.compare_exchange_weak(time, std::max(time, now) + cost)) {
      }
    }

    uint64_t rate;
    std::atomic<TimePoint> arrival_time{};  // When `rate` will have covered all consumption.
  };

  Bucket calls_;
  Bucket bytes_;
};

}  // namespace cellfs::rpc
