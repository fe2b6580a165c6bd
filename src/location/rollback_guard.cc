#include "location/rollback_guard.h"

#include "base/busy_error.h"
#include "base/random.h"
#include "location/database/operations.h"

namespace cellfs::location {
namespace {

constexpr Duration kMaxReturnDuration = 5s;
constexpr auto kRetryDelay = 50ms;

}  // namespace

RollbackGuard::RollbackGuard(StateMachine& state_machine, const ReportedPositions& positions,
                             raft::DiskState disk_state)
    : state_machine_(state_machine),
      positions_(positions),
      report_deadline_(disk_state != raft::DiskState::kCurrent ? Clock::now() + kEvidenceWait
                                                               : TimePoint{}),
      // A disk that is known to be old counts toward no majority, and so can hide no change.
      is_disk_unproven_(disk_state == raft::DiskState::kUnproven),
      needs_precaution_(is_disk_unproven_),
      precaution_client_id_(generate_random_id()) {}

std::vector<std::string> RollbackGuard::list_silent_servers() const {
  std::vector<std::string> names;
  for (const auto& [name, server] : state_machine_.get_database().servers) {
    const bool is_retired = !server.stores().empty() &&
                            std::ranges::all_of(server.stores(), &pb::StoreEntry::is_retired);
    if (server.kind() == pb::SERVER_KIND_FILE && !is_retired &&
        !positions_.has_report_since(name, suspicion_time_)) {
      names.push_back(name);
    }
  }
  return names;
}

// The only witness of a lost change can then be a server that the database does not list, or a
// member that is down. A single rollback among intact members loses nothing.
bool RollbackGuard::may_be_rolled_back_with_others() const {
  const auto& members = state_machine_.get_database().applied.configuration().members();
  return is_disk_unproven_ &&
         (has_seen_recovery_ || std::ranges::count_if(members, &pb::RaftMember::is_voter) == 1);
}

bool RollbackGuard::awaits_first_reports() const {
  return Clock::now() < report_deadline_ && !list_silent_servers().empty();
}

// A silent server counts too: it may have yet to reconnect to a member that has just started.
bool RollbackGuard::awaits_all_returns() const {
  const Database& database = state_machine_.get_database();
  return Clock::now() < state_machine_.get_vouch_time() + kMaxReturnDuration &&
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
  const pb::DatabaseCounters& counters = state_machine_.get_database().counters;
  const pb::Freshness position = find_seen_position();
  // The member may only lag behind the sync site.
  if (has_lost_changes(counters, position)) CO_TRY(co_await state_machine_.synchronize(deadline));
  const bool awaits_return = !caller.has_role(pb::ROLE_SERVER) &&
                             Clock::now() < state_machine_.get_vouch_time() + kMaxReturnDuration &&
                             positions_.is_return_pending(counters.vouch_generation());
  if (awaits_return || has_lost_changes(counters, position))
    co_return make_busy_error(kRetryDelay, "file servers are returning lost location changes");
  co_return {};
}

Task<Result<>> RollbackGuard::prepare_change(const auth::Identity& caller, TimePoint deadline) {
  CO_TRY(co_await check_call(caller, deadline));
  if (!needs_precaution_) co_return {};
  CO_TRY(co_await state_machine_.synchronize(deadline));  // The log may register further servers.
  CO_TRY(co_await check_call(caller, deadline));
  const std::vector<std::string> silent_servers = list_silent_servers();
  const uint32_t rule_version = choose_rule_version(state_machine_.get_database());
  // A member of 0.4 would execute it as a vouch, and one of 0.5 would ignore silent_servers.
  if (rule_version >= 5 && (!silent_servers.empty() || may_be_rolled_back_with_others())) {
    pb::SkipLostNumbers::Request request;
    request.set_is_precaution(true);
    if (rule_version >= 6)
      request.mutable_silent_servers()->Assign(silent_servers.begin(), silent_servers.end());
    CO_TRY(co_await execute_skip(request, precaution_client_id_, deadline));
  }
  needs_precaution_ = false;
  co_return {};
}

Task<> RollbackGuard::confirm_reporting_servers(const auth::Identity& caller, TimePoint deadline) {
  pb::SkipLostNumbers::Request request;
  for (const std::string& name : state_machine_.get_database().counters.unconfirmed_servers()) {
    if (positions_.has_report_since(name, Clock::now())) request.add_confirmed_servers(name);
  }
  // check_call fails if one of the reports shows a lost position.
  if (!request.confirmed_servers().empty() && co_await check_call(caller, deadline))
    std::ignore = co_await execute_skip(request, generate_random_id(), deadline);
}

std::optional<pb::ProposeStandbyChanges::Reply> RollbackGuard::refuse_unconfirmed_takeovers(
    const auth::Identity& caller, const pb::ProposeStandbyChanges::Request& request) const {
  const Database& database = state_machine_.get_database();
  std::optional<pb::ProposeStandbyChanges::Reply> reply;
  for (const pb::StandbyProposal& proposal : request.proposals()) {
    const pb::VolumeEntry* entry = database.volumes.find_by_id(proposal.volume_id());
    if (!entry || !is_unconfirmed_takeover(database, caller.name, *entry, proposal))
      return std::nullopt;
    if (!reply) reply.emplace();
    *reply->add_volumes() = *entry;
  }
  return reply;
}

Task<Result<>> RollbackGuard::execute_skip(const pb::SkipLostNumbers::Request& request,
                                           uint64_t client_id, TimePoint deadline) {
  pb::Command command;
  command.set_rule_version(choose_rule_version(state_machine_.get_database()));
  command.set_method_id(rpc::get_declaration<pb::SkipLostNumbers>().id());
  command.set_request(request.SerializeAsString());
  command.mutable_request_id()->set_client_id(client_id);
  command.set_user(std::to_underlying(auth::kServerUser));
  command.set_user_name("system:server");
  if (co_await state_machine_.execute(std::move(command), deadline)) co_return {};
  co_return make_busy_error(kRetryDelay, "the member is skipping the IDs of possibly lost changes");
}

void RollbackGuard::record_recovering_member(const std::string& name) {
  has_seen_recovery_ = true;
  recovering_members_.insert(name);
  if (recovering_members_.size() < 2) return;
  recovering_members_.clear();
  if (needs_precaution_) return;
  suspicion_time_ = Clock::now();
  if (list_silent_servers().empty()) return;
  needs_precaution_ = true;
  precaution_client_id_ = generate_random_id();
}

Result<> RollbackGuard::check_follower(uint64_t cell_incarnation, uint64_t generation) {
  const pb::DatabaseCounters& counters = state_machine_.get_database().counters;
  if (cell_incarnation != counters.cell_incarnation() ||
      !is_skipped_generation(counters, generation))
    return {};
  follower_position_.set_database_id(counters.database_id());
  follower_position_.set_cell_incarnation(cell_incarnation);
  follower_position_.set_applied_index(generation);
  return make_error(ErrorCode::kUnavailable, "the database has lost generation {}", generation);
}

pb::Freshness RollbackGuard::find_seen_position() const {
  const pb::DatabaseCounters& counters = state_machine_.get_database().counters;
  return has_lost_changes(counters, follower_position_) ? follower_position_
                                                        : positions_.find_latest_position(counters);
}

Task<Result<>> RollbackGuard::check_completions(const auth::Identity& caller,
                                                uint64_t vouch_generation, TimePoint deadline) {
  CO_TRY(co_await state_machine_.synchronize(deadline));
  CO_TRY(co_await check_call(caller, deadline));
  // A move's target can report the completion, while only its source has the lost entry.
  if (vouch_generation >= state_machine_.get_database().counters.vouch_generation() &&
      !awaits_all_returns()) {
    co_return {};
  }
  co_return make_error(ErrorCode::kStale, "file servers have yet to return their entries");
}

}  // namespace cellfs::location
