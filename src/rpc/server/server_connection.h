#pragma once

#include "rpc/server/connection_calls.h"
#include "rpc/server/connection_identity.h"
#include "rpc/server/connection_mailbox.h"
#include "sched/credit_exchange.h"

namespace cellfs::rpc {

// One accepted connection. It moves frames in the turns that its shard gives it, and within the
// credit that the pool grants. Unless noted, methods are for its shard's thread. It can migrate to
// another shard while it has no unanswered call.
class ServerConnection : public Peer,
                         public TurnScheduler::Client,
                         public sched::CreditExchange::Connection,
                         public std::enable_shared_from_this<ServerConnection> {
 public:
  // `digests` are those of the ClientHello that the ClientTable has admitted, or zero.
  ServerConnection(std::shared_ptr<Shard> shard, std::shared_ptr<Account> account,
                   FileDescriptor socket, const ClientDigests& digests);

  SessionId get_session() const override { return session_; }
  std::string get_channel_binding() const override { return channel_binding_; }
  std::string_view get_host() const override { return host_; }
  Notifier make_notifier() override;

  // These do nothing once the connection has ended.
  void send_frame(Buffer frame);
  void send_frame(FrameType type, const Message* payload = nullptr, uint32_t call_id = 0);
  void apply_grant(const sched::Grant& grant);
  void post_grant(const sched::Grant& grant);  // Thread-safe.
  void schedule_flush() final;

  // Charges the user for CPU time.
  void charge_cost(Duration cost) { charge_flow(get_call_flow(), cost); }
  bool is_over_share() const;

  // The connection's life, in connection_lifetime.cc.
  // Takes a handshake slot. Returns false if the connection does not wait for one.
  bool begin_handshake();
  bool promote_key_exchange();  // See HandshakeQueue.
  void close();
  void evict(pb::RefusalReason reason);
  bool has_ended() const { return has_ended_; }  // Thread-safe. Input may remain.
  // The same with a system call, which also finds an end that the loop has yet to see.
  bool poll_for_end() const;
  // These three are for any thread that holds the lock of the ClientTable.
  bool is_responsive() const;
  void post_close();
  void post_expedite();

  // For metrics and `cellfs top`.
  void record_refusal(pb::RefusalReason reason);
  void record_delay(sched::Resource resource);
  void record_usage(const Usage& usage);
  ConnectionTrace* get_trace() const { return transport_ ? transport_->get_trace() : nullptr; }

  Shard& get_shard() const { return *shard_; }
  ConnectionMailbox& get_mailbox() const { return *mailbox_; }  // Thread-safe.
  const std::shared_ptr<Account>& get_account() const { return account_; }
  ConnectionIdentity& get_identity() { return identity_; }
  ConnectionCalls& get_calls() { return calls_; }
  const ClientDigests& get_digests() const { return digests_; }
  TimePoint get_receive_time() const { return receive_time_; }
  // Of the current input. It includes the time for which the loop has not polled.
  TimePoint get_kernel_arrival_time() const {
    return std::min(transport_->get_kernel_receive_time(), calls_.get_arrival_time());
  }
  size_t get_buffer_size() const { return buffer_size_; }

 private:
  enum class Phase : uint8_t { kAccepted, kAwaitingSlot, kHandshaking, kEstablished, kClosed };

  void handle_ready();
  void schedule_turn();
  TurnScheduler::Flow& get_flow() const;       // Pays for the next turn.
  TurnScheduler::Flow& get_call_flow() const;  // Pays for the connection's calls.
  void charge_flow(TurnScheduler::Flow& flow, Duration cost);

  void run_turn(const Turn& turn) override;
  Result<> transfer_frames(const Turn& turn);
  Result<> receive_frames(TimePoint now);
  Result<> process_frames(const Turn& turn);
  Result<> process_frame(const Transport::Frame& frame, bool should_shed, TimePoint now);
  Result<> handle_probe(TimePoint now);

  void flush_output() override;
  Result<> send_output(TimePoint now, size_t max_payload_size = Transport::kChunkBytes);
  void exchange_credits(TimePoint now);
  void submit_report(const sched::CreditReport& report) override;
  bool has_output() override { return transport_->get_output().get_sendable_size() > 0; }

  // In connection_lifetime.cc.
  void request_handshake();
  void record_end();
  void begin_catch_up(TimePoint now);
  Result<> handle_hello(std::string_view payload);
  Result<> register_session(SessionId session);
  void close_with_error(const Error& error);
  void update_buffer_size();
  void check_progress();
  void check_handshake();

  // In connection_migration.cc.
  size_t get_assigned_shard_index() const;
  bool can_migrate() const;
  // The calling thread must not use the connection afterwards.
  void migrate_if_misplaced();
  void leave_shard();
  void join_shard(Shard& shard);

  std::shared_ptr<Shard> shard_;
  std::shared_ptr<Account> account_;
  const std::shared_ptr<ConnectionMailbox> mailbox_;
  const size_t first_shard_index_ = shard_->get_index();
  // The HandshakeQueue of a former shard can still read it.
  std::atomic<Phase> phase_ = Phase::kAccepted;
  bool is_in_turn_ = false;
  bool is_catching_up_ = false;  // See begin_catch_up.
  std::atomic<bool> has_ended_ = false;
  TimePoint readable_time_ = TimePoint::max();  // Since when the socket has had unread input.
  std::atomic<TimePoint> receive_time_ = Clock::now();
  size_t buffer_size_ = 0;        // As charged to the account.
  size_t transferred_bytes_ = 0;  // Since the last check of progress.

  std::optional<Transport> transport_;
  const int socket_ = transport_->get_socket();  // Closed only after `has_ended_` is set.
  // In the pool while the connection is established.
  sched::CreditExchange credits_{*this, shard_->get_gate()};
  Duration base_round_trip_{0};
  TimePoint base_round_trip_expiry_time_;
  ConnectionIdentity identity_;
  ConnectionCalls calls_{*this, credits_.get_ledger()};
  std::optional<Timer> timer_;  // Empty during a migration.

  const uint64_t id_;
  TimePoint handshake_start_time_ = Clock::now();
  const TimePoint accept_time_ = handshake_start_time_;
  TimePoint catch_up_end_time_;
  SessionId session_{};
  ClientDigests digests_;
  std::string channel_binding_;
  std::string host_;
  TimePoint notification_time_;  // Of the last one.
};

}  // namespace cellfs::rpc
