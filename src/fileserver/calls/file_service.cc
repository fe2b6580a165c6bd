#include "fileserver/calls/file_service.h"

#include <ranges>

#include "base/mapped_value.h"
#include "base/metrics.h"
#include "base/periodic_thread.h"
#include "fileserver/calls/handlers.h"
#include "fileserver/calls/lock_record.h"
#include "fileserver/calls/volume_lease_calls.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kLeaseCheckInterval = 50ms;
constexpr Duration kHoldCheckInterval = 250ms;
constexpr Duration kRecallCheckInterval = 10ms;

void break_callbacks(ServiceState& state, ObjectKey key, FileService::Callback on_done) {
  std::shared_ptr<Barrier> barrier;
  if (on_done) {
    barrier =
        std::make_shared<Barrier>([on_done = std::move(on_done)](bool) mutable { on_done(); });
  }
  state.callbacks.break_callbacks(key, {}, nullptr, barrier, Clock::now());
}

}  // namespace

Result<std::unique_ptr<FileService>> FileService::create(const FileServiceOptions& options,
                                                         VolumeTable& volumes) {
  TRY_ASSIGN(auto max_lease_expiry,
             MaxLeaseExpiry::open(options.runtime_directory / "lease_horizon"));
  TRY_ASSIGN(auto records, map_value<LeaseRecordFile>(options.runtime_directory / "leases-v1"));
  return std::unique_ptr<FileService>(new FileService(std::make_unique<ServiceState>(
      options, volumes, std::move(max_lease_expiry), std::move(records))));
}

FileService::FileService(std::unique_ptr<ServiceState> service_state)
    : state_(std::move(service_state)) {
  ServiceState& state = *state_;
  state.timer_threads.push_back(
      start_periodic_thread("leases", kLeaseCheckInterval, [&state](const std::stop_token&) {
        state.callbacks.advance_time(Clock::now());
        state.sessions.remove_idle_sessions(Clock::now());
      }));
  state.timer_threads.push_back(
      start_periodic_thread("holds", kHoldCheckInterval, [&state](const std::stop_token&) {
        state.holds.remove_expired_holds(Clock::now());
        state.snapshot_holds.remove_expired_holds(
            state.pauses.subtract_pauses(Clock::now(), HoldTable::kHoldDuration));
        state.file_waiters.resume_all_waiters();
        state.lease_waiters.resume_all_waiters();
        for (const auto& [session, query] : state.open_files.advance_time(Clock::now())) {
          session->send_query(query);
        }
      }));
  state.timer_threads.push_back(
      start_periodic_thread("orphans", kHoldCheckInterval, [&state](const std::stop_token&) {
        state.orphans.collect_orphans();
        record_expired_volume_leases(state);
      }));
}

FileService::~FileService() = default;

void FileService::register_handlers(rpc::Server& server) {
  register_read_handlers(*state_, server);
  register_mutation_handlers(*state_, server);
  register_lease_handlers(*state_, server);
}

void FileService::collect_status(pb::ServerStatus& status) const {
  add_metric(status, "cellfs_file_sessions", state_->sessions.get_session_count());
  add_metric(status, "cellfs_file_callbacks", state_->callbacks.get_callback_count());
  add_metric(status, "cellfs_file_invalidations_total", state_->callbacks.get_invalidation_count());
  add_metric(status, "cellfs_file_callback_evictions_total",
             state_->callbacks.get_eviction_count());
}

void FileService::break_volume_callbacks(VolumeId volume, Callback on_done) {
  break_callbacks(*state_, {volume, kWholeVolume}, std::move(on_done));
}

void FileService::break_release_callbacks(VolumeId volume, Callback on_done) {
  break_callbacks(*state_, {volume, kCurrentRelease}, std::move(on_done));
}

Result<> FileService::recall_backlog(VolumeId volume, volume::Transaction& transaction) {
  return recall_volume_lease(*state_, volume, transaction);
}

void FileService::withdraw_callbacks(VolumeId volume, Callback on_done) {
  state_->callbacks.set_withdrawn(volume, true);
  break_volume_callbacks(volume, std::move(on_done));
}

void FileService::resume_callbacks(VolumeId volume, bool restarts_holds) {
  if (restarts_holds) state_->holds.forget_volume(volume, Clock::now());
  state_->open_files.forget_volume(volume);
  start_grace_period(volume);
  state_->callbacks.set_withdrawn(volume, false);
}

