// The directories that have held a partition, recorded beside the node's configuration. The record
// identifies a disk that is not mounted even if the location database was lost in the same outage.
#pragma once

#include <set>

#include "base/cell_config.h"

namespace cellfs::fileserver {

// Blocking, and for one thread at a time.
class PartitionRecord {
 public:
  // Ignores a record that was made under another certificate: that node belonged to a lost cell.
  PartitionRecord(const Config& config, std::string_view certificate_pem);

  bool contains(const Path& directory) const { return directories_.contains(directory); }
  // A failure is only logged, because the location database has the same information.
  void add_directory(const Path& directory);

 private:
  Path path_;
  std::string header_;
  std::set<Path> directories_;
};

}  // namespace cellfs::fileserver
