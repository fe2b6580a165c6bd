#pragma once

#include <rocksdb/compaction_filter.h>
#include <rocksdb/db.h>

#include "base/file.h"
#include "store/disk_queue.h"

namespace cellfs::store {

inline constexpr int kCompactionThreadCount = 4;  // For each database.

// Makes compactions background work of `disk_queue`, which may be null.
std::unique_ptr<rocksdb::CompactionFilter> make_yielding_filter(DiskQueue* disk_queue);

rocksdb::Options make_database_options(std::shared_ptr<rocksdb::Cache> block_cache);

Result<std::unique_ptr<rocksdb::DB>> open_database(const rocksdb::Options& options,
                                                   const Path& directory);

// Fails with kCorrupt, kNoSpace or kIo.
// An exhausted resource is kNoSpace, or kOffline if the database refuses writes until it is
// reopened.
Result<> to_result(const rocksdb::Status& status);

// Such an error must not be taken for damage.
bool is_resource_exhausted(const Error& error);

}  // namespace cellfs::store
