// Sends the commits of all mirrored volumes to their standbys' servers. Light and heavy commits
// have separate connections and threads, so that a light one waits for no heavy one of another
// volume. Thread-safe.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <utility>

#include "fileserver/standby/shipping_lane.h"
#include "fileserver/volumes/context.h"

namespace cellfs::fileserver {

class CommitShipper {
 public:
  // `on_change` runs on any thread when a mirror has failed or may be in sync, or is_overdue
  // changes.
  CommitShipper(EventLoop& light_loop, rpc::Credentials credentials,
                std::function<void(VolumeId)> on_change)
      : light_loop_(light_loop),
        credentials_(std::move(credentials)),
        on_change_(std::move(on_change)) {}
  ~CommitShipper();  // No mirror may get further commits.

  // Its mirror only queues commits until start_shipment.
  ShipmentPtr create_shipment(VolumeId volume, uint64_t attachment_id, Endpoint standby);
  void start_shipment(ShipmentPtr shipment);

 private:
  sched::MirrorId get_mirror_id(const Endpoint& server);
  void add_to_lane(ShipmentPtr shipment);
  Task<> destroy_heavy_lanes();

  EventLoop& light_loop_;
  LoopThread heavy_thread_{"heavy-mirror"};
  const rpc::Credentials credentials_;
  const std::function<void(VolumeId)> on_change_;

  std::mutex mutex_;  // Guards the rest, but not the elements.
  std::map<std::pair<std::string, std::string>, sched::MirrorId> ids_;  // By name and address.
  std::deque<ShippingLane> light_lanes_;  // At the ID minus 1, like heavy_lanes_.
  std::deque<ShippingLane> heavy_lanes_;
};

}  // namespace cellfs::fileserver
