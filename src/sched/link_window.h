#pragma once

#include "sched/link_capacity.h"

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
// not shrink it either. On a slow link, the capacity overrides the minimum size. Not thread-safe.
class LinkWindow {
 public:
  enum class Scope : uint8_t { kLink, kRoute };

  explicit LinkWindow(Scope scope) : scope_(scope) {}
  // The light users' window on the link of `main_window`. It is larger, and never drains.
  explicit LinkWindow(const LinkWindow* main_window)
      : main_window_(main_window), uses_high_delay_target_(true) {}

  // The high target is that of the light users' window.
  void set_high_delay_target(bool uses_high_delay_target) {
    uses_high_delay_target_ = uses_high_delay_target;
  }
  // So that a sole user fills the link, it has a higher target. It shrinks at once when that ends.
  void set_sole_user(bool has_sole_user);

  int64_t get_free_size(TimePoint now) const {
    return get_size() - position_ + get_confirmed_position(now);
  }
  bool is_open(TimePoint now) const { return get_free_size(now) > 0; }
  bool is_nearly_empty(TimePoint now) const {
    return 2 * (position_ - get_confirmed_position(now)) <= get_min_size();
  }
  TimePoint get_sample_time() const { return sample_time_; }  // Of the last confirmation.
  TimePoint get_confirmed_send_time() const { return confirmed_send_time_; }
  int64_t get_size() const { return is_draining() ? get_min_size() / 4 : size_; }
  Duration get_delay() const { return delay_; }  // The mean of the last round trip.
  Duration get_jitter() const { return jitter_; }
  const LinkCapacity& get_capacity() const { return get_main_window().capacity_; }
  // Whether `sample` has waited in a queue that neither grants nor jitter explain.
  bool is_congested(const DelaySample& sample) const;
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
  const LinkWindow& get_main_window() const {
    return main_window_ != nullptr ? *main_window_ : *this;
  }
  // A route's delay may be that of a client which lacks CPU time, so its minimum size is fixed.
  bool is_on_slow_link() const { return scope_ == Scope::kLink && !get_capacity().is_fast(); }
  int64_t get_min_size() const;
  void update_jitter();
  Duration get_path_jitter(Duration base_round_trip) const;
  int64_t get_confirmed_position(TimePoint now) const;
  void advance_confirmed_position(int64_t position, TimePoint now);
  void update_capacity(TimePoint now);
  Duration get_target_delay() const;
  void resize();

  const LinkWindow* main_window_ = nullptr;  // Measures the jitter and the capacity for this one.
  Scope scope_ = Scope::kLink;
  bool uses_high_delay_target_ = false;
  bool has_sole_user_ = false;
  Duration base_round_trip_{0};  // Of the last round.
  LinkCapacity capacity_;
  int64_t size_ = get_min_size();
  Duration delay_{0};
  Duration past_delay_{0};  // The decaying maximum of the earlier rounds.

  Duration jitter_{0};
  Duration idle_delay_{0};       // Follows the same rounds, but faster and without a bound.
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
