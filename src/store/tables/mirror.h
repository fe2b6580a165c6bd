// A second copy of every table file. One table can hold the recent changes of every volume, so
// without the copy a single damaged file would cost them all. Every call blocks.
#pragma once

#include "store/tables/rocksdb_support.h"

namespace cellfs::store {

// Copies the files that the mirror lacks, and removes obsolete ones. After a crash, the mirror has
// its old or its new state.
Result<> update_mirror(rocksdb::DB& database, const Path& mirror);

// Creates a database in `output` with the mirror's state, from the intact copy of each table.
// Returns false if some table has no intact copy; `output` then has a damaged one.
Result<bool> restore_from_mirror(const rocksdb::Options& options, const Path& primary,
                                 const Path& mirror, const Path& output);

}  // namespace cellfs::store
