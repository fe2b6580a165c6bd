#pragma once

#include "proto/control.pb.h"
#include "proto/supervisor.pb.h"
#include "rpc/client/channel.h"

namespace cellfs::supervisor {

// In a local cell, it holds the node's configuration, data and logs.
Path get_node_directory(const NodeConfig& node);

// Calls the nodes of a local cell, on the calling thread. All its calls share one deadline.
class NodeCaller {
 public:
  NodeCaller(rpc::Credentials credentials, Duration timeout)
      : credentials_(std::move(credentials)), deadline_(Clock::now() + timeout) {}

  template <typename T>
  T run_task(Task<T> task) {
    return run_to_completion(loop_, std::move(task));
  }

  // Retries while the supervisor is starting.
  Task<Result<>> control_server(const NodeConfig& node, pb::ServerAction action,
                                bool is_forced = true);
  // An empty status if the server does not answer.
  Task<pb::ServerStatus> get_server_status(const NodeConfig& node);
  Task<Result<>> wait_until_ready(const NodeConfig& node);
  // Retries until `node_count` servers have registered and the root volume exists.
  Task<Result<>> wait_for_new_cell(const CellConfig& cell, size_t node_count);

 private:
  Task<Result<>> check_new_cell(const CellConfig& cell, size_t node_count);

  EventLoop loop_;
  rpc::Credentials credentials_;
  TimePoint deadline_;
};

}  // namespace cellfs::supervisor
