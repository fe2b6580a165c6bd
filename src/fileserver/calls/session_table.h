// The current Session of each client. No I/O: time is an argument. Thread-safe.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "fileserver/calls/session.h"

namespace cellfs::fileserver {

class SessionTable {
 public:
  // An idle client keeps its callbacks for kIdleTimeout, unless there are too many sessions.
  static constexpr Duration kIdleTimeout = 24h;
  static constexpr size_t kMaxIdleSessionCount = 100'000;

  // Epochs rise from `first_epoch`, which must be far from those of earlier processes.
  SessionTable(Duration lease_duration, uint64_t first_epoch, LeaseRecordTable* records = nullptr)
      : lease_duration_(lease_duration), records_(records), next_epoch_(first_epoch) {}

  // Returns null if the client has no session, or it has ended.
  std::shared_ptr<Session> find_session(const SessionKey& key) const;
  std::shared_ptr<Session> open_session(const SessionKey& key, TimePoint now);

  // Examines the next few sessions, so that repeated calls cover the table.
  void remove_idle_sessions(TimePoint now);

  // Applies Session::recall_callbacks to all present and future sessions.
  void start_recall(TimePoint now);
  // After start_recall: whether no client can use what it cached from a read-write volume.
  bool is_recall_complete(TimePoint now) const;
  // After is_recall_complete: releases the lease records.
  void finish_recall();

  size_t get_session_count() const { return session_count_; }  // Takes no lock.

 private:
  const Duration lease_duration_;
  LeaseRecordTable* const records_;
  std::atomic<size_t> session_count_ = 0;

  mutable std::mutex mutex_;
  uint64_t next_epoch_;
  std::map<SessionKey, std::shared_ptr<Session>> sessions_;
  SessionKey last_examined_key_;
  bool is_recalling_ = false;
  std::map<std::shared_ptr<Session>, uint64_t> recall_sequences_;
};

}  // namespace cellfs::fileserver
