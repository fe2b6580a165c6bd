// A connection's scheduling and input.
#include "rpc/server_connection.h"

#include "base/log.h"
#include "base/prefetch.h"
#include "proto/common.pb.h"
#include "rpc/refusal.h"
#include "rpc/socket.h"

namespace cellfs::rpc {
namespace {

constexpr int kRefusalsPerClockRead = 16;
// Bounds the turns that a client gains by withholding a lease call.
constexpr Duration kMaxAwaitedDuration = 100ms;
// An endless backlog would otherwise always be the oldest, and get every shedding turn.
constexpr Duration kMaxScheduledAge = 75ms;
// A connection that holds a handshake slot for which others wait has the shorter timeout.
constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kContendedHandshakeTimeout = 2s;
// A connection that holds buffers must transfer something in each interval.
constexpr Duration kProgressInterval = 30s;
// A connection that has been silent for longer yields to a new one of its session.
constexpr Duration kResponsiveInterval = 2s;
constexpr Duration kAcceptDeferral = 1s;  // See defer_accept.

}  // namespace

ServerConnection::ServerConnection(std::shared_ptr<Shard> shard, std::shared_ptr<Account> account,
                                   FileDescriptor socket, const ClientDigests& digests)
    : shard_(std::move(shard)),
      account_(std::move(account)),
      transport_(std::in_place, shard_->get_loop(), std::move(socket), [this] { handle_ready(); }),
      timer_(shard_->get_loop()),
      id_(++shard_->get_context().accepted_count),
      digests_(digests) {
  // Its silence before the accept counts, so that it is evicted before a handshake in progress.
  if (get_unread_size(transport_->get_socket()) == 0)
    receive_time_ = Clock::now() - kAcceptDeferral;
  timer_.start_at(Clock::now() + kContendedHandshakeTimeout, [this] { check_progress(); });
}

void ServerConnection::prefetch_state() const {
  prefetch_shared_object(this);
  prefetch_object(account_.get());
  prefetch_shared_object(identity_.get());
}

void ServerConnection::handle_ready() {
  prefetch_state();
  // A client that has given up costs no key exchange.
  if (phase_ < Phase::kEstablished && transport_->is_closed_by_peer()) return close();
  if (phase_ == Phase::kAccepted && transport_->can_receive()) {
    phase_ = Phase::kAwaitingSlot;
    shard_->get_handshakes().request_slot(weak_from_this(), Clock::now());
  }
  if (phase_ != Phase::kAwaitingSlot) schedule_turn();
}

void ServerConnection::schedule_turn() {
  if (is_in_turn_) return;
  const TimePoint now = Clock::now();
  if (pacer_ && !is_flush_scheduled_ && last_call_class_ != pb::CALL_CLASS_CONTROL) {
    pacer_->request_grant(now);
  }
  const bool awaits_client = is_output_full() && !transport_->can_send();
  const std::optional<TimePoint> ready_time =
      wait_clock_.update_work({.can_receive = !awaits_client && transport_->can_receive(),
                               .can_process = !awaits_client && transport_->peek_payload(),
                               .can_send = !is_flush_scheduled_ && transport_->can_send()},
                              now);
  if (!ready_time) return;
  if ((transport_->has_urgent_frame() && transport_->can_send()) || is_expedited(now))
    return shard_->get_scheduler().schedule_first(get_flow(), *this, now);
  const bool can_shed =
      phase_ == Phase::kEstablished && !transport_->is_closed_by_peer() && !is_only_discarding();
  const TimePoint expiry_time = std::max(*ready_time, now - kMaxScheduledAge) + kSocketQueueTimeout;
  shard_->get_scheduler().schedule(get_flow(), *this, can_shed ? expiry_time : TimePoint::max());
}

FairQueue::Flow& ServerConnection::get_flow() const {
  if (transport_->is_closed_by_peer()) return shard_->get_scheduler().get_closing_flow();
  if (is_only_discarding()) return shard_->get_scheduler().get_discard_flow();
  return get_call_flow();
}

FairQueue::Flow& ServerConnection::get_call_flow() const {
  TurnScheduler& scheduler = shard_->get_scheduler();
  if (last_call_class_ == pb::CALL_CLASS_MAINTENANCE) return scheduler.get_maintenance_flow();
  if (last_call_class_ == pb::CALL_CLASS_CONTROL) return scheduler.get_consensus_flow();
  return account_->flow;
}

void ServerConnection::run_turn(const Turn& turn) {
  const auto self = shared_from_this();
  // A handshake is charged to the handshake budget, although it ends in the user's account.
  FairQueue::Flow& flow = get_flow();
  serve_client(turn);
  charge_cost(flow, shard_->get_scheduler().measure_turn(turn));
}

void ServerConnection::charge_cost(FairQueue::Flow& flow, Duration cost) {
  shard_->get_scheduler().charge(flow, cost);
  record_usage({.cost = cost});
}

void ServerConnection::serve_client(const Turn& turn) {
  is_in_turn_ = true;
  const Result<> result = transfer_frames(turn);
  is_in_turn_ = false;
  if (!result) {
    log_debug("closing connection {}: {}", id_, result.error().message);
    if (!transport_->is_closed_by_peer()) {
      const pb::Error reason = to_proto(result.error());
      send_frame(FrameType::kClose, &reason);
      std::ignore = transport_->send();
    }
    return close();
  }
  apply_backpressure(turn.start_time);
  if (pacer_ && !is_flush_scheduled_) pacer_->finish_transfers(turn.start_time);
  update_buffer_size();
  schedule_turn();
}

Result<> ServerConnection::transfer_frames(const Turn& turn) {
  if (!transport_->has_started_handshake()) {
    TRY(transport_->start_handshake(std::make_unique<TlsHandshake>(shard_->get_context().tls)));
  }
  TRY(handle_input(turn));
  if (refusals_) send_frame(FrameType::kBusy, std::exchange(refusals_, nullptr).get());
  // While other connections wait, short replies are sent together after the slice of turns, which
  // takes less CPU time than alternating between the handlers and the kernel.
  if (phase_ == Phase::kEstablished && !turn.is_shedding &&
      shard_->get_scheduler().get_waiting_count() > 0 &&
      transport_->get_unsent_size() <= kMaxRecordContentBytes) {
    if (transport_->can_send()) schedule_flush();
    return {};
  }
  return send_output(turn.start_time);
}

Result<> ServerConnection::handle_input(const Turn& turn) {
  if (turn.is_shedding && !is_expedited(turn.start_time)) {
    const Duration age =
        wait_clock_.get_input_age(transport_->peek_payload().has_value(), turn.start_time);
    if (age < kSocketQueueTimeout) return {};  // The turn is for the output.
    if (should_reset()) {
      refuse_unread_calls();
      return {};
    }
  }
  TRY(receive_frames(turn));
  return process_frames(turn);
}

Result<> ServerConnection::receive_frames(const Turn& turn) {
  if (!transport_->can_receive() || transport_->peek_payload() || is_input_blocked(turn)) return {};
  const TimePoint now = turn.start_time;
  // These arrive during the system call.
  if (identity_) prefetch_object(identity_->groups.data());
  prefetch_memory(handler_state.get(), 1);
  TRY_ASSIGN(const size_t received_size, transport_->receive());
  transferred_bytes_ += received_size;
  receive_time_.store(now, std::memory_order_relaxed);
  executed_call_count_ = lease_call_count_ = 0;
  const bool has_backlog = transport_->can_receive() || transport_->has_partial_frame();
  Duration wait = wait_clock_.record_receive(has_backlog, now);
  if (pacer_) {
    pacer_->record_receive(received_size);
    wait += pacer_->get_pause_duration();
  }
  if (phase_ == Phase::kEstablished) credit_window_.record_wait(wait, has_backlog);
  return {};
}

Result<> ServerConnection::process_frames(const Turn& turn) {
  TimePoint now = turn.start_time;
  for (int frame_count = 1; now < turn.start_time + kTurnQuantum && !is_input_blocked(turn);
       ++frame_count) {
    const uint32_t previous_call_count = executed_call_count_;
    const auto header = transport_->peek_header();
    if (!header) break;
    TRY_ASSIGN(const bool is_processed, process_frame(*header, turn.is_shedding, now));
    if (!is_processed) break;
    transport_->discard_frame();
    // Reading the clock would cost as much as the refusal.
    if (executed_call_count_ == previous_call_count && frame_count % kRefusalsPerClockRead != 0)
      continue;
    const TimePoint frame_start_time = std::exchange(now, Clock::now());
    record_volume_usage(std::exchange(last_volume_, {}), {.cost = now - frame_start_time});
    if (!turn.is_shedding && !is_discarding_ && account_->concurrency.is_exceeded(now)) break;
  }
  return {};
}

Result<bool> ServerConnection::process_frame(const FrameHeader& header, bool should_shed,
                                             TimePoint now) {
  const bool is_call = header.type == FrameType::kCall && phase_ == Phase::kEstablished;
  const size_t max_size = is_call ? kMaxFrameBytes : kMaxHelloBytes;
  if (header.payload_size > max_size) {
    return make_error(ErrorCode::kTooLarge, "a frame has {} bytes, over the limit of {}",
                      header.payload_size, max_size);
  }
  // A call is admitted by its header, so the payload of a refused call is never stored.
  if (is_call && admitted_method_ == nullptr) {
    last_call_id_ = header.call_id;
    admitted_method_ = admit_call(header, should_shed, now);
    if (admitted_method_ == nullptr) return true;
  }
  const auto payload = transport_->peek_payload();
  if (!payload) {
    transport_->reserve_frame();
  } else if (is_call) {
    execute_call(*std::exchange(admitted_method_, nullptr), header, *payload, now);
  } else {
    TRY(handle_connection_frame(header, *payload));
  }
  return payload.has_value();
}

Result<> ServerConnection::handle_connection_frame(const FrameHeader& header,
                                                   std::string_view payload) {
  if (header.type == FrameType::kHello) return handle_hello(payload);
  if (header.type == FrameType::kPing && phase_ == Phase::kEstablished) {
    send_frame(FrameType::kCredit);
  } else if (header.type == FrameType::kResume && std::exchange(is_discarding_, false)) {
    send_frame(FrameType::kResume);
  } else if (header.type == FrameType::kProbe && pacer_) {
    pacer_->record_probe_reply(wait_clock_.get_arrival_time(Clock::now()), header.timeout_ms * 1ms);
  } else {
    return make_error(ErrorCode::kInvalidArgument, "unexpected frame type {}",
                      std::to_underlying(header.type));
  }
  return {};
}

void ServerConnection::set_awaited(bool is_awaited) {
  const TimePoint now = Clock::now();
  const TimePoint end_time = is_awaited ? now + kMaxAwaitedDuration : TimePoint();
  const bool was_awaited = awaited_end_time_.exchange(end_time) > now;
  // The lease call may be in the socket already.
  if (is_awaited && !was_awaited)
    shard_->post([self = shared_from_this()] {
      if (self->is_queued()) self->schedule_turn();
    });
}

bool ServerConnection::is_expedited(TimePoint now) const {
  return now < account_->overload_end_time && now < awaited_end_time_.load();
}

void ServerConnection::park_call(uint32_t credit_cost) {
  parked_credit_count_ += credit_cost;
  account_->concurrency.add_credits(-credit_cost);
  apply_backpressure(Clock::now());
  if (get_credit_count() >= granted_credit_count_ + credit_window_.get_credit_count() / 2) {
    send_frame(FrameType::kCredit);
  }
}

void ServerConnection::apply_backpressure(TimePoint now) {
  shard_->get_scheduler().set_suspended(account_->flow, account_->concurrency.is_exceeded(now));
}

bool ServerConnection::is_output_full() const {
  return transport_->get_unsent_size() >= Transport::kChunkBytes;
}

// Refusals add almost no output, so they go on while the output waits for the server. Otherwise
// each large reply would postpone the refusal of all the calls behind it.
bool ServerConnection::is_input_blocked(const Turn& turn) const {
  return is_output_full() && (!turn.is_shedding || !transport_->can_send() || is_light());
}

void ServerConnection::update_buffer_size() {
  const size_t size = transport_ ? transport_->get_memory_size() : 0;
  if (size == buffer_size_) return;
  shard_->add_memory_usage(*account_, size - std::exchange(buffer_size_, size));
  if (size > 0 && timer_.get_expiry_time() == TimePoint::max()) {
    timer_.start_at(Clock::now() + kProgressInterval, [this] { check_progress(); });
  }
}

void ServerConnection::check_progress() {
  const TimePoint now = Clock::now();
  bool is_stalled = false;
  if (phase_ == Phase::kEstablished) {
    if (buffer_size_ == 0) return;
    is_stalled = std::exchange(transferred_bytes_, 0) == 0;
  } else {
    const bool blocks_others = phase_ == Phase::kHandshaking && !is_queued() &&
                               shard_->get_handshakes().has_waiters() &&
                               now - get_receive_time() >= kContendedHandshakeTimeout;
    is_stalled = blocks_others || now - accept_time_ >= kHandshakeTimeout;
  }
  if (is_stalled) return evict(pb::REFUSAL_REASON_SLOW_CLIENT);
  timer_.start_at(
      now + (phase_ == Phase::kEstablished ? kProgressInterval : kContendedHandshakeTimeout / 2),
      [this] { check_progress(); });
}

bool ServerConnection::is_responsive() const {
  return Clock::now() - get_receive_time() < kResponsiveInterval &&
         !is_closed_by_peer(transport_->get_socket());
}

void ServerConnection::post_close() {
  shard_->post([self = shared_from_this()] { self->close(); });
}

void ServerConnection::evict(pb::RefusalReason reason) {
  record_refusal(reason);
  close();
}

void ServerConnection::close() {
  const Phase phase = std::exchange(phase_, Phase::kClosed);
  if (phase == Phase::kClosed) return;
  const std::shared_ptr<Peer> self = shared_from_this();
  if (phase == Phase::kEstablished) shard_->get_context().clients.remove_client(digests_, *this);
  shard_->get_scheduler().cancel(*this);
  timer_.cancel();
  pacer_.reset();
  transport_.reset();
  update_buffer_size();
  shard_->remove_connection(*this, *account_);
  if (phase == Phase::kHandshaking) shard_->get_handshakes().release_slot(Clock::now());
  if (phase == Phase::kEstablished) {
    for (const auto& handler : shard_->get_context().disconnect_handlers) handler(self);
  }
  handler_state.reset();
}

}  // namespace cellfs::rpc
