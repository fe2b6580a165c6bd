#pragma once

#include "maintenance/repository.h"

namespace cellfs::maintenance {

// Reads the dumps of one volume in `period_days`, and checks that their chains are complete. A
// damaged dump is marked, so that the volume's next backup does not depend on it. Blocks.
Result<RepositoryReport> verify_repository(const Repository& repository, uint64_t period_days = 1);

}  // namespace cellfs::maintenance
