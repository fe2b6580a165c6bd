#include "location/state_machine.h"

#include "base/log.h"
#include "location/database/operations.h"
#include "location/database/queries.h"
#include "location/fatal_error.h"
#include "location/storage/snapshot.h"
#include "location_client/identity_calls.h"

namespace cellfs::location {
namespace {

constexpr Duration kTickInterval = 50ms;
constexpr Duration kMaxLeaderContactAge = 1500ms;
constexpr Duration kSnapshotChunkTimeout = 10s;
constexpr size_t kMaxLoggedRequestBytes = kKiB;
constexpr size_t kMinLogBytesPerSnapshot = 4 * kMiB;

}  // namespace

StateMachine::StateMachine(Consensus& consensus, DataDirectory& directory,
                           rpc::Credentials credentials,
                           auth::DirectoryAuthenticator& authenticator, Database database,
                           size_t snapshot_bytes)
    : consensus_(consensus),
      directory_(directory),
      credentials_(std::move(credentials)),
      authenticator_(authenticator),
      database_(std::move(database)),
      snapshot_bytes_(snapshot_bytes) {
  publish_changes();
}

void StateMachine::start() {
  get_loop().post([this] { tick(); });
  consensus_.start(*this);
}

void StateMachine::tick() {
  const bool is_isolated = consensus_.get_leader_contact_age() > kMaxLeaderContactAge;
  if (std::exchange(is_isolated_, is_isolated) != is_isolated) conditions_.notify();
  conditions_.expire_waiters();
  tick_timer_.start_at(Clock::now() + kTickInterval, [this] { tick(); });
}

Result<> StateMachine::check_is_serving() const {
  if (applied_index_ >= consensus_.get_serving_index()) return {};
  return make_error(ErrorCode::kUnavailable, "the member is catching up");
}

void StateMachine::fill_freshness(pb::Freshness& freshness) const {
  freshness.set_cell_incarnation(database_.counters.cell_incarnation());
  freshness.set_database_id(database_.counters.database_id());
  freshness.set_is_importing(database_.counters.cell_incarnation() > 1 &&
                             !database_.counters.is_import_complete());
  if (freshness.applied_index() == 0) freshness.set_applied_index(database_.counters.generation());
  freshness.set_log_term(database_.applied.position().term());
  freshness.set_log_index(database_.applied.position().index());
  freshness.set_leader_contact_age_ms(
      std::clamp<int64_t>(to_milliseconds(consensus_.get_leader_contact_age()), 0, UINT32_MAX));
  freshness.set_member_set_checksum(member_set_checksum_);
}

void StateMachine::collect_status(pb::ServerStatus& status) const {
  add_metric(status, "cellfs_location_applied_index", applied_index_);
  add_metric(status, "cellfs_location_volumes", volume_count_);
  add_metric(status, "cellfs_location_jobs", job_count_);
}

void StateMachine::handle_committed(uint64_t first_index, std::vector<pb::LogEntry> entries) {
  get_loop().post([this, index = first_index, entries = std::move(entries)]() mutable {
    for (const pb::LogEntry& entry : entries) {
      if (index++ <= database_.applied.position().index()) continue;  // A snapshot included it.
      const std::unique_lock lock(mutex_);
      exit_on_error(apply_entry(database_, entry));
      log_bytes_ += entry.command().size();
    }
    publish_changes();
    // Proportional intervals keep the cost of snapshots linear in the size of the log.
    if (log_bytes_ >= std::max(kMinLogBytesPerSnapshot, snapshot_bytes_ / 4) &&
        !std::exchange(is_snapshot_in_progress_, true)) {
      spawn_task(take_snapshot());
    }
  });
}

void StateMachine::publish_changes() {
  while (has_event(database_, authenticator_position_)) {
    pb::FollowPrincipals::Reply page = *answer({database_, {}}, authenticator_position_);
    fill_freshness(*page.mutable_freshness());
    page.clear_is_full();  // The database never drops a principal's record.
    authenticator_.apply_changes(page);
    authenticator_position_.set_after_index(page.freshness().applied_index());
    authenticator_position_.set_cell_incarnation(page.freshness().cell_incarnation());
  }
  if (const uint64_t generation = database_.counters.vouch_generation();
      std::exchange(vouch_generation_, generation) != generation) {
    vouch_time_ = Clock::now();
  }
  std::vector<Endpoint> endpoints;
  for (const pb::RaftMember& member : database_.applied.configuration().members()) {
    endpoints.push_back({member.name(), member.address()});
  }
  member_set_checksum_ = client::compute_member_set_checksum(endpoints);
  volume_count_ = database_.volumes.get_entries().size();
  job_count_ = database_.volumes.get_entries_by_job_id().size();
  applied_index_ = database_.applied.position().index();
  conditions_.notify();
  log_audit_records();
}

// The server's log outlives the database's audit records. A replay at start is not logged again.
void StateMachine::log_audit_records() {
  const uint64_t sequence =
      std::exchange(logged_audit_sequence_, database_.audit_log.get_last_sequence());
  if (applied_index_ <= consensus_.get_serving_index()) return;
  const auto& records = database_.audit_log.get_records();
  for (auto record = std::ranges::upper_bound(records, sequence, {}, &pb::AuditRecord::sequence);
       record != records.end(); ++record) {
    const size_t byte_count = record->command().request().size();
    log_info("audit {}: {} called {}: {}", record->sequence(), record->command().user_name(),
             record->method(),
             byte_count <= kMaxLoggedRequestBytes ? client::describe_audited_request(*record)
                                                  : fmt::format("{} bytes", byte_count));
  }
}

Task<Result<uint64_t>> StateMachine::submit(pb::ForwardCommand::Request request,
                                            TimePoint deadline) {
  const Completion<Result<uint64_t>> completion;
  consensus_.submit(
      std::move(request), /*may_forward=*/true, deadline,
      [this, completion](Result<uint64_t> index) {
        get_loop().post([completion, index = std::move(index)] { completion.set_value(index); });
      });
  co_return co_await completion;
}

Task<Result<>> StateMachine::synchronize(TimePoint deadline) {
  const Completion<Result<uint64_t>> confirmation = unconfirmed_reads_.emplace_back();
  if (!std::exchange(is_confirming_, true)) spawn_task(confirm_reads());
  CO_TRY_ASSIGN(const uint64_t index, co_await confirmation);
  if (co_await wait_until([&] { return applied_index_ >= index; }, deadline)) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "the member has not reached index {}", index);
}

