// Bounded records of the past: replies to writes, ended jobs and the audit log. Not thread-safe.
// Adding the records of get_records to an empty table, in order, reproduces it.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <tuple>

#include "proto/location_peer.pb.h"

namespace cellfs::location {

// Retains a reply until its client reports that it will not retry, or for 10 minutes.
class RequestTable {
 public:
  const pb::RequestRecord* find(int32_t user, const pb::RequestId& id) const;
  // Whether the request is a delayed duplicate of one whose record was dropped.
  bool is_obsolete(int32_t user, const pb::RequestId& id) const;
  size_t count_records(int32_t user) const;
  void add(pb::RequestRecord record);
  void drop_expired(uint64_t elapsed_ns);
  const auto& get_records() const { return records_; }

 private:
  using Key = std::tuple<int32_t, uint64_t, uint64_t>;  // User, client ID and sequence.
  using Records = std::list<pb::RequestRecord>;

  Records records_;  // Oldest first.
  std::map<Key, Records::iterator> records_by_key_;
};

// The last 100,000 ended jobs.
class JobHistory {
 public:
  const pb::JobCompletion* find(uint64_t job_id) const;
  void add(pb::JobCompletion completion);
  const auto& get_records() const { return records_; }

 private:
  std::deque<pb::JobCompletion> records_;
  std::map<uint64_t, const pb::JobCompletion*> records_by_id_;
};

// The last 32 MiB of administrative changes.
class AuditLog {
 public:
  void add(pb::AuditRecord record);
  uint64_t get_last_sequence() const { return records_.empty() ? 0 : records_.back().sequence(); }
  const auto& get_records() const { return records_; }

 private:
  std::deque<pb::AuditRecord> records_;
  size_t byte_count_ = 0;
};

}  // namespace cellfs::location
