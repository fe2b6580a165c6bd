// When a refused or failed call is sent again. No I/O.
#pragma once

#include <algorithm>
#include <random>

#include "base/clock.h"

namespace cellfs::client {

// Limits hedges to a burst of 10, and then to one per 30 successes.
class AttemptBudget {
 public:
  void record_success() { balance_ = std::min(balance_ + 1, kMaxBalance); }
  bool can_spend() const { return balance_ >= kAttemptCost; }
  bool try_spend() {
    if (!can_spend()) return false;
    balance_ -= kAttemptCost;
    return true;
  }

 private:
  static constexpr int kAttemptCost = 30;
  static constexpr int kMaxBalance = 10 * kAttemptCost;

  int balance_ = kMaxBalance;
};

// Exponential backoff with jitter, for one operation. The low maximum lets waits return to normal
// within a second after an overload or outage ends.
class Backoff {
 public:
  static constexpr Duration kMaxDelay = 640ms;

  Duration compute_next_delay(std::minstd_rand& random) {
    limit_ = std::min(2 * limit_, kMaxDelay);
    return Duration(std::uniform_int_distribution(limit_.count() / 2, limit_.count())(random));
  }

 private:
  Duration limit_ = 10ms;
};

}  // namespace cellfs::client
