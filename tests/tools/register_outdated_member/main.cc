// cellfs-register-outdated-member NODE_CONFIG
//
// Registers a stopped location member without a rule version, as the program of 0.3.0 does.
#include "base/daemon.h"
#include "location_client/location_client.h"

namespace cellfs {
namespace {

Result<> register_member(const Path& config_path) {
  TRY_ASSIGN(const Config config, load_server_config(config_path));
  TRY_ASSIGN(const auto credentials, rpc::load_credentials(config.cell, config.node.token_file));
  EventLoop loop;
  client::LocationClient location(loop, credentials, config.cell.location_servers);
  pb::RegisterServer::Request request;
  pb::ServerEntry& entry = *request.mutable_server();
  entry.set_name(config.node.name);
  entry.set_kind(pb::SERVER_KIND_LOCATION);
  entry.set_address(config.node.address);
  entry.set_control_address(config.node.control_address);
  entry.set_supervisor_address(config.node.supervisor_address);
  TRY(run_to_completion(loop, location.write<pb::RegisterServer>(request, Clock::now() + 60s)));
  return {};
}

}  // namespace
}  // namespace cellfs

int main(int argc, char** argv) {
  return argc == 2 ? cellfs::report_exit(cellfs::register_member(argv[1])) : 2;
}
