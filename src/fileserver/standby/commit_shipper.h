// Sends the commits of all mirrored volumes to their standbys' servers, in common batches. It runs
// on a loop of its own, so that no mutation waits for the manager's. Thread-safe.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <tuple>
#include <unordered_map>
#include <utility>
#include <vector>

#include "fileserver/volumes/context.h"
#include "proto/standby.pb.h"
#include "volume/commit_mirror.h"

namespace cellfs::fileserver {

// A larger backlog is shipped in batches of its own, apart from the small runs.
inline constexpr size_t kMaxSmallRunBytes = 128 * kKiB;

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
  // Each server has two, so that small commits never wait for another volume's bulk data.
  struct Lane {
    Lane(EventLoop& loop, const rpc::Credentials& credentials, const Endpoint& server, bool is_bulk)
        : channel(loop, credentials, server, SessionId{}), is_bulk(is_bulk) {}

    rpc::Channel channel;
    const bool is_bulk;
    std::deque<ShipmentPtr> queue;
    size_t batch_count = 0;  // In flight.
  };

  Lane& get_lane(const Shipment& shipment, bool is_bulk);
  void mark_ready(ShipmentPtr shipment);  // On any thread. The rest run on the loop.
  void collect_shipments();
  void queue_shipment(const ShipmentPtr& shipment);
  void start_batches(Lane& lane);
  Task<> ship_batch(Lane& lane);
  void finish_run(const ShipmentPtr& shipment, const pb::ShipCommits::Run& run,
                  const Result<>& result);
  void check_deadlines();

  EventLoop& loop_;
  const rpc::Credentials credentials_;
  const std::function<void(VolumeId)> on_change_;
  std::map<std::tuple<std::string, std::string, bool>, Lane, std::less<>> lanes_;
  // Of the shipments that are queued or in a batch. Each is in at most one.
  std::unordered_map<ShipmentPtr, TimePoint> deadlines_;
  Timer deadline_timer_{loop_};
  Timer collection_timer_{loop_};

  std::mutex mutex_;  // Guards the rest.
  std::vector<ShipmentPtr> ready_shipments_;
  bool is_collection_scheduled_ = false;
};

}  // namespace cellfs::fileserver
