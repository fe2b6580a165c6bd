#pragma once

#include <rocksdb/db.h>

#include "base/file.h"

namespace cellfs::store {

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
