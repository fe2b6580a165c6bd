#include "client/write_behind/volume_lease.h"

#include <algorithm>

namespace cellfs::client {
namespace {

// An earlier recall shows that another client uses the volume at the same time. Each grant costs
// that client its cache, so the attempts become rare.
constexpr Duration kMinUsefulTenure = 1s;
constexpr Duration kMinBackoff = 1s;
constexpr Duration kMaxBackoff = 64s;

}  // namespace

void VolumeLease::request_acquisition() {
  if (!state_.is_absent()) return;
  state_.request_acquisition();
  is_acquiring_ = true;
  is_recalled_ = false;
}

void VolumeLease::delay_acquisition(TimePoint now) {
  acquisition_time_ = now + backoff_;
  backoff_ = std::clamp(2 * backoff_, kMinBackoff, kMaxBackoff);
}

void VolumeLease::handle_recall(TimePoint now) {
  if (state_.is_absent() || std::exchange(is_recalled_, true)) return;
  state_.surrender();
  if (!is_acquiring_ && now >= grant_time_ + kMinUsefulTenure) backoff_ = {};
  delay_acquisition(now);
}

std::optional<VolumeLease::Action> VolumeLease::take_action(TimePoint now, bool has_backlog) {
  using Step = ExclusiveLease::Action;
  state_.advance_time(now, expiry_);
  if (state_.may_fill(UINT64_MAX) && now >= change_time_ + kIdleTimeout) {
    state_.surrender();
    backoff_ = {};
  }
  if (now >= renewal_time_ && !is_renewing_) {
    is_renewing_ = true;
    renewal_time_ = now + kRenewalInterval;
    return Action::kRenew;
  }
  while (true) {
    if (is_flushing_ && !has_backlog) {
      is_flushing_ = false;
      state_.finish_action(Step::kFlushVolume);
    }
    const std::optional<Step> step = state_.take_action(now);
    if (!step) return std::nullopt;
    if (step == Step::kAcquire) return Action::kAcquire;
    if (step == Step::kRelease) {
      renewal_time_ = TimePoint::max();
      expiry_ = {};
      return Action::kRelease;
    }
    is_flushing_ = step == Step::kFlushVolume;
    if (!is_flushing_) state_.finish_action(*step);  // This lease covers no pages.
  }
}

void VolumeLease::finish_acquisition(const Result<TimePoint>& expiry, TimePoint now) {
  is_acquiring_ = false;
  if (!expiry) {
    state_.finish_action(ExclusiveLease::Action::kAcquire);
    if (const Duration delay = expiry.error().retry_delay; delay > 0ms) {
      acquisition_time_ = std::max(acquisition_time_, now + delay);
      return;
    }
    backoff_ = std::max(backoff_, kMinBackoff);
    return delay_acquisition(now);
  }
  state_.handle_grant(0, now);
  expiry_ = *expiry;
  grant_time_ = change_time_ = now;
  renewal_time_ = now + kRenewalInterval;
}

// Other clients may have read the volume since an expiry, which a restarted server does not know.
void VolumeLease::finish_renewal(std::optional<TimePoint> expiry, TimePoint now) {
  is_renewing_ = false;
  if (expiry && now < get_validity_end()) expiry_ = std::max(expiry_, *expiry);
}

TimePoint VolumeLease::get_wake_time() const {
  const TimePoint time = is_renewing_ ? TimePoint::max() : renewal_time_;
  if (!state_.may_fill(UINT64_MAX)) return time;
  return std::min({time, change_time_ + kIdleTimeout, get_validity_end()});
}

bool VolumeLease::accepts_changes(TimePoint now) const {
  return state_.may_fill(UINT64_MAX) && now < get_validity_end();
}

}  // namespace cellfs::client
