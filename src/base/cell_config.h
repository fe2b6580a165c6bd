// The sections of the configuration file that several programs read. Each program reads its own
// section ([client], [file_server], [location_server], [supervisor], [nightly]) from `root`.
#pragma once

#include <string>
#include <vector>

#include "base/config.h"

namespace cellfs {

// A server to connect to. Its certificate must carry `name`.
struct Endpoint {
  std::string name;
  std::string address;  // HOST:PORT

  bool operator==(const Endpoint&) const = default;
};

// [cell]
struct CellConfig {
  std::string name;
  Path certificate_authority_file;
  std::vector<Endpoint> location_servers;
  Path config_file;  // That it was read from.
};

// [node], on server machines.
struct NodeConfig {
  std::string name;
  std::string zone;
  Path certificate_file;
  Path private_key_file;
  Path token_file;         // What this node presents to other servers.
  Path token_keys_file;    // Public keys that verify tokens.
  Path runtime_directory;  // Survives a process restart. Outside every data directory.
  // HOST:PORT, as peers reach them.
  std::string address;
  std::string control_address;
  std::string supervisor_address;
  std::string metrics_address;
  std::string listen_host;  // Replaces HOST when binding, if it is not empty.
};

// [[servers]], in an operator's file. It lets commands reach servers without the location database.
struct ServerAddresses {
  std::string name;
  std::string address;
  std::string control_address;
  std::string supervisor_address;
};

struct Config {
  ConfigTable root;
  CellConfig cell;
  NodeConfig node;  // Empty in a client's file.
  std::vector<ServerAddresses> servers;
};

Result<Config> load_config(const Path& path);
// Also requires the [node] section.
Result<Config> load_server_config(const Path& path);

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

// Splits "HOST:PORT" or "[IPV6]:PORT".
Result<HostAndPort> parse_address(std::string_view address);
std::string format_address(const std::string& host, uint16_t port);
// What `node` binds for `address`, which is one of its own.
std::string get_listen_address(const NodeConfig& node, const std::string& address);

}  // namespace cellfs
