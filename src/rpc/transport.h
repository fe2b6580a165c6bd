#pragma once

#include <optional>

#include "base/file.h"
#include "rpc/event_loop.h"
#include "rpc/frame.h"
#include "rpc/frame_queue.h"
#include "rpc/tls.h"

namespace cellfs::rpc {

// Frames over TLS over one socket, for clients and servers alike. It does I/O only when its owner
// says so, one bounded system call at a time, so that the owner can schedule and charge that work.
// Used on its loop's thread. After an error it must be destroyed.
class Transport : private Watcher {
 public:
  // The most that one `receive` or `send` transfers.
  static constexpr size_t kChunkBytes = 256 * kKiB;

  // `on_ready` runs when can_receive or can_send may have become true. It may destroy the
  // transport.
  Transport(EventLoop& loop, FileDescriptor socket, std::function<void()> on_ready);
  ~Transport() override;

  // Must precede `receive`. Frames may be queued earlier, and are sent after the handshake.
  [[nodiscard]] Result<> start_handshake(std::unique_ptr<TlsHandshake> handshake);
  bool has_started_handshake() const { return handshake_ || cipher_; }
  const std::string& get_channel_binding() const { return channel_binding_; }

  // Lowers the most that one `receive` or `send` transfers. At 0, neither is possible.
  void set_transfer_limit(size_t size) { transfer_limit_ = std::min(size, kChunkBytes); }

  bool can_receive() const { return is_readable_ && transfer_limit_ > 0; }
  bool is_closed_by_peer() const { return is_closed_by_peer_; }
  // Returns the number of bytes that it read.
  Result<size_t> receive();

  // The first received frame. Its header is available before its payload is.
  std::optional<FrameHeader> peek_header() const;
  std::optional<std::string_view> peek_payload() const;
  // Allocates the whole first frame, so that it is not copied as it grows.
  void reserve_frame();
  // Removes the first frame. A part that has not arrived yet is dropped on arrival.
  void discard_frame();
  // Whether the bytes that were received so far end inside a frame.
  bool has_partial_frame() const;

  void queue_frame(Buffer frame);
  // See FrameQueue::push_urgent.
  void queue_urgent_frame(Buffer frame) { output_.push_urgent(std::move(frame)); }
  bool has_urgent_frame() const { return output_.get_urgent_size() > 0; }
  void remove_unsent_frames(const auto& is_obsolete) { output_.remove_frames(is_obsolete); }
  size_t get_unsent_size() const { return output_.get_size() + sealed_output_.get_size(); }
  bool can_send() const;
  // Returns the number of bytes that it wrote.
  Result<size_t> send();

  size_t get_memory_size() const;
  int get_socket() const { return socket_.get(); }

 private:
  void handle_events(uint32_t events) override;
  Result<> process_record(std::string_view record);
  void drop_discarded_input();
  void seal_next_chunk();

  EventLoop& loop_;
  FileDescriptor socket_;
  size_t transfer_limit_ = kChunkBytes;
  bool is_readable_ = false;
  bool is_writable_ = false;
  bool is_closed_by_peer_ = false;
  std::function<void()> on_ready_;

  Buffer partial_record_;
  Buffer input_;
  size_t discard_size_ = 0;  // Bytes of a discarded frame that are still to arrive.
  FrameQueue output_;
  Buffer sealed_output_;

  std::optional<RecordCipher> cipher_;
  std::unique_ptr<TlsHandshake> handshake_;
  std::string channel_binding_;
};

}  // namespace cellfs::rpc
