// Drives the Raft core on a thread that does nothing else and never waits for the database, so that
// load cannot delay a heartbeat. A failed log write ends the process.
#pragma once

#include <atomic>

#include "location/condition_queue.h"
#include "location/peer_transport.h"
#include "location/storage/data_directory.h"

namespace cellfs::location {

inline constexpr Duration kEvidenceWait = 3s;  // Running file servers reconnect in that time.

struct ConsensusStatus {
  raft::Role role = raft::Role::kFollower;
  raft::DiskState disk_state = raft::DiskState::kUnproven;
  std::string leader;
  uint64_t term = 0;
  uint64_t commit_index = 0;
  uint64_t last_index = 0;
  uint64_t leader_change_count = 0;
  bool is_member = true;
  std::vector<std::string> unresponsive_followers;
};

// Its methods are called on the consensus thread, and must not block.
class ConsensusObserver {
 public:
  virtual ~ConsensusObserver() = default;
  virtual void handle_committed(uint64_t first_index, std::vector<pb::LogEntry> entries) = 0;
  virtual void handle_snapshot_offer(Endpoint source) = 0;
  // The log of `sync_site` contradicts a committed entry. The member takes no further part.
  virtual void handle_divergence(Endpoint sync_site) = 0;
};

// Thread-safe. Once started, it runs until the process ends.
class Consensus {
 public:
  // `snapshot_base` is the position of the loaded snapshot.
  Consensus(const Config& config, const rpc::Credentials& credentials, DataDirectory& directory,
            ServerActivity& activity, pb::LogWrite log, const pb::LogBase& snapshot_base,
            raft::DiskState disk_state);
  void start(ConsensusObserver& observer);

  void deliver_messages(std::string sender, pb::DeliverRaftMessages::Request request);

  // Commits the request's command, if it has one. `on_index` runs on the consensus thread with an
  // index that includes the command and every earlier write. Only kOutcomeUnknown can follow an
  // append to the log. A follower forwards the request if `may_forward`.
  using IndexCallback = std::move_only_function<void(Result<uint64_t>)>;
  // No command is proposed after `deadline`.
  void submit(pb::ForwardCommand::Request request, bool may_forward, TimePoint deadline,
              IndexCallback on_index);

  // Reports that the snapshot at `base` is durable and applied.
  void record_snapshot(pb::LogBase base);
  void vouch_for_disk(pb::Command command);  // See raft::Node.
  void abandon_members(std::set<std::string> lost_members, std::vector<pb::Command> commands);
  void set_known_commit(raft::Position position);  // Likewise.

  ConsensusStatus get_status() const;
  // A year if this process has never heard from a sync site, which saturates pb::Freshness.
  Duration get_leader_contact_age() const {
    const TimePoint time = leader_contact_time_;
    return time == TimePoint{} ? Duration(std::chrono::years(1)) : Clock::now() - time;
  }
  // The index that the database must reach before it answers. UINT64_MAX while the disk is stale.
  uint64_t get_serving_index() const { return serving_index_; }

 private:
  void post(Callback callback);
  void tick();
  void schedule_flush();
  void flush();
  void start_write(pb::LogWrite write);
  void deliver_committed();
  void publish_status();

  Task<Result<uint64_t>> commit_request(pb::ForwardCommand::Request request, TimePoint deadline);
  Task<Result<uint64_t>> forward_request(pb::ForwardCommand::Request request,
                                         TimePoint proposal_deadline);
  Result<raft::Position> propose(const pb::Command& command);
  void stamp_command(pb::Command& command);
  std::unexpected<Error> make_refusal() const;

  const std::string name_;
  const TimePoint start_time_ = Clock::now();
  DataDirectory& directory_;
  ServerActivity& activity_;
  ConsensusObserver* observer_ = nullptr;
  LoopThread thread_{"consensus"};
  ThreadPool log_writer_{"log-writer", 1};

  raft::Node node_;
  PeerTransport transport_;
  Timer tick_timer_{thread_.get_loop()};
  ConditionQueue conditions_;
  uint64_t delivered_index_;
  uint64_t configuration_index_ = 0;  // Whose addresses the transport has.
  bool is_flush_scheduled_ = false;
  bool has_diverged_ = false;
  TimePoint activity_time_;
  TimePoint stamp_time_;
  uint64_t stamp_term_ = 0;

  std::atomic<TimePoint> leader_contact_time_;
  std::atomic<uint64_t> serving_index_ = UINT64_MAX;
  mutable std::mutex status_mutex_;  // Held only to copy status_.
  ConsensusStatus status_;
};

}  // namespace cellfs::location
