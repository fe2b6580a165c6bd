#include "fileserver/volumes/local_status.h"

#include "base/repeated_field.h"
#include "fileserver/volumes/labels.h"

namespace cellfs::fileserver {
namespace {

std::unexpected<Error> make_absence_error(const LocalCopyStatus& copy) {
  return make_error(ErrorCode::kNoSuchVolume, "volume {} is not on this server",
                    copy.metadata->volume().name());
}

}  // namespace

bool has_replica_on(const pb::VolumeEntry& entry, const std::string& server) {
  return std::ranges::count(entry.replicas(), server, &pb::ReplicaEntry::server) > 0;
}

bool has_temporary_replica_on(const pb::VolumeEntry* entry, const std::string& server) {
  if (entry == nullptr) return false;
  const auto* replica = find_element(entry->replicas(), server, &pb::ReplicaEntry::server);
  return replica != nullptr && replica->is_temporary();
}

bool is_lagging_temporary_replica(const pb::VolumeEntry* entry, const std::string& server,
                                  const pb::VolumeMetadata& replica) {
  const pb::Staging& staging = replica.staging();
  return has_temporary_replica_on(entry, server) &&
         get_current_release(replica) < entry->release() &&
         (!staging.is_sealed() || staging.snapshot().id() != entry->release_snapshot_id());
}

SnapshotId find_former_release(const pb::VolumeEntry* entry, const pb::VolumeMetadata& source) {
  if (entry == nullptr || entry->release() == 0 ||
      entry->release_incarnation() >= source.volume().incarnation()) {
    return {};
  }
  const SnapshotId snapshot = get_labelled_snapshot(source, kFormerReleaseLabel);
  return snapshot == SnapshotId{entry->release_snapshot_id()} ? snapshot : SnapshotId{};
}

bool has_all_acknowledged_changes(const LocalCopyStatus& copy) {
  return copy.partition_health && copy.state.phase() == pb::COPY_PHASE_ACTIVE &&
         !copy.state.is_rolled_back();
}

Result<> check_online(const LocalCopyStatus& copy) {
  if (copy.state.is_removed() && copy.state.phase() != pb::COPY_PHASE_HANDED_OFF)
    return make_absence_error(copy);
  return check_movable(copy);
}

Result<> check_movable(const LocalCopyStatus& copy) {
  const std::string& name = copy.metadata->volume().name();
  const pb::CopyState& state = copy.state;
  if (state.phase() == pb::COPY_PHASE_HANDED_OFF) {
    return make_moved_error(name, state.handed_off_to());
  }
  if (state.phase() != pb::COPY_PHASE_ACTIVE) return make_absence_error(copy);
  if (!copy.partition_health) {
    return add_context(copy.partition_health.error(), fmt::format("volume {} is offline", name));
  }
  if (state.needs_repair() || copy.metadata->has_lost_metadata()) {
    return make_error(ErrorCode::kNeedsRepair, "volume {} needs repair", name);
  }
  if (state.is_rolled_back()) {
    return make_error(ErrorCode::kOffline,
                      "volume {} is offline: its disk lacks acknowledged changes", name);
  }
  return {};
}

std::unexpected<Error> make_moved_error(std::string_view volume_name,
                                        const pb::Redirect& redirect) {
  auto error =
      make_error(ErrorCode::kMoved, "volume {} has moved to {}", volume_name, redirect.server());
  error.error().detail = redirect.SerializeAsString();
  return error;
}

}  // namespace cellfs::fileserver
