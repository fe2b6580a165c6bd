// A file is governed by the ACL of one directory that has a name for it: its `parent`. The server
// records the directories of its other names, so that one can take over when the last name in
// `parent` is removed.
#pragma once

#include "volume/transaction.h"

namespace cellfs::fileserver {

// Call it after a name of `file` was added, removed or moved. `file` may no longer exist.
Result<> record_link_change(volume::Transaction& transaction, InodeId file,
                            std::optional<InodeId> old_directory,
                            std::optional<InodeId> new_directory);

}  // namespace cellfs::fileserver
