// What a command needs to call a cell.
#pragma once

#include "cli/command.h"
#include "location_client/location_client.h"

namespace cellfs::cli {

// cellfs's subdirectory of an XDG base directory. As that specification says, an empty or relative
// value of `xdg_variable` is ignored.
Path get_user_directory(const char* xdg_variable, const Path& default_below_home);

// The token file that a command uses: --token-file, else [client] token_file, else the user's own
// ($XDG_STATE_HOME/cellfs/CELL.token). Only the last may be missing, which means anonymous access.
Path get_token_path(const GlobalOptions& options, const Config& config);
Result<rpc::Credentials> load_credentials(const GlobalOptions& options, const Config& config);

// Used only on `loop`, which runs on the main thread.
struct Context {
  // The end of --timeout, or of `default_timeout`, counted from the start of the command.
  TimePoint get_deadline(Duration default_timeout = 30s) const {
    return start_time + options.timeout.value_or(default_timeout);
  }

  // A new connection with a session of its own.
  std::unique_ptr<rpc::Channel> open_channel(Endpoint endpoint) const;

  // From [[servers]] in the configuration, so that it works with no location server, or else from
  // any location member.
  Task<Result<pb::ServerEntry>> find_server(std::string name) const;

  const GlobalOptions& options;
  const Config& config;
  const rpc::Credentials& credentials;
  EventLoop& loop;
  client::LocationClient& location;
  TimePoint start_time = Clock::now();
};

// The default timeout of commands whose duration follows the amount of data.
inline constexpr Duration kUnlimitedTimeout = std::chrono::years(1);

class CellCommand : public Command {
 public:
  Result<> execute(const GlobalOptions& options) final;
  virtual Task<Result<>> run(Context& context) = 0;
  // False for a command that obtains a token.
  virtual bool presents_token() const { return true; }
};

}  // namespace cellfs::cli
