// A whole cell on this machine: real supervisors, servers, sockets and disks, on loopback ports.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "auth/token.h"
#include "base/cell_config.h"
#include "proto/supervisor.pb.h"

namespace cellfs::supervisor {

struct LocalNodeOptions {
  std::string host;                   // An address whose ports are all free. Empty: loopback.
  std::vector<std::string> launcher;  // A command prefix that executes the supervisor.
  std::string server_settings;        // TOML lines for the section of its server.
};

struct LocalCellOptions {
  size_t file_server_count = 4;
  size_t location_server_count = 5;
  // TOML lines for the [file_server] section of every file server.
  std::string file_server_settings;
  // The CPUs that a node's server runs on, by node name. Other nodes inherit the caller's.
  std::map<std::string, std::vector<int>> cpus_by_node;
  std::map<std::string, LocalNodeOptions> options_by_node;
  // Every server is killed when the creating process exits.
  bool stops_with_creator = false;
};

struct LocalNodeStatus {
  std::string name;
  std::optional<pid_t> pid;  // The server's.
  Path data_directory;
  bool is_ready = false;
  bool is_sync_site = false;
};

// A handle: all state is in the cell's directory, and the processes outlive the handle. Every
// method blocks and is thread-safe. Nodes are named file-0... and location-0...
class LocalCell {
 public:
  // Writes keys and configuration into `directory`, which must be empty or missing, and initializes
  // the location database. Starts nothing.
  static Result<LocalCell> create(const Path& directory, const LocalCellOptions& options);
  // kNotFound if `directory` holds no cell.
  static Result<LocalCell> open(const Path& directory);

  // Starts the nodes that are down, and returns when all are ready and a new cell's root exists.
  [[nodiscard]] Result<> start_all(Duration timeout) const;
  // Stops every server and supervisor, paused ones too.
  [[nodiscard]] Result<> stop_all() const;

  // Returns when the server answers on its control channel. Does nothing to a running node.
  [[nodiscard]] Result<> start_node(const std::string& name, Duration timeout = 60s) const;
  // SIGKILL. Returns when the server has exited, and the node stays down.
  [[nodiscard]] Result<> kill_node(const std::string& name) const;
  // The same, as a planned stop.
  [[nodiscard]] Result<> stop_node(const std::string& name) const;
  // Kills the node and empties its data directory.
  [[nodiscard]] Result<> wipe_node(const std::string& name) const;
  // Signals the server, for SIGSTOP and SIGCONT.
  [[nodiscard]] Result<> signal_node(const std::string& name, int signal_number) const;

  std::optional<pid_t> get_server_pid(const std::string& name) const;
  // Asks all servers in parallel. One that does not answer within `timeout` is not ready.
  std::vector<LocalNodeStatus> get_status(Duration timeout = 1s) const;

  const std::vector<NodeConfig>& get_nodes() const { return nodes_; }
  // A client configuration whose [client] token_file is get_admin_token_path().
  Path get_admin_config_path() const;
  Path get_admin_token_path() const;
  Result<auth::TokenSigner> load_token_signer() const;

 private:
  LocalCell(Path directory, CellConfig cell, std::vector<NodeConfig> nodes)
      : directory_(std::move(directory)), cell_(std::move(cell)), nodes_(std::move(nodes)) {}

  Result<const NodeConfig*> find_node(const std::string& name) const;
  Result<> start_supervisor(const NodeConfig& node) const;
  Result<> control_server(const NodeConfig& node, pb::ServerAction action, Duration timeout,
                          bool is_forced = true) const;

  Path directory_;
  CellConfig cell_;
  std::vector<NodeConfig> nodes_;
  bool is_new_ = false;
  bool stops_with_creator_ = false;
  std::map<std::string, LocalNodeOptions> options_by_node_;
};

}  // namespace cellfs::supervisor
