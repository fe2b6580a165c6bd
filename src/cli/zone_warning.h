#pragma once

#include <set>
#include <string>
#include <vector>

namespace cellfs::cli {

// The zones of a cell's servers.
struct CellZones {
  std::vector<std::string> member_zones;  // One for each location server.
  std::set<std::string> file_server_zones;
};

// Names each zone whose loss would leave the file servers of another without a location majority.
std::vector<std::string> list_zone_warnings(const CellZones& zones);

}  // namespace cellfs::cli
