// Prepares an export of the location database for its import into a new cell. No I/O.
#pragma once

#include "maintenance/stored_copies.h"
#include "proto/location_admin.pb.h"

namespace cellfs::maintenance {

// Makes each entry of `database` lead to the newest of the volume's surviving `copies`, under that
// copy's name, and adds entries for the volumes that were created after the export.
//
// Returns the names of the volumes whose newest copy is a primary whose standby is not in `copies`.
// That standby may have been promoted, so the import is safe only if `copies` is complete.
std::vector<std::string> apply_surviving_copies(pb::DatabaseExport& database,
                                                const std::vector<ServerCopy>& copies);

}  // namespace cellfs::maintenance
