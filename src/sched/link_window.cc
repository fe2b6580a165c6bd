#include "sched/link_window.h"

#include <algorithm>
#include <utility>

namespace cellfs::sched {
namespace {

constexpr Duration kMaxSlowLinkDelay = 1s;  // A longer one comes from a paused client.
constexpr Duration kMaxPastDelay = 60ms;    // So that one stall is soon forgotten.
constexpr Duration kLowJitter = 1ms;
constexpr int kDrainRoundCount = 4;
constexpr Duration kMaxLocalRoundTrip = 2ms;
constexpr Duration kSlowLinkDrainDelay = 200ms;
// With fewer, a large window leaves in bursts, whose own delay keeps it from growing.
constexpr int kSoleUserProbesPerWindow = 16;

}  // namespace

int64_t LinkWindow::get_min_size() const {
  const int64_t size = main_window_ != nullptr ? kMinLightWindowBytes : kMinWindowBytes;
  return is_on_slow_link() ? std::min(size, get_capacity().get_byte_count()) : size;
}

// The bound keeps a distant client's jitter from allowing a queue for local ones.
Duration LinkWindow::get_path_jitter(Duration base_round_trip) const {
  return std::clamp<Duration>(4 * (base_round_trip - kMaxLocalRoundTrip), 0s, idle_delay_);
}

bool LinkWindow::is_congested(const DelaySample& sample) const {
  const Duration jitter = std::max(jitter_, get_path_jitter(sample.base_round_trip));
  // Without speculative credit, a sole reader's next calls would wait for its last reply.
  const Duration intended_delay = has_sole_user_ && !is_on_slow_link() ? get_target_delay() : 0s;
  return sample.delay > intended_delay + kCongestionDelay + 2 * jitter;
}

int64_t LinkWindow::get_confirmed_position(TimePoint now) const {
  // The drain would overfill a link that is slower than it, so until the link has proved
  // faster, it begins only once confirmations have stopped.
  const Duration drain_delay = get_capacity().is_fast() ? 0s : kSlowLinkDrainDelay;
  const TimePoint drain_time =
      std::max({confirmation_time_, sample_time_ + drain_delay, fill_time_ + drain_delay});
  const double drained_size = kMinDrainBytesPerSecond * to_seconds(now - std::min(drain_time, now));
  return std::min(confirmed_position_ + static_cast<int64_t>(drained_size), position_);
}

void LinkWindow::advance_confirmed_position(int64_t position, TimePoint now) {
  confirmed_position_ = std::max(get_confirmed_position(now), position);
  confirmation_time_ = now;
}

void LinkWindow::record_issue(int64_t size, TimePoint now) {
  advance_confirmed_position(0, now);
  if (position_ == confirmed_position_) fill_time_ = now;
  position_ += size;
  round_peak_size_ = std::max(round_peak_size_, position_ - confirmed_position_);
}

bool LinkWindow::needs_probe(TimePoint now) const {
  const int64_t unprobed_size = position_ - std::max(probed_position_, get_confirmed_position(now));
  return (has_sole_user_ ? kSoleUserProbesPerWindow : kGrantsPerWindow) * unprobed_size >=
         get_size();
}

// The bytes of a full window can reach the link a round late, and most samples of a round were sent
// in the round before it. With fewer nearly empty rounds, the window's own queue counts as jitter.
void LinkWindow::update_jitter() {
  const bool is_nearly_empty = 2 * round_peak_size_ <= get_min_size();
  empty_round_count_ = is_nearly_empty ? std::min(empty_round_count_ + 1, kDrainRoundCount) : 0;
  if (empty_round_count_ == kDrainRoundCount) {
    // The first bound keeps one long stall from allowing a long queue. Drains are rare, so each
    // counts more.
    jitter_ += (std::min(delay_, 4 * (jitter_ + kLowJitter)) - jitter_) / (is_draining() ? 6 : 8);
    // The queue of speculative calls looks like jitter.
    jitter_ = std::min(jitter_, kCongestionDelay);
    idle_delay_ += (delay_ - idle_delay_) / 2;
    delayed_round_count_ = 0;
  } else if (delay_ > std::max(kLowJitter, base_round_trip_ / 2)) {
    // A sole user's queue is intended. If even the smallest window has it, a drain is urgent.
    if (!has_sole_user_ || is_on_slow_link()) {
      ++delayed_round_count_;
    } else if (size_ == get_min_size()) {
      delayed_round_count_ += kJitterIntervalInRounds / kDrainRoundCount;
    }
  }
}

void LinkWindow::record_confirmation(int64_t position, const DelaySample& sample, TimePoint now) {
  // A probe that a later one has overtaken waited somewhere else.
  if (sample.send_time < confirmed_send_time_) return;
  confirmed_send_time_ = sample.send_time;
  advance_confirmed_position(position, now);
  sample_time_ = now;
  round_delay_sum_ += sample.delay;
  ++round_sample_count_;
  if (sample.send_time < round_start_time_) return;
  past_delay_ = std::min(std::max(delay_, past_delay_ * 3 / 4), kMaxPastDelay);
  delay_ = std::exchange(round_delay_sum_, 0s) / std::exchange(round_sample_count_, 0);
  if (main_window_ == nullptr) update_capacity(now);
  // The path has become longer, which has looked like jitter until now.
  if (has_sole_user_)
    idle_delay_ -= std::clamp<Duration>(sample.base_round_trip - base_round_trip_, 0s, idle_delay_);
  base_round_trip_ = sample.base_round_trip;
  if (!is_draining()) resize();
  if (main_window_ == nullptr) update_jitter();
  round_start_time_ = now;
  round_peak_size_ = position_ - confirmed_position_;
}

void LinkWindow::update_capacity(TimePoint now) {
  if (is_draining() || 2 * round_peak_size_ <= get_min_size() || delay_ >= kMaxSlowLinkDelay)
    return;
  const bool was_under_min_window = capacity_.is_under_min_window();
  capacity_.record_round(round_peak_size_, delay_ - idle_delay_, now - round_start_time_);
  // Only a drain tells a slow link from one with jitter.
  if (capacity_.is_under_min_window() && !was_under_min_window && delay_ > kCongestionDelay)
    delayed_round_count_ = kJitterIntervalInRounds;
}

Duration LinkWindow::get_target_delay() const {
  const Duration jitter = get_main_window().jitter_;
  // Low jitter is mostly the queue of the light users' own bursts, so it gets little margin.
  const Duration allowed_delay =
      uses_high_delay_target_
          ? kHighDelayFactor * (kLowJitter + jitter)
          : kTargetLinkDelay + std::max(jitter / 2, 3 * jitter - 2 * kLowJitter);
  // Over a long path, grants leave in bursts, which delay each other.
  const Duration path_delay =
      base_round_trip_ / 2 + 2 * get_main_window().get_path_jitter(base_round_trip_);
  return std::max(allowed_delay, path_delay + (has_sole_user_ ? kSoleUserLinkDelay : 0s));
}

void LinkWindow::set_sole_user(bool has_sole_user) {
  if (has_sole_user_ == has_sole_user) return;
  const Duration previous_target = get_target_delay();
  has_sole_user_ = has_sole_user;
  if (has_sole_user) return;
  const double ratio = to_seconds(base_round_trip_ + get_target_delay()) /
                       to_seconds(base_round_trip_ + previous_target);
  size_ = std::max(static_cast<int64_t>(std::min(size_, round_peak_size_) * ratio), get_min_size());
}

void LinkWindow::resize() {
  const Duration target_delay = get_target_delay();
  // The factor that would bring the delay to its target. A change shows one round late, so each
  // round makes half of it.
  const double ratio =
      to_seconds(base_round_trip_ + target_delay) / to_seconds(base_round_trip_ + delay_ + 1ns);
  double size = size_;
  if (delay_ > target_delay) {
    size = std::min(size_, round_peak_size_) * (1 + ratio) / 2;
  } else if (4 * round_peak_size_ >= 3 * size_) {
    // Without a queue, the delay does not tell how much capacity is left. With the high target, its
    // overshoot is long, so one short round with few samples does not suffice for it to grow.
    const Duration delay =
        uses_high_delay_target_ ? std::clamp(past_delay_, delay_, target_delay) : delay_;
    const double headroom = 1 - to_seconds(delay) / to_seconds(target_delay);
    size *= 1 + kWindowGrowth * headroom * headroom;
  }
  // A slow link has rounds without a queue, from which the window would grow far beyond it.
  if (is_on_slow_link()) {
    const Duration duration = std::max(base_round_trip_ + target_delay, kCongestionDelay);
    size = std::min(size, get_capacity().get_bytes_per_second() * to_seconds(duration));
  }
  size_ = std::clamp(static_cast<int64_t>(size), get_min_size(), kMaxWindowBytes);
}

}  // namespace cellfs::sched
