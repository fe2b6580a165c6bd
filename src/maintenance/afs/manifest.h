// Imports many volumes, with their read-only sites, as a manifest describes
// (docs/operator/openafs.md).
#pragma once

#include "maintenance/afs/import.h"

namespace cellfs::maintenance::afs {

struct ManifestVolume {
  ImportTarget target;
  std::vector<Path> dump_files;
  std::vector<std::string> dump_command;  // Used if there are no files.
  std::vector<std::string> replica_servers;
};

// `cell_name` is the default of the manifest's afs_cell.
Result<std::vector<ManifestVolume>> load_manifest(const Path& path, const std::string& cell_name);

// Imports the volume's dumps, then adds its copies and releases it. Repeating it is harmless.
Task<Result<>> import_volume(Tool& tool, const ManifestVolume& volume, ImportReport& report);

}  // namespace cellfs::maintenance::afs
