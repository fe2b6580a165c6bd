// Exports of the location database in a repository.
#pragma once

#include <map>

#include "maintenance/repository.h"
#include "maintenance/tool.h"
#include "proto/location_admin.pb.h"

namespace cellfs::maintenance {

// Adds the volume entries, users and groups to the repository, unless it has the same or newer
// ones. Returns the bytes written.
Task<Result<uint64_t>> back_up_database(Tool& tool, const Repository& repository,
                                        uint64_t run_number);

// kConflict if the cell's database is new, and the repository has an earlier one. The empty cell
// would become the newest backup, which a restore takes and pruning prefers. Returns the ID of the
// cell's database.
Task<Result<uint64_t>> check_not_awaiting_restore(Tool& tool, const Repository& repository);

// The newest export that was made no later than `time_ns`. Blocks.
Result<pb::DatabaseExport> read_database(const Repository& repository, int64_t time_ns);

// The volumes of `database`, the export as of `time_ns`, whose read-only copies need a release,
// each with the last entry that has recorded one. Blocks.
std::map<uint64_t, pb::VolumeEntry> list_released_volumes(const Repository& repository,
                                                          const pb::DatabaseExport& database,
                                                          int64_t time_ns);

// The dumps, as of `time_ns`, of the volumes that were created after `database`, the export of that
// time. Blocks.
Result<std::vector<pb::DumpEntry>> list_unexported_volumes(const Repository& repository,
                                                           const pb::DatabaseExport& database,
                                                           int64_t time_ns);

// In a cell that is already restored, erases the volumes of `database` that were purged after that
// export: neither the repository's newest export nor the cell has them. Returns their entries.
Task<Result<std::vector<pb::VolumeEntry>>> erase_purged_volumes(Tool& tool,
                                                                const Repository& repository,
                                                                pb::DatabaseExport& database);

}  // namespace cellfs::maintenance
