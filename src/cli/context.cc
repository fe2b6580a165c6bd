#include "cli/context.h"

#include <cstdlib>

#include "base/random.h"

namespace cellfs::cli {
namespace {

Path get_default_token_path(const Config& config) {
  return get_user_directory("XDG_STATE_HOME", ".local/state") / (config.cell.name + ".token");
}

}  // namespace

Path get_user_directory(const char* xdg_variable, const Path& default_below_home) {
  const char* xdg_directory = std::getenv(xdg_variable);
  if (xdg_directory && Path(xdg_directory).is_absolute()) return Path(xdg_directory) / "cellfs";
  const char* home = std::getenv("HOME");
  return Path("/") / (home ? home : "") / default_below_home / "cellfs";
}

Path get_token_path(const GlobalOptions& options, const Config& config) {
  const Path configured_path =
      config.root.get_table("client").get_path("token_file", get_default_token_path(config));
  return options.token_file.empty() ? configured_path : options.token_file;
}

Result<rpc::Credentials> load_credentials(const GlobalOptions& options, const Config& config) {
  Path token_path = get_token_path(options, config);
  TRY(config.root.check_keys());
  if (token_path == get_default_token_path(config) && !std::filesystem::exists(token_path)) {
    token_path.clear();
  }
  return rpc::load_credentials(config.cell, token_path);
}

std::unique_ptr<rpc::Channel> Context::open_channel(Endpoint endpoint) const {
  return std::make_unique<rpc::Channel>(loop, credentials, std::move(endpoint),
                                        SessionId{generate_random_id()});
}

Task<Result<pb::ServerEntry>> Context::find_server(std::string name) const {
  for (const ServerAddresses& server : config.servers) {
    if (server.name != name) continue;
    pb::ServerEntry entry;
    entry.set_name(name);
    entry.set_address(server.address);
    entry.set_control_address(server.control_address);
    entry.set_supervisor_address(server.supervisor_address);
    co_return entry;
  }
  CO_TRY_ASSIGN(const auto reply,
                co_await location.list_servers(client::Consistency::kAnyMember, get_deadline()));
  for (const pb::ServerEntry& entry : reply.servers()) {
    if (entry.name() == name) co_return entry;
  }
  co_return make_error(ErrorCode::kNotFound, "cell {} has no server '{}'", config.cell.name, name);
}

Result<> CellCommand::execute(const GlobalOptions& options) {
  const Result<Config> config = load_config(options.config_file);
  if (!config && config.error().code == ErrorCode::kNotFound) {
    return add_context(config.error(), "name a configuration with --config or CELLFS_CONFIG");
  }
  TRY(config);
  TRY_ASSIGN(const rpc::Credentials credentials, presents_token()
                                                     ? load_credentials(options, *config)
                                                     : rpc::load_credentials(config->cell, {}));
  EventLoop loop;
  client::LocationClient location(loop, credentials, config->cell.location_servers);
  Context context{options, *config, credentials, loop, location};
  return run_to_completion(loop, run(context));
}

}  // namespace cellfs::cli
