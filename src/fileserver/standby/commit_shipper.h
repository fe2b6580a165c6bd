// Sends the commits of all mirrored volumes to their standbys' servers. Heavy commits have their
// own connections and thread, so that a light one waits for no heavy one of another volume. A light
// commit leaves from the network thread that has made it, which saves two wake-ups. Thread-safe.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <utility>

#include "fileserver/standby/send_queue.h"
#include "fileserver/volumes/context.h"

namespace cellfs::fileserver {

class CommitShipper {
 public:
  // `light_loop` ships the light commits that no network thread can. `on_change` runs on any thread
  // when a mirror has failed or may be in sync, or is_overdue changes.
  CommitShipper(EventLoop& light_loop, rpc::Credentials credentials,
                std::function<void(VolumeId)> on_change)
      : light_loop_(light_loop),
        credentials_(std::move(credentials)),
        on_change_(std::move(on_change)) {}
  ~CommitShipper();  // No mirror may get further commits.

  // The calling thread runs `loop`, which must outlive every shipper.
  static void adopt_network_thread(EventLoop& loop);

  // Its mirror only queues commits until start_stream.
  ReplicationStreamPtr create_stream(VolumeId volume, uint64_t attachment_id, Endpoint standby);
  void start_stream(ReplicationStreamPtr stream);

 private:
  sched::MirrorId get_mirror_id(const Endpoint& server);
  SendQueue& get_send_queue(EventLoop& loop, const ReplicationStream& stream);
  void add_to_send_queue(ReplicationStreamPtr stream);
  Task<> destroy_heavy_queues();

  EventLoop& light_loop_;
  LoopThread heavy_thread_{"heavy-mirror"};
  const rpc::Credentials credentials_;
  const std::function<void(VolumeId)> on_change_;

  std::mutex mutex_;  // Guards the rest, but not the elements.
  std::map<std::pair<std::string, std::string>, sched::MirrorId> ids_;  // By name and address.
  std::map<std::pair<sched::MirrorId, EventLoop*>, SendQueue> send_queues_;
};

}  // namespace cellfs::fileserver
