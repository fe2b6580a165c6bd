#include "location/rollback_guard.h"

#include "base/busy_error.h"
#include "location/database/operations.h"

namespace cellfs::location {
namespace {

constexpr Duration kMaxReturnDuration = 5s;
constexpr auto kRetryDelay = 50ms;

}  // namespace

RollbackGuard::RollbackGuard(Replica& replica, const ReportedPositions& positions,
                             bool is_disk_unproven)
    : replica_(replica),
      positions_(positions),
      report_deadline_(is_disk_unproven ? Clock::now() + kEvidenceWait : TimePoint{}) {}

bool RollbackGuard::awaits_first_reports() const {
  return Clock::now() < report_deadline_ &&
         std::ranges::any_of(
             replica_.get_database().servers,
             [&](const auto& item) {
               return item.second.kind() == pb::SERVER_KIND_FILE &&
                      !positions_.has_report(item.first);
             });
}

// A silent server counts too: it may have yet to reconnect to a member that has just started.
bool RollbackGuard::awaits_all_returns() const {
  const Database& database = replica_.get_database();
  return Clock::now() < replica_.get_vouch_time() + kMaxReturnDuration &&
         std::ranges::any_of(
             database.servers,
             [&](const auto& item) {
               return item.second.kind() == pb::SERVER_KIND_FILE &&
                      !positions_.has_returned(item.first, database.counters.vouch_generation());
             });
}

Task<Result<>> RollbackGuard::check_call(const auth::Identity& caller, TimePoint deadline) {
  if (awaits_first_reports())
    co_return make_busy_error(kRetryDelay, "the member is waiting for the file servers' positions");
  const pb::DatabaseCounters& counters = replica_.get_database().counters;
  const pb::Freshness position = positions_.find_latest_position(counters);
  // The member may only lag behind the sync site.
  if (has_lost_changes(counters, position)) CO_TRY(co_await replica_.synchronize(deadline));
  const bool awaits_return = !caller.has_role(pb::ROLE_SERVER) &&
                             Clock::now() < replica_.get_vouch_time() + kMaxReturnDuration &&
                             positions_.is_return_pending(counters.vouch_generation());
  if (awaits_return || has_lost_changes(counters, position))
    co_return make_busy_error(kRetryDelay, "file servers are returning lost location changes");
  co_return {};
}

Task<Result<>> RollbackGuard::check_completions(const auth::Identity& caller,
                                                uint64_t vouch_generation, TimePoint deadline) {
  CO_TRY(co_await replica_.synchronize(deadline));
  CO_TRY(co_await check_call(caller, deadline));
  // A move's target can report the completion, while only its source has the lost entry.
  if (vouch_generation >= replica_.get_database().counters.vouch_generation() &&
      !awaits_all_returns()) {
    co_return {};
  }
  co_return make_error(ErrorCode::kStale, "file servers have yet to return their entries");
}

}  // namespace cellfs::location
