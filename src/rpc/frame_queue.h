#pragma once

#include <list>

#include "rpc/frame.h"

namespace cellfs::rpc {

// Frames that wait to be sent. Small ones are joined, so that they share a TLS record, and large
// ones are never copied. Not thread-safe.
class FrameQueue {
 public:
  bool is_empty() const { return size_ == 0; }
  size_t get_size() const { return size_; }
  // The bytes up to the end of the last frame that has overtaken others.
  size_t get_urgent_size() const { return urgent_size_; }
  size_t get_memory_size() const { return size_ - first_.get_size() + first_.get_capacity(); }
  // The contiguous bytes at the front.
  std::string_view peek_bytes() const { return first_.get_view(); }

  void push(Buffer frame) {
    Buffer& last = others_.empty() ? first_ : others_.back();
    size_ += frame.get_size();
    if (last.is_empty()) {
      last = std::move(frame);
    } else if (last.get_size() + frame.get_size() <= kMaxJoinedBytes) {
      last.append(frame.get_view());
    } else {
      others_.push_back(std::move(frame));
    }
  }

  // Overtakes every frame that is not partly consumed, unless all of them fit in one record.
  void push_urgent(Buffer frame) {
    if (size_ <= kMaxJoinedBytes) return push(std::move(frame));
    size_ += frame.get_size();
    urgent_size_ = std::max(urgent_size_, is_first_partial_ ? first_.get_size() : 0);
    urgent_size_ += frame.get_size();
    if (!is_first_partial_) std::swap(first_, frame);
    others_.push_front(std::move(frame));
  }

  // `size` is at most that of peek_bytes.
  void consume(size_t size) {
    size_ -= size;
    urgent_size_ -= std::min(urgent_size_, size);
    first_.consume(size);
    is_first_partial_ = !first_.is_empty();
    if (is_first_partial_ || others_.empty()) return;
    first_ = std::move(others_.front());
    others_.pop_front();
  }

  // Removes frames for which is_obsolete(FrameHeader) holds, except that it keeps those at the
  // front, which may be partly consumed, and those that are joined with a frame that must stay.
  void remove_frames(const auto& is_obsolete) {
    others_.remove_if([&](const Buffer& buffer) {
      for (std::string_view bytes = buffer.get_view(); !bytes.empty();) {
        const FrameHeader header = parse_frame_header(bytes);
        if (!is_obsolete(header)) return false;
        bytes.remove_prefix(sizeof(header) + header.payload_size);
      }
      size_ -= buffer.get_size();
      return true;
    });
  }

 private:
  static constexpr size_t kMaxJoinedBytes = 16 * kKiB;

  Buffer first_;  // Apart from the list, so that a single frame needs no list node.
  std::list<Buffer> others_;
  size_t size_ = 0;
  size_t urgent_size_ = 0;
  bool is_first_partial_ = false;
};

}  // namespace cellfs::rpc
