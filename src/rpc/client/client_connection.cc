#include "rpc/client/client_connection.h"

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
      endpoint_(endpoint),
      digests_(digests) {
  connector_.emplace(loop_, endpoint_.address, [this](Result<FileDescriptor> socket) {
    activity_time_ = get_activity_time();
    connector_.reset();
    loop_.defer_expensive([weak_self = weak_from_this(), socket = std::move(socket)]() mutable {
      if (const auto self = weak_self.lock()) self->start_handshake(std::move(socket));
    });
  });
}

void ClientConnection::start_handshake(Result<FileDescriptor> socket) {
  if (!socket) return handle_error(std::move(socket).error());
  transport_.emplace(loop_, *std::move(socket), [this] { request_transfer(); });
  transport_->get_output() = std::move(early_output_);
  CHECK(transport_->start_handshake(std::make_unique<TlsHandshake>(*tls_, endpoint_.name, digests_))
            .has_value());
}

void ClientConnection::send_frame(Buffer frame) {
  (transport_ ? transport_->get_output() : early_output_).push(std::move(frame));
  schedule_transfer();
}

void ClientConnection::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  activity_time_ = Clock::now();
  schedule_transfer();
}

TimePoint ClientConnection::get_activity_time() const {
  return connector_ ? std::max(activity_time_, connector_->get_start_time()) : activity_time_;
}

std::string ClientConnection::get_channel_binding() const {
  return transport_ ? transport_->get_channel_binding() : "";
}

void ClientConnection::schedule_transfer() {
  if (std::exchange(is_transfer_scheduled_, true)) return;
  loop_.defer([weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) {
      self->is_transfer_scheduled_ = false;
      self->request_transfer();
    }
  });
}

// A process with many connections must not delay their replies for all of its key exchanges.
void ClientConnection::request_transfer() {
  if (!transport_ || transport_->has_finished_handshake() || !transport_->can_receive())
    return transfer_chunks();
  activity_time_ = Clock::now();
  if (std::exchange(is_key_exchange_scheduled_, true)) return;
  loop_.defer_expensive([weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) {
      self->is_key_exchange_scheduled_ = false;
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
    has_received_ |= size > 0;
  }
  while (is_active() && transport_->has_frame()) {
    TRY_ASSIGN(const Transport::Frame frame, transport_->peek_frame());
    if (frame.header.type == FrameType::kFragment || frame.header.is_fragmented != 0)
      progress_time_ = activity_time_;
    TRY(listener_->handle_frame(frame.header, frame.payload));
    transport_->discard_frame(frame);
  }
  return {};
}

Result<> ClientConnection::send_frames() {
  listener_->prepare_output(transport_->get_output());
  if (!is_active()) return {};
  const bool is_uploading = transport_->get_output().has_large_payload() &&
                            transport_->get_sendable_size() > kMaxSmallMessageBytes;
  const Result<size_t> size = transport_->send();
  // The server's last frames may say which calls it has executed.
  while (!size && is_active() && transport_->can_receive()) TRY(receive_frames());
  if (!size) return std::unexpected(size.error());
  if (*size == 0) return {};
  // The first send shows that the peer has accepted the connection, perhaps after many lost SYNs.
  if (!has_received_) activity_time_ = Clock::now();
  // A socket holds few unsent bytes, so it takes more only while the peer receives.
  if (is_uploading || transport_->get_sendable_size() > 0)
    activity_time_ = progress_time_ = Clock::now();
  return {};
}

void ClientConnection::handle_error(Error error) {
  if (listener_ == nullptr) return;
  if (error.code != ErrorCode::kBusy) error.code = ErrorCode::kUnavailable;
  listener_->handle_failure(std::move(error));
}

}  // namespace cellfs::rpc
