#include "fileserver/calls/callback_policy.h"

#include <algorithm>
#include <utility>

#include "fileserver/calls/recent_writers.h"

namespace cellfs::fileserver {
namespace {

// The leaky bucket is measured in time: each change adds kChangeWeight.
constexpr Duration kChangeWeight = 250ms;
constexpr Duration kVolatileLevel = (ChangeHistory::kVolatileChangeCount - 1) * kChangeWeight;
constexpr Duration kMaxLevel = 2 * kVolatileLevel;

}  // namespace

void ChangeHistory::record_change(SessionId writer, bool broke_callback, TimePoint now) {
  if (std::exchange(last_writer_, writer) != writer) last_writer_change_count_ = 0;
  if (last_writer_change_count_ < kVolatileChangeCount) ++last_writer_change_count_;
  if (broke_callback || is_volatile(now)) {
    drain_time_ = std::min(std::max(drain_time_, now) + kChangeWeight, now + kMaxLevel);
  }
}

bool ChangeHistory::is_volatile(TimePoint now) const { return drain_time_ > now + kVolatileLevel; }

bool should_grant_callback(SessionId session, const CallbackRequest& request,
                           const ChangeHistory& history, Duration time_since_change,
                           TimePoint now) {
  // Mappings and sendfile read pages without a request, so a mount waits for these callbacks.
  if (request.is_required) return true;
  // A heavy user still caches stable objects, or else cache misses could keep an overload going.
  if (request.delays_other_writers && time_since_change < RecentWriters::kDuration) {
    return false;
  }
  // A session's own changes do not break its callback.
  return !history.is_volatile(now) || history.is_sole_writer(session);
}

}  // namespace cellfs::fileserver
