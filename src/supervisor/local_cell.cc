#include "supervisor/local_cell.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <sys/socket.h>

#include <csignal>
#include <ranges>

#include "base/random.h"
#include "supervisor/cell_files.h"
#include "supervisor/node_caller.h"
#include "supervisor/supervised_server.h"
#include "supervisor/supervisor.h"

namespace cellfs::supervisor {
namespace {

namespace fs = std::filesystem;

// Below the ephemeral range, so that no connection takes the port of a node that is down.
constexpr uint16_t kFirstPort = 17000;
constexpr uint16_t kLastPort = 32000;

// Each cell has its own loopback address, so cells never compete for ports, even while stopped.
std::string choose_loopback_host() {
  const uint64_t random = generate_random_id();
  return fmt::format("127.{}.{}.{}", 1 + random % 254, (random >> 16) % 256,
                     1 + (random >> 32) % 254);
}

// Returns the first of kPortsPerNode consecutive free ports, from `first_port` on.
Result<uint16_t> find_free_ports(const std::string& host, uint16_t first_port) {
  for (uint16_t port = first_port; port < kLastPort; ++port) {
    const FileDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const sockaddr_in address{
        .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {inet_addr(host.c_str())}};
    if (bind(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
      first_port = port + 1;
    } else if (port + 1 - first_port == kPortsPerNode) {
      return first_port;
    }
  }
  return make_system_error(errno, "no free port on " + host);
}

Result<Inventory> make_inventory(const LocalCellOptions& options) {
  Inventory inventory{.cell_name = "local"};
  const std::string host = choose_loopback_host();
  uint16_t next_port = kFirstPort;
  const auto add_nodes = [&](const std::string& kind, size_t count,
                             const std::string& settings) -> Result<> {
    for (size_t index = 0; index < count; ++index) {
      InventoryNode node{
          .name = fmt::format("{}-{}", kind, index),
          .host = host,
          .runtime_directory = "run",
          .sections = {{kind + "_server", settings}, {"supervisor", "log_directory = \"log\"\n"}}};
      if (const auto cpus = options.cpus_by_node.find(node.name);
          cpus != options.cpus_by_node.end()) {
        node.sections["supervisor"] +=
            fmt::format("server_cpus = [{}]", fmt::join(cpus->second, ", "));
      }
      if (const auto entry = options.options_by_node.find(node.name);
          entry != options.options_by_node.end()) {
        if (!entry->second.host.empty()) node.host = entry->second.host;
        node.sections[kind + "_server"] += "\n" + entry->second.server_settings;
      }
      TRY_ASSIGN(node.port, find_free_ports(host, next_port));
      next_port = node.port + kPortsPerNode;
      inventory.nodes.push_back(std::move(node));
    }
    return {};
  };
  TRY(add_nodes("file", options.file_server_count,
                "data_directories = [\"data\"]\nallow_damage_injection = true\n" +
                    options.file_server_settings));
  TRY(add_nodes("location", options.location_server_count, "data_directory = \"data\""));
  return inventory;
}

std::optional<pid_t> read_pid(const Path& path) {
  const pid_t pid = std::strtol(read_file(path).value_or("").c_str(), nullptr, 10);
  return pid > 0 ? std::optional(pid) : std::nullopt;
}

// The lock tells a running supervisor from a stale file, whose process ID may have been reused.
std::optional<pid_t> get_supervisor_pid(const NodeConfig& node) {
  const Result<File> file = File::open(node.runtime_directory / kSupervisorPidFile, O_RDONLY);
  return file && file->is_locked() ? read_pid(file->get_path()) : std::nullopt;
}

// A local cell has no mount points, so an empty directory is a new disk.
Result<> format_empty_disks(const NodeConfig& node) {
  TRY_ASSIGN(const Config config, load_config(get_node_directory(node) / "node.toml"));
  return initialize_partitions(config);
}

Task<> update_status(NodeCaller& caller, const NodeConfig& node, LocalNodeStatus& status) {
  const pb::ServerStatus reply = co_await caller.get_server_status(node);
  status.is_ready = reply.is_ready();
  status.is_sync_site = reply.is_sync_site();
}

}  // namespace

Result<LocalCell> LocalCell::create(const Path& directory, const LocalCellOptions& options) {
  if (options.file_server_count < 1 || options.file_server_count > 250 ||
      options.location_server_count < 1 || options.location_server_count > 9) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a local cell has 1 to 250 file servers and 1 to 9 location servers");
  }
  if (fs::exists(directory) && !fs::is_empty(directory)) {
    return make_error(ErrorCode::kNotEmpty,
                      "cannot create a cell in {}: the directory is not empty", directory.string());
  }
  TRY_ASSIGN(const Inventory inventory, make_inventory(options));
  TRY(write_cell_files(inventory, directory));
  TRY_ASSIGN(LocalCell cell, open(directory));
  cell.is_new_ = true;
  cell.options_by_node_ = options.options_by_node;
  cell.stops_with_creator_ = options.stops_with_creator;
  for (const NodeConfig& node : cell.nodes_) {
    TRY(make_directories(get_node_directory(node) / "data"));
    TRY_ASSIGN(const Config config, load_config(get_node_directory(node) / "node.toml"));
    TRY(initialize_node(config));
  }
  return cell;
}

Result<LocalCell> LocalCell::open(const Path& directory) {
  if (!fs::exists(directory / "admin.toml")) {
    return make_error(ErrorCode::kNotFound, "{} holds no cell", directory.string());
  }
  TRY_ASSIGN(Config admin_config, load_config(directory / "admin.toml"));
  std::vector<NodeConfig> nodes;
  for (const ServerAddresses& server : admin_config.servers) {
    TRY_ASSIGN(Config config, load_server_config(directory / "nodes" / server.name / "node.toml"));
    nodes.push_back(std::move(config.node));
  }
  return LocalCell(fs::absolute(directory), std::move(admin_config.cell), std::move(nodes));
}

Result<> LocalCell::start_all(Duration timeout) const {
  TRY_ASSIGN(auto credentials, rpc::load_credentials(cell_, get_admin_token_path()));
  NodeCaller caller(std::move(credentials), timeout);
  // Location servers come last in nodes_. They start first, so that file servers find them.
  for (const NodeConfig& node : nodes_ | std::views::reverse) {
    if (!is_new_) TRY(format_empty_disks(node));
    if (!get_supervisor_pid(node)) TRY(start_supervisor(node));
  }
  for (const NodeConfig& node : nodes_) {
    TRY(caller.run_task(caller.control_server(node, pb::SERVER_ACTION_START)));
  }
  for (const NodeConfig& node : nodes_) TRY(caller.run_task(caller.wait_until_ready(node)));
  if (!is_new_) return {};
  return caller.run_task(caller.wait_for_new_cell(cell_, nodes_.size()));
}

Result<> LocalCell::stop_all() const {
  std::vector<Process> supervisors;
  for (const NodeConfig& node : nodes_) {
    const std::optional<pid_t> pid = get_supervisor_pid(node);
    if (!pid) continue;
    if (Result<Process> process = Process::open(*pid)) supervisors.push_back(*std::move(process));
  }
  for (const Process& process : supervisors) terminate_process(process);
  for (Process& process : supervisors) {
    if (process.wait_for_exit(60s)) continue;
    return make_error(ErrorCode::kOutcomeUnknown, "supervisor {} did not stop", process.get_pid());
  }
  return {};
}

Result<> LocalCell::start_node(const std::string& name, Duration timeout) const {
  TRY_ASSIGN(const NodeConfig* node, find_node(name));
  TRY(format_empty_disks(*node));
  if (!get_supervisor_pid(*node)) TRY(start_supervisor(*node));
  return control_server(*node, pb::SERVER_ACTION_START, timeout);
}

Result<> LocalCell::kill_node(const std::string& name) const {
  TRY_ASSIGN(const NodeConfig* node, find_node(name));
  if (!get_supervisor_pid(*node)) return {};
  return control_server(*node, pb::SERVER_ACTION_STOP, 60s);
}

Result<> LocalCell::stop_node(const std::string& name) const {
  TRY_ASSIGN(const NodeConfig* node, find_node(name));
  return control_server(*node, pb::SERVER_ACTION_STOP, 60s, /*is_forced=*/false);
}

Result<> LocalCell::wipe_node(const std::string& name) const {
  TRY(kill_node(name));
  const Path data_directory = get_node_directory(**find_node(name)) / "data";
  std::error_code error;
  fs::remove_all(data_directory, error);
  if (error) return make_system_error(error.value(), "cannot empty " + data_directory.string());
  return make_directories(data_directory);
}

Result<> LocalCell::signal_node(const std::string& name, int signal_number) const {
  const std::optional<pid_t> pid = get_server_pid(name);
  if (!pid) return make_error(ErrorCode::kNotFound, "node {} is not running", name);
  if (::kill(*pid, signal_number) != 0) return make_system_error(errno, "cannot signal " + name);
  return {};
}

std::optional<pid_t> LocalCell::get_server_pid(const std::string& name) const {
  const auto node = find_node(name);
  if (!node || !get_supervisor_pid(**node)) return std::nullopt;
  return read_pid((*node)->runtime_directory / kServerPidFile);
}

std::vector<LocalNodeStatus> LocalCell::get_status(Duration timeout) const {
  std::vector<LocalNodeStatus> statuses;
  statuses.reserve(nodes_.size());
  for (const NodeConfig& node : nodes_) {
    statuses.push_back({node.name, get_server_pid(node.name), get_node_directory(node) / "data"});
  }
  if (auto credentials = rpc::load_credentials(cell_, get_admin_token_path())) {
    NodeCaller caller(*std::move(credentials), timeout);
    caller.run_task(run_concurrently(nodes_.size(), nodes_.size(), [&](size_t index) {
      return update_status(caller, nodes_[index], statuses[index]);
    }));
  }
  return statuses;
}

Path LocalCell::get_admin_config_path() const { return directory_ / "admin.toml"; }

Path LocalCell::get_admin_token_path() const { return directory_ / "admin.token"; }

Result<auth::TokenSigner> LocalCell::load_token_signer() const {
  return supervisor::load_token_signer(directory_, cell_.name);
}

Result<const NodeConfig*> LocalCell::find_node(const std::string& name) const {
  const auto node = std::ranges::find(nodes_, name, &NodeConfig::name);
  if (node != nodes_.end()) return &*node;
  return make_error(ErrorCode::kNotFound, "the cell in {} has no node '{}'", directory_.string(),
                    name);
}

Result<> LocalCell::start_supervisor(const NodeConfig& node) const {
  const Path directory = get_node_directory(node);
  const Path log_path = directory / "log" / "supervisor.log";
  TRY(make_directories(log_path.parent_path()));
  std::vector<std::string> arguments;
  if (options_by_node_.contains(node.name)) arguments = options_by_node_.at(node.name).launcher;
  arguments.insert(arguments.end(),
                   {get_program_path("cellfs-supervisor"), "--config", directory / "node.toml",
                    "--owner-pid", std::to_string(stops_with_creator_ ? getpid() : 0)});
  TRY(Process::start({.arguments = std::move(arguments),
                      .output_file = log_path,
                      .error_file = log_path,
                      .starts_session = true}));
  return {};
}

Result<> LocalCell::control_server(const NodeConfig& node, pb::ServerAction action,
                                   Duration timeout, bool is_forced) const {
  TRY_ASSIGN(auto credentials, rpc::load_credentials(cell_, get_admin_token_path()));
  NodeCaller caller(std::move(credentials), timeout);
  return caller.run_task(caller.control_server(node, action, is_forced));
}

}  // namespace cellfs::supervisor
