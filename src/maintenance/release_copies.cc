#include "maintenance/release_copies.h"

#include <set>

#include "base/repeated_field.h"
#include "base/snapshot_labels.h"
#include "maintenance/partitions.h"
#include "tree_copy/transfer.h"

namespace cellfs::maintenance {
namespace {

constexpr Duration kProbeTimeout = 5s;

// The newest release of one volume among the copies that were added.
struct NewestRelease {
  void add_copy(const std::string& server, const pb::LocalVolume& copy) {
    const std::pair copy_order(copy.incarnation(), copy.release());
    if (!copy.is_replica() || copy.state() != pb::VOLUME_STATE_ONLINE || copy_order < get_order())
      return;
    const std::string label = fmt::format("{}{}", kReleaseLabelPrefix, copy.release());
    for (const pb::Snapshot& snapshot : copy.snapshots()) {
      if (!find_element(snapshot.labels(), label)) continue;
      if (copy_order > get_order()) servers.clear();
      servers.push_back(server);
      release = copy.release();
      position = {copy.incarnation(), snapshot.id(), snapshot.creation_time_ns()};
    }
  }

  std::pair<uint64_t, uint64_t> get_order() const { return {position.incarnation, release}; }
  bool reaches_entry(const pb::VolumeEntry& entry) const {
    return get_order() >= std::pair(entry.release_incarnation(), entry.release());
  }

  uint64_t release = 0;
  VolumePosition position;
  std::vector<std::string> servers;
};

bool is_newer(VolumePosition release, VolumePosition other) {
  if (release.incarnation == other.incarnation) return release.snapshot_id > other.snapshot_id;
  return release.incarnation > other.incarnation && release.time_ns > other.time_ns;
}

struct ReleaseListing {
  std::map<uint64_t, NewestRelease> releases;    // By volume ID.
  std::set<uint64_t> self_reporting_volume_ids;  // Their read-write copy has a release.
};

Task<Result<>> list_releases(Tool& tool, const pb::ServerEntry& server, ReleaseListing& listing) {
  CO_TRY(co_await check_partitions_serve(tool, server));
  CO_TRY_ASSIGN(const auto copies, co_await tool.list_volumes(server.name(), {}));
  for (const pb::LocalVolume& copy : copies) {
    if (copy.release() == 0) continue;
    if (copy.is_replica()) listing.releases[copy.id()].add_copy(server.name(), copy);
    if (!copy.is_replica() && copy.state() != pb::VOLUME_STATE_HANDED_OFF)
      listing.self_reporting_volume_ids.insert(copy.id());
  }
  co_return {};
}

void apply_release(pb::VolumeEntry& entry, NewestRelease newest) {
  if (!newest.reaches_entry(entry)) newest = {};  // Readers may have seen the exported one.
  entry.set_release(newest.release);
  entry.set_release_incarnation(newest.position.incarnation);
  entry.set_release_snapshot_id(newest.position.snapshot_id);
  const bool names_copy = std::ranges::any_of(entry.replicas(), [&](const auto& replica) {
    return !replica.is_temporary() && std::ranges::count(newest.servers, replica.server()) > 0;
  });
  if (names_copy) return;
  for (const std::string& server : newest.servers) entry.add_replicas()->set_server(server);
}

}  // namespace

VolumePosition get_position(const pb::StoredCopyInfo& copy) {
  return {.incarnation = copy.incarnation(), .snapshot_id = copy.epoch() - 1};
}

bool may_have_newer_release(const pb::VolumeEntry& entry, VolumePosition position) {
  return entry.release() != 0 &&
         is_newer({entry.release_incarnation(), entry.release_snapshot_id(), INT64_MAX}, position);
}

Task<Result<std::optional<ReleaseSource>>> find_newer_release(Tool& tool, pb::VolumeEntry entry,
                                                              VolumePosition position) {
  if (!may_have_newer_release(entry, position)) co_return std::nullopt;
  pb::ListLocalVolumes::Request request;
  request.add_volume_ids(entry.id());
  request.set_includes_snapshots(true);
  NewestRelease newest;
  Result<> completeness;
  for (const pb::ReplicaEntry& replica : entry.replicas()) {
    const auto server = tool.find_server(replica.server());
    if (!server || is_retired(**server)) continue;
    const auto reply =
        co_await tool.call<pb::ListLocalVolumes>(replica.server(), request, kProbeTimeout);
    if (!reply) {
      completeness = std::unexpected(reply.error());
      continue;
    }
    for (const pb::LocalVolume& copy : reply->volumes()) newest.add_copy(replica.server(), copy);
    // The volume's own server has a lost partition in any case.
    if (completeness && !newest.reaches_entry(entry) && replica.server() != entry.server())
      completeness = co_await check_partitions_serve(tool, **server);
  }
  if (!completeness && !newest.reaches_entry(entry)) {
    co_return make_error(ErrorCode::kUnavailable,
                         "release {} may be the newest state of volume {}: start the server of its "
                         "copy, or run `cellfs partition retire`: {}",
                         entry.release(), entry.name(), completeness.error().message);
  }
  if (newest.servers.empty() || !is_newer(newest.position, position)) co_return std::nullopt;
  ReleaseSource source{newest.release, newest.servers, {}};
  source.request.set_volume_id(entry.id());
  source.request.set_is_replica(true);
  co_return source;
}

Task<Result<>> apply_surviving_releases(Tool& tool, pb::DatabaseExport& database) {
  std::vector<const pb::ServerEntry*> servers;
  for (const auto& [name, server] : tool.get_servers()) {
    if (!is_retired(server)) servers.push_back(&server);
  }
  ReleaseListing listing;
  const Result<> listed = co_await client::run_until_error(
      servers.size(), servers.size(),
      [&](size_t index) { return list_releases(tool, *servers[index], listing); });
  if (!listed) {
    co_return add_context(listed.error(),
                          "a release may survive on a partition that is not retired");
  }
  for (pb::VolumeEntry& entry : *database.mutable_volumes()) {
    const bool is_reported = listing.self_reporting_volume_ids.contains(entry.id());
    apply_release(entry, is_reported ? NewestRelease() : listing.releases[entry.id()]);
  }
  co_return {};
}

}  // namespace cellfs::maintenance
