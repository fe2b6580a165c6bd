// Imports OpenAFS dumps into a volume. The volume itself records what it has received, so an import
// can be repeated or continued at any time.
#pragma once

#include <set>

#include "maintenance/afs/converter.h"
#include "maintenance/tool.h"

namespace cellfs::maintenance::afs {

struct ImportTarget {
  std::string name;
  std::string server;  // For a new volume. Empty: automatic placement.
  std::string afs_cell_name;
};

struct ImportReport {
  uint64_t applied_count = 0;
  uint64_t skipped_count = 0;                // Dumps whose contents the volume already had.
  std::vector<AccessChange> access_changes;  // Of the whole volume, as of the last applied dump.
};

// Each volume section of the dump is applied whole or not at all. Refuses to overwrite files that
// were not imported from the same OpenAFS volume, or that changed since.
Task<Result<>> import_dump(Tool& tool, ImportTarget target, const File& dump, ImportReport& report);

// The argument of `vos dump -time` for the volume's next dump: "0" before the first.
Task<Result<std::string>> get_next_dump_time(Tool& tool, std::string name);

// The owners and ACL entries in the volume, or nothing if it was not imported.
Task<Result<std::set<int32_t>>> list_imported_ids(Tool& tool, std::string name);

}  // namespace cellfs::maintenance::afs
