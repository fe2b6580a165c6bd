#include "base/repeated_field.h"
#include "location/database/operations.h"
#include "location/database/standby_rules.h"

namespace cellfs::location {
namespace {

Result<> check_job_role(const Transaction& transaction, const pb::VolumeEntry& entry,
                        pb::JobKind kind) {
  const bool is_restore = kind == pb::JOB_KIND_RESTORE;
  if (transaction.has_role(pb::ROLE_OPERATOR) ||
      (is_restore && transaction.has_role(pb::ROLE_BACKUP))) {
    return {};
  }
  const auto& maintainers = entry.maintainers();
  if (kind == pb::JOB_KIND_RELEASE &&
      std::any_of(maintainers.begin(), maintainers.end(),
                  [&](int32_t id) { return transaction.is_caller(id); })) {
    return {};
  }
  return make_error(ErrorCode::kAccessDenied, "this job on volume {} needs the {} role{}",
                    entry.name(), is_restore ? "backup" : "operator",
                    kind == pb::JOB_KIND_RELEASE ? " or a maintainer of the volume" : "");
}

Result<> check_expected_state(const pb::StartJob::Request& request, const pb::VolumeEntry& entry) {
  const auto make_stale_error = [&](std::string_view event) {
    return make_error(ErrorCode::kStale, "volume {} was {} meanwhile", entry.name(), event);
  };
  if (request.expected_incarnation() != 0 && request.expected_incarnation() != entry.incarnation())
    return make_stale_error("restored");
  if (request.expected_release() != 0 && request.expected_release() != entry.release())
    return make_stale_error("released");
  if (request.requires_removed() && entry.purge_time_ns() == 0)
    return make_stale_error("undeleted");
  if (!request.expected_server().empty() && request.expected_server() != entry.server())
    return make_stale_error("moved");
  return check_expected_name(entry, request.expected_name());
}

Result<> prepare_release(const Transaction& transaction, const pb::StartJob::Request& request,
                         pb::VolumeEntry& entry) {
  // An earlier release brings back its ACLs.
  if (request.source_release() != 0 && !transaction.has_role(pb::ROLE_OPERATOR) &&
      !transaction.has_legacy_rules()) {
    return make_error(ErrorCode::kAccessDenied, "a rollback of volume {} needs the operator role",
                      entry.name());
  }
  if (request.source_release() > entry.release()) {
    return make_error(ErrorCode::kNotFound, "volume {} has no release {}", entry.name(),
                      request.source_release());
  }
  attach_job(transaction, entry, request.kind()).set_source_release(request.source_release());
  return {};
}

Result<> prepare_move(const Transaction& transaction, const pb::StartJob::Request& request,
                      pb::VolumeEntry& entry) {
  TRY_ASSIGN(const pb::ServerEntry* target,
             find_file_server(transaction.database, request.target_server()));
  if (!request.expected_server().empty() && target->is_draining())
    return make_error(ErrorCode::kStale, "the target {} is being drained", target->name());
  if (request.target_server() == entry.server() &&
      (request.target_store_id() == 0 || request.target_store_id() == entry.store_id())) {
    return make_error(ErrorCode::kExists, "volume {} is already on {}", entry.name(),
                      entry.server());
  }
  pb::Job& job = attach_job(transaction, entry, request.kind());
  job.set_target_server(request.target_server());
  job.set_target_store_id(request.target_store_id());
  entry.clear_next_standby_server();
  // The target drops such a standby, so a delayed proposal must not mark it in sync.
  if (request.target_server() == entry.standby().server() && !entry.standby().is_in_sync()) {
    end_standby_term(entry, transaction.database.allocate_generation());
    if (transaction.has_legacy_rules()) entry.mutable_standby()->clear_store_id();
  }
  return {};
}

// The nightly check restores a damaged volume from its standby, which the file server verifies.
// Anything else changes which copy counts, and so can cost the last one.
Result<> check_restore_role(const Transaction& transaction, const pb::StartJob::Request& request,
                            const pb::VolumeEntry& entry) {
  const bool can_be_repair = !has_lost_store(transaction.database, entry) &&
                             entry.exported_incarnation() == 0 && !entry.standby().is_in_sync() &&
                             request.lost_standby_term() == 0;
  if (can_be_repair || transaction.has_role(pb::ROLE_OPERATOR) || !transaction.has_rule_version(5))
    return {};
  return make_error(ErrorCode::kAccessDenied, "replacing volume {} needs the operator role",
                    entry.name());
}

Result<> prepare_restore(const Transaction& transaction, const pb::StartJob::Request& request,
                         pb::VolumeEntry& entry) {
  Database& database = transaction.database;
  TRY(check_restore_role(transaction, request, entry));
  if (request.lost_standby_term() != 0 && request.lost_standby_term() == entry.standby_term())
    end_standby_term(entry, database.allocate_generation());
  TRY(check_standby_is_redundant(transaction, entry));
  if (has_lost_store(database, entry)) entry.clear_store_id();
  if (!request.target_server().empty() && request.target_server() != entry.server()) {
    TRY(find_file_server(database, request.target_server()));
    TRY(check_store_is_lost(database, entry));
    // Commands that an earlier release logged have no expected_incarnation.
    if (request.expected_incarnation() != 0 && entry.lost_server().empty())
      entry.set_lost_server(entry.server());
    if (request.target_server() == entry.standby().server())
      assign_standby(database, entry, entry.server());
    entry.clear_promoted_term();
    entry.set_server(request.target_server());
  }
  attach_job(transaction, entry, request.kind());
  return {};
}

Result<pb::VolumeEntry> start_job(const Transaction& transaction,
                                  const pb::StartJob::Request& request, pb::VolumeEntry entry) {
  if (request.kind() == pb::JOB_KIND_REMOVE) return start_removal(transaction, std::move(entry));
  if (request.kind() == pb::JOB_KIND_RESTORE) {
    TRY(prepare_restore(transaction, request, entry));
  } else if (has_lost_store(transaction.database, entry)) {
    return make_error(ErrorCode::kOffline, "volume {} has lost its store: restore or promote it",
                      entry.name());
  } else if (request.kind() == pb::JOB_KIND_RELEASE) {
    TRY(prepare_release(transaction, request, entry));
  } else if (request.kind() == pb::JOB_KIND_MOVE) {
    TRY(prepare_move(transaction, request, entry));
  } else {
    return make_error(ErrorCode::kInvalidArgument, "cannot start a job of kind {}",
                      std::to_underlying(request.kind()));
  }
  return store_volume(transaction.database, std::move(entry));
}

pb::VolumeResult complete_job(const Transaction& transaction, const pb::JobCompletion& completion) {
  Database& database = transaction.database;
  const std::string& server = transaction.command.user_name();
  const pb::VolumeEntry* entry = database.volumes.find_by_id(completion.volume_id());
  pb::VolumeResult result;
  if (entry && entry->job().id() == completion.job_id() &&
      (entry->job().server() == server || entry->job().target_server() == server)) {
    const bool has_moved = entry->job().kind() == pb::JOB_KIND_MOVE && !completion.has_error();
    end_job(database, *entry, completion);
    if (has_moved) separate_standby_zone(transaction, completion.volume_id());
    entry = database.volumes.find_by_id(completion.volume_id());
  } else {
    *result.mutable_error() = to_proto(
        make_error(ErrorCode::kStale, "{} has no job {}", server, completion.job_id()).error());
  }
  if (entry) *result.mutable_volume() = *entry;
  return result;
}

void record_replica(const Transaction& transaction, const pb::ReplicaReport& report) {
  const pb::VolumeEntry* stored = transaction.database.volumes.find_by_id(report.volume_id());
  if (!stored || (stored->purge_time_ns() != 0 && transaction.has_legacy_rules())) return;
  pb::VolumeEntry entry = *stored;
  pb::ReplicaEntry* replica = find_element(
      *entry.mutable_replicas(), transaction.command.user_name(), &pb::ReplicaEntry::server);
  if (!replica || replica->release() == report.release()) return;
  replica->set_release(report.release());
  store_automatic_change(transaction, std::move(entry));
}

void record_progress(const Transaction& transaction, pb::JobProgress progress) {
  if (!transaction.database.volumes.get_entries_by_job_id().contains(progress.job_id())) return;
  pb::JobProgress& stored = transaction.database.job_progress[progress.job_id()];
  progress.set_change_time_ns(progress.done_bytes() == stored.done_bytes()
                                  ? stored.change_time_ns()
                                  : transaction.command.time_ns());
  stored = std::move(progress);
}

}  // namespace

Reply<pb::StartJob> execute(const Transaction& transaction, const pb::StartJob::Request& request) {
  const pb::VolumeEntry* stored = transaction.database.volumes.find_by_id(request.volume_id());
  const bool accepts_removed =
      request.kind() == pb::JOB_KIND_REMOVE || request.kind() == pb::JOB_KIND_MOVE;
  TRY_ASSIGN(pb::VolumeEntry entry, stored && accepts_removed
                                        ? *stored
                                        : copy_volume(transaction.database, request.volume_id()));
  TRY(check_job_role(transaction, entry, request.kind()));
  TRY(check_no_job(entry));
  TRY(check_expected_state(request, entry));
  pb::StartJob::Reply reply;
  TRY_ASSIGN(*reply.mutable_volume(), start_job(transaction, request, std::move(entry)));
  return reply;
}

Reply<pb::CancelJob> execute(const Transaction& transaction,
                             const pb::CancelJob::Request& request) {
  Database& database = transaction.database;
  const auto& entries = database.volumes.get_entries_by_job_id();
  if (!entries.contains(request.job_id())) {
    return make_error(ErrorCode::kNotFound, "job {} is not running", request.job_id());
  }
  pb::VolumeEntry entry = *entries.at(request.job_id());
  TRY(check_job_role(transaction, entry, entry.job().kind()));
  // Any other job may have passed the point where only its server knows the outcome.
  const bool is_abandoned_creation =
      entry.job().kind() == pb::JOB_KIND_CREATE && is_unresponsive(transaction, entry.server());
  const bool is_orphaned = transaction.has_legacy_rules() ? has_lost_store(database, entry)
                                                          : has_orphaned_job(database, entry);
  if (is_abandoned_creation || is_orphaned) {
    fail_job(database, std::move(entry),
             make_error(ErrorCode::kCancelled, "the job was cancelled"));
  } else {
    entry.mutable_job()->set_is_cancel_requested(true);
    store_volume(database, std::move(entry));
  }
  return {};
}

Reply<pb::ReportProgress> execute(const Transaction& transaction,
                                  const pb::ReportProgress::Request& request) {
  TRY(check_batch_size(std::max(request.completions_size(), request.copies_size())));
  if (is_other_database(transaction.database, request.database_id()))
    return make_error(ErrorCode::kStale, "the report is for the jobs of a lost database");
  if (!request.copies().empty() && !transaction.has_legacy_rules() && !transaction.is_from_member())
    TRY(find_file_server(transaction.database, transaction.command.user_name()));
  pb::ReportProgress::Reply reply;
  for (const pb::JobCompletion& completion : request.completions()) {
    *reply.add_results() = complete_job(transaction, completion);
  }
  for (const pb::CopyReport& report : request.copies()) {
    pb::VolumeResult& result = *reply.add_results();
    if (const auto* entry = register_copy(transaction, report)) *result.mutable_volume() = *entry;
  }
  for (const pb::ReplicaReport& report : request.replicas()) record_replica(transaction, report);
  for (const pb::JobProgress& progress : request.progress()) record_progress(transaction, progress);
  return reply;
}

}  // namespace cellfs::location
