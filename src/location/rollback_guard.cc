#include "location/rollback_guard.h"

#include "base/busy_error.h"
#include "base/random.h"
#include "location/database/operations.h"

namespace cellfs::location {
namespace {

constexpr Duration kMaxReturnDuration = 5s;
constexpr auto kRetryDelay = 50ms;

}  // namespace

RollbackGuard::RollbackGuard(Replica& replica, const ReportedPositions& positions,
                             raft::DiskState disk_state)
    : replica_(replica),
      positions_(positions),
      report_deadline_(disk_state != raft::DiskState::kCurrent ? Clock::now() + kEvidenceWait
                                                               : TimePoint{}),
      // A disk that is known to be old counts toward no majority, and so can hide no change.
      needs_precaution_(disk_state == raft::DiskState::kUnproven),
      precaution_client_id_(generate_random_id()) {}

bool RollbackGuard::has_silent_server() const {
  return std::ranges::any_of(replica_.get_database().servers, [&](const auto& item) {
    const auto& [name, server] = item;
    const bool is_retired = !server.stores().empty() &&
                            std::ranges::all_of(server.stores(), &pb::StoreEntry::is_retired);
    return server.kind() == pb::SERVER_KIND_FILE && !is_retired &&
           !positions_.has_recent_report(name);
  });
}

bool RollbackGuard::awaits_first_reports() const {
  return Clock::now() < report_deadline_ && has_silent_server();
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
  const pb::Freshness position = find_seen_position();
  // The member may only lag behind the sync site.
  if (has_lost_changes(counters, position)) CO_TRY(co_await replica_.synchronize(deadline));
  const bool awaits_return = !caller.has_role(pb::ROLE_SERVER) &&
                             Clock::now() < replica_.get_vouch_time() + kMaxReturnDuration &&
                             positions_.is_return_pending(counters.vouch_generation());
  if (awaits_return || has_lost_changes(counters, position))
    co_return make_busy_error(kRetryDelay, "file servers are returning lost location changes");
  co_return {};
}

Task<Result<>> RollbackGuard::prepare_change(const auth::Identity& caller, TimePoint deadline) {
  CO_TRY(co_await check_call(caller, deadline));
  if (!needs_precaution_) co_return {};
  CO_TRY(co_await replica_.synchronize(deadline));  // The log may register further servers.
  CO_TRY(co_await check_call(caller, deadline));
  if (has_silent_server()) CO_TRY(co_await take_precaution(deadline));
  needs_precaution_ = false;
  co_return {};
}

Task<Result<>> RollbackGuard::take_precaution(TimePoint deadline) {
  pb::Command command;
  command.set_rule_version(choose_rule_version(replica_.get_database()));
  if (command.rule_version() < 5) co_return {};  // A member of 0.4 would execute it as a vouch.
  pb::SkipLostNumbers::Request request;
  request.set_is_precaution(true);
  command.set_method_id(rpc::get_declaration<pb::SkipLostNumbers>().id());
  command.set_request(request.SerializeAsString());
  command.mutable_request_id()->set_client_id(precaution_client_id_);
  command.set_user(std::to_underlying(auth::kServerUser));
  command.set_user_name("system:server");
  if (co_await replica_.execute(std::move(command), deadline)) co_return {};
  co_return make_busy_error(kRetryDelay, "the member is skipping the IDs of possibly lost changes");
}

void RollbackGuard::record_recovering_member(const std::string& name) {
  recovering_members_.insert(name);
  if (recovering_members_.size() < 2) return;
  recovering_members_.clear();
  if (needs_precaution_ || !has_silent_server()) return;
  needs_precaution_ = true;
  precaution_client_id_ = generate_random_id();
}

Result<> RollbackGuard::check_follower(uint64_t cell_incarnation, uint64_t generation) {
  const pb::DatabaseCounters& counters = replica_.get_database().counters;
  if (cell_incarnation != counters.cell_incarnation() ||
      !is_skipped_generation(counters, generation))
    return {};
  follower_position_.set_database_id(counters.database_id());
  follower_position_.set_cell_incarnation(cell_incarnation);
  follower_position_.set_applied_index(generation);
  return make_error(ErrorCode::kUnavailable, "the database has lost generation {}", generation);
}

pb::Freshness RollbackGuard::find_seen_position() const {
  const pb::DatabaseCounters& counters = replica_.get_database().counters;
  return has_lost_changes(counters, follower_position_) ? follower_position_
                                                        : positions_.find_latest_position(counters);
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
