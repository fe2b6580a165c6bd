#include "fileserver/controller/fill_history.h"

#include <algorithm>
#include <array>
#include <utility>

#include "fileserver/standby/protocol.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kMinFillDelay = 100ms;
constexpr Duration kMaxFillDelay = 10s;
// A busy standby usually has yet to receive the entry.
constexpr Duration kMinBusyDelay = 5ms;
constexpr Duration kMaxBusyDelay = 1s;
constexpr size_t kMinEvictionCount = 3;
constexpr Duration kReplacementDelay = 2s;  // For a report to reach the planner.

// Other errors, such as unreadable data, would recur on any server.
bool is_standby_failure(ErrorCode code) {
  using enum ErrorCode;
  return std::ranges::count(
             std::array{kNoSpace, kOffline, kBusy, kUnavailable, kTimeout, kOutcomeUnknown}, code) >
         0;
}

}  // namespace

void FillHistory::FailureSequence::add_failure(TimePoint now) {
  if (count++ == 0) first_time = now;
  last_time = now;
}

void FillHistory::observe_target(const std::string& server, uint64_t term, bool has_lease,
                                 TimePoint now) {
  if (server != server_.name) server_ = {.name = server};
  const bool is_new_term = std::exchange(server_.term, term) != term;
  if (is_new_term || has_lease) server_.missing_leases = {};
  if (is_new_term || !has_lease) server_.failed_fills = {};
  if (!has_lease) server_.missing_leases.add_failure(now);
  if (now > server_.fill_time + 2 * kMaxFillDelay) server_.fill_delay = {};
}

void FillHistory::record_fill(const Result<>& result, TimePoint now) {
  const bool is_busy = !result && result.error().code == ErrorCode::kBusy;
  server_.fill_time = now;
  server_.fill_delay = is_busy ? std::clamp(2 * server_.fill_delay, kMinBusyDelay, kMaxBusyDelay)
                               : std::clamp(2 * server_.fill_delay, kMinFillDelay, kMaxFillDelay);
  needs_full_copy_ &= !result;
  if (result) server_.failed_fills = {};
  if (!result && is_standby_failure(result.error().code)) server_.failed_fills.add_failure(now);
}

void FillHistory::record_eviction(TimePoint now) {
  if (now >= server_.fill_time + kServerLossTimeout) server_.evictions = {};
  server_.evictions.add_failure(now);
}

TimePoint FillHistory::get_next_fill_time() const {
  const FailureSequence& evictions = server_.evictions;
  const bool is_unstable = evictions.count >= kMinEvictionCount &&
                           evictions.last_time - evictions.first_time >= kMaxFailureDuration;
  return std::max(server_.fill_time + server_.fill_delay,
                  is_unstable ? evictions.last_time + kReplacementDelay : TimePoint{});
}

Duration FillHistory::get_failure_duration(TimePoint now) const {
  Duration duration{};
  if (server_.missing_leases.count > 0) duration = now - server_.missing_leases.first_time;
  // The server may have recovered while the volume waits for a permit.
  if (now >= get_next_fill_time()) return duration;
  duration = std::max(duration, server_.failed_fills.last_time - server_.failed_fills.first_time);
  if (server_.evictions.count < kMinEvictionCount) return duration;
  return std::max(duration, server_.evictions.last_time - server_.evictions.first_time);
}

}  // namespace cellfs::fileserver
