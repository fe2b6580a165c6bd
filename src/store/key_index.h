#pragma once

#include <array>
#include <deque>
#include <mutex>

#include "base/thread_pool.h"
#include "store/tables/table_set.h"
#include "store/update_buffer.h"

namespace cellfs::store {

// The ordered map of a store: recent commits in memory, above the tables. Updates of one key
// coalesce in memory until a checkpoint writes them as one table. Thread-safe.
//
// Prefix 0 is for keys that are written often and read only at the start. Its updates stay unsorted
// until the checkpoint, so a later read may have to merge them all.
class KeyIndex {
 public:
  explicit KeyIndex(TableSet& tables) : tables_(tables) {}

  // Applies the key operations of Batch::get_operations. A scan sees the consecutive operations on
  // one prefix atomically. Each patch consumes its result from the front of `patched_values`.
  void apply_operations(std::string_view operations, std::deque<std::string>& patched_values,
                        bool is_replay);

  // These block.
  Result<std::optional<std::string>> get(std::string_view key) const;
  // Returns the first entries of `range` as of one instant, and advances range.begin past them. The
  // range lies within one prefix. The result has up to about `count` entries, and may have none
  // although more follow.
  Result<std::vector<KeyValue>> scan(KeyRange& range, size_t count) const;

  // A checkpoint freezes the recent updates while no apply_operations runs, and then repeats
  // write_frozen_updates until it succeeds.
  void freeze_updates();
  Result<> write_frozen_updates(const pb::StoreCheckpoint& checkpoint);

  size_t get_recent_bytes() const { return std::max<int64_t>(recent_bytes_, 0); }

 private:
  // All keys of a prefix are in one shard.
  struct alignas(64) Shard {
    // Commits only append here, so they wait for neither readers nor merges. Follows `mutex`.
    std::mutex append_mutex;
    std::string appended_operations;
    bool is_merge_posted = false;

    std::mutex mutex;
    UpdateBuffer recent;
    UpdateBuffer frozen;
    uint64_t freeze_count = 0;
  };

  Shard& get_shard(std::string_view key) const;
  // These two need shard.mutex.
  static void take_appended_operations(Shard& shard);
  const Updates& merge_recent_updates(Shard& shard) const;
  void merge_shard(Shard& shard) const;

  TableSet& tables_;
  mutable std::array<Shard, 1 + 4093> shards_;  // Prefix 0 has the first to itself.
  mutable std::atomic<int64_t> recent_bytes_ = 0;
  ThreadPool merger_{"store-merge", 1};
};

}  // namespace cellfs::store