Task<> StateMachine::confirm_reads() {
  while (!unconfirmed_reads_.empty()) {
    const auto reads = std::exchange(unconfirmed_reads_, {});
    const Result<uint64_t> index = co_await submit({}, TimePoint::max());
    for (const auto& read : reads) read.set_value(index);
  }
  is_confirming_ = false;
}

Task<Result<std::string>> StateMachine::execute(pb::Command command, TimePoint deadline) {
  const int32_t user = command.user();
  const pb::RequestId request_id = command.request_id();
  if (!database_.requests.find(user, request_id) &&
      !database_.requests.is_obsolete(user, request_id)) {
    pb::ForwardCommand::Request request;
    request.set_applied_index(applied_index_);
    *request.mutable_command() = std::move(command);
    CO_TRY_ASSIGN(const uint64_t index, co_await submit(std::move(request), deadline));
    co_await wait_until([&] { return applied_index_ >= index; }, deadline);
  }
  const pb::RequestRecord* record = database_.requests.find(user, request_id);
  if (!record) co_return make_error(ErrorCode::kOutcomeUnknown, "the member has no result yet");
  if (record->has_error()) co_return std::unexpected(from_proto(record->error()));
  co_return record->reply();
}

Task<> StateMachine::take_snapshot() {
  const pb::LogBase base = database_.applied;
  const TimePoint start_time = Clock::now();
  log_bytes_ = 0;
  SnapshotEncoder encoder(database_);
  while (encoder.copy_volumes()) {
    co_await run_on_pool(get_loop(), snapshot_pool_, [&] { return encoder.encode_copies(); });
  }
  const std::string data =
      co_await run_on_pool(get_loop(), snapshot_pool_, [&] { return encoder.finish_encoding(); });
  log_info("encoded a snapshot of {} bytes at index {} in {} ms", data.size(),
           base.position().index(), to_milliseconds(Clock::now() - start_time));
  snapshot_bytes_ = data.size();
  exit_on_error(co_await run_on_pool(get_loop(), snapshot_pool_,
                                     [&] { return directory_.write_snapshot(data); }));
  consensus_.record_snapshot(base);
  is_snapshot_in_progress_ = false;
}

void StateMachine::handle_snapshot_offer(Endpoint source) {
  get_loop().post([this, source = std::move(source)] {
    if (std::exchange(is_snapshot_in_progress_, true)) return;
    spawn_task(install_snapshot(source), [this, name = source.name](const Result<>& result) {
      is_snapshot_in_progress_ = false;
      if (!result) log_warning("cannot fetch the snapshot of {}: {}", name, result.error().message);
    });
  });
}

void StateMachine::handle_divergence(Endpoint sync_site) {
  get_loop().post([this, sync_site = std::move(sync_site)] { divergence_.set_value(sync_site); });
}

Task<Result<>> StateMachine::install_snapshot(Endpoint source) {
  rpc::Channel channel(get_loop(), credentials_, source, SessionId{0});
  std::string data;
  pb::ReadSnapshot::Request request;
  do {
    request.set_offset(data.size());
    CO_TRY_ASSIGN(const auto reply, co_await channel.call_until_admitted<pb::ReadSnapshot>(
                                        request, Clock::now() + kSnapshotChunkTimeout));
    data += reply.data();
  } while (data.size() > request.offset());
  CO_TRY_ASSIGN(Database database, co_await run_on_pool(get_loop(), snapshot_pool_,
                                                        [&] { return decode_snapshot(data); }));
  const pb::LogBase base = database.applied;
  if (base.position().index() <= applied_index_) co_return {};
  // Raft compares no entry before a snapshot.
  if (is_skipped_generation(database.counters, database_.counters.generation())) {
    divergence_.set_value(source);
    co_return {};
  }
  exit_on_error(co_await run_on_pool(get_loop(), snapshot_pool_,
                                     [&] { return directory_.write_snapshot(data); }));
  if (base.position().index() > applied_index_) {
    const std::unique_lock lock(mutex_);
    std::swap(database_, database);
  }
  log_info("installed the snapshot of {} at index {}", source.name, base.position().index());
  snapshot_bytes_ = data.size();
  log_bytes_ = 0;
  consensus_.record_snapshot(base);
  publish_changes();
  co_return {};
}

}  // namespace cellfs::location
