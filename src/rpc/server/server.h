// The serving side of RPC: TLS, authentication, role checks and admission. A handler sees only
// calls that were admitted and whose caller has one of the method's roles.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "auth/certificate.h"
#include "auth/identity.h"
#include "base/cell_config.h"
#include "base/limits.h"
#include "base/metrics.h"
#include "rpc/method.h"
#include "rpc/server/audit.h"
#include "rpc/server/request_parser.h"
#include "runtime/event_loop.h"

namespace cellfs::rpc {

enum class CallStage;  // In rpc/call_trace.h.

// One client connection. Thread-safe, and harmless to keep after the connection has ended.
class Peer {
 public:
  using Notifier = std::function<void(const pb::MethodDeclaration&, const Message&)>;

  virtual ~Peer() = default;

  // Chosen by the client, so state that is keyed by it must also be bound to the user.
  virtual SessionId get_session() const = 0;
  // The result is thread-safe, and does not keep the peer alive. A notification overtakes earlier
  // replies that wait for credit, and nothing else. If the connection has ended, it is dropped, and
  // the session's next handshake precedes the others.
  virtual Notifier make_notifier() = 0;
  // The tls-exporter value (RFC 9266) of the connection.
  virtual std::string get_channel_binding() const = 0;
  // The client's IP address. It does not change after the handshake, so any thread may read it.
  virtual std::string_view get_host() const = 0;

  // Belongs to the handlers, on the connection's loop only. Reset after the disconnect handlers.
  std::shared_ptr<void> handler_state;
};

// One admitted call. It may be moved to any thread and answered there, once. It counts against its
// user's share until then. Destroying it unanswered replies kOutcomeUnknown.
class Call {
 public:
  struct State;
  explicit Call(std::unique_ptr<State> state);
  Call(Call&&) noexcept;
  Call& operator=(Call&&) noexcept;
  ~Call();

  const auth::Identity& get_identity() const { return *get_shared_identity(); }
  // The pointer changes whenever the connection is authenticated again.
  const std::shared_ptr<const auth::Identity>& get_shared_identity() const;
  pb::CallClass get_class() const;
  TimePoint get_arrival_time() const;
  const std::shared_ptr<Peer>& get_peer() const;
  // In the past once the connection has ended, because the caller may have been killed.
  TimePoint get_deadline() const;
  EventLoop& get_loop() const;  // The connection's loop, until the call is answered.
  // From when its wait for a resource counts against sched::kQueueTimeout.
  TimePoint get_queue_time() const;
  // Whether the call was admitted before a slow upload. Its refusal would be late, and would waste
  // that upload, so it should restart its timeout instead.
  bool is_admitted() const;
  // Whether the user has recently exceeded a fair share of the loop or the link.
  bool is_user_heavy() const;
  // The recent mean number of users whose calls wait for the server's link or CPU.
  double get_server_load() const;

  // Charges the user for work that the RPC layer cannot see: disk, other threads, invalidations.
  void add_cost(Duration cost);
  // Declares that the call now waits for an event (a long poll, a lease, a lock), not for capacity.
  void mark_parked();
  // Reduces the user's credit like a refusal. Fails after the deadline. Only on the call's loop.
  [[nodiscard]] Result<> restart_queue_timeout();
  // Declares that other servers can answer such calls, so they give way under overload.
  void mark_replicated();
  // Attributes the call to `volume` in `cellfs top`.
  void set_volume(VolumeId volume);
  void record_stage(CallStage stage);

  void send_reply(const Message& reply);
  void send_error(const Error& error);
  template <typename Reply>
  void send_result(const Result<Reply>& result) {
    result ? send_reply(*result) : send_error(result.error());
  }

 private:
  std::unique_ptr<State> state_;
};

struct ServerOptions {
  std::string listen_address;  // HOST:PORT. Port 0 picks a free one.
  auth::CertifiedKey certificate;
  std::shared_ptr<const auth::Authenticator> authenticator;
  size_t thread_count = 1;
  std::string thread_name = "rpc";
  // 0: the descriptor limit, less a reserve for everything else in the process.
  size_t max_connection_count = 0;
  size_t partition_count = 1;  // Each needs a part of that reserve.
  // For requests and replies in transit and for calls in progress, over all threads.
  size_t memory_budget_bytes = 400 * kMiB;
};

// Options for listening on `address` with the node's certificate and an auth::TokenVerifier.
Result<ServerOptions> load_server_options(const Config& config, const std::string& address);

// Owns its event loops and their threads. Register handlers, then start.
class Server {
 public:
  explicit Server(ServerOptions options);
  ~Server();

  // handler(Call, Method::Request) runs on the connection's loop and must not block.
  template <typename Method, typename Handler>
  void add_handler(Handler handler) {
    add_raw_handler(get_declaration<Method>(), [handler](Call call, std::string_view payload) {
      typename Method::Request request;
      const Result<> parsed = parse_request(call.get_identity(), payload, request);
      if (!parsed) return call.send_error(parsed.error());
      if (!get_declaration<Method>().is_audited())
        return handler(std::move(call), std::move(request));
      execute_after_audit(std::move(call), request, [handler, request](Call audited) mutable {
        handler(std::move(audited), std::move(request));
      });
    });
  }

  using RawHandler = std::function<void(Call, std::string_view payload)>;
  void add_raw_handler(const pb::MethodDeclaration& method, RawHandler handler);
  // Runs on the connection's loop when a connection ends.
  void add_disconnect_handler(std::function<void(const std::shared_ptr<Peer>&)> handler);

  [[nodiscard]] Result<> start();
  // Closes every connection and joins the threads. Outstanding calls may still be answered.
  void stop();

  // Connections migrate to the first `count` loops, and back when it rises, each after its next
  // call or notification. A server with pinned loops sets it by its CpuPartition. Thread-safe.
  void set_active_loop_count(size_t count);

  uint16_t get_port() const;
  const std::shared_ptr<const auth::Authenticator>& get_authenticator() const;
  void collect_status(pb::ServerStatus& status) const;  // A StatusCollector.

  // Measures who loads the server for `duration`. `loop` is the caller's. A thread that is stuck is
  // left out.
  Task<pb::LoadReport> sample_load(EventLoop& loop, Duration duration, size_t max_row_count);
  // Replaces all caps. Thread-safe.
  void set_user_caps(const pb::UserCaps& caps);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace cellfs::rpc
