#include "fileserver/standby/standby_health.h"

#include <algorithm>
#include <array>
#include <utility>

namespace cellfs::fileserver {
namespace {

constexpr Duration kMinFillDelay = 100ms;
constexpr Duration kMaxFillDelay = 10s;
// A busy standby usually has yet to receive the entry.
constexpr Duration kMinBusyDelay = 5ms;
constexpr Duration kMaxBusyDelay = 1s;
constexpr size_t kMinEvictionCount = 3;

// Other errors, such as unreadable data, would recur on any server.
bool is_standby_failure(ErrorCode code) {
  using enum ErrorCode;
  return std::ranges::count(
             std::array{kNoSpace, kOffline, kBusy, kUnavailable, kTimeout, kOutcomeUnknown}, code) >
         0;
}

}  // namespace

void StandbyHealth::FailureSequence::add_failure(TimePoint now) {
  if (count++ == 0) first_time = now;
  last_time = now;
}

FillAction StandbyHealth::plan_fill(const std::string& server, uint64_t term, bool has_lease,
                                    TimePoint now) {
  if (server != server_.name) server_ = {.name = server};
  const bool is_new_term = std::exchange(server_.term, term) != term;
  if (is_new_term || has_lease) server_.missing_leases = {};
  if (is_new_term || !has_lease) server_.failed_fills = {};
  if (!has_lease) server_.missing_leases.add_failure(now);
  // The server may have recovered while the volume waited for a permit.
  const bool is_still_failing = server_.failed_fills.is_lasting() && now < get_next_fill_time();
  if (server_.missing_leases.is_lasting() || is_still_failing ||
      (server_.evictions.is_lasting() && server_.evictions.count >= kMinEvictionCount)) {
    return FillAction::kReplace;
  }
  if (now > server_.fill_time + 2 * kMaxFillDelay) server_.fill_delay = {};
  return has_lease && now >= get_next_fill_time() ? FillAction::kFill : FillAction::kWait;
}

void StandbyHealth::record_fill(const Result<>& result, TimePoint now) {
  const bool is_busy = !result && result.error().code == ErrorCode::kBusy;
  server_.fill_time = now;
  server_.fill_delay = is_busy ? std::clamp(2 * server_.fill_delay, kMinBusyDelay, kMaxBusyDelay)
                               : std::clamp(2 * server_.fill_delay, kMinFillDelay, kMaxFillDelay);
  if (result) server_.failed_fills = {};
  if (!result && is_standby_failure(result.error().code)) server_.failed_fills.add_failure(now);
}

void StandbyHealth::record_eviction(TimePoint now) {
  if (now >= server_.fill_time + kServerLossTimeout) {
    server_.evictions = {};
    failed_servers_.clear();
  }
  server_.evictions.add_failure(now);
}

void StandbyHealth::record_replacement() {
  std::erase(failed_servers_, server_.name);
  failed_servers_.push_back(server_.name);
  server_ = {.name = server_.name};
}

}  // namespace cellfs::fileserver
