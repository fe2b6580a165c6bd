#include "base/pause_history.h"

namespace cellfs {

const PauseHistory& PauseHistory::get_empty() {
  static const PauseHistory kEmpty;
  return kEmpty;
}

void PauseHistory::record_tick(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (const TimePoint start = tick_time_; start < now - kMaxTickInterval) {
    pauses_.push_front({start, now});
    if (pauses_.size() > kMaxPauseCount) pauses_.pop_back();
    last_pause_end_ = now;
  }
  tick_time_ = now;
}

TimePoint PauseHistory::subtract_pauses(TimePoint now, Duration timeout) const {
  if (tick_time_.load() >= now - kMaxTickInterval && last_pause_end_.load() <= now - timeout)
    return now;
  const std::scoped_lock lock(mutex_);
  TimePoint time = tick_time_.load() < now - kMaxTickInterval ? tick_time_.load() : now;
  for (const Pause& pause : pauses_) {
    if (pause.end <= time - timeout) break;
    if (pause.start < now) time -= std::min(pause.end, now) - pause.start;
  }
  return time;
}

}  // namespace cellfs
