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

struct ExtractReport {
  std::vector<std::string> damaged_paths;      // Left out because their data is damaged.
  std::vector<std::string> metadata_problems;  // What the output could not store.
};

// ACLs, sockets, device files and the set-ID bits of files are not extracted, and a mount point
// becomes a symlink to its "#NAME" text.
Result<ExtractReport> extract_files(const SourceOpener& open_source, const ExtractOptions& options);

}  // namespace cellfs::maintenance
