// A connection's way from its ClientHello to an authenticated session, and to its end.
#include "base/log.h"
#include "proto/common.pb.h"
#include "rpc/refusal.h"
#include "rpc/server/server_connection.h"
#include "runtime/socket.h"

namespace cellfs::rpc {
namespace {

// A connection that holds a handshake slot for which others wait has the shorter timeout.
constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kContendedHandshakeTimeout = 2s;
constexpr Duration kQueuedAlertInterval = 3s;  // Clients give up after 5 s of silence.
// A connection that holds buffers must transfer something in each interval.
constexpr Duration kProgressInterval = 30s;
// A connection that has been silent for longer yields to a new one of its session.
constexpr Duration kResponsiveInterval = 2s;
// Sooner after a notification, other input is no sign that its confirmation has arrived.
constexpr Duration kConfirmationDelay = 50ms;
constexpr Duration kAcceptDeferral = 1s;  // See defer_accept.

}  // namespace

ServerConnection::ServerConnection(std::shared_ptr<Shard> shard, std::shared_ptr<Account> account,
                                   FileDescriptor socket, const ClientDigests& digests)
    : shard_(std::move(shard)),
      account_(std::move(account)),
      mailbox_(std::make_shared<ConnectionMailbox>(shard_)),
      transport_(std::in_place, shard_->get_loop(), std::move(socket), [this] { handle_ready(); }),
      identity_(*shard_->get_context().options.authenticator),
      timer_(std::in_place, shard_->get_loop()),
      id_(++shard_->get_context().accepted_count),
      digests_(digests) {
  transport_->enable_receive_timestamps();
  // Its silence before the accept counts, so that it is evicted before a handshake in progress.
  if (get_unread_size(transport_->get_socket()) == 0)
    receive_time_ = Clock::now() - kAcceptDeferral;
  timer_->start_at(Clock::now() + sched::kQueueTimeout, [this] { check_handshake(); });
}

void ServerConnection::record_end() {
  if (has_ended_.exchange(true) || phase_ != Phase::kEstablished) return;
  if (get_receive_time() < notification_time_ ||
      Clock::now() < notification_time_ + kConfirmationDelay)
    shard_->get_context().clients.await_session(digests_.session);
}

void ServerConnection::request_handshake() {
  phase_ = Phase::kAwaitingSlot;
  if (shard_->get_context().clients.add_handshake(digests_.session, *this))
    return shard_->get_handshakes().expedite_connection(weak_from_this());
  shard_->get_handshakes().request_slot(weak_from_this(), Clock::now());
}

void ServerConnection::post_expedite() {
  mailbox_->post([self = shared_from_this()](Shard& shard) {
    shard.get_handshakes().expedite_connection(self);
  });
}

bool ServerConnection::promote_key_exchange() {
  if (phase_ != Phase::kHandshaking || transport_->has_started_handshake() || !is_queued())
    return false;
  sched::FairQueue::move_to_front(*this);
  return true;
}

bool ServerConnection::begin_handshake() {
  if (phase_ != Phase::kAwaitingSlot) return false;
  phase_ = Phase::kHandshaking;
  schedule_turn();
  return true;
}

// A client that has waited for its handshake brings a backlog. Thousands of those backlogs are each
// light, so they stay in the handshakes' flow, for as long again as the wait.
void ServerConnection::begin_catch_up(TimePoint now) {
  is_catching_up_ = true;
  catch_up_end_time_ = now + (now - accept_time_);
}

Result<> ServerConnection::handle_hello(std::string_view payload) {
  pb::Hello hello;
  if (!hello.ParseFromArray(payload.data(), payload.size())) {
    return make_error(ErrorCode::kInvalidArgument, "malformed hello");
  }
  pb::Welcome welcome;
  welcome.set_version(std::min(hello.maximum_version(), kMaximumProtocolVersion));
  if (welcome.version() < std::max(hello.minimum_version(), kMinimumProtocolVersion)) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the client supports protocol versions {} to {}, and the server {} to {}: "
                      "upgrade the older one",
                      hello.minimum_version(), hello.maximum_version(), kMinimumProtocolVersion,
                      kMaximumProtocolVersion);
  }
  identity_.set_token(hello.token());
  // A replacement token is checked by the next call, so a bad one fails no call in progress.
  if (phase_ == Phase::kEstablished) return {};
  TRY(identity_.authenticate(Clock::now()));
  TRY(register_session(SessionId{hello.session()}));
  send_frame(FrameType::kWelcome, &welcome);
  return {};
}

