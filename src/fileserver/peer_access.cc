#include "fileserver/peer_access.h"

#include "base/busy_error.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kEntryArrivalTimeout = 5s;
constexpr auto kEntryPollInterval = 5ms;

// Until its first poll of the database, a restarted server has only the cached entry.
std::shared_ptr<const pb::VolumeEntry> find_entry(const Context& context, uint64_t volume_id) {
  const Result<LocalVolume*> local = context.volumes.find_volume(volume_id);
  if (local && (*local)->entry) return (*local)->entry;
  return context.find_cached_entry(VolumeId{volume_id});
}

bool is_release(const LocalVolume& local, const pb::VolumeEntry& entry, uint64_t snapshot_id) {
  if (snapshot_id == 0 || !local.read_write) return false;
  const auto metadata = local.read_write.get_metadata();
  const pb::Snapshot* snapshot = volume::find_snapshot(*metadata, SnapshotId{snapshot_id});
  return snapshot && std::ranges::any_of(snapshot->labels(), [&](const std::string& label) {
           return label.starts_with(kReleaseLabelPrefix) || label == kFormerReleaseLabel ||
                  (label == make_job_label(entry.job().id()) &&
                   entry.job().kind() == pb::JOB_KIND_RELEASE) ||
                  snapshot_id == entry.release_snapshot_id();
         });
}

}  // namespace

bool may_hold_contents(const Context& context, uint64_t volume_id, const std::string& server) {
  if (server == context.self.name) return true;
  const auto entry = find_entry(context, volume_id);
  return entry && (entry->server() == server || entry->job().target_server() == server ||
                   entry->standby().server() == server || entry->next_standby_server() == server);
}

bool may_inspect_volume(const Context& context, const auth::Identity& caller, uint64_t volume_id) {
  if (caller.has_role(pb::ROLE_BACKUP) || caller.has_role(pb::ROLE_OPERATOR) ||
      may_hold_contents(context, volume_id, caller.name)) {
    return true;
  }
  const auto entry = find_entry(context, volume_id);
  return entry && has_replica_on(*entry, caller.name);
}

Result<> check_sender(const Context& context, const rpc::Call& call, uint64_t volume_id) {
  const std::string& caller = call.get_identity().name;
  if (may_hold_contents(context, volume_id, caller)) return {};
  return make_busy_error(kEntryPollInterval,
                         fmt::format("{} knows no assignment of volume {} to {}", context.self.name,
                                     volume_id, caller));
}

Result<> check_sender(const Context& context, const rpc::Call& call, uint64_t volume_id,
                      const pb::SnapshotSource& source) {
  if (source.volume_id() != volume_id || source.server() != call.get_identity().name) {
    return make_error(ErrorCode::kAccessDenied, "the source must be the copy of volume {} on {}",
                      volume_id, call.get_identity().name);
  }
  return check_sender(context, call, volume_id);
}

Result<bool> check_move_source(const Context& context, const rpc::Call& call,
                               const LocalVolume& local, const pb::SnapshotSource& source) {
  const Result<> verified = check_sender(context, call, source.volume_id(), source);
  if (verified) return false;
  if (verified.error().code == ErrorCode::kBusy && !find_entry(context, source.volume_id()) &&
      !local.read_write && !local.standby && !local.replica &&
      (!local.incoming || local.incoming.get_state().unverified_source() == source.server())) {
    return true;
  }
  return std::unexpected(verified.error());
}

bool is_from_other_source(const StoredCopy& copy, const rpc::Call& call) {
  const std::string source = copy ? copy.get_state().unverified_source() : "";
  return !source.empty() && source != call.get_identity().name;
}

Result<> check_move_decider(const Context& context, const rpc::Call& call, uint64_t volume_id,
                            const StoredCopy& copy) {
  const pb::CopyState state = copy.get_state();
  const std::string& caller = call.get_identity().name;
  if ((state.move_source() == caller || state.unverified_source() == caller) &&
      (state.phase() == pb::COPY_PHASE_ACTIVE || !find_entry(context, volume_id))) {
    return {};
  }
  return check_sender(context, call, volume_id);
}

Task<Result<>> check_reader(Context& context, rpc::Call& call, pb::SnapshotSource source) {
  const auth::Identity caller = call.get_identity();
  const uint64_t volume_id = source.volume_id();
  if (caller.has_role(pb::ROLE_BACKUP)) co_return {};
  CO_TRY_ASSIGN(const LocalVolume* const local, context.volumes.find_volume(volume_id));
  const TimePoint deadline = Clock::now() + kEntryArrivalTimeout;
  while (!may_inspect_volume(context, caller, volume_id)) {
    if (Clock::now() >= deadline || (!local->read_write && !local->replica && !local->standby)) {
      co_return make_error(ErrorCode::kUnavailable, "{} knows no assignment of volume {} to {}",
                           context.self.name, volume_id, caller.name);
    }
    call.mark_parked();
    co_await context.loop.sleep_for(kEntryPollInterval);
  }
  if (may_hold_contents(context, volume_id, caller.name)) co_return {};
  if (!source.is_standby() &&
      (source.is_replica() || !local->read_write ||
       is_release(*local, *find_entry(context, volume_id), source.snapshot_id()))) {
    co_return {};
  }
  co_return make_error(ErrorCode::kStale, "{} may read only the releases of volume {}", caller.name,
                       volume_id);
}

}  // namespace cellfs::fileserver
