#pragma once

#include <array>
#include <functional>
#include <list>
#include <vector>

#include "rpc/frame.h"

namespace cellfs::rpc {

// Frames that wait to be sent. Every header leaves at once. Payloads that need credit follow in
// fragments as far as the limit allows, so all other frames overtake them. Not thread-safe.
class FrameQueue {
 public:
  void push(Buffer frame);
  void push_credits(FrameType type, const sched::Credits& credits, uint32_t call_id = 0);
  // A probe leaves behind all payload bytes that the limit allows now.
  void push_probe() { probe_positions_.push_back(get_released_position()); }
  // Counts the bytes that need credit since the connection began. It never falls.
  void raise_limit(int64_t position) { limit_ = std::max(limit_, position); }

  // Without the headers of fragments.
  size_t get_sendable_size() const;
  size_t get_memory_size() const { return urgent_.get_capacity() + payload_memory_size_; }
  bool has_large_payload() const { return !payloads_[1].empty(); }
  // Whether a payload of up to kMaxFragmentBytes waits.
  bool has_medium_payload() const { return !payloads_[0].empty(); }
  // Whether bytes of that call's payload are unsent.
  bool has_payload(uint32_t call_id) const;
  // Lets `update_header` change the timeout_ms that the unsent fragments of each payload will
  // carry.
  void update_headers(const std::function<void(FrameHeader&)>& update_header);

  // Removes all that is sendable, but at most `max_payload_size` bytes that need credit.
  using Consumer = std::function<void(std::string_view)>;
  void pop_bytes(size_t max_payload_size, const Consumer& consume);

 private:
  struct Payload {
    FrameHeader header;
    Buffer bytes;
    bool is_announced = false;
  };

  int64_t get_released_position() const { return std::min(limit_, queued_position_); }
  void append_announcement(FrameHeader header);
  void append_fragment_header(const FrameHeader& header, size_t size);
  void append_due_probes();
  void pop_fragment(std::list<Payload>& payloads, size_t max_size, const Consumer& consume);

  Buffer urgent_;
  std::array<std::list<Payload>, 2> payloads_;  // Medium, then large.
  size_t payload_memory_size_ = 0;
  size_t unannounced_count_ = 0;
  int64_t queued_position_ = 0;
  int64_t sent_position_ = 0;
  int64_t limit_ = 0;
  std::vector<int64_t> probe_positions_;
};

}  // namespace cellfs::rpc
