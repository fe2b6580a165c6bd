// The step of `backup restore-cell` that imports the location database.
#pragma once

#include "cli/context.h"
#include "maintenance/tool.h"
#include "proto/location_admin.pb.h"

namespace cellfs::cli {

// Updates `database` from the copies that the file servers still have, and imports it. Fails
// without a change if a server that does not answer may hold a newer copy of a volume.
Task<Result<>> import_updated_database(Context& context, maintenance::Tool& tool,
                                       pb::DatabaseExport database);

}  // namespace cellfs::cli
