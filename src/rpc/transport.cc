#include "rpc/transport.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <vector>

#include "rpc/socket.h"

namespace cellfs::rpc {

Transport::Transport(EventLoop& loop, FileDescriptor socket, std::function<void()> on_ready)
    : loop_(loop), socket_(std::move(socket)), on_ready_(std::move(on_ready)) {
  // Edge-triggered, so a connection that waits for its turn costs no system call.
  loop_.watch_descriptor(socket_.get(), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, *this);
}

Transport::~Transport() { loop_.unwatch_descriptor(socket_.get()); }

void Transport::handle_events(uint32_t events) {
  is_closed_by_peer_ |= (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  is_readable_ |= (events & EPOLLIN) != 0 || is_closed_by_peer_;
  is_writable_ |= (events & EPOLLOUT) != 0;
  const auto on_ready = on_ready_;  // The call may destroy this object.
  on_ready();
}

Result<> Transport::start_handshake(std::unique_ptr<TlsHandshake> handshake) {
  handshake_ = std::move(handshake);
  return process_record({});
}

Result<size_t> Transport::receive() {
  thread_local std::vector<char> ciphertext(kMaxRecordBytes + kChunkBytes);
  if (cipher_) cipher_->prefetch_receive_key();  // It arrives during the system call.
  const size_t prefix_size = partial_record_.get_size();
  const ssize_t size = recv(socket_.get(), ciphertext.data() + prefix_size, transfer_limit_, 0);
  if (size == 0) return make_error(ErrorCode::kUnavailable, "the peer closed the connection");
  if (size < 0 && errno != EAGAIN) return make_system_error(errno, "receive");
  // A short read has drained the socket, which saves the read that would return EAGAIN.
  is_readable_ = std::cmp_equal(size, transfer_limit_) || (size > 0 && is_closed_by_peer_);
  if (size < 0) return 0;

  partial_record_.get_view().copy(ciphertext.data(), prefix_size);
  partial_record_ = {};
  std::string_view bytes(ciphertext.data(), prefix_size + size);
  if (cipher_) input_.reserve(bytes.size());
  while (true) {
    TRY_ASSIGN(const std::string_view record, find_first_record(bytes));
    if (record.empty()) break;
    TRY(process_record(record));
    bytes.remove_prefix(record.size());
  }
  partial_record_.append(bytes);
  drop_discarded_input();
  return size;
}

Result<> Transport::process_record(std::string_view record) {
  if (cipher_) return cipher_->open_record(record, input_);
  const Result<bool> is_complete = handshake_->process_record(record, sealed_output_);
  if (!is_complete) {
    std::ignore = send();  // The alert.
    return std::unexpected(is_complete.error());
  }
  if (*is_complete) {
    cipher_.emplace(handshake_->get_send_secret(), handshake_->get_receive_secret());
    channel_binding_ = handshake_->export_channel_binding();
    handshake_.reset();
  }
  return {};
}

std::optional<FrameHeader> Transport::peek_header() const {
  if (input_.get_size() < sizeof(FrameHeader)) return std::nullopt;
  return parse_frame_header(input_.get_view());
}

std::optional<std::string_view> Transport::peek_payload() const {
  const auto header = peek_header();
  if (!header || input_.get_size() < sizeof(*header) + header->payload_size) return std::nullopt;
  return input_.get_view().substr(sizeof(*header), header->payload_size);
}

void Transport::reserve_frame() {
  const size_t missing_size = sizeof(FrameHeader) + peek_header()->payload_size - input_.get_size();
  if (missing_size <= kChunkBytes) return;
  // With a large MTU, the default buffer can stay at one segment per round trip for 300 ms.
  // A paced upload must not speed up.
  if (input_.get_capacity() < peek_header()->payload_size && transfer_limit_ == kChunkBytes)
    grow_receive_buffer(socket_, kMaxIoBytes);
  // The read that completes the frame may bring up to a chunk of the following ones.
  input_.reserve(missing_size + kChunkBytes + kMaxRecordBytes);
}

void Transport::discard_frame() {
  discard_size_ = sizeof(FrameHeader) + peek_header()->payload_size;
  drop_discarded_input();
}

bool Transport::has_partial_frame() const {
  const std::string_view bytes = input_.get_view();
  size_t offset = 0;
  while (offset + sizeof(FrameHeader) <= bytes.size()) {
    offset += sizeof(FrameHeader) + parse_frame_header(bytes.substr(offset)).payload_size;
  }
  return offset != bytes.size() || discard_size_ > 0 || !partial_record_.is_empty();
}

void Transport::drop_discarded_input() {
  const size_t size = std::min(discard_size_, input_.get_size());
  input_.consume(size);
  discard_size_ -= size;
}

void Transport::queue_frame(Buffer frame) {
  if (cipher_ && output_.is_empty()) cipher_->prefetch_send_key();
  output_.push(std::move(frame));
}

bool Transport::can_send() const {
  return is_writable_ && transfer_limit_ > 0 &&
         (!sealed_output_.is_empty() || (cipher_ && !output_.is_empty()));
}

void Transport::seal_next_chunk() {
  // Starting a large frame behind an urgent one would delay the next urgent one.
  size_t remaining_size = std::min(
      has_urgent_frame() ? output_.get_urgent_size() : output_.get_size(), transfer_limit_);

  sealed_output_.reserve(remaining_size + remaining_size / 64 + 64);  // With the records' overhead.
  while (remaining_size > 0) {
    const std::string_view plaintext = output_.peek_bytes().substr(0, remaining_size);
    cipher_->seal_records(plaintext, sealed_output_);
    output_.consume(plaintext.size());
    remaining_size -= plaintext.size();
  }
}

Result<size_t> Transport::send() {
  if (!can_send()) return 0;
  if (cipher_ && sealed_output_.get_size() < std::min(kMaxRecordBytes, transfer_limit_))
    seal_next_chunk();
  const std::string_view bytes = sealed_output_.get_view().substr(0, transfer_limit_);
  const ssize_t result = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (result < 0 && errno != EAGAIN) return make_system_error(errno, "send");
  const size_t size = std::max<ssize_t>(result, 0);
  is_writable_ = size > 0;
  sealed_output_.consume(size);
  return size;
}

size_t Transport::get_memory_size() const {
  return partial_record_.get_capacity() + input_.get_capacity() + output_.get_memory_size() +
         sealed_output_.get_capacity();
}

}  // namespace cellfs::rpc
