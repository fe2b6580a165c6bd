#include "fileserver/volumes/volume_status.h"

#include "fileserver/volumes/labels.h"
#include "store/store.h"

namespace cellfs::fileserver {
namespace {

bool is_replica_lagging(const Context& context, const LocalVolume& local) {
  if (!local.entry || !has_replica_on(*local.entry, context.self.name)) return false;
  return local.get_replica_release() < local.entry->release();
}

// A restore ends the source's releases, and its tool may have stopped before it released again.
// A failover of 0.1.0 could also delete the release's snapshot.
bool has_lost_release(const LocalVolume& local) {
  if (!local.entry) return false;
  const pb::VolumeEntry& entry = *local.entry;
  // The copies of an imported entry may not have reported yet.
  const auto may_have_release = [&](const pb::ReplicaEntry& replica) {
    return replica.release() >= entry.release() || entry.exported_incarnation() != 0;
  };
  const bool has_source_release = entry.release_incarnation() == entry.incarnation() &&
                                  has_labelled_snapshot(*local.read_write.get_metadata(),
                                                        SnapshotId{entry.release_snapshot_id()});
  return !entry.has_job() && entry.release() != 0 && !has_source_release &&
         std::none_of(entry.replicas().begin(), entry.replicas().end(), may_have_release);
}

}  // namespace

void add_volume_problem(pb::ServerStatus& status, const VolumeList& volumes,
                        std::string_view condition, std::string remedy) {
  if (volumes.empty()) return;
  const std::string others =
      volumes.size() > 1 ? fmt::format(" and {} more", volumes.size() - 1) : "";
  add_problem(status, fmt::format("{}: {}{}", condition, volumes.front()->get_name(), others),
              std::move(remedy));
}

bool is_partition_stuck(const ServedPartition* partition) {
  return !partition->is_retired() &&
         partition->get_storage().get_write_wait() > store::kMaxHealthyWriteWait;
}

void collect_volume_status(Context& context, pb::ServerStatus& status) {
  size_t online_count = 0;
  size_t replica_count = 0;
  size_t lagging_count = 0;
  size_t job_count = 0;
  std::map<ErrorCode, VolumeList> refusing;
  VolumeList unreleased;
  VolumeList unfinished;
  for (const auto& [id, local] : context.volumes.get_volumes()) {
    const auto copy = context.volumes.get_online_copy(local);
    if (!copy) refusing[copy.error().code].push_back(&local);
    if (copy && has_lost_release(local)) unreleased.push_back(&local);
    if (copy &&
        get_labelled_snapshot(*copy->get_metadata(), kUnfinishedRestoreLabel) != SnapshotId{})
      unfinished.push_back(&local);
    online_count += copy.has_value();
    replica_count += static_cast<bool>(local.replica);
    lagging_count += is_replica_lagging(context, local);
    job_count += local.entry && local.entry->job().server() == context.self.name;
  }
  const VolumeList& offline = refusing[ErrorCode::kOffline];
  const VolumeList& damaged = refusing[ErrorCode::kNeedsRepair];
  add_metric(status, "cellfs_volumes", online_count, {{"state", "online"}});
  add_metric(status, "cellfs_volumes", offline.size(), {{"state", "offline"}});
  add_metric(status, "cellfs_volumes", damaged.size(), {{"state", "needs_repair"}});
  add_metric(status, "cellfs_replicas", replica_count);
  add_metric(status, "cellfs_lagging_replicas", lagging_count);
  add_metric(status, "cellfs_server_jobs", job_count);
  add_metric(status, "cellfs_maintenance_bytes_total", context.dumped_bytes, {{"kind", "dump"}});
  add_metric(status, "cellfs_maintenance_bytes_total", context.scrubbed_bytes, {{"kind", "check"}});
  add_metric(status, "cellfs_claims", context.claims.list_claims().size());
  VolumeList rolled_back;
  VolumeList other_offline;
  for (const LocalVolume* local : offline) {
    const StoredCopy& copy = local->read_write;
    const bool is_rolled_back = copy.is_usable() && copy.get_state().is_rolled_back();
    (is_rolled_back ? rolled_back : other_offline).push_back(local);
  }
  add_volume_problem(
      status, rolled_back, "offline volumes whose disk lacks acknowledged changes",
      fmt::format("Run `cellfs backup restore-server {0}`, `cellfs volume promote NAME {0}` or "
                  "`cellfs volume accept-loss NAME`.",
                  context.self.name));
  add_volume_problem(
      status, other_offline, "offline volumes",
      "Mount or repair any disk that `cellfs partition list` shows as missing or failed. "
      "If it is lost, run `cellfs backup restore-server`, `cellfs volume promote` or `cellfs "
      "volume accept-loss`.");
  const VolumeList& undecided = refusing[ErrorCode::kUnavailable];
  add_metric(status, "cellfs_volumes", undecided.size(), {{"state", "awaiting_failover"}});
  add_volume_problem(
      status, undecided, "volumes that wait for their other copy",
      "Start the location servers, and the other server that `cellfs volume show` "
      "names, with its disk: the two must compare their copies. If that disk is "
      "lost for good, find it with `cellfs partition list`, and run `cellfs partition retire`.");
  add_volume_problem(status, unreleased, "volumes whose release is lost",
                     "Run `cellfs volume release`.");
  add_volume_problem(status, unfinished, "restored volumes that lack their release's mount points",
                     kUnfinishedRestoreRemedy);
  add_volume_problem(status, damaged, "volumes that need repair", "Run `cellfs check run`.");
}

}  // namespace cellfs::fileserver
