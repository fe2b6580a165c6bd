// The description of a cell's machines, from which every node's configuration and keys are made.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/file.h"

namespace cellfs::supervisor {

// A node listens on its `port` (calls), +1 (control), +2 (supervisor) and +3 (metrics).
inline constexpr int kPortsPerNode = 4;

struct InventoryNode {
  std::string name;
  std::string host;
  uint16_t port = 0;
  std::string listen_host;
  std::string zone;
  std::string runtime_directory;
  // TOML text by section name: file_server, location_server, nightly, supervisor.
  std::map<std::string, std::string> sections;
};

struct Inventory {
  std::string cell_name;
  bool is_protected = false;  // The new cell gives every volume a standby.
  std::vector<InventoryNode> nodes;
};

// Errors name the file, line and key.
Result<Inventory> load_inventory(const Path& path);

}  // namespace cellfs::supervisor
