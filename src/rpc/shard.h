// The internals that the parts of a Server share.
#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <mutex>
#include <unordered_set>

#include "base/histogram.h"
#include "rpc/admission.h"
#include "rpc/client_table.h"
#include "rpc/handshake_queue.h"
#include "rpc/link_pacer.h"
#include "rpc/load_sample.h"
#include "rpc/server.h"
#include "rpc/turn_scheduler.h"

namespace cellfs::rpc {

// Shared by all threads. Only the last four members change after Server::start.
struct ServerContext {
  struct Method {
    pb::CallClass call_class;
    uint32_t role_mask;
    Server::RawHandler handler;
  };

  ServerOptions options;
  ServerTlsContext tls;
  bool paces_local_peers = false;  // For tests. Such peers do not use the link.
  boost::unordered_flat_map<uint32_t, Method> methods;
  std::vector<std::function<void(const std::shared_ptr<Peer>&)>> disconnect_handlers;

  ClientTable clients;
  LinkMonitor link;
  std::atomic<size_t> connection_count = 0;
  std::atomic<uint64_t> accepted_count = 0;
};

// One user on one thread. The user's connections keep it alive.
struct Account {
  FairQueue::Flow flow;
  ConcurrencyLimit concurrency;
  int64_t memory_bytes = 0;
  TimePoint overload_end_time;  // Until then, the user counts as a cause of overload.
  std::shared_ptr<RateCap> cap;
  std::unique_ptr<LinkQueue> link_queue;  // Null for the unauthenticated.
  PrincipalId user{};
  std::string name;
  std::unordered_set<std::shared_ptr<ServerConnection>> connections;  // The open ones.
};

using RateCapsByUser = std::map<std::string, std::shared_ptr<RateCap>>;

// Written by the shard's thread, and read by the control thread.
struct ShardMetrics {
  std::atomic<uint64_t> received_call_count = 0;
  std::atomic<uint64_t> handshake_count = 0;
  std::atomic<uint64_t> reset_count = 0;
  std::array<std::atomic<uint64_t>, pb::RefusalReason_ARRAYSIZE> refusal_counts{};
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
  explicit Shard(std::shared_ptr<ServerContext> context);

  // Runs the loop until `stop`, then closes every connection.
  void run();
  // These three are thread-safe. After `stop`, `post` drops its callback.
  void stop();
  void post(Callback callback);
  bool is_current_thread() const;

  // If `is_over_limit`, one connection of the user who has most is closed, or else this one.
  void add_connection(FileDescriptor socket, const ClientDigests& digests, bool is_over_limit);
  // For a connection that was refused before it was added.
  void record_connection_refusal(pb::RefusalReason reason);
  // Moves an authenticated connection to its user's account, and returns that.
  std::shared_ptr<Account> assign_account(ServerConnection& connection,
                                          const auth::Identity& identity);
  void remove_connection(ServerConnection& connection, Account& account);

  void add_memory_usage(Account& account, int64_t change_bytes);
  const MemoryBudget& get_memory_budget() const { return memory_budget_; }

  void set_caps(RateCapsByUser caps);
  // Samples that are being recorded.
  std::vector<std::shared_ptr<LoadSample>>& get_samples() { return samples_; }

  EventLoop& get_loop() { return loop_; }
  TurnScheduler& get_scheduler() { return scheduler_; }
  HandshakeQueue<ServerConnection>& get_handshakes() { return handshakes_; }
  ServerContext& get_context() { return *context_; }
  ShardMetrics& get_metrics() { return metrics_; }

 private:
  void publish_heartbeat();
  bool evict_within_budget();
  bool evict_surplus_connection();
  void evict_largest_connections();
  void apply_cap(Account& account) const;

  std::shared_ptr<ServerContext> context_;
  EventLoop loop_;
  TurnScheduler scheduler_{loop_};
  MemoryBudget memory_budget_;
  bool is_eviction_scheduled_ = false;
  TimePoint eviction_paid_time_;  // When the budget will have covered all past evictions.
  std::vector<std::shared_ptr<LoadSample>> samples_;
  ShardMetrics metrics_;
  TrafficCounter traffic_counter_{context_->link};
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
