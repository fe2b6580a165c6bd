#include "fileserver/reconciler/surviving_release.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "fileserver/volumes/labels.h"
#include "proto/maintenance.pb.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kListingTimeout = 5s;

Task<> apply_replica_release(Context& context, std::string server, pb::VolumeEntry& volume) {
  const auto channel = context.peers.get_channel(server);
  if (!channel) co_return;
  pb::ListLocalVolumes::Request request;
  request.add_volume_ids(volume.id());
  request.set_includes_snapshots(true);
  const auto reply = co_await (*channel)->call_until_admitted<pb::ListLocalVolumes>(
      request, Clock::now() + kListingTimeout);
  if (!reply) co_return;
  for (const pb::LocalVolume& copy : reply->volumes()) {
    if (!copy.is_replica() || copy.incarnation() >= volume.incarnation() ||
        std::pair(copy.incarnation(), copy.release()) <=
            std::pair(volume.release_incarnation(), volume.release())) {
      continue;
    }
    for (const pb::Snapshot& snapshot : copy.snapshots()) {
      if (std::ranges::count(snapshot.labels(), make_release_label(copy.release())) == 0) continue;
      volume.set_release(copy.release());
      volume.set_release_incarnation(copy.incarnation());
      volume.set_release_snapshot_id(snapshot.id());
    }
  }
}

}  // namespace

Task<> set_surviving_release(Context& context, std::shared_ptr<const pb::VolumeEntry> entry,
                             pb::VolumeEntry& volume) {
  std::vector<Task<>> listings;
  for (const pb::ReplicaEntry& replica : entry->replicas())
    listings.push_back(apply_replica_release(context, replica.server(), volume));
  co_await wait_for_all(std::move(listings));
}

}  // namespace cellfs::fileserver
