// A file is governed by the ACL of one directory that has a name for it: its `parent`. The server
// records the directories of its other names, so that one can take over when the last name in
// `parent` is removed. Where the file's owner made a link, that directory's readers can read it
// too.
#pragma once

#include <vector>

#include "volume/transaction.h"

namespace cellfs::fileserver {

struct LinkName {
  InodeId directory;
  std::string_view text;
};

// Call it after a name of `file` was added, removed or moved. `file` may no longer exist.
Result<> record_link_change(volume::Transaction& transaction, InodeId file,
                            std::optional<LinkName> old_name, std::optional<LinkName> new_name,
                            PrincipalId caller);

Result<std::vector<InodeId>> list_sharing_directories(const volume::Inode& file);

}  // namespace cellfs::fileserver
