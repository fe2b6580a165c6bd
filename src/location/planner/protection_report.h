#pragma once

#include "base/metrics.h"
#include "location/database/database.h"
#include "location/planner/assessment.h"

namespace cellfs::location {

// The sync site's metrics and problems about unprotected volumes and slow hardware.
pb::ServerStatus describe_protection(const Database& database, const CellView& cell,
                                     const std::vector<AssessedVolume>& volumes);

}  // namespace cellfs::location
