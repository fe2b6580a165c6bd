#pragma once

#include "sched/parameters.h"

namespace cellfs::sched {

// A probe's round trip.
struct DelaySample {
  TimePoint send_time;
  Duration base_round_trip;  // Of its connection, without a queue.
  Duration delay;            // Beyond that.
};

// Bounds the bytes in a network queue that several connections share, and sizes that bound by the
// queue's delay. The queue is first in, first out, so a probe that returns on any connection
// confirms all bytes that were issued before it. Slow and distant clients therefore neither hold
// the window nor shrink it. Delay that remains when the window is nearly empty is jitter, and does
// not shrink it either. Not thread-safe.
class LinkWindow {
 public:
  LinkWindow() = default;
  // The light users' window on the link of `main_window`. It is larger, and never drains.
  explicit LinkWindow(const LinkWindow* main_window)
      : jitter_source_(main_window), min_size_(kMinLightWindowBytes), is_tolerant_(true) {}

  // A tolerant window has the light users' target delay.
  void set_tolerant(bool is_tolerant) { is_tolerant_ = is_tolerant; }

  int64_t get_free_size(TimePoint now) const {
    return get_size() - position_ + get_confirmed_position(now);
  }
  bool is_open(TimePoint now) const { return get_free_size(now) > 0; }
  TimePoint get_sample_time() const { return sample_time_; }  // Of the last confirmation.
  TimePoint get_confirmed_send_time() const { return confirmed_send_time_; }
  int64_t get_size() const { return is_draining() ? min_size_ / 4 : size_; }
  Duration get_delay() const { return delay_; }  // The mean of the last round trip.
  Duration get_jitter() const { return jitter_; }
  void record_issue(int64_t size, TimePoint now);

  bool needs_probe(TimePoint now) const;
  // Whether it is closed and no probe is in flight, as after it has shrunk below its unprobed
  // bytes.
  bool is_stalled(TimePoint now) const {
    return confirmed_position_ >= probed_position_ && !is_open(now);
  }
  // Returns the position that the probe will confirm.
  int64_t start_probe() { return probed_position_ = position_; }
  void record_confirmation(int64_t position, const DelaySample& sample, TimePoint now);

 private:
  // A window that stays full drains now and then, to measure the jitter.
  bool is_draining() const { return delayed_round_count_ >= kJitterIntervalInRounds; }
  void update_jitter(Duration base_round_trip);
  int64_t get_confirmed_position(TimePoint now) const;
  void advance_confirmed_position(int64_t position, TimePoint now);
  void count_fast_rounds();
  void resize(Duration base_round_trip);

  const LinkWindow* jitter_source_ = nullptr;
  int64_t min_size_ = kMinWindowBytes;
  bool is_tolerant_ = false;
  int64_t size_ = min_size_;
  Duration delay_{0};
  Duration past_delay_{0};    // The decaying maximum of the earlier rounds.
  int fast_round_count_ = 0;  // Rounds under load since the link was last slower than the drain.

  Duration jitter_{0};
  int empty_round_count_ = 0;    // Consecutive rounds in which the window was nearly empty.
  int delayed_round_count_ = 0;  // Since the jitter was measured.

  // Positions count the issued bytes.
  int64_t position_ = 0;
  int64_t probed_position_ = 0;
  int64_t confirmed_position_ = 0;  // At confirmation_time_.
  TimePoint confirmation_time_;
  TimePoint confirmed_send_time_;
  TimePoint sample_time_;
  TimePoint fill_time_;  // Of the last issue into an empty window.

  // A round ends when a probe that was sent in it returns.
  TimePoint round_start_time_;
  Duration round_delay_sum_{0};
  int round_sample_count_ = 0;
  int64_t round_peak_size_ = 0;
};

}  // namespace cellfs::sched
