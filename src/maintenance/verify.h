#pragma once

#include "maintenance/repository.h"

namespace cellfs::maintenance {

// Reads the dumps of the volumes that is_due_today selects, and checks that their chains are
// complete. A damaged dump is marked, so that the volume's next backup does not depend on it.
// Blocks.
Result<RepositoryReport> verify_repository(const Repository& repository, uint64_t period_days = 1,
                                           uint64_t missed_day_count = 0);

}  // namespace cellfs::maintenance
