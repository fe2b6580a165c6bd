#include "supervisor/supervisor.h"

#include <sys/signalfd.h>

#include <csignal>

#include "base/daemon.h"
#include "location_client/directory_follower.h"
#include "rpc/server/audit_file.h"
#include "supervisor/log_file.h"
#include "supervisor/monitoring.h"
#include "supervisor/nightly_runner.h"
#include "supervisor/node_status.h"
#include "supervisor/supervised_server.h"
#include "supervisor/sync_runner.h"

namespace cellfs::supervisor {
namespace {

constexpr Duration kStatusTimeout = 5s;

Result<File> lock_pid_file(const NodeConfig& node) {
  TRY(make_directories(node.runtime_directory));
  TRY_ASSIGN(File file, File::open(node.runtime_directory / kSupervisorPidFile, O_RDWR | O_CREAT));
  if (const Result<> locked = file.try_lock(); !locked) {
    return add_context(locked.error(), "another supervisor runs " + node.name);
  }
  TRY(file.write_at(0, fmt::format("{:<10}\n", getpid())));
  return file;
}

Result<> run_initializer(const ProcessOptions& options, std::string_view description) {
  TRY_ASSIGN(Process process, Process::start(options));
  if (process.wait_for_exit(Duration::max()) == 0) return {};
  return make_error(ErrorCode::kInternal, "cannot create {}", description);
}

// The restart channel and the HTTP server have their own threads, which hand requests to `loop_`.
class Supervisor {
 public:
  Result<> start(const Config& config, const SupervisorConfig& settings) {
    TRY_ASSIGN(audit_path_, rpc::open_audit_file(config));
    const bool is_file_server = config.root.has_key("file_server");
    if (config.root.has_key("nightly")) {
      TRY_ASSIGN(NightlyConfig nightly, read_nightly_config(config.root));
      log_path_ = settings.log_directory / (config.node.name + "-nightly.log");
      nightly_.emplace(loop_, config, std::move(nightly), log_path_,
                       settings.log_directory / (config.node.name + "-offsite.log"));
    }
    if (config.root.has_key("ldap")) {
      TRY_ASSIGN(const LdapConfig ldap, read_ldap_config(config.root));
      user_sync_.emplace(loop_, config.root.get_file_path(), ldap,
                         settings.log_directory / (config.node.name + "-sync.log"));
    }
    if (is_file_server || config.root.has_key("location_server")) {
      TRY_ASSIGN(auto credentials, rpc::load_credentials(config.cell, config.node.token_file));
      log_path_ = settings.log_directory / (config.node.name + ".log");
      const Path program =
          get_program_path(is_file_server ? "cellfs-fileserver" : "cellfs-locationd");
      server_.emplace(
          loop_, config.node, std::move(credentials),
          ProcessOptions{.arguments = {program, "--config", config.root.get_file_path()},
                         .output_file = log_path_,
                         .error_file = log_path_,
                         .starts_session = true,
                         .dies_with_parent = true,
                         .cpus = settings.server_cpus},
          settings.limits);
    }
    TRY_ASSIGN(auto options, rpc::load_server_options(config, config.node.supervisor_address));
    // A reboot empties the runtime directory, and revoked tokens must stay refused.
    const Path state_file = settings.log_directory / (config.node.name + "-directory");
    TRY_ASSIGN(directory_, client::DirectoryFollower::start(config, {state_file}));
    options.authenticator = directory_->get_authenticator();
    channel_.emplace(std::move(options));
    add_handler<pb::GetSupervisorStatus>(&Supervisor::send_status);
    add_handler<pb::ControlServer>(&Supervisor::control_server);
    add_handler<pb::ReadServerLog>(&Supervisor::send_log);
    TRY_ASSIGN(http_server_,
               HttpServer::start(get_listen_address(config.node, config.node.metrics_address),
                                 std::bind_front(&Supervisor::handle_http_request, this)));
    return channel_->start();
  }

  void stop_when_readable(int descriptor, bool is_forced) {
    loop_.watch_descriptor(descriptor, [this, descriptor, is_forced] {
      server_ ? server_->shut_down(is_forced, [this] { loop_.stop(); }) : loop_.stop();
      loop_.unwatch_descriptor(descriptor);
    });
  }

  void run() { loop_.run(); }

 private:
  template <typename Method>
  void add_handler(void (Supervisor::*handler)(rpc::Call, const typename Method::Request&)) {
    channel_->add_handler<Method>([this, handler](rpc::Call call, auto request) {
      call.mark_parked();
      loop_.post([this, handler, call = std::move(call), request]() mutable {
        (this->*handler)(std::move(call), request);
      });
    });
  }

