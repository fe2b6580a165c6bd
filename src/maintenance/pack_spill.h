// Frees space for pruning by keeping packs on another disk, behind symbolic links. Each step is
// atomic, so the repository stays complete after a crash. Everything here blocks, and needs the
// repository's exclusive lock.
#pragma once

#include "maintenance/repository.h"

namespace cellfs::maintenance {

// Moves packs to `spill_directory` until the dumps of any one volume can be merged.
[[nodiscard]] Result<> spill_packs(const Repository& repository, const Path& spill_directory);

// Moves every spilled pack back. After a failure, the remaining ones are still linked.
[[nodiscard]] Result<> retrieve_spilled_packs(const Repository& repository);

}  // namespace cellfs::maintenance
