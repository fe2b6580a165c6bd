// For restores that do not replace a whole volume: asks the volume of a dump which of the dump's
// access it has revoked since.
#pragma once

#include "maintenance/dump_tree.h"
#include "maintenance/tool.h"

namespace cellfs::maintenance {

// The inodes that lose access, by number. Only their modes, owners and ACLs count.
using Restrictions = std::map<uint64_t, pb::StreamInode>;

// The volume that `dump` was made of or, if that is gone, the one that has taken its name.
Task<Result<std::optional<pb::VolumeEntry>>> find_dumped_volume(Tool& tool,
                                                                const pb::StreamHeader& dump);

// For `volume_path`, its ancestors, and everything below it.
Task<Result<Restrictions>> fetch_restrictions(Tool& tool, const pb::VolumeEntry& volume,
                                              const pb::StreamHeader& dump, const DumpTree& tree,
                                              std::string volume_path);

void apply_restrictions(const Restrictions& restrictions, pb::StreamInode& inode);

// Passes on the full stream `source`, as a copy of `volume` with its present owner.
std::unique_ptr<stream::RecordSource> restrict_stream(stream::RecordSource& source,
                                                      const pb::VolumeEntry& volume,
                                                      Restrictions restrictions);

}  // namespace cellfs::maintenance
