// From an inventory to running nodes: `cellfs cell init`, `node install` and `config check`.
#include <grp.h>
#include <pwd.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "base/nightly_config.h"
#include "base/server_config.h"
#include "cli/command.h"
#include "cli/output.h"
#include "cli/zone_warning.h"
#include "mount/options.h"
#include "supervisor/cell_files.h"
#include "supervisor/supervisor.h"

namespace cellfs::cli {
namespace {

namespace fs = std::filesystem;

// These agree with the server package.
constexpr char kServiceAccount[] = "cellfs";
constexpr char kNodesDirectory[] = "/etc/cellfs/nodes";

class InitializeCell : public Command {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("INVENTORY", inventory_file_, "The cell's name and nodes, in TOML");
    arguments.add_required("--output", output_directory_, "Directory for the keys and files");
  }

  Result<> execute(const GlobalOptions& options) override {
    TRY_ASSIGN(const auto inventory, supervisor::load_inventory(inventory_file_));
    TRY(supervisor::write_cell_files(inventory, output_directory_));
    Json nodes = Json::array();
    CellZones zones;
    for (const auto& node : inventory.nodes) {
      if (node.sections.contains("location_server")) zones.member_zones.push_back(node.zone);
      if (node.sections.contains("file_server")) zones.file_server_zones.insert(node.zone);
      nodes.push_back({{"node", node.name},
                       {"host", node.host},
                       {"directory", (output_directory_ / "nodes" / node.name).string()}});
    }
    print_result(nodes, options.prints_json);
    for (const std::string& warning : list_zone_warnings(zones))
      fmt::print(stderr, "warning: {}\n", escape_text(warning));
    if (options.prints_json) return {};
    fmt::print(
        "\nCopy each directory to its host, and run there as root:\n"
        "  cellfs node install DIRECTORY    # with --new-cell before the cell's first start\n"
        "Keep a copy of {} offline: a restore of the whole cell needs it.\n",
        (output_directory_ / "secrets").string());
    return {};
  }

  Path inventory_file_;
  Path output_directory_;
};

Result<std::vector<Path>> list_written_directories(const Config& config) {
  TRY(check_node_sections(config.root));
  std::vector<Path> directories;
  if (config.root.has_key("file_server")) {
    directories = read_file_server_config(config.root)->data_directories;
  }
  if (config.root.has_key("location_server")) {
    directories.push_back(read_location_server_config(config.root)->data_directory);
  }
  if (config.root.has_key("nightly"))
    directories.push_back(read_nightly_config(config.root)->repository);
  directories.push_back(read_supervisor_config(config.root)->log_directory);
  directories.push_back(config.node.runtime_directory);
  return directories;
}

// Refuses to take over a directory that holds someone else's files.
Result<> assign_directory(const Path& directory, const passwd& account) {
  TRY(make_directories(directory, 0755));
  struct stat attributes{};
  if (stat(directory.c_str(), &attributes) == 0 && attributes.st_uid == account.pw_uid) return {};
  for (const auto& entry : fs::directory_iterator(directory)) {
    if (entry.path().filename() == "lost+found") continue;
    return make_error(ErrorCode::kNotEmpty, "{} is neither empty nor owned by the user {}",
                      directory.string(), kServiceAccount);
  }
  fs::permissions(directory, fs::perms::owner_all);
  if (chown(directory.c_str(), account.pw_uid, account.pw_gid) == 0) return {};
  return make_system_error(errno, "cannot change the owner of " + directory.string());
}

Result<> switch_to_account(const passwd& account) {
  if (initgroups(account.pw_name, account.pw_gid) == 0 && setgid(account.pw_gid) == 0 &&
      setuid(account.pw_uid) == 0) {
    return {};
  }
  return make_system_error(errno, fmt::format("cannot become the user {}", account.pw_name));
}

class InstallNode : public Command {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("DIR", source_directory_,
                           "One node's directory from `cellfs cell init`");
    arguments.add_flag("--new-cell", is_new_cell_,
                       "Create the location database. Only before the cell's first start");
  }

  Result<> execute(const GlobalOptions& options) override {
    TRY_ASSIGN(const Config source, load_server_config(source_directory_ / "node.toml"));
    const passwd* account = getpwnam(kServiceAccount);
    if (account == nullptr || geteuid() != 0) {
      return make_error(ErrorCode::kAccessDenied,
                        "this needs root, and the user {} that the package cellfs-server creates",
                        kServiceAccount);
    }
    const Path node_directory = Path(kNodesDirectory) / source.node.name;
    TRY(assign_directories(source, node_directory, *account));
    std::map<Path, std::string> files;
    for (const auto& entry : fs::directory_iterator(source_directory_)) {
      if (!entry.is_regular_file()) continue;
      TRY_ASSIGN(files[node_directory / entry.path().filename()], read_file(entry));
    }

    TRY(switch_to_account(*account));
    for (const auto& [path, contents] : files) TRY(write_file_atomically(path, contents));
    TRY_ASSIGN(const Config config, load_server_config(node_directory / "node.toml"));
    TRY(is_new_cell_ ? supervisor::initialize_node(config)
                     : supervisor::initialize_repository(config));
    print_result({{"config", config.root.get_file_path().string()},
                  {"start", "systemctl enable --now cellfs-node@" + config.node.name}},
                 options.prints_json);
    return {};
  }

  static Result<> assign_directories(const Config& source, const Path& node_directory,
                                     const passwd& account) {
    TRY_ASSIGN(const std::vector<Path> directories, list_written_directories(source));
    const Path source_directory = source.root.get_file_path().lexically_normal().remove_filename();
    umask(0022);  // The service account must be able to enter new parent directories.
    for (const Path& directory : directories) {
      if (directory.native().starts_with(source_directory.native())) {
        return make_error(ErrorCode::kInvalidArgument, "the directory {} must be an absolute path",
                          directory.lexically_relative(source_directory).string());
      }
      TRY(assign_directory(directory, account));
    }
    return assign_directory(node_directory, account);
  }

  Path source_directory_;
  bool is_new_cell_ = false;
};

class CheckConfig : public Command {
  Result<> execute(const GlobalOptions& options) override {
    TRY_ASSIGN(const Config config, load_config(options.config_file));
    TRY(mount::read_mount_options(config));
    return config.root.has_key("node") ? check_node_sections(config.root) : Result<>();
  }
};

const Registration<InitializeCell> kInit("cell init",
                                         "Write every machine's configuration and keys",
                                         "cellfs cell init inventory.toml --output cell");
const Registration<InstallNode> kInstall("node install",
                                         "Install a node's files and directories for systemd",
                                         "cellfs node install cell/nodes/fs1");
const Registration<CheckConfig> kCheck(
    "config check", "Check a configuration file",
    "cellfs config check --config /etc/cellfs/nodes/fs1/node.toml");

}  // namespace
}  // namespace cellfs::cli
