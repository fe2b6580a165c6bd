#include "supervisor/supervised_server.h"

#include <csignal>

#include "base/log.h"
#include "location_client/token_renewal.h"
#include "supervisor/log_file.h"

namespace cellfs::supervisor {
namespace {

constexpr Duration kProbeInterval = 500ms;
constexpr Duration kStartupProbeInterval = 20ms;
constexpr Duration kProbeTimeout = 2s;
constexpr int kStartFailureStatus = 127;

}  // namespace

void terminate_process(const Process& process) {
  // A later SIGCONT could discard the stop that a tracer, such as LeakSanitizer, waits for at exit.
  process.send_signal(SIGCONT);
  process.send_signal(SIGTERM);
}

SupervisedServer::SupervisedServer(EventLoop& loop, const NodeConfig& node,
                                   rpc::Credentials credentials, ProcessOptions process_options,
                                   RestartLimits limits)
    : loop_(loop),
      node_(node),
      credentials_(std::move(credentials)),
      process_options_(std::move(process_options)),
      down_mark_path_(node.runtime_directory / "down"),
      policy_(limits, std::filesystem::exists(down_mark_path_)),
      timer_(loop) {
  timer_.start_at(Clock::now(), [this] { advance_state(); });
}

void SupervisedServer::handle_control(rpc::Call call, const pb::ControlServer::Request& request) {
  if (on_stopped_) {
    return call.send_error(
        make_error(ErrorCode::kUnavailable, "the supervisor is stopping").error());
  }
  const bool is_stop = request.action() == pb::SERVER_ACTION_STOP;
  if (!is_stop) {
    ::unlink(down_mark_path_.c_str());
  } else if (const Result<> marked = write_file_atomically(down_mark_path_, ""); !marked) {
    return call.send_error(marked.error());
  }
  log_info("{} requested {}", call.get_identity().name, pb::ServerAction_Name(request.action()));
  policy_.request_action(request.action(), request.is_forced(), Clock::now());
  waiters_.push_back(
      {std::move(call), is_stop ? pb::PROCESS_STATE_DOWN : pb::PROCESS_STATE_RUNNING});
  advance_state();
}

void SupervisedServer::shut_down(bool is_forced, Callback on_stopped) {
  on_stopped_ = std::move(on_stopped);
  policy_.request_action(pb::SERVER_ACTION_STOP, is_forced, Clock::now());
  advance_state();
}

pb::SupervisorStatus SupervisedServer::get_status() const {
  pb::SupervisorStatus status = status_;
  status.set_state(policy_.get_state(Clock::now()));
  status.set_pid(process_ ? process_->get_pid() : 0);
  *status.mutable_load() = load_window_.get_load();
  return status;
}

void SupervisedServer::advance_state() {
  if (const auto exit_status = process_ ? process_->wait_for_exit(0s) : std::nullopt) {
    handle_exit(*exit_status);
  }
  switch (policy_.take_action(Clock::now())) {
    case RestartPolicy::Action::kNone:
      break;
    case RestartPolicy::Action::kStart:
      if (const Result<> started = start_process(); !started) {
        log_error("{}", started.error().message);
        if (!process_) handle_exit(kStartFailureStatus);
      }
      break;
    case RestartPolicy::Action::kTerminate:
      terminate_process(*process_);
      break;
    case RestartPolicy::Action::kKill:
      process_->send_signal(SIGKILL);
      break;
  }

  const pb::ProcessState state = policy_.get_state(Clock::now());
  if (state == pb::PROCESS_STATE_FROZEN && status_.state() != state) {
    log_warning("the server of {} is frozen", node_.name);
  }
  status_.set_state(state);
  answer_waiters(state);
  if (state == pb::PROCESS_STATE_DOWN && on_stopped_) return on_stopped_();

  if (process_ && !is_probing_) send_probe();
  start_log_rotation(get_log_path());
  const bool is_starting = state == pb::PROCESS_STATE_STARTING;
  timer_.start_at(Clock::now() + (is_starting ? kStartupProbeInterval : kProbeInterval),
                  [this] { advance_state(); });
}

Result<> SupervisedServer::start_process() {
  TRY_ASSIGN(process_, Process::start(process_options_));
  loop_.watch_descriptor(process_->get_descriptor(), [this] { advance_state(); });
  log_info("started the server of {} as process {}", node_.name, process_->get_pid());
  return write_file_atomically(node_.runtime_directory / kServerPidFile,
                               std::to_string(process_->get_pid()));
}

void SupervisedServer::handle_exit(int exit_status) {
  if (process_) loop_.unwatch_descriptor(process_->get_descriptor());
  process_.reset();
  server_status_.Clear();
  load_window_ = {};
  ::unlink((node_.runtime_directory / kServerPidFile).c_str());
  status_.set_last_exit_status(exit_status);
  const bool was_starting = policy_.get_state(Clock::now()) == pb::PROCESS_STATE_STARTING;
  if (policy_.record_exit(Clock::now())) return;

  status_.set_unexpected_exit_count(status_.unexpected_exit_count() + 1);
  auto failed_waiters = was_starting ? std::exchange(waiters_, {}) : std::vector<Waiter>();
  auto report_failure = [name = node_.name, exit_status,
                         waiters = std::move(failed_waiters)](const auto& lines) mutable {
    const Error error =
        make_error(ErrorCode::kInternal, "the server of {} exited with status {}: {}", name,
                   exit_status, lines && !lines->empty() ? lines->back() : "")
            .error();
    log_warning("{}", error.message);
    for (Waiter& waiter : waiters) waiter.call.send_error(error);
  };
  start_log_read(get_log_path(), 1, std::move(report_failure));
}

void SupervisedServer::send_probe() {
  // A new channel has no reconnect backoff, which would delay noticing that the server is up.
  if (!control_channel_ || status_.state() == pb::PROCESS_STATE_STARTING) {
    control_channel_ = std::make_unique<rpc::Channel>(
        loop_, credentials_, Endpoint{node_.name, node_.control_address}, SessionId{0});
  }
  is_probing_ = true;
  control_channel_->start_call(
      rpc::get_declaration<pb::GetServerStatus>(), pb::GetServerStatus::Request(),
      Clock::now() + kProbeTimeout, [this, pid = process_->get_pid()](auto payload) {
        is_probing_ = false;
        if (!process_ || process_->get_pid() != pid) return;
        handle_probe_reply(rpc::Channel::parse_payload<pb::GetServerStatus::Reply>(payload));
      });
}

void SupervisedServer::handle_probe_reply(const Result<pb::GetServerStatus::Reply>& reply) {
  server_status_ = reply ? reply->status() : pb::ServerStatus();
  if (reply) load_window_.add_sample(server_status_, Clock::now());
  if (!reply && reply.error().code == ErrorCode::kUnauthenticated) {
    // `server renew` may have replaced the token, whose key is now retired.
    const auto token = client::read_token_file(node_.token_file);
    if (token && *token != credentials_.token) {
      credentials_.token = *token;
      control_channel_->set_token(*token);
    }
  }
  // A refused token is an answer too: restarting the server would not help.
  if (reply || reply.error().code == ErrorCode::kUnauthenticated) {
    policy_.record_answer(server_status_.stall_ms() * 1ms, Clock::now());
  }
}

void SupervisedServer::answer_waiters(pb::ProcessState state) {
  // Starting a server that runs does nothing, even if it is frozen.
  if (state == pb::PROCESS_STATE_FROZEN) state = pb::PROCESS_STATE_RUNNING;
  if (state != pb::PROCESS_STATE_RUNNING && state != pb::PROCESS_STATE_DOWN) return;
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    if (waiter.expected_state == state) {
      waiter.call.send_reply(pb::ControlServer::Reply());
    } else {
      waiter.call.send_error(
          make_error(ErrorCode::kConflict, "a later request for {} took precedence", node_.name)
              .error());
    }
  }
}

}  // namespace cellfs::supervisor
