// cellfs-fileserver: serves the volumes on one machine's disks.
#include <CLI/CLI.hpp>

#include "base/daemon.h"
#include "fileserver/file_server.h"

namespace cellfs::fileserver {
namespace {

Result<> run_server(const Path& config_path) {
  TRY_ASSIGN(const Config config, load_server_config(config_path));
  return run_file_server(config);
}

}  // namespace
}  // namespace cellfs::fileserver

int main(int argc, char** argv) {
  CLI::App parser("A cell's file server", "cellfs-fileserver");
  std::string config_path;
  parser.set_version_flag("--version", CELLFS_VERSION);
  parser.add_option("--config", config_path, "The node's configuration file")->required();
  CLI11_PARSE(parser, argc, argv);
  cellfs::prepare_daemon();
  std::_Exit(cellfs::report_exit(cellfs::fileserver::run_server(config_path)));
}
