// The internals that the parts of a Server share.
#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <mutex>
#include <unordered_set>

#include "base/histogram.h"
#include "rpc/server/admission.h"
#include "rpc/server/client_table.h"
#include "rpc/server/credit_service.h"
#include "rpc/server/handshake_queue.h"
#include "rpc/server/load_sample.h"
#include "rpc/server/server.h"
#include "rpc/server/turn_scheduler.h"
#include "sched/call_limit.h"
#include "sched/cpu_gate.h"

namespace cellfs::rpc {

// Shared by all threads. Only the last five members change after Server::start.
struct ServerContext {
  struct Method {
    pb::CallClass call_class;
    uint32_t role_mask;
    Server::RawHandler handler;
  };

  ServerOptions options;
  ServerTlsContext tls;
  boost::unordered_flat_map<uint32_t, Method> methods;
  std::vector<std::function<void(const std::shared_ptr<Peer>&)>> disconnect_handlers;
  std::vector<std::weak_ptr<Shard>> shards;

  // See Server::set_active_loop_count.
  std::atomic<size_t> active_shard_count = 0;
  alignas(64) ClientTable clients;
  CreditService credits;
  std::atomic<size_t> connection_count = 0;
  std::atomic<uint64_t> accepted_count = 0;
};

// One user on one thread. The user's connections keep it alive.
struct Account {
  sched::FairQueue::Flow flow;
  sched::CpuGate::UserFlow gate_flow;
  sched::CallLimit call_limit;  // For calls that needed credit, until they are answered or parked.
  std::optional<sched::Resource> lacking_resource;  // While gate_flow is suspended.
  int64_t memory_bytes = 0;
  TimePoint heavy_end_time;  // See Call::is_user_heavy.
  TimePoint next_heavy_sample_time;
  std::shared_ptr<RateCap> cap;
  TimePoint cap_end_time;  // Until then, the user is over the cap.
  PrincipalId user{};
  std::string name;
  std::unordered_set<std::shared_ptr<ServerConnection>> connections;  // The open ones.
};

using RateCapsByUser = std::map<std::string, std::shared_ptr<RateCap>>;

// Written by the shard's thread, and read by the control thread.
struct ShardMetrics {
  std::atomic<uint64_t> received_call_count = 0;
  std::atomic<uint64_t> handshake_count = 0;
  std::atomic<uint64_t> migration_count = 0;
  // The loop's time for each kind of user.
  std::atomic<int64_t> light_time_ns = 0;
  std::atomic<int64_t> heavy_time_ns = 0;
  // Counts each active heavy user once in each CpuPartition::kUpdateInterval.
  std::atomic<int64_t> heavy_user_sample_count = 0;
  std::array<std::atomic<uint64_t>, pb::RefusalReason_ARRAYSIZE> refusal_counts{};
  std::array<std::atomic<uint64_t>, sched::kResourceLabels.size()> delay_counts{};
  DurationHistogram user_waits;  // From arrival to reply, of users' calls that were not parked.
  // These are updated at each heartbeat.
  std::atomic<int64_t> memory_bytes = 0;
  std::atomic<size_t> waiting_connection_count = 0;
  std::atomic<TimePoint> next_heartbeat_time = TimePoint::max();
};

// One thread of a server, with its connections and their users' accounts. Connections keep it
// alive, so that calls can outlive the server. Unless noted, methods are for the shard's thread.
class Shard : public std::enable_shared_from_this<Shard> {
 public:
  // `index` is its position in ServerContext::shards.
  Shard(std::shared_ptr<ServerContext> context, size_t index);

  // Runs the loop until `stop`, then closes every connection.
  void run();
  // These three are thread-safe. After `stop`, `post` drops its callback and returns false.
  void stop();
  bool post(Callback callback);
  bool is_current_thread() const;

  // If `is_over_limit`, one connection of the user who has most is closed, or else this one.
  void add_connection(FileDescriptor socket, const ClientDigests& digests, bool is_over_limit);
  // For a connection that was refused before it was added.
  void record_connection_refusal(pb::RefusalReason reason);
  // Adds an authenticated connection to its user's account, and returns that.
  std::shared_ptr<Account> adopt_connection(ServerConnection& connection,
                                            const auth::Identity& identity);
  void release_connection(ServerConnection& connection, Account& account);

  void add_memory_usage(Account& account, int64_t change_bytes);
  // Withholds the user's credit while more calls could only be refused.
  void update_suspension(const std::shared_ptr<Account>& account, TimePoint now);
  // Call it after the gate's queue has changed.
  void track_gated_users(TimePoint now);
  sched::CpuGate& get_gate() { return gate_; }
  // Makes the shard look for credit that time alone has freed.
  void start_credit_timer(TimePoint now);
  const MemoryBudget& get_memory_budget() const { return memory_budget_; }

  void set_caps(RateCapsByUser caps);
  // Samples that are being recorded.
  std::vector<std::shared_ptr<LoadSample>>& get_samples() { return samples_; }

  size_t get_index() const { return index_; }
  EventLoop& get_loop() { return loop_; }
  TurnScheduler& get_scheduler() { return scheduler_; }
  // `time` was spent on input of `account` that arrived at `input_time`.
  void record_user_time(Account& account, Duration time, TimePoint input_time);
  // Pays for opening and closing connections.
  sched::FairQueue::Flow& get_handshake_flow() { return handshake_account_->flow; }
  // `light_wait` is that of the light user's input whose turn begins.
  void update_handshake_share(Duration light_wait);
  HandshakeQueue<ServerConnection>& get_handshakes() { return handshakes_; }
  ServerContext& get_context() { return *context_; }
  ShardMetrics& get_metrics() { return metrics_; }

 private:
  void publish_heartbeat();
  bool evict_within_budget();
  bool evict_surplus_connection();
  void evict_largest_connections();
  void apply_cap(Account& account) const;
  std::optional<sched::Resource> find_lacking_resource(const Account& account, TimePoint now) const;

  std::shared_ptr<ServerContext> context_;
  size_t index_;
  EventLoop loop_;
  TurnScheduler scheduler_{loop_};
  sched::CpuGate gate_;
  int64_t gated_user_count_ = 0;  // As added to that of the CreditService.
  MemoryBudget memory_budget_;
  bool is_eviction_scheduled_ = false;
  TimePoint next_eviction_time_;  // When the budget will have covered all past evictions.
  std::vector<std::shared_ptr<LoadSample>> samples_;
  ShardMetrics metrics_;
  Timer credit_timer_{loop_};
  std::vector<std::shared_ptr<Account>> suspended_accounts_;
  Timer heartbeat_timer_{loop_};

  // Connections that are not yet authenticated share one account, which is also in accounts_.
  std::shared_ptr<Account> handshake_account_;
  std::unordered_map<PrincipalId, std::shared_ptr<Account>> accounts_;
  RateCapsByUser caps_;
  HandshakeQueue<ServerConnection> handshakes_;

  alignas(64) std::mutex stop_mutex_;
  bool is_stopped_ = false;
};

}  // namespace cellfs::rpc
