// A file is governed by the ACL of one directory that has a name for it: its `parent`. The server
// records the directories of its other names, so that one can take over when the last name in
// `parent` is removed. Where the file's owner made a link, that directory's readers can read it
// too.
#pragma once

#include <vector>

#include "volume/transaction.h"

namespace cellfs::fileserver {

// Call it after a name of `file` was added, removed or moved. `file` may no longer exist.
Result<> record_link_change(volume::Transaction& transaction, InodeId file,
                            std::optional<InodeId> old_directory,
                            std::optional<InodeId> new_directory, PrincipalId caller);

Result<std::vector<InodeId>> list_sharing_directories(const volume::Inode& file);

}  // namespace cellfs::fileserver
