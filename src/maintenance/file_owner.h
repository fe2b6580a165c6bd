// A repository's files are private, so those that root creates must go to the repository's account.
#pragma once

#include "base/file.h"

namespace cellfs::maintenance {

// In a process of root, gives `file` the owner and group of its directory.
[[nodiscard]] Result<> inherit_owner(const File& file);
// write_file_atomically with inherit_owner.
[[nodiscard]] Result<> write_repository_file(const Path& path, std::string_view contents);
// Creates `path` with the owner of its parent, unless it exists.
[[nodiscard]] Result<> make_repository_directory(const Path& path);

}  // namespace cellfs::maintenance
