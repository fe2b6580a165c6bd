// Sends the commits of one class, light or heavy, to one standby server, in common batches.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "proto/standby.pb.h"
#include "rpc/client/channel.h"
#include "volume/commit_mirror.h"

namespace cellfs::fileserver {

// The commits of one attachment. Its plain fields are constant once it has a mirror.
struct ReplicationStream {
  VolumeId volume{};
  uint64_t attachment_id = 0;
  Endpoint standby;
  std::shared_ptr<volume::CommitMirror> mirror;
  std::atomic<bool> is_active = false;   // Clearing it ends the stream.
  std::atomic<bool> is_overdue = false;  // The standby has not confirmed a commit in time.
  // In the send queues and their batches. Each starts at the oldest unconfirmed commit, and the
  // standby skips those that it has, so runs may arrive in any order.
  std::atomic<int> run_count = 0;
  std::atomic<uint64_t> sent_sequence = 0;  // The last commit of the latest run.
};

using ReplicationStreamPtr = std::shared_ptr<ReplicationStream>;

// Has a connection of its own. Its public functions are thread-safe, and the rest run on the loop.
class SendQueue {
 public:
  struct Options {
    rpc::Credentials credentials;
    Endpoint server;
    bool is_heavy = false;
    std::function<void(VolumeId)> on_change;               // See CommitShipper.
    std::function<void(ReplicationStreamPtr)> on_backlog;  // The stream needs a send queue again.
  };

  SendQueue(EventLoop& loop, Options options) : loop_(loop), options_(std::move(options)) {}

  // For a stream whose mirror has a backlog or has failed.
  void add_stream(ReplicationStreamPtr stream);
  // A busy server can delay a handshake for longer than a commit may wait.
  void open_connection();
  bool is_connected() const { return is_connected_; }

 private:
  struct Run {
    ReplicationStreamPtr stream;
    TimePoint deadline;
  };
  using RunIterator = std::list<Run>::iterator;

  void collect_streams();
  bool try_add_run(ReplicationStream& stream) const;
  void start_batches();
  rpc::Channel& get_channel();
  Task<> send_empty_batch();
  Task<> ship_batch();
  Task<Result<pb::ShipCommits::Reply>> send_batch(const pb::ShipCommitsWithCredit::Request& request,
                                                  bool needs_credit);
  void finish_run(RunIterator run, const pb::ShipCommits::Run& message, const Result<>& result);
  void check_deadlines();

  EventLoop& loop_;
  const Options options_;
  std::list<Run> runs_;  // Each is in queue_ or in a batch. By deadline.
  std::deque<RunIterator> queue_;
  size_t batch_count_ = 0;  // In flight.
  std::atomic<bool> is_connected_ = false;
  std::atomic<bool> is_connecting_ = false;
  bool uses_credit_ = options_.is_heavy;  // Unless the server is older than 0.6.0.
  Timer collection_timer_{loop_};
  Timer deadline_timer_{loop_};

  std::mutex mutex_;  // Guards the next two.
  std::vector<ReplicationStreamPtr> added_streams_;
  bool is_collection_scheduled_ = false;

  std::optional<rpc::Channel> channel_;  // Last, because its destructor resumes the batches.
};

}  // namespace cellfs::fileserver
