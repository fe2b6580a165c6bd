// cellfs-locationd: one member of the location database.
#include <CLI/CLI.hpp>

#include "auth/certificate.h"
#include "base/log_output.h"
#include "base/version.h"
#include "location/credential_service.h"
#include "location/divergence.h"
#include "location/fatal_error.h"
#include "location/load/replica_controller.h"
#include "location/member_service.h"
#include "location/planner/planner_service.h"
#include "location/root_volume.h"
#include "rpc/server/audit_file.h"
#include "rpc/server/control_server.h"

namespace cellfs::location {
namespace {

Result<> initialize_database(const Config& config, DataDirectory& directory) {
  pb::RaftConfiguration members;
  for (const auto& [name, address] : config.cell.location_servers) {
    if (raft::find_member(members, name)) {
      return make_error(ErrorCode::kInvalidArgument, "location_servers names {} twice", name);
    }
    pb::RaftMember& member = *members.add_members();
    member.set_name(name);
    member.set_address(address);
    member.set_is_voter(true);
  }
  if (!raft::find_member(members, config.node.name)) {
    return make_error(ErrorCode::kInvalidArgument, "location_servers does not name this node, {}",
                      config.node.name);
  }
  return directory.initialize(members);
}

// Returns only with an error that precedes the start of any thread.
Result<> serve(const Config& config, const LocationServerConfig& settings,
               DataDirectory& directory) {
  TRY_ASSIGN(const auto credentials, rpc::load_credentials(config.cell, config.node.token_file));
  TRY_ASSIGN(rpc::ServerOptions options, rpc::load_server_options(config, config.node.address));
  TRY_ASSIGN(const auto authenticator, auth::load_directory_authenticator(config));
  TRY_ASSIGN(const auto identity, authenticator->authenticate(credentials.token));
  TRY_ASSIGN(const auto claims, authenticator->get_verifier()->verify_token(credentials.token));
  options.authenticator = authenticator;
  options.thread_count = settings.thread_count;
  TRY(rpc::open_audit_file(config));
  TRY_ASSIGN(const std::string signing_key, read_file(settings.signing_key_file));
  // These two keys are rotated separately. Only enrolment requires the second.
  std::vector<std::string> record_secrets = {signing_key};
  if (const auto key = read_file(auth::get_authority_key_path(settings.signing_key_file));
      key && !key->empty()) {
    record_secrets.push_back(*key);
  }
  TRY_ASSIGN(StoredState state, directory.load());
  // A new cell's log has nothing that a rollback could have lost.
  const bool is_new =
      state.disk_state == raft::DiskState::kUnproven && state.log.hard_state().commit_index() <= 1;

  ServerActivity activity;
  Consensus consensus(config, credentials, directory, activity, std::move(state.log),
                      state.database.applied, state.disk_state);
  StateMachine state_machine(consensus, directory, credentials, *authenticator,
                             std::move(state.database), state.snapshot_bytes);
  DatabaseService database_service(consensus, state_machine, activity,
                                   auth::RecordAuthenticator(record_secrets),
                                   is_new ? raft::DiskState::kCurrent : state.disk_state);
  CredentialService credential_service(config.cell, settings, *authenticator, state_machine,
                                       database_service);
  MemberService member_service(config.node.name, credentials, consensus, state_machine,
                               database_service, directory);
  PlannerService planner_service(consensus, state_machine, database_service, activity, *identity);
  rpc::Server server(std::move(options));
  database_service.add_handlers(server);
  member_service.add_handlers(server);
  planner_service.add_handlers(server);
  exit_on_error(credential_service.add_handlers(server));

  state_machine.start();
  state_machine.get_loop().post([&] {
    spawn_task(database_service.run_periodic_work(config.node, *identity, claims));
    spawn_task(create_root_volume(consensus, state_machine, database_service, settings.root_server,
                                  settings.protects_new_cell));
    spawn_task(planner_service.run_rounds());
    spawn_task(repair_divergence(state_machine, directory, config.node.name, credentials,
                                 auth::RecordAuthenticator(record_secrets)));
    spawn_task(control_temporary_replicas(
        consensus, state_machine, database_service, *identity,
        {settings.max_temporary_replica_count, settings.temporary_replica_idle_timeout}));
  });
  exit_on_error(server.start());
  const auto control_server =
      rpc::start_control_server(config, server, [&](pb::ServerStatus& status) {
        member_service.collect_status(status);
        planner_service.collect_status(status);
      });
  if (!control_server) exit_process(std::unexpected(control_server.error()));
  wait_for_stop_signal();
  exit_process({});
}

Result<> run(const Path& config_path, bool initializes) {
  TRY_ASSIGN(const Config config, load_server_config(config_path));
  TRY_ASSIGN(const auto settings, read_location_server_config(config.root));
  DataDirectory directory(settings.data_directory, config.node.runtime_directory);
  return initializes ? initialize_database(config, directory) : serve(config, settings, directory);
}

}  // namespace
}  // namespace cellfs::location

int main(int argc, char** argv) {
  CLI::App parser("One member of a cell's location database", "cellfs-locationd");
  std::string config_path;
  bool initializes = false;
  parser.set_version_flag("--version", cellfs::get_version());
  parser.add_option("--config", config_path, "The node's configuration file")->required();
  parser.add_flag("--initialize", initializes, "Create a new cell's database and exit");
  CLI11_PARSE(parser, argc, argv);
  cellfs::prepare_daemon();
  cellfs::start_log_process();
  cellfs::rpc::start_audit_process();
  cellfs::start_log_thread();
  return cellfs::report_exit(cellfs::location::run(config_path, initializes));
}
