// The rules by which a server admits calls. State machines without I/O or a clock.
#pragma once

#include <algorithm>
#include <atomic>
#include <unordered_map>

#include "base/clock.h"
#include "rpc/frame.h"
#include "rpc/tls.h"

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

// The credits of one connection. They shrink while its calls wait for long, which moves the backlog
// into the client, where it costs the server nothing.
class CreditWindow {
 public:
  static constexpr Duration kTargetWait = 10ms;
  static constexpr uint32_t kMinimumCreditCount = 16;

  // A client that has sent more than the server has read (`has_backlog`) needs no more credits.
  void record_wait(Duration wait, bool has_backlog) {
    if (wait > kTargetWait) {
      count_ = std::max(count_ / 2, kMinimumCreditCount);
    } else if (!has_backlog) {
      count_ = std::min<uint32_t>(count_ + 1 + count_ / 8, kMaxCreditCount);
    }
  }
  uint32_t get_credit_count() const { return count_; }

  bool is_minimal() const { return count_ == kMinimumCreditCount; }

 private:
  uint32_t count_ = kMaxCreditCount;
};

// Limits one user's calls in progress to what the queues behind the handlers accept. The surplus
// then waits in the sockets, where refusing it is cheapest.
class ConcurrencyLimit {
 public:
  void add_credits(int32_t change) { credit_count_ += change; }
  void record_refusal() { limit_ = std::max(0.9 * std::min<double>(limit_, credit_count_), 1.0); }
  void record_success(TimePoint now) {
    limit_ = std::min(1.01 * limit_ + 0.05, kMaxLimit);
    success_time_ = now;
  }

  // Calls that are stuck on one disk must not block the user's other calls.
  bool is_exceeded(TimePoint now) const {
    return credit_count_ > limit_ && now - success_time_ < 200ms;
  }

 private:
  static constexpr double kMaxLimit = kMaxCreditCount;

  int32_t credit_count_ = 0;
  double limit_ = kMaxLimit;
  TimePoint success_time_;
};

// Slows the new connections of tokens whose calls are being refused. More connections would get
// their user no more service, and each one adds to the cost of refusing.
class ConnectionThrottle {
 public:
  // Spans the gaps between the first refusals of a growing overload.
  static constexpr Duration kDuration = 10s;
  static constexpr Duration kAdmissionInterval = 20ms;  // Over all throttled tokens.

  void record_refusal(Digest token, TimePoint now) {
    if (now >= next_cleanup_time_) {
      std::erase_if(tokens_, [&](const auto& entry) { return entry.second.end_time <= now; });
      next_cleanup_time_ = now + kDuration;
    }
    tokens_[token].end_time = now + kDuration;
  }

  // For a connection that was established.
  void record_close(Digest token) {
    if (const auto entry = tokens_.find(token); entry != tokens_.end()) ++entry->second.spare_count;
  }

  bool try_admit_connection(Digest token, TimePoint now) {
    const auto entry = tokens_.find(token);
    if (entry == tokens_.end() || entry->second.end_time <= now) return true;
    if (entry->second.spare_count > 0) {
      --entry->second.spare_count;
      return true;
    }
    if (now < next_admission_time_) return false;
    next_admission_time_ = now + kAdmissionInterval;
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
    const TimePoint paid_time = std::max(calls_.paid_time.load(), bytes_.paid_time.load());
    if (paid_time > now + kBurst) return paid_time - now - kBurst;
    calls_.consume(1, now);
    return 0s;
  }
  void consume_bytes(size_t byte_count, TimePoint now) { bytes_.consume(byte_count, now); }

 private:
  static constexpr Duration kBurst = 100ms;

  struct Bucket {
    void consume(size_t amount, TimePoint now) {
      if (rate == 0) return;
      const Duration cost(Duration(1s).count() * amount / rate);
      TimePoint time = paid_time;
      while (!paid_time.compare_exchange_weak(time, std::max(time, now) + cost)) {
      }
    }

    uint64_t rate;
    std::atomic<TimePoint> paid_time{};  // When `rate` will have covered all consumption.
  };

  Bucket calls_;
  Bucket bytes_;
};

}  // namespace cellfs::rpc
