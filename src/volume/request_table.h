#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <mutex>
#include <set>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "store/batch.h"
#include "volume/keys.h"
#include "volume/volume.h"

namespace cellfs::volume {

// The results of a partition's recent mutations. All are in memory, so that a new request is
// recognized without a read. Thread-safe.
class RequestTable {
 public:
  // Clients choose their watermarks, so only this limit bounds the table's memory.
  explicit RequestTable(size_t max_records_per_user = 500'000)
      : max_records_per_user_(max_records_per_user) {}

  // The result of an earlier execution, which may not be durable yet. kBusy if the request is new
  // and its record would exceed the user's limit.
  Result<std::optional<std::string>> find_result(const RequestId& request);
  // Adds `record` to the table and to `batch`, and erases the records below its watermark.
  void add_record(pb::ExecutedRequest record, store::Batch& batch);
  void load_record(pb::ExecutedRequest record);
  std::vector<pb::ExecutedRequest> list_records(StorageId volume);
  void erase_records(StorageId volume, store::Batch& batch);
  // Loading counts as activity. A jump of the wall clock must not let a retry execute again.
  void erase_idle_sessions(TimePoint idle_since, store::Batch& batch);

 private:
  struct Session {
    uint64_t watermark = 0;
    TimePoint activity_time;
    std::map<uint64_t, pb::ExecutedRequest> records;  // By sequence.
    // Includes `records`. Null until a request names the user, which records do not store.
    std::atomic<size_t>* user_record_count = nullptr;

    void add_record(pb::ExecutedRequest record);
    void erase_oldest_record(store::Batch& batch);
  };

  struct Shard {
    std::mutex mutex;
    boost::unordered_flat_map<SessionId, Session> sessions;
    std::set<std::pair<StorageId, SessionId>> sessions_by_volume;  // Those that had a record of it.

    void index_session(SessionId id, const Session& session, StorageId volume);
    std::vector<SessionId> list_sessions(StorageId volume) const;
  };

  Shard& get_shard(SessionId session) {
    return shards_[std::to_underlying(session) % shards_.size()];
  }

  std::atomic<size_t>& get_record_count(PrincipalId user);

  const size_t max_records_per_user_;
  std::array<Shard, 251> shards_;
  std::mutex users_mutex_;  // Follows a shard's lock.
  std::unordered_map<PrincipalId, std::atomic<size_t>> record_counts_by_user_;
};

}  // namespace cellfs::volume
