// Whether a program is waiting for one new file or directory after another. No I/O.
#pragma once

#include <algorithm>

#include "base/clock.h"

namespace cellfs::client {

// Only the time outside calls counts, so a slow link or server does not change the verdict.
class ReadBurst {
 public:
  static constexpr Duration kMaxMeanGap = 5ms;
  static constexpr int kMinUseCount = 8;  // More than one path walk has.

  void record_first_use(TimePoint now) {
    slack_ = std::min(get_slack(now) + kMaxMeanGap, kMaxSlack);
    activity_time_ = now;
  }
  void record_call(TimePoint start_time, TimePoint end_time) {
    slack_ = get_slack(start_time);
    activity_time_ = end_time;
  }

  bool is_active(TimePoint now) const { return get_slack(now) >= kMinUseCount * kMaxMeanGap; }
  TimePoint get_activity_time() const { return activity_time_; }

 private:
  static constexpr Duration kMaxSlack = 250ms;

  Duration get_slack(TimePoint time) const {
    return slack_ - std::clamp<Duration>(time - activity_time_, 0ns, slack_);
  }

  Duration slack_{};
  TimePoint activity_time_;
};

}  // namespace cellfs::client
