// The planner's steps. They change only what a later step can undo without a loss.
#include "base/repeated_field.h"
#include "location/database/operations.h"

namespace cellfs::location {
namespace {

Result<> check_target(const Database& database, const pb::VolumeEntry& entry,
                      const std::string& server) {
  TRY(find_file_server(database, server));
  if (server != entry.server() && server != entry.standby().server()) return {};
  return make_error(ErrorCode::kExists, "volume {} has a copy on {}", entry.name(), server);
}

Result<> change_standby(const Transaction& transaction, pb::VolumeEntry& entry,
                        const std::string& server) {
  TRY(check_target(transaction.database, entry, server));
  TRY(check_standby_is_redundant(transaction, entry));
  const std::string replaced_server = entry.standby().server();
  replace_standby(transaction, entry, server);
  if (entry.has_former_standby() && entry.former_standby().server() == replaced_server)
    entry.mutable_former_standby()->set_was_silent(is_unresponsive(transaction, replaced_server));
  return {};
}

Result<> change_entry(const Transaction& transaction, pb::VolumeEntry& entry,
                      const pb::PlanStep& step) {
  switch (step.kind()) {
    case pb::PLAN_STEP_KIND_ASSIGN_STANDBY:
      return change_standby(transaction, entry, step.server());
    case pb::PLAN_STEP_KIND_SET_NEXT_STANDBY:
      if (!step.server().empty()) TRY(check_target(transaction.database, entry, step.server()));
      entry.set_next_standby_server(step.server());
      return {};
    case pb::PLAN_STEP_KIND_HAND_OVER: {
      TRY(check_no_job(entry));
      pb::Job& job = attach_job(transaction, entry, pb::JOB_KIND_MOVE);
      job.set_target_server(entry.standby().server());
      job.set_is_handover(true);
      entry.clear_next_standby_server();
      return {};
    }
    case pb::PLAN_STEP_KIND_ADD_REPLICA:
      TRY(find_file_server(transaction.database, step.server()));
      add_configured_replica(entry, step.server());
      find_element(*entry.mutable_replicas(), step.server(), &pb::ReplicaEntry::server)
          ->set_replaced_server(step.replaced_server());
      return {};
    case pb::PLAN_STEP_KIND_REMOVE_REPLICA:
      remove_replica(entry, step.server());
      return {};
    case pb::PLAN_STEP_KIND_CANCEL_JOB:
      entry.mutable_job()->set_is_cancel_requested(true);
      return {};
    default:
      return make_error(ErrorCode::kInvalidArgument, "unknown step {}",
                        std::to_underlying(step.kind()));
  }
}

void change_speed(Database& database, const pb::SpeedChange& change) {
  if (!find_file_server(database, change.server())) return;
  pb::ServerEntry server = database.get_server(change.server());
  if (change.store_id() == 0) server.set_has_slow_link(change.is_slow());
  for (pb::StoreEntry& store : *server.mutable_stores()) {
    if (store.store_id() == change.store_id()) store.set_is_slow(change.is_slow());
  }
  store_server(database, std::move(server));
}

}  // namespace

Reply<pb::ApplyPlan> execute(const Transaction& transaction,
                             const pb::ApplyPlan::Request& request) {
  TRY(check_batch_size(request.steps_size()));
  Database& database = transaction.database;
  for (const pb::SpeedChange& change : request.speed_changes()) change_speed(database, change);
  for (const pb::PlanStep& step : request.steps()) {
    const pb::VolumeEntry* stored = database.volumes.find_by_id(step.volume_id());
    if (!stored || stored->generation() != step.expected_generation()) continue;
    pb::VolumeEntry entry = *stored;
    if (change_entry(transaction, entry, step))
      store_automatic_change(transaction, std::move(entry));
  }
  return {};
}

}  // namespace cellfs::location
