#pragma once

#include <optional>
#include <span>

#include "base/file.h"
#include "rpc/call_trace.h"
#include "rpc/frame.h"
#include "rpc/frame_queue.h"
#include "rpc/tls/tls.h"
#include "runtime/event_loop.h"

namespace cellfs::rpc {

// Frames over TLS over one socket, for clients and servers alike. It does I/O only when its owner
// says so, one bounded system call at a time, so that the owner can schedule and charge that work.
// Used on its loop's thread. After an error it must be destroyed.
class Transport : private Watcher {
 public:
  // About the most that one `receive` or `send` transfers.
  static constexpr size_t kChunkBytes = 256 * kKiB;

  struct Frame {
    FrameHeader header;
    std::string_view payload;  // Valid until discard_frame or receive.
  };

  // `on_ready` runs when can_receive or can_send may have become true. It may destroy the
  // transport.
  Transport(EventLoop& loop, FileDescriptor socket, std::function<void()> on_ready);
  ~Transport() override;

  // Between these two, it may pass to the thread of `loop`, and no other method may be called.
  void detach_from_loop();
  void attach_to_loop(EventLoop& loop);

  // Must precede `receive`. Frames may be queued earlier, and are sent after the handshake.
  [[nodiscard]] Result<> start_handshake(std::unique_ptr<TlsHandshake> handshake);
  // For a server, before start_handshake.
  void push_queued_alert() { sealed_output_.append(kQueuedAlert); }
  bool has_started_handshake() const { return handshake_ || cipher_; }
  bool has_finished_handshake() const { return cipher_.has_value(); }
  bool has_received_queued_alert() const { return has_received_queued_alert_; }
  const std::string& get_channel_binding() const { return channel_binding_; }

  bool can_receive() const { return is_readable_; }
  bool is_closed_by_peer() const { return is_closed_by_peer_; }
  // Returns the number of bytes that it read.
  Result<size_t> receive();
  void enable_receive_timestamps();
  // When the kernel queued the last bytes that were read. Without a timestamp, TimePoint::max().
  TimePoint get_kernel_receive_time() const { return kernel_receive_time_; }

  // Whether peek_frame has a result.
  bool has_frame() const;
  // The first received frame. It fails by the header if the frame is too large. A fragment may
  // arrive as several smaller ones.
  Result<Frame> peek_frame() const;
  void discard_frame(const Frame& frame);

  FrameQueue& get_output() { return output_; }
  size_t get_sendable_size() const {
    return output_.get_sendable_size() + sealed_output_.get_size();
  }
  bool can_send() const;
  // Returns the number of bytes that it wrote. `max_payload_size` limits those that need credit.
  Result<size_t> send(size_t max_payload_size = kChunkBytes);

  size_t get_memory_size() const;
  int get_socket() const { return socket_.get(); }
  ConnectionTrace* get_trace() const { return trace_.get(); }  // Null unless calls are traced.

 private:
  void handle_events(uint32_t events) override;
  ssize_t read_socket(std::span<char> buffer);
  Result<> process_record(std::string_view record);
  void seal_next_chunk(size_t max_payload_size);

  EventLoop* loop_ = nullptr;
  FileDescriptor socket_;
  bool is_readable_ = false;
  bool is_writable_ = false;
  bool is_closed_by_peer_ = false;
  bool has_received_queued_alert_ = false;
  std::function<void()> on_ready_;

  TimePoint kernel_receive_time_ = TimePoint::max();
  std::unique_ptr<ConnectionTrace> trace_;
  Buffer partial_record_;
  Buffer input_;
  FrameQueue output_;
  Buffer sealed_output_;
  // Nothing overtakes sealed bytes, so this shrinks while the socket is slow to take them.
  size_t seal_size_ = 2 * kMaxRecordContentBytes;

  std::optional<RecordCipher> cipher_;
  std::unique_ptr<TlsHandshake> handshake_;
  std::string channel_binding_;
};

}  // namespace cellfs::rpc
