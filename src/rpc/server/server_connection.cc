// A connection's turns: input, credit and output.
#include "rpc/server/server_connection.h"

#include "base/prefetch.h"
#include "rpc/refusal.h"
#include "runtime/socket.h"

namespace cellfs::rpc {
namespace {

// The handshakes' flow stands for many users, so beside heavy ones it counts as this many.
constexpr int kHandshakeWeight = 8;

}  // namespace

void ServerConnection::handle_ready() {
  prefetch_shared_object(this);
  prefetch_object(account_.get());
  prefetch_shared_object(identity_.get_identity().get());
  // A client that has given up costs no key exchange.
  if (transport_->is_closed_by_peer()) record_end();
  if (phase_ < Phase::kEstablished && transport_->is_closed_by_peer()) return close();
  if (phase_ == Phase::kAccepted && transport_->can_receive()) request_handshake();
  if (phase_ != Phase::kAwaitingSlot) schedule_turn();
}

void ServerConnection::schedule_turn() {
  if (transport_->can_receive() && readable_time_ == TimePoint::max()) {
    readable_time_ = Clock::now();
    // A turn for output alone has no expiry time.
    if (!transport_->has_frame()) shard_->get_scheduler().cancel(*this);
  }
  if (is_in_turn_ || is_queued()) return;
  const TimePoint input_time = transport_->has_frame() ? calls_.get_arrival_time() : readable_time_;
  const bool has_input = input_time != TimePoint::max();
  if (!has_input && (is_flush_scheduled() || !transport_->can_send())) return;
  const bool can_shed =
      has_input && phase_ == Phase::kEstablished && !transport_->is_closed_by_peer();
  credits_.set_awaiting_turn(true);
  is_catching_up_ = is_catching_up_ && Clock::now() < catch_up_end_time_ &&
                    !credits_.is_over_cpu_share() && &get_call_flow() == &account_->flow;
  // Among hundreds of heavy users, each uses so little of a loop that it would count as light.
  if (credits_.is_over_cpu_share()) shard_->get_scheduler().mark_heavy(get_flow());
  shard_->get_scheduler().schedule(get_flow(), *this,
                                   can_shed ? input_time + sched::kQueueTimeout : TimePoint::max());
  // A handshake ends before another begins. Its client can no longer be told that it waits.
  // Likewise, the calls of clients that have just connected precede those who would add more.
  if (phase_ == Phase::kHandshaking ? transport_->has_started_handshake() : is_catching_up_)
    sched::FairQueue::move_to_front(*this);
}

TurnScheduler::Flow& ServerConnection::get_flow() const {
  return is_catching_up_ || transport_->is_closed_by_peer() ? shard_->get_handshake_flow()
                                                            : get_call_flow();
}

TurnScheduler::Flow& ServerConnection::get_call_flow() const {
  TurnScheduler& scheduler = shard_->get_scheduler();
  if (calls_.get_class() == pb::CALL_CLASS_MAINTENANCE) return scheduler.get_maintenance_flow();
  if (calls_.get_class() == pb::CALL_CLASS_CONTROL) return scheduler.get_control_flow();
  return account_->flow;
}

void ServerConnection::charge_flow(TurnScheduler::Flow& flow, Duration cost) {
  shard_->get_scheduler().charge(flow, cost);
  if (&flow == &shard_->get_handshake_flow())
    shard_->get_scheduler().refund_cost(flow, cost - cost / kHandshakeWeight);
  if (is_catching_up_ || &flow != &shard_->get_handshake_flow()) credits_.record_cpu_time(cost);
  if (&flow == &account_->flow && phase_ == Phase::kEstablished)
    shard_->record_user_time(*account_, cost, get_receive_time());
  record_usage({.cost = cost});
}

bool ServerConnection::is_over_share() const {
  return credits_.is_over_share() || credits_.is_over_cpu_share() ||
         !shard_->get_scheduler().is_light(account_->flow);
}

void ServerConnection::run_turn(const Turn& turn) {
  const auto self = shared_from_this();
  // A handshake is charged to the handshake budget, although it ends in the user's account.
  TurnScheduler::Flow& flow = get_flow();
  const bool was_handshaking = phase_ == Phase::kHandshaking;
  credits_.set_awaiting_turn(false);
  is_in_turn_ = true;
  const Result<> result = transfer_frames(turn);
  result ? update_buffer_size() : close_with_error(result.error());
  is_in_turn_ = false;
  charge_flow(flow, shard_->get_scheduler().measure_turn(turn));
  if (was_handshaking && phase_ == Phase::kEstablished) begin_catch_up(turn.start_time);
  if (result) schedule_turn();
  if (phase_ == Phase::kHandshaking) shard_->get_handshakes().promote_expedited_connection();
  migrate_if_misplaced();
}

Result<> ServerConnection::transfer_frames(const Turn& turn) {
  if (!transport_->has_started_handshake()) {
    TRY(transport_->start_handshake(std::make_unique<TlsHandshake>(shard_->get_context().tls)));
  }
  if (!transport_->has_frame() && transport_->can_receive()) TRY(receive_frames(turn.start_time));
  const Result<> result = process_frames(turn);
  calls_.send_refusals();
  TRY(result);
  const bool has_short_output = transport_->get_sendable_size() <= kMaxRecordContentBytes;
  if (phase_ != Phase::kEstablished || !has_short_output) return send_output(turn.start_time);
  // The replies to one batch of calls share their packets, unless they would wait for long.
  if (transport_->has_frame() && credits_.get_input_wait() < sched::kLoopBurst) return {};
  // While other connections wait, short replies are sent together after the slice of turns, which
  // takes less CPU time than alternating between the handlers and the kernel.
  if (shard_->get_scheduler().get_waiting_count() == 0) return send_output(turn.start_time);
  schedule_flush();
  return {};
}

Result<> ServerConnection::receive_frames(TimePoint now) {
  prefetch_memory(handler_state.get(), 1);  // It arrives during the system call.
  TRY_ASSIGN(const size_t received_size, transport_->receive());
  transferred_bytes_ += received_size;
  receive_time_.store(now, std::memory_order_relaxed);
  calls_.begin_input(std::min(std::exchange(readable_time_, TimePoint::max()), now));
  return {};
}

Result<> ServerConnection::process_frames(const Turn& turn) {
  if (!transport_->has_frame()) return {};
  TimePoint now = turn.start_time;
  credits_.record_turn(get_kernel_arrival_time(), calls_.get_arrival_time(),
                       shard_->get_scheduler().is_light(get_call_flow()), now);
  if (&get_flow() != &shard_->get_handshake_flow() && shard_->get_scheduler().is_light(get_flow()))
    shard_->update_handshake_share(credits_.get_input_wait());
  while (true) {
    TRY_ASSIGN(const Transport::Frame frame, transport_->peek_frame());
    TRY(process_frame(frame, turn.is_shedding, now));
    transport_->discard_frame(frame);
    if (!transport_->has_frame()) return {};
    update_buffer_size();
    now = Clock::now();
    if (now >= turn.start_time + sched::kTurnDuration) return {};
  }
}

Result<> ServerConnection::process_frame(const Transport::Frame& frame, bool should_shed,
                                         TimePoint now) {
  const FrameType type = frame.header.type;
  if (type == FrameType::kHello) return handle_hello(frame.payload);
  if (phase_ != Phase::kEstablished)
    return make_error(ErrorCode::kInvalidArgument, "the first frame is not a hello");
  switch (type) {
    case FrameType::kCall:
    case FrameType::kFragment:
      // Refusals would not stop its calls from filling the link. Spare capacity is its to use.
      if (credits_.must_disconnect()) {
        record_refusal(pb::REFUSAL_REASON_CREDIT_EXCEEDED);
        calls_.throttle_token();
        return make_error(ErrorCode::kBusy, "{}",
                          describe_refusal(pb::REFUSAL_REASON_CREDIT_EXCEEDED));
      }
      return calls_.handle_frame(frame, should_shed, now);
    case FrameType::kDemand: {
      TRY_ASSIGN(const sched::Credits demand, parse_credits(frame.payload));
      credits_.get_ledger().record_demand(demand);
      return {};
    }
    case FrameType::kProbe:
      return handle_probe(now);
    case FrameType::kPing:
      send_frame(FrameType::kPing);
      return {};
    default:
      return make_error(ErrorCode::kInvalidArgument, "unexpected frame type {}",
                        std::to_underlying(type));
  }
}

Result<> ServerConnection::handle_probe(TimePoint now) {
  if (now >= base_round_trip_expiry_time_) {
    base_round_trip_ = get_min_round_trip(transport_->get_socket());
    base_round_trip_expiry_time_ = now + 1s;
  }
  if (credits_.get_ledger().record_probe_return(get_kernel_arrival_time(), base_round_trip_))
    return {};
  return make_error(ErrorCode::kInvalidArgument, "the client returned a probe that was not sent");
}

Peer::Notifier ServerConnection::make_notifier() {
  return [weak_self = weak_from_this(), mailbox = mailbox_, session = digests_.session](
             const pb::MethodDeclaration& method, const Message& message) {
    Buffer frame =
        encode_frame({.type = FrameType::kNotification, .method_id = method.id()}, &message)
            .value();
    // Posted even on the shard's thread, to stay behind what other threads have posted.
    mailbox->post([weak_self, session, frame = std::move(frame)](Shard& shard) mutable {
      const auto self = weak_self.lock();
      if (!self || self->has_ended_) shard.get_context().clients.await_session(session);
      if (!self) return;
      self->notification_time_ = Clock::now();
      self->send_frame(std::move(frame));
    });
  };
}

void ServerConnection::send_frame(FrameType type, const Message* payload, uint32_t call_id) {
  send_frame(encode_frame({.type = type, .call_id = call_id}, payload).value());
}

void ServerConnection::send_frame(Buffer frame) {
  if (phase_ == Phase::kClosed) return;
  if (FrameHeader header = parse_frame_header(frame.get_view());
      header.type != FrameType::kNotification) {
    header.method_id = calls_.get_timestamp_ms(Clock::now());
    std::memcpy(frame.get_data(), &header, sizeof(header));
  }
  transport_->get_output().push(std::move(frame));
  if (is_in_turn_) return;
  update_buffer_size();
  schedule_flush();
}

void ServerConnection::apply_grant(const sched::Grant& grant) {
  if (phase_ == Phase::kClosed) return;
  const bool needs_probe = credits_.get_ledger().apply_grant(grant);
  transport_->get_output().raise_limit(credits_.get_ledger().get_output_limit());
  if (needs_probe) transport_->get_output().push_probe();
}

void ServerConnection::post_grant(const sched::Grant& grant) {
  mailbox_->post([self = shared_from_this(), grant](Shard&) {
    self->apply_grant(grant);
    self->schedule_flush();
  });
}

void ServerConnection::schedule_flush() {
  if (phase_ != Phase::kClosed) shard_->get_scheduler().schedule_flush(*this);
}

// Short output does not wait for the user's turn, because other users may be waiting for it.
void ServerConnection::flush_output() {
  const auto self = shared_from_this();
  const TimePoint start_time = Clock::now();
  if (!send_output(start_time, shard_->get_scheduler().get_waiting_count() > 0
                                   ? kMaxRecordContentBytes
                                   : Transport::kChunkBytes))
    return close();
  update_buffer_size();
  charge_flow(get_flow(), std::min(Clock::now() - start_time, 2 * sched::kTurnDuration));
  schedule_turn();
  migrate_if_misplaced();
}

Result<> ServerConnection::send_output(TimePoint now, size_t max_payload_size) {
  if (phase_ == Phase::kEstablished) exchange_credits(now);
  TRY_ASSIGN(const size_t sent_size, transport_->send(max_payload_size));
  transferred_bytes_ += sent_size;
  if (sent_size > 0) credits_.get_ledger().record_send();
  return {};
}

void ServerConnection::exchange_credits(TimePoint now) {
  shard_->update_suspension(account_, now);
  credits_.get_ledger().set_call_window(account_->call_limit.count_free_calls(now));
  calls_.send_cap_delay(now);
  if (const auto limit = credits_.exchange_credits(now)) {
    transport_->get_output().push_credits(FrameType::kCredit, *limit,
                                          credits_.get_ledger().is_busy() ? 0 : kNotBusy);
  }
  shard_->track_gated_users(now);
  if (credits_.is_in_gate()) {
    record_delay(account_->lacking_resource.value_or(sched::Resource::kCpu));
  } else if (credits_.get_ledger().awaits_grant()) {
    record_delay(sched::Resource::kLink);
  }
}

void ServerConnection::submit_report(const sched::CreditReport& report) {
  shard_->get_context().credits.apply_report(*shard_, credits_, report);
}

void ServerConnection::record_refusal(pb::RefusalReason reason) {
  ++shard_->get_metrics().refusal_counts[reason];
  Usage usage;
  usage.refusal_counts[reason] = 1;
  record_usage(usage);
}

void ServerConnection::record_delay(sched::Resource resource) {
  ++shard_->get_metrics().delay_counts[std::to_underlying(resource)];
  Usage usage;
  usage.delay_counts[std::to_underlying(resource)] = 1;
  record_usage(usage);
}

void ServerConnection::record_usage(const Usage& usage) {
  for (const auto& sample : shard_->get_samples()) {
    if (phase_ == Phase::kClosed) return;
    if (phase_ != Phase::kEstablished) {
      sample->get_handshake_usage() += usage;
      continue;
    }
    LoadSample::Client& client = sample->clients[id_];
    if (client.user.empty()) {
      client.user = identity_.get_identity()->name;
      client.address = format_peer_address(transport_->get_socket());
    }
    client.usage += usage;
  }
}

}  // namespace cellfs::rpc
