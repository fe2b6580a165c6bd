#pragma once

#include <memory>
#include <string>
#include <vector>

#include "store/tables/table_set.h"

namespace cellfs::store {

// Encoded key operations, oldest first.
using OperationRuns = std::vector<std::shared_ptr<const std::string>>;

// The net update of each key, in key order. The result points into `runs`. It equals what merging
// the runs into an empty UpdateBuffer gives, but needs no allocation for each key.
std::vector<TableUpdate> coalesce_operations(const OperationRuns& runs);

}  // namespace cellfs::store
