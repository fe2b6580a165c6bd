// A member's copy of the database. One thread applies the log, takes and installs snapshots, and
// runs the calls that wait. Other threads read under a shared lock.
#pragma once

#include <shared_mutex>

#include "auth/directory_authenticator.h"
#include "base/metrics.h"
#include "location/consensus.h"

namespace cellfs::location {

// Once started, it runs until the process ends.
class StateMachine : public ConsensusObserver {
 public:
  StateMachine(Consensus& consensus, DataDirectory& directory, rpc::Credentials credentials,
               auth::DirectoryAuthenticator& authenticator, Database database,
               size_t snapshot_bytes);
  void start();

  // These are thread-safe.
  EventLoop& get_loop() { return thread_.get_loop(); }
  // kUnavailable while the copy is empty or known to be old.
  Result<> check_is_serving() const;
  auto read_database(auto reader) const {
    const std::shared_lock lock(mutex_);
    return reader(database_);
  }
  // Keeps an applied_index that is set. Call it within read_database.
  void fill_freshness(pb::Freshness& freshness) const;
  void collect_status(pb::ServerStatus& status) const;

  // These are for its loop only.
  const Database& get_database() const { return database_; }
  // Whether the member has lost contact with the sync site.
  bool is_isolated() const { return is_isolated_; }
  // When this process applied the last vouch.
  TimePoint get_vouch_time() const { return vouch_time_; }
  // `condition` may depend on the database and on is_isolated.
  Task<bool> wait_until(std::function<bool()> condition, TimePoint deadline) {
    return conditions_.wait_until(std::move(condition), deadline);
  }
  // Returns the sync site, once that turns out to lack a change that this copy has.
  Task<Endpoint> await_divergence() { co_return co_await divergence_; }
  // Returns when the database includes every write that completed before the call.
  Task<Result<>> synchronize(TimePoint deadline);
  // Returns the command's serialized reply, once this copy has applied it.
  Task<Result<std::string>> execute(pb::Command command, TimePoint deadline);

 private:
  void handle_committed(uint64_t first_index, std::vector<pb::LogEntry> entries) override;
  void handle_snapshot_offer(Endpoint source) override;
  void handle_divergence(Endpoint sync_site) override;

  void tick();
  void publish_changes();
  void log_audit_records();
  Task<Result<uint64_t>> submit(pb::ForwardCommand::Request request, TimePoint deadline);
  Task<> confirm_reads();
  Task<> take_snapshot();
  Task<Result<>> install_snapshot(Endpoint source);

  Consensus& consensus_;
  DataDirectory& directory_;
  rpc::Credentials credentials_;
  auth::DirectoryAuthenticator& authenticator_;
  LoopThread thread_{"database"};
  ThreadPool snapshot_pool_{"snapshot", 1};

  mutable std::shared_mutex mutex_;  // The loop's thread reads without it.
  Database database_;
  std::atomic<uint64_t> applied_index_ = 0;
  std::atomic<uint64_t> member_set_checksum_ = 0;
  std::atomic<size_t> volume_count_ = 0;
  std::atomic<size_t> job_count_ = 0;

  Timer tick_timer_{thread_.get_loop()};
  ConditionQueue conditions_;
  Completion<Endpoint> divergence_;
  pb::FollowPrincipals::Request authenticator_position_;
  // Reads share one confirmation, which must start after they arrive.
  std::vector<Completion<Result<uint64_t>>> unconfirmed_reads_;
  bool is_isolated_ = true;
  bool is_confirming_ = false;
  bool is_snapshot_in_progress_ = false;
  uint64_t vouch_generation_ = database_.counters.vouch_generation();
  TimePoint vouch_time_;
  uint64_t logged_audit_sequence_ = 0;
  size_t snapshot_bytes_;
  size_t log_bytes_ = 0;  // Applied since the snapshot.
};

}  // namespace cellfs::location
