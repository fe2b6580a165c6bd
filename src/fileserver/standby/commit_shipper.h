// Sends the commits of all mirrored volumes to their standbys' servers, in common batches. It runs
// on a loop of its own, so that no mutation waits for the manager's. Thread-safe.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "fileserver/volumes/context.h"
#include "proto/standby.pb.h"
#include "volume/commit_mirror.h"

namespace cellfs::fileserver {

// The commits of one attachment. Its plain fields are constant once it has a mirror.
struct Shipment {
  VolumeId volume{};
  uint64_t attachment_id = 0;
  Endpoint standby;
  std::shared_ptr<volume::CommitMirror> mirror;
  std::atomic<bool> is_active = false;   // Clearing it ends the shipment.
  std::atomic<bool> is_overdue = false;  // The standby has not confirmed a commit in time.
};

class CommitShipper {
 public:
  using ShipmentPtr = std::shared_ptr<Shipment>;

  // `on_change` runs on `loop` when a mirror has failed or may be in sync, or is_overdue changes.
  CommitShipper(EventLoop& loop, rpc::Credentials credentials,
                std::function<void(VolumeId)> on_change)
      : loop_(loop), credentials_(std::move(credentials)), on_change_(std::move(on_change)) {}

  // Its mirror only queues commits until start_shipment.
  ShipmentPtr create_shipment(VolumeId volume, uint64_t attachment_id, Endpoint standby);
  void start_shipment(ShipmentPtr shipment);

 private:
  // Each server has a light and a heavy one, with separate connections.
  struct Lane {
    Lane(EventLoop& loop, Endpoint server, bool is_heavy)
        : server(std::move(server)), is_heavy(is_heavy), timer(loop) {}

    const Endpoint server;
    const bool is_heavy;
    std::optional<rpc::Channel> channel;
    std::deque<ShipmentPtr> queue;
    size_t batch_count = 0;  // In flight.
    Timer timer;

    std::mutex mutex;  // Guards the rest.
    std::vector<ShipmentPtr> ready_shipments;
    bool is_scheduled = false;  // run_lane will be called.
  };

  struct Destination {
    Destination(EventLoop& loop, const Endpoint& server)
        : light_lane(loop, server, /*is_heavy=*/false),
          heavy_lane(loop, server, /*is_heavy=*/true) {}

    Lane light_lane;
    Lane heavy_lane;
  };

  // These two run on any thread, and the rest on the loop.
  Lane& choose_lane(const Shipment& shipment);
  void mark_ready(ShipmentPtr shipment);
  void run_lane(Lane& lane);
  void queue_shipment(const ShipmentPtr& shipment, Lane& lane);
  Task<> ship_batch(Lane& lane);
  void finish_run(const ShipmentPtr& shipment, const pb::ShipCommits::Run& run,
                  const Result<>& result);
  void check_deadlines();

  EventLoop& loop_;
  const rpc::Credentials credentials_;
  const std::function<void(VolumeId)> on_change_;
  // Of the shipments that are in a lane's queue or in a batch. Each is in at most one.
  std::unordered_map<ShipmentPtr, TimePoint> deadlines_;
  Timer deadline_timer_{loop_};

  std::mutex mutex_;  // Guards the rest, but not the elements.
  std::map<std::pair<std::string, std::string>, sched::MirrorId> ids_;  // By name and address.
  std::deque<Destination> destinations_;                                // At ID - 1.
};

}  // namespace cellfs::fileserver
