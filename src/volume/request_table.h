#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <unordered_map>

#include "store/batch.h"
#include "volume/keys.h"
#include "volume/volume.h"

namespace cellfs::volume {

// The results of a partition's recent mutations. All are in memory, so that a new request is
// recognized without a read. Thread-safe.
class RequestTable {
 public:
  // The result of an earlier execution, which may not be durable yet.
  Result<std::optional<std::string>> find_result(const RequestId& request);
  // Adds `record` to the table and to `batch`, and erases the records below its watermark.
  void add_record(pb::ExecutedRequest record, store::Batch& batch);
  void load_record(pb::ExecutedRequest record);
  std::vector<pb::ExecutedRequest> list_records(StorageId volume);
  void erase_idle_sessions(int64_t idle_since_ns, store::Batch& batch);
  uint64_t get_added_count() const { return added_count_; }

 private:
  struct Session {
    uint64_t watermark = 0;
    int64_t last_time_ns = 0;
    std::map<uint64_t, pb::ExecutedRequest> records;  // By sequence.

    void add_record(pb::ExecutedRequest record);
  };

  struct Shard {
    std::mutex mutex;
    std::unordered_map<SessionId, Session> sessions;
  };

  Shard& get_shard(SessionId session) {
    return shards_[std::to_underlying(session) % shards_.size()];
  }

  std::array<Shard, 251> shards_;
  std::atomic<uint64_t> added_count_ = 0;
};

}  // namespace cellfs::volume