void FileService::recall_callbacks() {
  state_->sessions.start_recall(Clock::now());
  while (!state_->sessions.is_recall_complete(Clock::now())) {
    std::this_thread::sleep_for(kRecallCheckInterval);
  }
  state_->are_callbacks_recalled = true;
  state_->sessions.finish_recall();
  state_->max_lease_expiry.retract();
}

TimePoint FileService::get_inherited_lease_end() const {
  return state_->start_time + state_->lease_duration;
}

void FileService::inherit_leases(VolumeId volume, TimePoint service_end) {
  state_->max_lease_expiry.inherit(service_end + state_->lease_duration);
  state_->callbacks.get_recovery_hold().add_lease(
      {.volumes = std::vector{volume}, .expiry = service_end + state_->lease_duration});
}

void FileService::end_inherited_leases(VolumeId volume) {
  state_->callbacks.get_recovery_hold().end_server_leases(volume);
}

void FileService::begin_catch_up(VolumeId volume) {
  state_->callbacks.get_recovery_hold().begin_catch_up(volume);
}

void FileService::end_catch_up(VolumeId volume) {
  state_->callbacks.get_recovery_hold().end_catch_up(volume);
}

void FileService::set_renewal_deadline(TimePoint deadline) { state_->renewal_deadline = deadline; }

void FileService::start_grace_period(VolumeId volume) {
  state_->open_files.start_grace_period(volume, Clock::now());
  state_->snapshot_holds.start_grace_period(volume, Clock::now());
  search_orphans(volume);
}

bool FileService::is_in_grace_period(VolumeId volume) const {
  return state_->open_files.is_in_grace_period(volume, Clock::now());
}

const PauseHistory& FileService::get_pauses() const { return state_->pauses; }

void FileService::search_orphans(VolumeId volume) { state_->orphans.request_search(volume); }

std::vector<uint64_t> FileService::list_releases_in_use(VolumeId volume) const {
  return state_->holds.list_held_releases(volume, Clock::now());
}

bool FileService::is_snapshot_held(VolumeId volume, SnapshotId snapshot) const {
  return state_->snapshot_holds.is_held(volume, snapshot);
}

bool FileService::is_snapshot_in_use(VolumeId volume, SnapshotId snapshot) const {
  return state_->snapshot_holds.has_grace_period(volume) || is_snapshot_held(volume, snapshot);
}

void FileService::extend_lock_holds(VolumeId volume, Duration duration) {
  state_->holds.extend_holds(volume, duration, Clock::now());
}

std::vector<pb::UnrenewedHolder> FileService::list_unrenewed_holders(
    VolumeId volume, const pb::VolumeRecords& records, TimePoint service_start) const {
  constexpr size_t kMaxHolderCount = 10'000;  // Bounds the request. The rest get a full hold.
  std::set<SessionKey> sessions;
  for (const pb::VolumeRecords::Record& record : records.records()) {
    if (record.table() != std::to_underlying(volume::RecordTable::kLocks)) continue;
    const pb::LockRecord locks = parse_lock_record(record.value()).value_or(pb::LockRecord());
    for (const pb::LockHolder& holder : locks.holders()) sessions.insert(get_session_key(holder));
  }
  const UnrenewedDurations durations = state_->holds.measure_unrenewed_durations(
      volume, std::move(sessions), Clock::now(), service_start);
  std::vector<pb::UnrenewedHolder> holders;
  for (const auto& [key, duration] : durations | std::views::take(kMaxHolderCount)) {
    pb::UnrenewedHolder& holder = holders.emplace_back();
    holder.set_session(std::to_underlying(key.session));
    holder.set_user(std::to_underlying(key.user));
    holder.set_duration_ms(to_milliseconds(duration));
  }
  return holders;
}

void FileService::inherit_lock_holds(const pb::DecideMove::Request& decision) {
  UnrenewedDurations durations;
  for (const pb::UnrenewedHolder& holder : decision.unrenewed_holders()) {
    durations[{SessionId{holder.session()}, PrincipalId{holder.user()}}] =
        1ms * holder.duration_ms();
  }
  state_->holds.forget_volume(VolumeId{decision.volume_id()}, Clock::now(), std::move(durations));
}

}  // namespace cellfs::fileserver
