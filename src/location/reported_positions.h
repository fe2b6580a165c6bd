#pragma once

#include <map>
#include <mutex>
#include <string>

#include "base/clock.h"
#include "proto/location_peer.pb.h"
#include "raft/log.h"

namespace cellfs::location {

// What the file servers have told this member with pb::ReportPositions. It is not replicated.
// Thread-safe.
class ReportedPositions {
 public:
  void record_report(const std::string& server, const pb::ReportPositions::Request& report);
  // Raises the positions of the server's stores to the reported ones.
  void raise_store_positions(pb::ServerEntry& server) const;
  // The last log entry that a file server has seen applied since the last vouch.
  raft::Position find_known_commit(const pb::DatabaseCounters& counters) const;
  // Whether a report of `server` was recent at `time`, or has arrived since.
  bool has_report_since(const std::string& server, TimePoint time) const;
  // The position with the highest generation in this database and cell incarnation.
  pb::Freshness find_latest_position(const pb::DatabaseCounters& counters) const;
  // Whether a running file server has yet to return what that vouch has lost.
  bool is_return_pending(uint64_t vouch_generation) const;
  // Whether `server` has reported that it has returned what that vouch lost.
  bool has_returned(const std::string& server, uint64_t vouch_generation) const;

 private:
  struct Report {
    pb::Freshness position;
    uint64_t recovered_generation = 0;
    TimePoint time;
  };

  mutable std::mutex mutex_;
  std::map<std::string, Report> reports_;  // By server.
  std::map<uint64_t, std::pair<uint64_t, uint64_t>>
      store_positions_;  // With the incarnation first.
};

}  // namespace cellfs::location
