// `cellfs cluster`: a whole cell on this machine.
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/output.h"
#include "supervisor/local_cell.h"

namespace cellfs::cli {
namespace {

using supervisor::LocalCell;

class ClusterCommand : public Command {
 public:
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("DIR", directory_, "The cell's directory");
  }

 protected:
  Path directory_;
};

class StartCluster : public ClusterCommand {
  void add_arguments(Arguments& arguments) override {
    ClusterCommand::add_arguments(arguments);
    arguments.add_optional("--file-servers", cell_options_.file_server_count,
                           "For a new cell (default 4)");
    arguments.add_optional("--location-servers", cell_options_.location_server_count,
                           "For a new cell (default 5)");
  }

  Result<> execute(const GlobalOptions& options) override {
    Result<LocalCell> cell = LocalCell::open(directory_);
    if (!cell && cell.error().code == ErrorCode::kNotFound) {
      cell = LocalCell::create(directory_, cell_options_);
    }
    TRY(cell);
    if (const Result<> started = cell->start_all(options.timeout.value_or(120s)); !started) {
      return make_error(ErrorCode::kOutcomeUnknown,
                        "{}; `cellfs cluster down` stops the nodes that have started",
                        started.error().message);
    }
    const std::string config_path = cell->get_admin_config_path();
    if (options.prints_json) {
      print_json({{"config", config_path}});
    } else {
      fmt::print("The cell is ready. To use it:\n  export CELLFS_CONFIG='{}'\n", config_path);
    }
    return {};
  }

  supervisor::LocalCellOptions cell_options_;
};

class StopCluster : public ClusterCommand {
  Result<> execute(const GlobalOptions& /*options*/) override {
    TRY_ASSIGN(const LocalCell cell, LocalCell::open(directory_));
    return cell.stop_all();
  }
};

class ShowCluster : public ClusterCommand {
  Result<> execute(const GlobalOptions& options) override {
    TRY_ASSIGN(const LocalCell cell, LocalCell::open(directory_));
    Json nodes = Json::array();
    for (const auto& node : cell.get_status(options.timeout.value_or(1s))) {
      nodes.push_back({{"name", node.name},
                       {"pid", node.pid ? Json(*node.pid) : Json()},
                       {"is_ready", node.is_ready},
                       {"is_sync_site", node.is_sync_site},
                       {"data_directory", node.data_directory.string()}});
    }
    print_result(options.prints_json ? Json{{"nodes", nodes}} : nodes, options.prints_json);
    return {};
  }
};

template <bool kStarts>
class ControlNode : public ClusterCommand {
  void add_arguments(Arguments& arguments) override {
    ClusterCommand::add_arguments(arguments);
    arguments.add_required("NODE", node_, "file-N or location-N");
  }

  Result<> execute(const GlobalOptions& options) override {
    TRY_ASSIGN(const LocalCell cell, LocalCell::open(directory_));
    return kStarts ? cell.start_node(node_, options.timeout.value_or(120s)) : cell.kill_node(node_);
  }

  std::string node_;
};

const Registration<StartCluster> kUp("cluster up", "Create or restart a cell on this machine",
                                     "cellfs cluster up /tmp/cell --file-servers 2");
const Registration<StopCluster> kDown("cluster down", "Stop a local cell and keep its data",
                                      "cellfs cluster down /tmp/cell");
const Registration<ShowCluster> kStatus("cluster status", "List a local cell's processes",
                                        "cellfs cluster status /tmp/cell --json");
const Registration<ControlNode<false>> kKill("cluster kill", "Kill a node's server; it stays down",
                                             "cellfs cluster kill /tmp/cell file-0");
const Registration<ControlNode<true>> kStart("cluster start", "Start a node that is down",
                                             "cellfs cluster start /tmp/cell file-0");

}  // namespace
}  // namespace cellfs::cli
