#pragma once

#include <vector>

#include "base/process.h"
#include "rpc/client/channel.h"
#include "rpc/server/server.h"
#include "supervisor/load_window.h"
#include "supervisor/restart_policy.h"

namespace cellfs::supervisor {

// Files in a node's runtime directory.
inline constexpr char kServerPidFile[] = "server.pid";
inline constexpr char kSupervisorPidFile[] = "supervisor.pid";  // Locked while it runs.

// Sends SIGTERM, and resumes a stopped process so that it handles the signal.
void terminate_process(const Process& process);

// Runs one server as its RestartPolicy directs. Used only on its loop's thread.
class SupervisedServer {
 public:
  SupervisedServer(EventLoop& loop, const NodeConfig& node, rpc::Credentials credentials,
                   ProcessOptions process_options, RestartLimits limits);

  void handle_control(rpc::Call call, const pb::ControlServer::Request& request);
  // Stops the server without marking it down, then calls `on_stopped`.
  void shut_down(bool is_forced, Callback on_stopped);

  pb::SupervisorStatus get_status() const;
  // The server's answer to the last probe. Empty if it gave none.
  const pb::ServerStatus& get_server_status() const { return server_status_; }
  const Path& get_log_path() const { return process_options_.error_file; }

 private:
  struct Waiter {
    rpc::Call call;
    pb::ProcessState expected_state;
  };

  void advance_state();
  Result<> start_process();
  void handle_exit(int exit_status);
  void send_probe();
  void handle_probe_reply(const Result<pb::GetServerStatus::Reply>& reply);
  void answer_waiters(pb::ProcessState state);

  EventLoop& loop_;
  NodeConfig node_;
  rpc::Credentials credentials_;
  ProcessOptions process_options_;
  Path down_mark_path_;
  RestartPolicy policy_;
  pb::SupervisorStatus status_;
  pb::ServerStatus server_status_;
  LoadWindow load_window_;
  std::optional<Process> process_;
  std::vector<Waiter> waiters_;
  Callback on_stopped_;
  Timer timer_;
  bool is_probing_ = false;
  std::unique_ptr<rpc::Channel> control_channel_;
};

}  // namespace cellfs::supervisor
