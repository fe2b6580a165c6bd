// Removes dumps from a repository. Everything here blocks, and needs no server.
#pragma once

#include "maintenance/dump_writer.h"

namespace cellfs::maintenance {

// Adds one dump with the effect of the consecutive dumps in `chain`.
[[nodiscard]] Result<> merge_dumps(PackBatcher& batcher, std::span<const pb::DumpEntry> chain);

struct PruneOptions {
  RetentionPolicy retention;
  // Rewrites a large full dump only on one night in 28, chosen by volume ID, so that no night
  // rewrites the whole repository.
  bool staggers_full_dumps = false;
  Path spill_directory = {};  // Holds packs while the repository lacks space for merging.
};

// Merges each expired dump into the next retained one, and only then removes it. An incomplete
// chain is reported, and keeps every older dump of its volume. Leaves the repository locked
// exclusively.
Result<RepositoryReport> prune_repository(const Repository& repository,
                                          const PruneOptions& options);

// Removes every dump of one volume, and no other. Leaves the repository locked exclusively.
Result<RepositoryReport> forget_volume(const Repository& repository, uint64_t volume_id);

}  // namespace cellfs::maintenance
