#pragma once

#include "rpc/link_pacer.h"
#include "rpc/shard.h"
#include "rpc/transport.h"
#include "rpc/wait_clock.h"

namespace cellfs::rpc {

struct Call::State {
  std::shared_ptr<Peer> peer;  // A ServerConnection.
  std::shared_ptr<const auth::Identity> identity;
  FrameHeader header;
  pb::CallClass call_class;
  TimePoint arrival_time;
  TimePoint deadline;
  bool is_user_heavy;
  Duration added_cost{0};
  VolumeId volume{};
  bool is_parked = false;
  bool is_refused = false;
};

// One accepted connection. Unless noted, methods are for its shard's thread.
class ServerConnection : public Peer,
                         public TurnScheduler::Client,
                         public std::enable_shared_from_this<ServerConnection> {
 public:
  // `digests` are those of the ClientHello that the ClientTable has admitted, or zero.
  ServerConnection(std::shared_ptr<Shard> shard, std::shared_ptr<Account> account,
                   FileDescriptor socket, const ClientDigests& digests);

  SessionId get_session() const override { return session_; }
  std::string get_channel_binding() const override { return channel_binding_; }
  void send_notification(const pb::MethodDeclaration& method, const Message& message) override;
  void set_awaited(bool is_awaited) override;

  // Takes a handshake slot. Returns false if the connection has ended.
  bool begin_handshake();
  // `frame` is the answer.
  void finish_call(const Call::State& call, Buffer frame);
  // Returns the credits of a parked call to the client.
  void park_call(uint32_t credit_cost);

  // Lets the CPU cache misses of the next call or answer overlap.
  void prefetch_state() const;

  void close();
  void evict(pb::RefusalReason reason);

  // These two are for any thread that holds the lock of the ClientTable.
  bool is_responsive() const;
  void post_close();

  Shard& get_shard() const { return *shard_; }
  TimePoint get_receive_time() const { return receive_time_; }
  size_t get_buffer_size() const { return buffer_size_; }

 private:
  enum class Phase : uint8_t { kAccepted, kAwaitingSlot, kHandshaking, kEstablished, kClosed };
  enum class OutputKind : uint8_t { kRefusal, kUserReply, kOther };

  // A turn starts no more calls after this long.
  static constexpr Duration kTurnQuantum = 100us;

  // Scheduling and input, in server_connection.cc.
  void handle_ready();
  void schedule_turn();
  void run_turn(const Turn& turn) override;
  void serve_client(const Turn& turn);
  void charge_cost(FairQueue::Flow& flow, Duration cost);
  void apply_backpressure(TimePoint now);
  Result<> transfer_frames(const Turn& turn);
  Result<> handle_input(const Turn& turn);
  Result<> receive_frames(const Turn& turn);
  Result<> process_frames(const Turn& turn);
  // Returns false if the rest of the frame has yet to arrive.
  Result<bool> process_frame(const FrameHeader& header, bool should_shed, TimePoint now);
  Result<> handle_connection_frame(const FrameHeader& header, std::string_view payload);
  void update_buffer_size();
  void check_progress();
  bool is_expedited(TimePoint now) const;  // See Peer::set_awaited.
  bool is_output_full() const;
  bool is_input_blocked(const Turn& turn) const;
  bool is_only_discarding() const {
    return is_discarding_ && admitted_method_ == nullptr && !transport_->can_send();
  }
  FairQueue::Flow& get_flow() const;       // Pays for the next turn.
  FairQueue::Flow& get_call_flow() const;  // Pays for the connection's calls.
  bool is_light() const { return shard_->get_scheduler().is_light(get_call_flow()); }

  // In server_output.cc.
  void send_frame(FrameType type, const Message* payload = nullptr, uint32_t call_id = 0);
  // A refusal overtakes the unsent replies.
  void queue_frame(Buffer frame, OutputKind kind);
  void flush_output();
  void schedule_flush();
  Result<> send_output(TimePoint now);
  uint16_t get_credit_count() const;

  // In server_handshake.cc.
  Result<> handle_hello(std::string_view payload);
  Result<> register_session(SessionId session);
  Result<> authenticate(TimePoint now);

  // In server_admission.cc.
  // Answers the call and returns null, unless it is admitted.
  const ServerContext::Method* admit_call(const FrameHeader& header, bool should_shed,
                                          TimePoint now);
  Result<const ServerContext::Method*> authorize_call(const FrameHeader& header, TimePoint now);
  // Returns the value of Call::is_user_heavy.
  bool update_user_load(TimePoint now);
  void execute_call(const ServerContext::Method& method, const FrameHeader& header,
                    std::string_view payload, TimePoint now);
  void refuse_call(uint32_t call_id, pb::RefusalReason reason, Duration retry_delay);
  // Whether a shedding turn refuses the input without reading it.
  bool should_reset() const;
  // Refuses every call that the client has started and the server has not, wherever its bytes are.
  void refuse_unread_calls();
  Duration get_retry_delay(int64_t request_size) const;
  bool is_exempt_from_shedding(pb::CallClass call_class, TimePoint now) const;
  void release_credits(const Call::State& call, TimePoint now);
  void throttle_token();
  void record_refusal(pb::RefusalReason reason);
  void record_usage(const Usage& usage);
  void record_volume_usage(VolumeId volume, const Usage& usage);

  const std::shared_ptr<Shard> shard_;
  std::shared_ptr<Account> account_;
  std::shared_ptr<const auth::Identity> identity_;
  uint64_t identity_generation_ = 0;
  TimePoint identity_expiry_time_;

  Phase phase_ = Phase::kAccepted;
  bool is_flush_scheduled_ = false;
  bool is_in_turn_ = false;
  bool is_discarding_ = false;        // From a reset frame to the client's resume frame.
  uint32_t executed_call_count_ = 0;  // Of the last read.
  uint32_t lease_call_count_ = 0;     // Among those.
  pb::CallClass last_call_class_ = pb::CALL_CLASS_USER;
  uint32_t last_call_id_ = 0;  // Of the last call that was admitted or refused.
  WaitClock wait_clock_;
  std::atomic<TimePoint> receive_time_ = Clock::now();
  std::atomic<TimePoint> awaited_end_time_{};
  // Set from the admission of the first input frame until its payload is complete.
  const ServerContext::Method* admitted_method_ = nullptr;
  VolumeId last_volume_{};
  std::unique_ptr<pb::Busy> refusals_;  // Of the current turn.

  CreditWindow credit_window_;
  int32_t parked_credit_count_ = 0;
  uint16_t granted_credit_count_ = 0;

  size_t buffer_size_ = 0;        // As charged to the account.
  size_t transferred_bytes_ = 0;  // Since the last check of progress.
  std::optional<Transport> transport_;
  std::unique_ptr<LinkPacer> pacer_;  // Only while established with another machine.
  Timer timer_;

  const uint64_t id_;
  const TimePoint accept_time_ = Clock::now();
  uint32_t protocol_version_ = 0;
  SessionId session_{};
  ClientDigests digests_;
  TimePoint next_throttle_time_;
  std::string token_;
  std::string channel_binding_;
};

}  // namespace cellfs::rpc
