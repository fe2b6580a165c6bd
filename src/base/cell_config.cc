#include "base/cell_config.h"

#include <charconv>

#include "base/input_checks.h"

namespace cellfs {
namespace {

std::string read_address(const ConfigTable& table, std::string_view key) {
  std::string address = table.get_string(key);
  if (const auto parsed = parse_address(address); !parsed) {
    table.reject_value(key, parsed.error().message);
  }
  return address;
}

Result<CellConfig> read_cell(const ConfigTable& table) {
  CellConfig cell{.name = table.get_string("name"),
                  .certificate_authority_file = table.get_path("certificate_authority_file")};
  if (cell.name.empty()) table.reject_value("name", "expected a name that is not empty");
  for (const ConfigTable& server : table.get_tables("location_servers")) {
    cell.location_servers.push_back({server.get_string("name"), read_address(server, "address")});
    TRY(server.check_keys());
  }
  if (cell.location_servers.empty()) {
    table.reject_value("location_servers", "expected at least one {name, address} table");
  }
  TRY(table.check_keys());
  return cell;
}

Result<NodeConfig> read_node(const ConfigTable& table) {
  NodeConfig node{.name = table.get_string("name"),
                  .zone = table.get_string("zone", ""),
                  .certificate_file = table.get_path("certificate_file"),
                  .private_key_file = table.get_path("private_key_file"),
                  .token_file = table.get_path("token_file"),
                  .token_keys_file = table.get_path("token_keys_file"),
                  .runtime_directory = table.get_path("runtime_directory"),
                  .address = read_address(table, "address"),
                  .control_address = read_address(table, "control_address"),
                  .supervisor_address = read_address(table, "supervisor_address"),
                  .metrics_address = read_address(table, "metrics_address"),
                  .listen_host = table.get_string("listen_host", "")};
  if (const Result<> valid = check_host(node.listen_host); !valid && !node.listen_host.empty()) {
    table.reject_value("listen_host", valid.error().message);
  }
  TRY(table.check_keys());
  return node;
}

}  // namespace

Result<Config> load_config(const Path& path) {
  TRY_ASSIGN(const ConfigTable root, ConfigTable::load_file(path));
  for (const char* section : {"cell", "node", "servers", "client", "mount", "file_server",
                              "location_server", "supervisor", "nightly", "ldap"}) {
    root.ignore_key(section);
  }
  TRY(root.check_keys());
  const ConfigTable client = root.get_table("client");
  client.ignore_key("token_file");
  TRY(client.check_keys());
  Config config{.root = root};
  TRY_ASSIGN(config.cell, read_cell(root.get_table("cell")));
  std::error_code ignored_error;
  config.cell.config_file = std::filesystem::absolute(path, ignored_error);
  if (root.has_key("node")) {
    TRY_ASSIGN(config.node, read_node(root.get_table("node")));
  }
  for (const ConfigTable& server : root.get_tables("servers")) {
    config.servers.push_back({server.get_string("name"), read_address(server, "address"),
                              read_address(server, "control_address"),
                              read_address(server, "supervisor_address")});
    TRY(server.check_keys());
  }
  return config;
}

Result<Config> load_server_config(const Path& path) {
  TRY_ASSIGN(Config config, load_config(path));
  if (!config.root.has_key("node")) config.root.reject_value("node", "a server needs this section");
  TRY(config.root.check_keys());
  return config;
}

Result<HostAndPort> parse_address(std::string_view address) {
  const size_t colon = address.rfind(':');
  if (colon != std::string_view::npos && colon > 0) {
    std::string_view host = address.substr(0, colon);
    if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
    uint16_t port = 0;
    const auto [end, error] = std::from_chars(address.begin() + colon + 1, address.end(), port);
    if (error == std::errc() && end == address.end()) {
      TRY(check_host(std::string(host)));
      return HostAndPort{std::string(host), port};
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "invalid address '{}': expected HOST:PORT",
                    address);
}

std::string format_address(const std::string& host, uint16_t port) {
  return fmt::format("{}:{}", host.contains(':') ? "[" + host + "]" : host, port);
}

std::string get_listen_address(const NodeConfig& node, const std::string& address) {
  if (node.listen_host.empty()) return address;
  return format_address(node.listen_host, parse_address(address).value().port);
}

}  // namespace cellfs
