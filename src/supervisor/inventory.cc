#include "supervisor/inventory.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "auth/certificate.h"
#include "base/input_checks.h"
#include "base/server_config.h"

namespace cellfs::supervisor {
namespace {

std::string read_name(const ConfigTable& table) {
  std::string name = table.get_string("name");
  if (const Result<> valid = auth::validate_node_name(name); !valid) {
    table.reject_value("name", valid.error().message);
  }
  return name;
}

std::string read_host(const ConfigTable& table, std::string_view key,
                      std::optional<std::string> fallback = {}) {
  std::string host = table.get_string(key, std::move(fallback));
  if (const Result<> valid = check_host(host); !valid) {
    table.reject_value(key, valid.error().message);
  }
  return host;
}

void check_conflicts(const ConfigTable& table, const InventoryNode& node,
                     const InventoryNode& earlier) {
  if (earlier.name == node.name) table.reject_value("name", "an earlier node has this name");
  if (boost::iequals(earlier.host, node.host) &&
      std::abs(earlier.port - node.port) < kPortsPerNode) {
    table.reject_value("port", "the node's four ports overlap those of " + earlier.name);
  }
  // Placement would put both copies of a volume into that one room.
  if (earlier.zone != node.zone &&
      boost::iequals(boost::trim_copy(earlier.zone), boost::trim_copy(node.zone))) {
    table.reject_value("zone", fmt::format("'{}' differs from '{}' of {} only in case or spaces",
                                           node.zone, earlier.zone, earlier.name));
  }
}

InventoryNode read_node(const ConfigTable& table) {
  InventoryNode node{.name = read_name(table),
                     .host = read_host(table, "host"),
                     .zone = table.get_string("zone", "")};
  node.listen_host = read_host(table, "listen_host", node.host.contains(':') ? "::" : "0.0.0.0");
  node.runtime_directory = table.get_string("runtime_directory", "/run/cellfs/" + node.name);
  for (const char* section : {"file_server", "location_server", "nightly", "ldap", "supervisor"}) {
    if (table.has_key(section)) node.sections[section] = table.get_table(section).format_toml();
  }

  const bool is_file_server = table.has_key("file_server");
  const bool is_location_server = table.has_key("location_server");
  if (const ConfigTable section = table.get_table("location_server");
      section.has_key("root_server")) {
    section.reject_value("root_server", "the first file server gets the root volume");
  }
  if (const ConfigTable section = table.get_table("location_server");
      section.has_key("protects_new_cell")) {
    section.reject_value("protects_new_cell", "set default_standby at the top of the inventory");
  }
  const int default_port = is_file_server ? 7100 : is_location_server ? 7110 : 7120;
  node.port = table.get_integer("port", 1, 65536 - kPortsPerNode, default_port);
  return node;
}

}  // namespace

Result<Inventory> load_inventory(const Path& path) {
  TRY_ASSIGN(const ConfigTable root, ConfigTable::load_file(path));
  Inventory inventory{.cell_name = read_name(root)};
  for (const ConfigTable& table : root.get_tables("nodes")) {
    TRY(check_node_sections(table));
    InventoryNode node = read_node(table);
    for (const InventoryNode& earlier : inventory.nodes) check_conflicts(table, node, earlier);
    TRY(table.check_keys());
    inventory.nodes.push_back(std::move(node));
  }
  if (std::ranges::none_of(inventory.nodes, [](const auto& node) {
        return node.sections.contains("location_server");
      })) {
    root.reject_value("nodes", "at least one node needs a location_server table");
  }
  const auto file_server_count = std::ranges::count_if(
      inventory.nodes, [](const auto& node) { return node.sections.contains("file_server"); });
  inventory.is_protected = root.get_bool("default_standby", file_server_count >= 2);
  if (inventory.is_protected && file_server_count < 2)
    root.reject_value("default_standby", "standbys need at least two file servers");
  TRY(root.check_keys());
  return inventory;
}

}  // namespace cellfs::supervisor
