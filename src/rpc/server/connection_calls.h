#pragma once

#include "rpc/message_assembler.h"
#include "rpc/server/shard.h"
#include "rpc/transport.h"
#include "sched/credit_ledger.h"

namespace cellfs::rpc {

struct Call::State {
  std::shared_ptr<Peer> peer;  // A ServerConnection.
  std::shared_ptr<const auth::Identity> identity;
  FrameHeader header;
  pb::CallClass call_class;
  TimePoint arrival_time;
  TimePoint deadline;
  int64_t memory_size;  // As charged to the account, until the call is parked.
  bool is_user_heavy;
  TimePoint queue_time = arrival_time;
  Duration added_cost{0};
  VolumeId volume{};
  std::optional<TimePoint> park_time;
  bool is_admitted = false;
  bool is_refused = false;
  bool is_replicated = false;
  std::unique_ptr<CallTrace> trace;  // Null unless calls are traced.
};

// The calls of one established connection: it admits or refuses each, runs its handler, and
// accounts for its answer. Used on the shard's thread.
class ConnectionCalls {
 public:
  // Both must outlive it.
  ConnectionCalls(ServerConnection& connection, sched::CreditLedger& ledger)
      : connection_(connection), ledger_(ledger) {}

  // The following frames have arrived at `arrival_time`.
  void begin_input(TimePoint arrival_time);
  // Takes a call or fragment frame. An error must end the connection.
  Result<> handle_frame(const Transport::Frame& frame, bool should_shed, TimePoint now);
  // Sends the refusals of the current turn, in one frame.
  void send_refusals();
  // Tells a client whose work has begun how long its user's cap delays the rest, if that is news.
  void send_cap_delay(TimePoint now);

  // `frame` is the answer.
  void finish_call(const Call::State& call, Buffer frame);
  // The parameters are the fields of its Call::State, which may belong to another thread.
  void park_call(const FrameHeader& header, TimePoint queue_time, int64_t memory_size);
  void requeue_call(Call::State& call, TimePoint now);
  // Slows the new connections of the client's token.
  void throttle_token();

  // The connection's clock, on which the client states deadlines.
  uint32_t get_timestamp_ms(TimePoint time) const { return (time - clock_origin_) / 1ms; }
  TimePoint get_arrival_time() const { return arrival_time_; }
  // Of the last call that was not a lease call.
  pb::CallClass get_class() const { return call_class_; }
  // No call with a later ID has been executed.
  uint32_t get_last_call_id() const { return last_call_id_; }
  bool has_unanswered_calls() const { return unanswered_call_count_ > 0; }
  size_t get_memory_size() const { return assembler_.get_memory_size(); }

 private:
  // Answers the call and returns null, unless it is admitted.
  Result<const ServerContext::Method*> admit_call(const FrameHeader& header, bool should_shed,
                                                  TimePoint now);
  // Answers the call and returns null if its caller may not make it.
  const ServerContext::Method* authorize_call(const FrameHeader& header, TimePoint now);
  TimePoint decode_deadline(const FrameHeader& header, TimePoint now) const;
  bool is_exempt_from_shedding(pb::CallClass call_class) const;
  void execute_call(const ServerContext::Method& method, const FrameHeader& header,
                    std::string_view payload, bool is_admitted, TimePoint now);
  void add_active_calls(const FrameHeader& header, TimePoint queue_time, int change);
  void refuse_call(const FrameHeader& header, pb::RefusalReason reason, TimePoint now);
  std::unique_ptr<CallTrace> begin_trace(const FrameHeader& header, TimePoint now) const;
  void finish_trace(CallTrace trace, TimePoint now) const;
  int64_t estimate_memory_size(const FrameHeader& header) const;

  ServerConnection& connection_;
  sched::CreditLedger& ledger_;
  pb::CallClass call_class_ = pb::CALL_CLASS_USER;
  uint32_t last_call_id_ = 0;
  uint32_t unanswered_call_count_ = 0;
  uint32_t lease_call_count_ = 0;  // Since begin_input.
  bool is_in_handler_ = false;
  bool has_executed_call_ = false;  // One that needed credit.
  TimePoint clock_origin_ = Clock::now();
  TimePoint arrival_time_;
  TimePoint next_throttle_time_;
  TimePoint sent_cap_end_time_;
  VolumeId answered_volume_{};          // Of the call that the running handler has answered.
  std::unique_ptr<pb::Busy> refusals_;  // Of the current turn.
  MessageAssembler assembler_;
};

}  // namespace cellfs::rpc
