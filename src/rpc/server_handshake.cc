// A connection's way from its ClientHello to an authenticated session.
#include "rpc/refusal.h"
#include "rpc/server_connection.h"
#include "rpc/socket.h"

namespace cellfs::rpc {
namespace {

// Bounds the effect of a step of the wall clock on a token's expiry.
constexpr Duration kMaxAuthenticationAge = 1h;

}  // namespace

bool ServerConnection::begin_handshake() {
  if (phase_ == Phase::kClosed) return false;
  phase_ = Phase::kHandshaking;
  schedule_turn();
  return true;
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
                      "the client supports protocol versions {} to {}, and the server {} to {}",
                      hello.minimum_version(), hello.maximum_version(), kMinimumProtocolVersion,
                      kMaximumProtocolVersion);
  }
  token_ = hello.token();
  identity_expiry_time_ = {};
  // A replacement token is checked by the next call, so a bad one fails no call in progress.
  if (phase_ == Phase::kEstablished) return {};
  TRY(authenticate(Clock::now()));
  TRY(register_session(SessionId{hello.session()}));
  protocol_version_ = welcome.version();
  send_frame(FrameType::kWelcome, &welcome);
  return {};
}

Result<> ServerConnection::register_session(SessionId session) {
  session_ = session;
  const Digest checked_token = digests_.token;
  digests_ = ClientDigests::compute(identity_->user, session, token_);
  if (const auto refusal =
          shard_->get_context().clients.add_client(digests_, checked_token, *this)) {
    record_refusal(*refusal);
    return make_error(ErrorCode::kBusy, "{}", describe_refusal(*refusal));
  }
  channel_binding_ = transport_->get_channel_binding();
  shard_->add_memory_usage(*account_, -std::exchange(buffer_size_, 0));
  account_ = shard_->assign_account(*this, *identity_);
  phase_ = Phase::kEstablished;
  timer_.cancel();
  if (shard_->get_context().paces_local_peers || !is_peer_local(transport_->get_socket())) {
    pacer_ = std::make_unique<LinkPacer>(*account_->link_queue, *transport_,
                                         [this] { schedule_turn(); });
  }
  ++shard_->get_metrics().handshake_count;
  shard_->get_handshakes().release_slot(Clock::now());
  return {};
}

Result<> ServerConnection::authenticate(TimePoint now) {
  const auth::Authenticator& authenticator = *shard_->get_context().options.authenticator;
  const uint64_t generation = authenticator.get_generation();
  if (now < identity_expiry_time_ && generation == identity_generation_) return {};
  TRY_ASSIGN(auto identity, authenticator.authenticate(token_));
  if (identity_ && identity_->user != identity->user) {
    return make_error(ErrorCode::kUnauthenticated, "a connection of {} cannot use a token of {}",
                      identity_->name, identity->name);
  }
  identity_ = std::move(identity);
  identity_generation_ = generation;
  const Duration lifetime(identity_->expiry_time_ns - get_wall_time_ns());
  identity_expiry_time_ = now + std::min(lifetime, kMaxAuthenticationAge);
  return {};
}

}  // namespace cellfs::rpc
