#pragma once

#include <memory>
#include <optional>
#include <span>

#include "base/file.h"
#include "store/key_range.h"

namespace rocksdb {
class DB;
}

namespace cellfs::store {

struct TableUpdate {
  std::string_view key;
  std::optional<std::string_view> value;  // Nothing: erase.
};

// The sorted tables on disk: RocksDB, without its log and memtable. Thread-safe. Every call blocks.
// Damage is kCorrupt.
class TableSet {
 public:
  static Result<std::unique_ptr<TableSet>> open(const Path& directory, size_t cache_bytes,
                                                bool is_new);
  explicit TableSet(std::unique_ptr<rocksdb::DB> database);
  ~TableSet();

  Result<std::optional<std::string>> get(std::string_view key) const;
  Result<std::vector<KeyValue>> scan(const KeyRange& range, size_t max_count) const;
  // Atomic and durable. The keys are ascending. One call at a time.
  Result<> ingest(std::span<const TableUpdate> updates);

 private:
  std::unique_ptr<rocksdb::DB> database_;
};

}  // namespace cellfs::store
