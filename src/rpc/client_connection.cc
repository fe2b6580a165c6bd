#include "rpc/client_connection.h"

namespace cellfs::rpc {
namespace {

// With one chunk in each iteration, a busy loop would create large calls faster than it sends them.
constexpr int kMaxChunksPerTransfer = 16;

}  // namespace

ClientConnection::ClientConnection(EventLoop& loop, std::shared_ptr<ClientTlsContext> tls,
                                   const Endpoint& endpoint, const ClientDigests& digests,
                                   Listener& listener)
    : loop_(loop),
      listener_(&listener),
      tls_(std::move(tls)),
      server_name_(endpoint.name),
      digests_(digests) {
  resolver_.emplace(loop, endpoint.address, [this](Result<AddressList> addresses) {
    const auto self = shared_from_this();
    resolver_.reset();
    if (!addresses) return handle_error(std::move(addresses).error());
    untried_addresses_ = *std::move(addresses);
    loop_.defer_expensive([weak_self = weak_from_this()] {
      if (const auto connection = weak_self.lock()) connection->connect_to_next_address();
    });
  });
}

void ClientConnection::send_frame(Buffer frame) {
  if (!has_received_) return early_output_.append(frame.get_view());
  transport_->queue_frame(std::move(frame));
  schedule_transfer();
}

void ClientConnection::answer_probe() {
  const uint32_t wait_ms = to_milliseconds(get_tcp_times(transport_->get_socket()).input_age);
  send_frame(*encode_frame({.type = FrameType::kProbe, .timeout_ms = wait_ms}));
}

void ClientConnection::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  activity_time_ = Clock::now();
  schedule_transfer();
}

std::string ClientConnection::get_channel_binding() const {
  return transport_ ? transport_->get_channel_binding() : "";
}

void ClientConnection::connect_to_next_address() {
  auto socket = start_connecting(untried_addresses_.front());
  untried_addresses_.erase(untried_addresses_.begin());
  if (!socket) return handle_error(std::move(socket).error());
  transport_.emplace(loop_, *std::move(socket), [this] { transfer_chunks(); });
  CHECK(transport_->start_handshake(std::make_unique<TlsHandshake>(*tls_, server_name_, digests_))
            .has_value());
}

void ClientConnection::schedule_transfer() {
  if (std::exchange(is_transfer_scheduled_, true)) return;
  loop_.defer([weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) {
      self->is_transfer_scheduled_ = false;
      self->transfer_chunks();
    }
  });
}

void ClientConnection::transfer_chunks() {
  if (!is_active() || !transport_) return;
  const auto self = shared_from_this();
  for (int count = 0; count < kMaxChunksPerTransfer; ++count) {
    Result<> result = receive_frames();
    if (result && is_active()) result = send_frames();
    if (!result) return handle_error(std::move(result).error());
    if (!is_active() || !(transport_->can_receive() || transport_->can_send())) return;
  }
  schedule_transfer();
}

Result<> ClientConnection::receive_frames() {
  if (transport_->can_receive()) {
    TRY_ASSIGN(const size_t size, transport_->receive());
    if (size > 0) activity_time_ = Clock::now();
    if (size > 0 && !std::exchange(has_received_, true)) {
      transport_->queue_frame(std::move(early_output_));
      untried_addresses_ = {};
    }
  }
  while (is_active()) {
    const auto header = transport_->peek_header();
    if (!header) break;
    if (header->payload_size > kMaxFrameBytes) {
      return make_error(ErrorCode::kCorrupt, "received a frame of {} bytes", header->payload_size);
    }
    const auto payload = transport_->peek_payload();
    if (!payload) {
      transport_->reserve_frame();
      break;
    }
    listener_->handle_frame(*header, *payload);
    transport_->discard_frame();
  }
  return {};
}

Result<> ClientConnection::send_frames() {
  TRY_ASSIGN(const size_t size, transport_->send());
  // On a slow link a ping waits behind a long upload, whose progress must count instead.
  // The first send shows that the peer has accepted the connection, perhaps after many lost SYNs.
  if (size > 0 && (transport_->get_unsent_size() > 0 || !has_received_))
    activity_time_ = Clock::now();
  return {};
}

void ClientConnection::handle_error(Error error) {
  if (listener_ == nullptr) return;
  if (error.code != ErrorCode::kBusy) {
    if (!untried_addresses_.empty()) return connect_to_next_address();
    error.code = ErrorCode::kUnavailable;
  }
  listener_->handle_failure(std::move(error));
}

}  // namespace cellfs::rpc
