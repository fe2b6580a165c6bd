#include "cli/zone_warning.h"

#include <fmt/format.h>

#include <algorithm>

namespace cellfs::cli {

std::vector<std::string> list_zone_warnings(const CellZones& zones) {
  std::vector<std::string> warnings;
  const std::vector<std::string>& member_zones = zones.member_zones;
  for (const std::string& zone : std::set(member_zones.begin(), member_zones.end())) {
    const size_t member_count = std::ranges::count(member_zones, zone);
    const bool has_other_file_servers =
        zones.file_server_zones.size() > zones.file_server_zones.count(zone);
    if (zone.empty() || !has_other_file_servers || 2 * member_count < member_zones.size()) continue;
    warnings.push_back(fmt::format(
        "zone '{}' has {} of the {} location servers, so no standby can take over if it fails. "
        "Spread them over three zones",
        zone, member_count, member_zones.size()));
  }
  return warnings;
}

}  // namespace cellfs::cli
