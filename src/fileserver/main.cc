// cellfs-fileserver: serves the volumes on one machine's disks.
#include <CLI/CLI.hpp>

#include "base/daemon.h"
#include "base/log_output.h"
#include "base/version.h"
#include "fileserver/file_server.h"
#include "rpc/server/audit_file.h"

#ifdef __LLVM_INSTR_PROFILE_GENERATE
#include <profile/instr_prof_interface.h>
#endif

namespace cellfs::fileserver {
namespace {

Result<> run_server(const Path& config_path, bool initializes) {
  TRY_ASSIGN(const Config config, load_server_config(config_path));
  return initializes ? initialize_file_server(config) : run_file_server(config);
}

}  // namespace
}  // namespace cellfs::fileserver

int main(int argc, char** argv) {
  CLI::App parser("A cell's file server", "cellfs-fileserver");
  std::string config_path;
  parser.set_version_flag("--version", cellfs::get_version());
  parser.add_option("--config", config_path, "The node's configuration file")->required();
  bool initializes = false;
  parser.add_flag("--initialize", initializes, "Format the empty data directories, and exit");
  CLI11_PARSE(parser, argc, argv);
  cellfs::prepare_daemon();
  cellfs::start_log_process();
  cellfs::rpc::start_audit_process();
  cellfs::start_log_thread();
  const int status = cellfs::report_exit(cellfs::fileserver::run_server(config_path, initializes));
#ifdef __LLVM_INSTR_PROFILE_GENERATE
  __llvm_profile_dump();  // _Exit skips the handler that would.
#endif
  std::_Exit(status);
}
