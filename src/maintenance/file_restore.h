// Restores a file or a subtree of a dump into a volume that stays in use.
#pragma once

#include "client/path.h"
#include "maintenance/extract.h"
#include "maintenance/tool.h"

namespace cellfs::maintenance {

struct FileRestoreReport {
  size_t entry_count = 0;
  std::string replaced_name;               // The new name of what `target` was, if it existed.
  std::vector<std::string> damaged_paths;  // They were left out.
  size_t restricted_count = 0;             // Of the inodes that came back with less access.
  Result<> mount_point_status;             // An error if some of the release's may be missing.
};

// Recreates `volume_path` of the dump as `target`, with owners, ACLs, modes, times, extended
// attributes and hard links. It appears whole. Blocks the client's loop while it reads the dump.
// If it replaces a directory, it has that directory's mount points from a newer release. With
// `keeps_revocations`, it gives no access that the dump's volume has revoked since.
Task<Result<FileRestoreReport>> restore_files(client::Client& client, Tool& tool,
                                              bool keeps_revocations, SourceOpener open_source,
                                              std::string volume_path, client::EntryAddress target,
                                              client::CallOptions options);

}  // namespace cellfs::maintenance
