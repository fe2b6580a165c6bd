// The two commands of an SMB gateway. See docs/operator/samba.md.
#include <sys/stat.h>

#include "auth/token.h"
#include "base/log.h"
#include "cli/context.h"
#include "gateway/user_mount.h"
#include "location_client/token_renewal.h"

namespace cellfs::cli {
namespace {

// Windows gives up a connection after 60 s.
constexpr Duration kConnectTimeout = 10s;
constexpr Duration kRenewalTimeout = 5s;
constexpr Duration kScanInterval = 1s;

// The users' daemons must pass through the directories, whichever mask smbd has.
void reset_umask() { umask(022); }

class ConnectUser : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("USER", user_, "The user whom smbd has authenticated");
    arguments.add_required("PID", session_pid_, "The smbd process of the connection");
  }

  Task<Result<>> run(Context& context) override {
    if (session_pid_ <= 1 || session_pid_ > INT32_MAX)
      co_return make_error(ErrorCode::kInvalidArgument, "PID {} is out of range", session_pid_);
    reset_umask();
    CO_TRY_ASSIGN(auto mount, gateway::UserMount::lock(user_, /*waits=*/true));
    co_return co_await mount.add_session(
        context.location, static_cast<pid_t>(session_pid_), context.options.config_file,
        Clock::now() + context.options.timeout.value_or(kConnectTimeout));
  }

  std::string user_;
  int64_t session_pid_ = 0;
};

class MaintainMounts : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_optional("--idle-timeout", idle_timeout_,
                           "How long a mount outlasts its last connection (default: 5m)");
  }

  Task<Result<>> run(Context& context) override {
    const Path token_path = get_token_path(context.options, context.config);
    if (const auto claims = auth::decode_token(context.credentials.token);
        !claims || !claims->is_gateway()) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "{} is not from `cellfs user token --gateway`", token_path.string());
    }
    reset_umask();
    context.location.follow_config(context.config.cell);
    while (true) {
      if (const auto token = client::read_token_file(token_path))
        context.location.set_token(*token);
      CO_TRY_ASSIGN(const auto users, gateway::UserMount::list_users());
      // In an outage, the renewals of all users together delay the next scan by one timeout.
      const TimePoint deadline = Clock::now() + kRenewalTimeout;
      for (const std::string& user : users) {
        const Result<> result = co_await maintain_mount(context, user, deadline);
        if (!result && result.error().code != ErrorCode::kLocked)
          log_warning("cannot maintain the mount of {}: {}", user, result.error().message);
      }
      co_await context.loop.sleep_for(kScanInterval);
    }
  }

  Task<Result<>> maintain_mount(Context& context, const std::string& user,
                                TimePoint deadline) const {
    CO_TRY_ASSIGN(auto mount, gateway::UserMount::lock(user, /*waits=*/false));
    CO_TRY(mount.stop_if_unused(idle_timeout_));
    if (!mount.is_token_due() || Clock::now() >= deadline) co_return {};
    co_return co_await mount.replace_token(context.location, deadline);
  }

  Duration idle_timeout_ = 5min;
};

const Registration<ConnectUser> kConnect(
    "gateway connect", "For smbd: start a user's mount, with that user's token",
    "cellfs gateway connect ada 4711 --token-file /etc/cellfs/gateway.token");
const Registration<MaintainMounts> kMaintain(
    "gateway maintain", "Keep the gateway's tokens valid, and stop idle or dead mounts",
    "cellfs gateway maintain --token-file /etc/cellfs/gateway.token");

}  // namespace
}  // namespace cellfs::cli
