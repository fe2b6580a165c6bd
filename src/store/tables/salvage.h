#pragma once

#include "proto/store.pb.h"
#include "store/tables/rocksdb_support.h"

namespace cellfs::store {

// Blocks. Copies every key of a damaged database whose current value is certain. A key that a
// damaged block may have overwritten or erased is lost, so that no older value reappears. The
// caller flushes `output`.
Result<pb::SalvageReport> salvage_database(rocksdb::DB& damaged, rocksdb::DB& output);

}  // namespace cellfs::store
