// An open orphan can outlive its directory. So a removed directory's ACL, mode and parent stay in a
// record until no orphan is below it.
#pragma once

#include "fileserver/calls/access.h"
#include "volume/volume.h"

namespace cellfs::fileserver {

Result<> record_removed_directory(volume::Transaction& transaction, const volume::Inode& directory);

// InodeSource::get_acl_path for a removed directory. kStale if a record is missing.
Result<volume::AclPath> load_removed_acl_path(InodeSource& source, InodeId directory);

struct DirectoryRecords {
  std::vector<InodeId> unused_directories;
  size_t used_count = 0;  // Of those that an orphan needs.
};

// Blocks.
Result<DirectoryRecords> list_directory_records(const volume::Volume& volume);

}  // namespace cellfs::fileserver
