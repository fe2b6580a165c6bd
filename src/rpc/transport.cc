#include "rpc/transport.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <vector>

#include "runtime/socket.h"

namespace cellfs::rpc {
namespace {

constexpr Duration kMaxTimestampAge = 1s;  // An older one may come from a step of the wall clock.

size_t get_size_limit(const FrameHeader& header) {
  return header.is_fragmented != 0 ? kMaxFrameBytes : kMaxFragmentBytes;
}

// Waiting for the rest of a fragment would copy its first part into a larger buffer.
bool has_partial_fragment(const FrameHeader& header, size_t input_size) {
  return header.type == FrameType::kFragment &&
         input_size >= sizeof(header) + kMaxRecordContentBytes &&
         input_size < sizeof(header) + header.get_attached_size();
}

}  // namespace

Transport::Transport(EventLoop& loop, FileDescriptor socket, std::function<void()> on_ready)
    : socket_(std::move(socket)), on_ready_(std::move(on_ready)) {
  attach_to_loop(loop);
}

Transport::~Transport() { detach_from_loop(); }

void Transport::attach_to_loop(EventLoop& loop) {
  loop_ = &loop;
  // Edge-triggered, so a connection that waits for its turn costs no system call.
  loop.watch_descriptor(socket_.get(), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, *this);
}

void Transport::detach_from_loop() {
  if (loop_ != nullptr) std::exchange(loop_, nullptr)->unwatch_descriptor(socket_.get());
}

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

void Transport::enable_receive_timestamps() {
  const int is_enabled = 1;
  setsockopt(socket_.get(), SOL_SOCKET, SO_TIMESTAMPNS, &is_enabled, sizeof(is_enabled));
}

ssize_t Transport::read_socket(std::span<char> buffer) {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  iovec vector{buffer.data(), buffer.size()};
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t size = recvmsg(socket_.get(), &message, 0);
  kernel_receive_time_ = TimePoint::max();
  if (const cmsghdr* header = size > 0 ? CMSG_FIRSTHDR(&message) : nullptr) {
    timespec wall_time{};
    std::memcpy(&wall_time, CMSG_DATA(header), sizeof(wall_time));
    const Duration age(get_wall_time_ns() - to_nanoseconds(wall_time));
    if (age >= 0s && age < kMaxTimestampAge) kernel_receive_time_ = Clock::now() - age;
  }
  return size;
}

Result<size_t> Transport::receive() {
  thread_local std::vector<char> ciphertext(kMaxRecordBytes + kChunkBytes);
  if (cipher_) cipher_->prefetch_keys();  // They arrive during the system call.
  const size_t prefix_size = partial_record_.get_size();
  const ssize_t size = read_socket(std::span(ciphertext).subspan(prefix_size, kChunkBytes));
  if (size == 0) return make_error(ErrorCode::kUnavailable, "the peer closed the connection");
  if (size < 0 && errno != EAGAIN) return make_system_error(errno, "receive");
  // A short read has drained the socket, which saves the read that would return EAGAIN.
  is_readable_ = std::cmp_equal(size, kChunkBytes) || (size > 0 && is_closed_by_peer_);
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
  return size;
}

Result<> Transport::process_record(std::string_view record) {
  if (cipher_) return cipher_->open_record(record, input_);
  if (record == kQueuedAlert) {
    has_received_queued_alert_ = true;
    return {};
  }
  const Result<bool> is_complete = handshake_->process_record(record, sealed_output_);
  if (!is_complete) {
    std::ignore = send();  // The alert.
    return std::unexpected(is_complete.error());
  }
  if (*is_complete) {
    cipher_.emplace(handshake_->get_send_secret(), handshake_->get_receive_secret());
    channel_binding_ = handshake_->export_channel_binding();
    trace_ = ConnectionTrace::create(channel_binding_);
    if (trace_) enable_receive_timestamps();
    handshake_.reset();
  }
  return {};
}

bool Transport::has_frame() const {
  if (input_.get_size() < sizeof(FrameHeader)) return false;
  const FrameHeader header = parse_frame_header(input_.get_view());
  return input_.get_size() >= sizeof(header) + header.get_attached_size() ||
         header.payload_size > get_size_limit(header) ||
         has_partial_fragment(header, input_.get_size());
}

Result<Transport::Frame> Transport::peek_frame() const {
  FrameHeader header = parse_frame_header(input_.get_view());
  if (header.payload_size > get_size_limit(header)) {
    return make_error(ErrorCode::kTooLarge, "a frame has {} bytes, over the limit of {}",
                      header.payload_size, get_size_limit(header));
  }
  if (has_partial_fragment(header, input_.get_size()))
    header.payload_size = input_.get_size() - sizeof(header);
  return Frame{header, input_.get_view().substr(sizeof(header), header.get_attached_size())};
}

void Transport::discard_frame(const Frame& frame) {
  FrameHeader header = parse_frame_header(input_.get_view());
  input_.consume(sizeof(header) + frame.payload.size());
  header.payload_size -= frame.header.payload_size;
  if (header.payload_size > 0) append_header(input_, header);  // For the rest of the fragment.
}

bool Transport::can_send() const {
  return is_writable_ &&
         (!sealed_output_.is_empty() || (cipher_ && output_.get_sendable_size() > 0));
}

void Transport::seal_next_chunk(size_t max_payload_size) {
  const size_t size = std::min(output_.get_sendable_size(), max_payload_size);
  sealed_output_.reserve(size + size / 16 + 128);  // With headers and the records' overhead.
  output_.pop_bytes(max_payload_size, [this](std::string_view plaintext) {
    cipher_->seal_records(plaintext, sealed_output_);
  });
}

Result<size_t> Transport::send(size_t max_payload_size) {
  if (!can_send()) return 0;
  if (cipher_ && sealed_output_.get_size() < kMaxSmallMessageBytes)
    seal_next_chunk(std::min(seal_size_, max_payload_size));
  if (trace_) trace_->record_send(output_);
  const std::string_view bytes = sealed_output_.get_view();
  const ssize_t result = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (result < 0 && errno != EAGAIN) {
    is_readable_ = is_closed_by_peer_ = true;  // The socket keeps what arrived before a reset.
    return make_system_error(errno, "send");
  }
  const size_t size = std::max<ssize_t>(result, 0);
  is_writable_ = size > 0;
  if (!is_writable_) {
    adapt_unsent_limit(socket_);
    seal_size_ = std::max(seal_size_ / 2, kMaxRecordContentBytes);
  } else if (size >= seal_size_) {
    seal_size_ = std::min(2 * seal_size_, kChunkBytes);
  }
  sealed_output_.consume(size);
  return size;
}

size_t Transport::get_memory_size() const {
  return partial_record_.get_capacity() + input_.get_capacity() + output_.get_memory_size() +
         sealed_output_.get_capacity();
}

}  // namespace cellfs::rpc
