// One client of a workload: the real library, with its own session, connections and cache.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "client/client.h"
#include "load/clients/group_meter.h"
#include "load/clients/resend_queue.h"

namespace cellfs::load {

// Used only on its loop's thread.
class SimulatedClient {
 public:
  SimulatedClient(const ClientGroup& group, uint32_t index, rpc::Credentials credentials,
                  const std::shared_ptr<client::LocationCache>& locations,
                  ResendQueue& resend_queue, GroupMeter& meter);
  SimulatedClient(const SimulatedClient&) = delete;
  SimulatedClient& operator=(const SimulatedClient&) = delete;
  ~SimulatedClient();

  // `action` satisfies is_client_action.
  void apply_action(Action action);
  // Includes a storm's additional connections.
  std::vector<rpc::Channel*> list_channels() const;

  client::Client& get_client() { return client_; }
  uint32_t get_index() const { return index_; }  // Within the group.
  bool is_paused() const { return is_paused_; }
  uint32_t get_pause_count() const { return pause_count_; }

  size_t outstanding_count = 0;

 private:
  client::ClientOptions make_options();
  void prepare_channel(rpc::Channel& channel);
  void start_measured_call(rpc::Channel& channel, const pb::MethodDeclaration& method,
                           const rpc::Message& request, TimePoint deadline,
                           rpc::Channel::ReplyCallback on_reply);
  Task<> run_storm_call(rpc::Channel& own_channel, const pb::MethodDeclaration& method,
                        std::unique_ptr<rpc::Message> request, TimePoint deadline,
                        rpc::Channel::ReplyCallback on_reply);
  rpc::Channel& choose_storm_channel(rpc::Channel& own_channel);
  void open_storm_channel(const Endpoint& server);

  const ClientGroup& group_;
  uint32_t index_;
  rpc::Credentials credentials_;
  ResendQueue& resend_queue_;
  GroupMeter& meter_;
  bool is_paused_ = false;
  bool is_closing_ = false;
  uint32_t pause_count_ = 0;
  bool was_refused_by_server_ = false;  // Of the reply being delivered.
  std::vector<std::unique_ptr<rpc::Channel>> storm_channels_;
  size_t storm_call_count_ = 0;
  client::Client client_;
};

}  // namespace cellfs::load
