#pragma once

#include <rocksdb/db.h>

#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "base/result.h"
#include "store/key_range.h"

namespace cellfs::store {

// Scans a database, and keeps each thread's iterator for its next scan. A new iterator looks up
// three blocks of every table, and a nearby seek of an existing one hardly any. Thread-safe.
class TableScanner {
 public:
  Result<std::vector<KeyValue>> scan(rocksdb::DB& database, const KeyRange& range,
                                     size_t max_count);

  // An iterator shows the database as of its creation. So call this after every change of the
  // contents, and before closing the database.
  void discard_iterators();

 private:
  struct Iterator {
    rocksdb::Slice upper_bound;  // RocksDB reads it again in each seek.
    std::unique_ptr<rocksdb::Iterator> iterator;
  };
  using Iterators = std::map<std::thread::id, Iterator>;

  std::mutex mutex_;
  Iterators idle_iterators_;
  uint64_t discard_count_ = 0;
};

}  // namespace cellfs::store