  pb::SupervisorStatus get_status() {
    pb::SupervisorStatus status;
    status.set_state(pb::PROCESS_STATE_NONE);
    if (server_) status = server_->get_status();
    if (nightly_) nightly_->add_status(status);
    if (user_sync_) *status.mutable_user_sync() = user_sync_->get_status();
    status.set_is_token_refused(directory_->is_token_refused());
    return status;
  }

  HttpReply handle_http_request(std::string_view path) {
    std::packaged_task<HttpReply()> task([this, path = std::string(path)] {
      pb::ServerStatus node = server_ ? server_->get_server_status() : pb::ServerStatus();
      add_supervisor_status(node, get_status());
      return answer_monitoring_request(path, node);
    });
    std::future<HttpReply> reply = task.get_future();
    loop_.post(std::move(task));
    if (reply.wait_for(kStatusTimeout) == std::future_status::ready) return reply.get();
    return {503, "the supervisor is blocked\n"};
  }

  void send_status(rpc::Call call, const pb::GetSupervisorStatus::Request& /*request*/) {
    pb::GetSupervisorStatus::Reply reply;
    *reply.mutable_status() = get_status();
    call.send_reply(reply);
  }

  void control_server(rpc::Call call, const pb::ControlServer::Request& request) {
    if (server_) return server_->handle_control(std::move(call), request);
    call.send_error(make_error(ErrorCode::kUnsupported, "this node has no server").error());
  }

  void send_log(rpc::Call call, const pb::ReadServerLog::Request& request) {
    start_log_read(request.selects_audit_file() ? audit_path_ : log_path_, request.line_count(),
                   [call = std::move(call)](const auto& lines) mutable {
                     if (!lines) return call.send_error(lines.error());
                     pb::ReadServerLog::Reply reply;
                     reply.mutable_lines()->Assign(lines->begin(), lines->end());
                     call.send_reply(reply);
                   });
  }

  EventLoop loop_;
  Path log_path_;
  Path audit_path_;
  std::optional<SupervisedServer> server_;
  std::optional<NightlyRunner> nightly_;
  std::optional<SyncRunner> user_sync_;
  std::unique_ptr<client::DirectoryFollower> directory_;
  std::optional<rpc::Server> channel_;
  std::unique_ptr<HttpServer> http_server_;
};

}  // namespace

Result<> run_supervisor(const Config& config, pid_t owner_pid) {
  TRY(check_node_sections(config.root));
  TRY_ASSIGN(const SupervisorConfig settings, read_supervisor_config(config.root));
  TRY_ASSIGN(const File pid_file, lock_pid_file(config.node));
  TRY(make_directories(settings.log_directory));

  const sigset_t stop_signals = get_stop_signals();
  const FileDescriptor signal_descriptor(signalfd(-1, &stop_signals, SFD_CLOEXEC));
  if (!signal_descriptor.is_open()) return make_system_error(errno, "signalfd");
  std::optional<Process> owner;
  Supervisor supervisor;
  supervisor.stop_when_readable(signal_descriptor.get(), /*is_forced=*/false);
  if (owner_pid != 0) {
    TRY_ASSIGN(owner, Process::open(owner_pid));
    supervisor.stop_when_readable(owner->get_descriptor(), /*is_forced=*/true);
  }
  TRY(supervisor.start(config, settings));
  supervisor.run();
  return {};
}

Result<> initialize_repository(const Config& config) {
  if (!config.root.has_key("nightly")) return {};
  TRY_ASSIGN(const NightlyConfig nightly, read_nightly_config(config.root));
  return run_initializer({.arguments = {get_program_path("cellfs"), "backup", "init",
                                        "--repository", nightly.repository}},
                         "the backup repository of " + config.node.name);
}

Result<> initialize_partitions(const Config& config) {
  if (!config.root.has_key("file_server")) return {};
  return run_initializer({.arguments = {get_program_path("cellfs-fileserver"), "--config",
                                        config.root.get_file_path(), "--initialize"}},
                         "the partitions of " + config.node.name);
}

Result<> initialize_node(const Config& config) {
  TRY(initialize_repository(config));
  if (!config.root.has_key("location_server")) return {};
  return run_initializer({.arguments = {get_program_path("cellfs-locationd"), "--config",
                                        config.root.get_file_path(), "--initialize"}},
                         "the location database of " + config.node.name);
}

}  // namespace cellfs::supervisor
