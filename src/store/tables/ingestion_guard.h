#pragma once

#include <rocksdb/env.h>

namespace cellfs::store {

inline constexpr char kIngestedTableName[] = "checkpoint.tmp";

// RocksDB 7.8 ignores read errors while it finds the key range of a table that it ingests. It then
// aborts, or records an empty range and returns older values for all of that table's keys. So this
// environment loads kIngestedTableName into memory on opening, where an error counts. Thread-safe.
rocksdb::Env* get_guarded_environment();

}  // namespace cellfs::store
