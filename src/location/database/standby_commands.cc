#include <string>
#include <utility>

#include "base/repeated_field.h"
#include "location/database/operations.h"
#include "location/database/placement.h"
#include "location/database/standby_rules.h"

namespace cellfs::location {
namespace {

bool is_job_target(const pb::VolumeEntry& entry) {
  const uint64_t store_id = entry.job().target_store_id();
  return entry.job().target_server() == entry.server() &&
         (store_id == 0 || store_id == entry.store_id());
}

// A volume returns only after a planned stop. A handover leaves one current copy for a moment, and
// a server that has just failed is the likeliest to fail again.
void update_home_server(const Transaction& transaction, pb::VolumeEntry& promoted) {
  const std::string& former_primary = promoted.standby().server();
  const bool is_operator_move = is_job_target(promoted) && !promoted.job().is_handover();
  if (promoted.home_server() == promoted.server() || is_operator_move)
    return promoted.clear_home_server();
  if (transaction.database.get_server(former_primary).is_stopping())
    promoted.set_home_server(former_primary);
}

// Whether a vouch can have lost the end of the term, after which either copy served alone. If that
// one is retired, the other needs a new incarnation: it reuses versions that clients have cached.
bool may_be_superseded(const Transaction& transaction, const pb::VolumeEntry& entry) {
  return transaction.has_planner() && entry.standby().is_in_sync() &&
         entry.standby_term() < transaction.database.counters.vouch_generation();
}

// Whether the applied `change` leaves a second current copy on a server that keeps running.
bool is_planned_change(const Transaction& transaction, const pb::VolumeEntry& entry,
                       pb::StandbyChange change) {
  const std::string& standby = entry.standby().server();
  return change == pb::STANDBY_CHANGE_SWITCH ||
         (change == pb::STANDBY_CHANGE_PROMOTE && is_job_target(entry) &&
          transaction.command.user_name() == standby &&
          !transaction.database.get_server(standby).is_stopping());
}

void execute_proposal(const Transaction& transaction, pb::VolumeEntry entry,
                      const pb::StandbyProposal& proposal) {
  Database& database = transaction.database;
  if (proposal.change() == pb::STANDBY_CHANGE_REPLACE) {
    if (transaction.has_planner()) return;  // From a file server of 0.5.0 or earlier.
    StandbyRequirements requirements;
    if (transaction.has_rule_version(5)) {
      requirements = {{proposal.failed_servers().begin(), proposal.failed_servers().end()},
                      proposal.required_bytes()};
    }
    const Result<std::string> server = choose_standby_server(transaction, entry, requirements);
    if (!server || is_unresponsive(transaction, *server)) return;
    replace_standby(transaction, entry, *server);
  }
  if (proposal.change() == pb::STANDBY_CHANGE_PROMOTE && may_be_superseded(transaction, entry) &&
      has_lost_store(database, entry)) {
    entry.set_incarnation(entry.incarnation() + 1);
  }
  apply_proposal(entry, proposal, database.allocate_generation());
  if (transaction.has_rule_version(7) && is_planned_change(transaction, entry, proposal.change()))
    entry.set_planned_term(entry.standby_term());
  if (proposal.change() == pb::STANDBY_CHANGE_IN_SYNC) {
    for (auto& [name, server] : database.servers) {
      if (name == entry.server()) merge_store(server, proposal.primary_store());
      if (name == entry.standby().server()) merge_store(server, proposal.standby_store());
    }
  }
  if (proposal.change() == pb::STANDBY_CHANGE_PROMOTE && transaction.has_planner())
    update_home_server(transaction, entry);
  if (proposal.change() == pb::STANDBY_CHANGE_PROMOTE && entry.has_job()) {
    if (is_job_target(entry)) return end_job(database, std::move(entry), {});
    const auto error = make_error(ErrorCode::kUnavailable, "volume {} has failed over to {}",
                                  entry.name(), entry.server());
    return fail_job(database, std::move(entry), error);
  }
  store_volume(database, std::move(entry));
}

// Empty: no standby.
Result<std::string> select_standby_server(const Transaction& transaction,
                                          const pb::VolumeEntry& entry,
                                          const pb::SetStandby::Request& request) {
  if (request.is_removal()) return "";
  if (request.server() == entry.server()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume {} is on {}: its standby needs another server", entry.name(),
                      entry.server());
  }
  if (!request.server().empty()) {
    TRY(find_file_server(transaction.database, request.server()));
    return request.server();
  }
  const std::string& current = entry.standby().server();
  if (!entry.has_standby() || transaction.database.get_server(current).is_draining())
    return choose_standby_server(transaction, entry);
  if (!transaction.has_rule_version(5)) return current;
  return choose_standby_in_other_zone(transaction, entry).value_or(current);
}

}  // namespace

void assign_standby(Database& database, pb::VolumeEntry& entry, const std::string& server) {
  set_standby_server(entry, server);
  end_standby_term(entry, database.allocate_generation());
}

void replace_standby(const Transaction& transaction, pb::VolumeEntry& entry,
                     const std::string& server) {
  if (!transaction.has_legacy_rules()) retain_standby_copy(entry);
  assign_standby(transaction.database, entry, server);
}

