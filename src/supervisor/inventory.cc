#include "supervisor/inventory.h"

#include <algorithm>

#include "auth/certificate.h"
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

InventoryNode read_node(const ConfigTable& table) {
  InventoryNode node{.name = read_name(table),
                     .host = table.get_string("host"),
                     .zone = table.get_string("zone", "")};
  node.listen_host = table.get_string("listen_host", node.host.contains(':') ? "::" : "0.0.0.0");
  node.runtime_directory = table.get_string("runtime_directory", "/run/cellfs/" + node.name);
  for (const char* section : {"file_server", "location_server", "nightly", "supervisor"}) {
    if (table.has_key(section)) node.sections[section] = table.get_table(section).format_toml();
  }

  const bool is_file_server = table.has_key("file_server");
  const bool is_location_server = table.has_key("location_server");
  if (const ConfigTable section = table.get_table("location_server");
      section.has_key("root_server")) {
    section.reject_value("root_server", "the first file server gets the root volume");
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
    for (const InventoryNode& other : inventory.nodes) {
      if (other.name == node.name) table.reject_value("name", "an earlier node has this name");
      if (other.host == node.host && std::abs(other.port - node.port) < kPortsPerNode) {
        table.reject_value("port", "the node's four ports overlap those of " + other.name);
      }
    }
    TRY(table.check_keys());
    inventory.nodes.push_back(std::move(node));
  }
  if (std::ranges::none_of(inventory.nodes, [](const auto& node) {
        return node.sections.contains("location_server");
      })) {
    root.reject_value("nodes", "at least one node needs a location_server table");
  }
  TRY(root.check_keys());
  return inventory;
}

}  // namespace cellfs::supervisor
