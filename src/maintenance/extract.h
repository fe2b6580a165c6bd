// Turns a full change stream into local files or a tar archive. Blocking.
#pragma once

#include <vector>

#include "base/file.h"
#include "maintenance/dump_tree.h"

namespace cellfs::maintenance {

struct ExtractOptions {
  std::string volume_path = "/";  // A file or a subtree.
  Path output_path;               // Must not exist. For a tar archive, "-" is standard output.
  bool writes_tar = false;
};

// Returns the paths that were left out because their data is damaged. ACLs, sockets and device
// files are not extracted, and a mount point becomes a symlink to its "#NAME" text.
Result<std::vector<std::string>> extract_files(const SourceOpener& open_source,
                                               const ExtractOptions& options);

}  // namespace cellfs::maintenance