void separate_standby_zone(const Transaction& transaction, uint64_t volume_id) {
  const pb::VolumeEntry* stored = transaction.database.volumes.find_by_id(volume_id);
  if (!stored || stored->standby().is_in_sync() || !transaction.has_rule_version(5)) return;
  const std::optional<std::string> server = choose_standby_in_other_zone(transaction, *stored);
  if (!server) return;
  pb::VolumeEntry entry = *stored;
  replace_standby(transaction, entry, *server);
  store_volume(transaction.database, std::move(entry));
}

void evict_retired_standby(const Transaction& transaction, pb::VolumeEntry entry) {
  Database& database = transaction.database;
  const uint64_t id = entry.id();
  const bool needs_incarnation =
      may_be_superseded(transaction, entry) && !has_lost_store(database, entry) &&
      entry.job().kind() != pb::JOB_KIND_REMOVE && !entry.job().creates_volume();
  end_standby_term(entry, database.allocate_generation());
  if (needs_incarnation) {
    if (entry.has_job()) {
      fail_job(database, std::move(entry),
               make_error(ErrorCode::kUnavailable, "the standby's store was retired"));
      entry = *database.volumes.find_by_id(id);
    }
    entry.set_incarnation(entry.incarnation() + 1);
    attach_job(transaction, entry, pb::JOB_KIND_RESTORE).set_adopts_copy(true);
  }
  store_volume(database, std::move(entry));
}

bool has_unconfirmed_primary(const Database& database, const pb::VolumeEntry& entry) {
  return entry.standby().is_in_sync() &&
         find_element(database.counters.unconfirmed_servers(), entry.server()) &&
         !has_lost_store(database, entry);
}

bool is_unconfirmed_takeover(const Database& database, const std::string& caller,
                             const pb::VolumeEntry& entry, const pb::StandbyProposal& proposal) {
  return proposal.change() == pb::STANDBY_CHANGE_PROMOTE && caller != entry.server() &&
         proposal.expected_term() == entry.standby_term() &&
         has_unconfirmed_primary(database, entry);
}

Result<> check_standby_is_redundant(const Transaction& transaction, const pb::VolumeEntry& entry) {
  if (!entry.standby().is_in_sync() || (!has_lost_store(transaction.database, entry) &&
                                        !is_unresponsive(transaction, entry.server()))) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "the standby on {} may be the only copy of volume {}: start that server, or "
                    "retire its store with `cellfs partition retire`",
                    entry.standby().server(), entry.name());
}

Reply<pb::SetStandby> execute(const Transaction& transaction,
                              const pb::SetStandby::Request& request) {
  Database& database = transaction.database;
  // A drain also takes the standbys of removed volumes off a server.
  const pb::VolumeEntry* stored = database.volumes.find_by_id(request.volume_id());
  pb::SetStandby::Reply reply;
  pb::VolumeEntry& entry = *reply.mutable_volume();
  TRY_ASSIGN(entry, stored ? *stored : copy_volume(database, request.volume_id()));
  TRY(check_expected_name(entry, request.expected_name()));
  TRY_ASSIGN(const std::string server, select_standby_server(transaction, entry, request));
  const bool declines_standby = request.is_removal() && database.counters.enforces_standbys();
  if (server == entry.standby().server() && declines_standby == entry.declines_standby())
    return reply;
  TRY(check_standby_is_redundant(transaction, entry));
  replace_standby(transaction, entry, server);
  entry.set_declines_standby(declines_standby);
  entry.clear_home_server();
  if (entry.has_former_standby()) entry.mutable_former_standby()->clear_was_silent();
  entry = store_volume(database, entry);
  return reply;
}

Reply<pb::SetStandbyDefault> execute(const Transaction& transaction,
                                     const pb::SetStandbyDefault::Request& request) {
  pb::DatabaseCounters& counters = transaction.database.counters;
  if (request.has_is_enabled()) {
    counters.set_adds_standbys(request.is_enabled());
    counters.set_enforces_standbys(request.is_enabled() && transaction.has_planner());
  }
  pb::SetStandbyDefault::Reply reply;
  reply.set_is_enabled(counters.adds_standbys());
  return reply;
}

Reply<pb::ProposeStandbyChanges> execute(const Transaction& transaction,
                                         const pb::ProposeStandbyChanges::Request& request) {
  TRY(check_batch_size(request.proposals_size()));
  const VolumeEntryTable& volumes = transaction.database.volumes;
  pb::ProposeStandbyChanges::Reply reply;
  for (const pb::StandbyProposal& proposal : request.proposals()) {
    const pb::VolumeEntry* entry = volumes.find_by_id(proposal.volume_id());
    const bool precedes_vouch =
        transaction.awaits_lost_entries() &&
        proposal.vouch_generation() < transaction.database.counters.vouch_generation();
    if (entry && !precedes_vouch &&
        !is_unconfirmed_takeover(transaction.database, transaction.command.user_name(), *entry,
                                 proposal) &&
        accepts_proposal(*entry, transaction.command.user_name(), proposal,
                         has_lost_store(transaction.database, *entry))) {
      execute_proposal(transaction, *entry, proposal);
      entry = volumes.find_by_id(proposal.volume_id());
    }
    if (entry) *reply.add_volumes() = *entry;
  }
  return reply;
}

}  // namespace cellfs::location
