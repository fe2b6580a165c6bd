// A second copy of every table file. One table can hold the recent changes of every volume, so
// without the copy a single damaged file would cost them all. Every call blocks.
#pragma once

#include <rocksdb/listener.h>

#include "store/tables/rocksdb_support.h"

namespace cellfs::store {

// A listener with which each compaction copies its own output, so that update_mirror only renames
// it, and no checkpoint waits for that copy. Call it before each opening of the database.
Result<std::shared_ptr<rocksdb::EventListener>> make_table_stager(const Path& mirror);

// Copies the files that the mirror lacks, and removes obsolete ones. After a crash, the mirror has
// its old or its new state.
Result<> update_mirror(rocksdb::DB& database, const Path& mirror);

struct TableScrub {
  uint64_t file_number = UINT64_MAX;  // Of the table that was verified last.
  size_t table_count = 0;
};

// Reads both copies of the next table from disk, and replaces a damaged copy in the mirror.
// kCorrupt if only the mirror's copy is intact.
Result<> scrub_next_table(rocksdb::DB& database, const rocksdb::Options& options,
                          const Path& mirror, TableScrub& scrub);

// Creates a database in `output` with the mirror's state, from the intact copy of each table.
// Returns false if some table has no intact copy; `output` then has a damaged one.
Result<bool> restore_from_mirror(const rocksdb::Options& options, const Path& primary,
                                 const Path& mirror, const Path& output);

}  // namespace cellfs::store
