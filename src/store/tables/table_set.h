#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <shared_mutex>
#include <span>

#include "base/file.h"
#include "proto/store.pb.h"
#include "store/disk_queue.h"
#include "store/key_range.h"

namespace rocksdb {
class Cache;
class CompactionFilter;
class DB;
}  // namespace rocksdb

namespace cellfs::store {

class TableScanner;

struct TableUpdate {
  std::string_view key;
  std::optional<std::string_view> value;  // Nothing: erase.
};

// The sorted tables on disk: RocksDB, without its log and memtable. Thread-safe. Every call blocks.
//
// A call that meets damage restores the tables from their mirror and tries again. If the mirror has
// damage in the same file, the call fails with kCorrupt, and the next open salvages what is
// readable.
class TableSet {
 public:
  // `generation` is what get_generation last returned, or 0 for a new store. It exposes lost
  // tables.
  static Result<std::unique_ptr<TableSet>> open(const Path& directory, size_t cache_bytes,
                                                uint64_t generation,
                                                DiskQueue* disk_queue = nullptr);
  ~TableSet();

  Result<std::optional<std::string>> get(std::string_view key);
  Result<std::vector<KeyValue>> scan(const KeyRange& range, size_t max_count);
  void set_cache_bytes(size_t cache_bytes);
  // Of the ingested tables that wait for a compaction. 0 unless one is running, as on a full disk.
  uint64_t get_uncompacted_bytes();
  bool has_tables_within(const KeyRange& range);
  // Waits for the running calls and compactions. Later reads and writes fail.
  void close_database();

  // The rest are called by one thread at a time.

  // Atomic and durable. The keys are ascending.
  Result<> ingest(std::span<const TableUpdate> updates, pb::StoreCheckpoint checkpoint = {});
  // That of the last ingestion, with its generation. Empty if the tables have none.
  Result<pb::StoreCheckpoint> read_checkpoint();
  uint64_t get_generation() const { return generation_; }
  Result<> drop_tables(const KeyRange& range);  // See Store::drop_tables.
  // Adds the output of compactions to the mirror.
  Result<> refresh_mirror();
  Result<> force_mirror_update();  // The same, also at generation 0.

  // Verifies both copies of the next table, and replaces a damaged one. Returns the number of
  // tables.
  Result<size_t> scrub_next_table();

  // What a salvage has lost. The report stays until it is removed.
  Result<std::optional<pb::SalvageReport>> read_salvage_report() const;
  Result<> remove_salvage_report() const;

 private:
  TableSet(const Path& directory, size_t cache_bytes, uint64_t generation);

  template <typename Operation>
  auto run_with_recovery(Operation operation) -> decltype(operation());
  Result<> write_table(std::span<const TableUpdate> updates, const pb::StoreCheckpoint& checkpoint);
  Result<> write_mirror();
  void compact_after_erasures(std::span<const TableUpdate> updates);

  // These have exclusive access.
  Result<> open_or_recover();
  Result<std::unique_ptr<rocksdb::DB>> open_current(const Path& path) const;
  Result<> restore();
  Result<> salvage();
  Result<> install_database(const Path& path);

  const Path primary_path_;
  const Path mirror_path_;
  const Path restored_path_;
  const Path salvaged_path_;
  const Path replaced_path_;
  const Path damage_marker_path_;
  const Path report_path_;
  const std::shared_ptr<rocksdb::Cache> block_cache_;
  std::unique_ptr<rocksdb::CompactionFilter> compaction_filter_;

  std::shared_mutex mutex_;  // Exclusive while database_ is replaced.
  std::unique_ptr<rocksdb::DB> database_;
  const std::unique_ptr<TableScanner> scanner_;  // Its iterators must not outlive database_.
  uint64_t restore_count_ = 0;
  bool is_restorable_ = true;

  std::atomic<uint64_t> generation_;
  uint64_t mirrored_version_ = 0;
  uint64_t scrubbed_file_number_ = UINT64_MAX;
  uint64_t erasure_count_ = 0;  // Since compact_after_erasures last compacted.
};

}  // namespace cellfs::store