Result<> ServerConnection::register_session(SessionId session) {
  const auth::Identity& identity = *identity_.get_identity();
  session_ = session;
  shard_->get_context().clients.remove_handshake(digests_.session, *this);
  const Digest checked_token = digests_.token;
  digests_ = ClientDigests::compute(identity.user, session, identity_.get_token());
  if (const auto refusal =
          shard_->get_context().clients.add_client(digests_, checked_token, *this)) {
    record_refusal(*refusal);
    return make_error(ErrorCode::kBusy, "{}", describe_refusal(*refusal));
  }
  channel_binding_ = transport_->get_channel_binding();
  shard_->add_memory_usage(*account_, -std::exchange(buffer_size_, 0));
  shard_->release_connection(*this, *account_);
  account_ = shard_->adopt_connection(*this, identity);
  const std::string address = format_peer_address(transport_->get_socket());
  host_ = address.substr(0, address.rfind(':'));
  credits_.join_gate(account_->gate_flow);
  shard_->get_context().credits.add_member(credits_, identity.user, host_);
  phase_ = Phase::kEstablished;
  timer_->cancel();
  ++shard_->get_metrics().handshake_count;
  shard_->get_handshakes().release_slot(Clock::now());
  return {};
}

void ServerConnection::update_buffer_size() {
  const size_t size = transport_ ? transport_->get_memory_size() + calls_.get_memory_size() : 0;
  if (size == buffer_size_) return;
  shard_->add_memory_usage(*account_, size - std::exchange(buffer_size_, size));
  if (size > 0 && timer_->get_expiry_time() == TimePoint::max()) {
    timer_->start_at(Clock::now() + kProgressInterval, [this] { check_progress(); });
  }
}

void ServerConnection::check_progress() {
  if (buffer_size_ == 0) return;
  if (std::exchange(transferred_bytes_, 0) == 0) return evict(pb::REFUSAL_REASON_SLOW_CLIENT);
  timer_->start_at(Clock::now() + kProgressInterval, [this] { check_progress(); });
}

void ServerConnection::check_handshake() {
  const TimePoint now = Clock::now();
  Duration interval = kContendedHandshakeTimeout / 2;
  if (phase_ != Phase::kAccepted && !transport_->has_started_handshake()) {
    // The client then refuses its calls as busy, and does not take the server for dead.
    transport_->push_queued_alert();
    if (!transport_->send()) return close();
    handshake_start_time_ = now;
    interval = kQueuedAlertInterval;
  }
  const bool blocks_others = phase_ == Phase::kHandshaking && !is_queued() &&
                             shard_->get_handshakes().has_waiters() &&
                             now - get_receive_time() >= kContendedHandshakeTimeout;
  if (blocks_others || now - handshake_start_time_ >= kHandshakeTimeout)
    return evict(pb::REFUSAL_REASON_SLOW_CLIENT);
  timer_->start_at(now + interval, [this] { check_handshake(); });
}

bool ServerConnection::is_responsive() const {
  return Clock::now() - get_receive_time() < kResponsiveInterval &&
         !is_closed_by_peer(transport_->get_socket());
}

// If the descriptor is closed or reused during the poll, the last operand is true.
bool ServerConnection::poll_for_end() const {
  return has_ended_ || is_closed_by_peer(socket_) || has_ended_;
}

void ServerConnection::post_close() {
  mailbox_->post([self = shared_from_this()](Shard&) { self->close(); });
}

void ServerConnection::evict(pb::RefusalReason reason) {
  record_refusal(reason);
  close();
}

void ServerConnection::close_with_error(const Error& error) {
  log_debug("closing connection {}: {}", id_, error.message);
  if (!transport_->is_closed_by_peer()) {
    const pb::Error reason = to_proto(error);
    send_frame(FrameType::kClose, &reason, calls_.get_last_call_id());
    std::ignore = transport_->send();
  }
  close();
}

void ServerConnection::close() {
  record_end();
  const Phase phase = phase_.exchange(Phase::kClosed);
  if (phase == Phase::kClosed) return;
  const std::shared_ptr<Peer> self = shared_from_this();
  credits_.leave_gate();
  if (phase == Phase::kEstablished) {
    shard_->get_context().clients.remove_client(digests_, *this,
                                                !credits_.get_ledger().is_overdrawn());
    shard_->get_context().credits.remove_member(credits_);
  } else {
    shard_->get_context().clients.remove_handshake(digests_.session, *this);
  }
  shard_->get_scheduler().cancel(*this);
  TurnScheduler::cancel_flush(*this);
  timer_->cancel();
  transport_.reset();
  update_buffer_size();
  --shard_->get_context().connection_count;
  shard_->release_connection(*this, *account_);
  if (phase == Phase::kHandshaking) shard_->get_handshakes().release_slot(Clock::now());
  if (phase == Phase::kEstablished) {
    for (const auto& handler : shard_->get_context().disconnect_handlers) handler(self);
  }
  handler_state.reset();
}

}  // namespace cellfs::rpc
