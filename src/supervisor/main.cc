#include <CLI/CLI.hpp>

#include "base/daemon.h"
#include "base/log_output.h"
#include "base/version.h"
#include "supervisor/supervisor.h"

int main(int argc, char** argv) {
  using namespace cellfs;

  CLI::App parser("Starts, watches and restarts a node's server, and runs the nightly job");
  parser.set_version_flag("--version", cellfs::get_version());
  Path config_file;
  bool is_new_cell = false;
  pid_t owner_pid = 0;
  parser.add_option("--config", config_file, "The node's configuration file")->required();
  parser.add_flag("--new-cell", is_new_cell,
                  "First create the location database or the backup repository. Only for the first "
                  "start of a cell");
  parser.add_option("--owner-pid", owner_pid, "Kill the server and exit when this process exits");
  try {
    parser.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return parser.exit(error) == 0 ? 0 : 2;
  }

  prepare_daemon();
  start_log_thread();
  return report_exit([&]() -> Result<> {
    TRY_ASSIGN(const Config config, load_server_config(config_file));
    if (is_new_cell) TRY(supervisor::initialize_node(config));
    return supervisor::run_supervisor(config, owner_pid);
  }());
}
