#pragma once

#include <map>
#include <optional>

#include "rpc/frame.h"

namespace cellfs::rpc {

// Joins the fragments of the messages that one connection receives. Not thread-safe.
class MessageAssembler {
 public:
  struct Message {
    FrameHeader header;
    bool is_admitted;  // The sender was told so.
    Buffer payload;
  };

  // The fragments of a message that was not begun are dropped.
  void begin_message(const FrameHeader& header, bool is_admitted = false) {
    if (messages_.try_emplace(header.call_id, header, is_admitted).second)
      memory_size_ += get_size(header);
  }

  // Returns the message that `fragment` completes, if any.
  Result<std::optional<Message>> add_fragment(uint32_t call_id, std::string_view fragment) {
    const auto entry = messages_.find(call_id);
    if (entry == messages_.end()) return std::nullopt;
    auto& [header, is_admitted, payload] = entry->second;
    const size_t missing_size = header.payload_size - payload.get_size();
    if (fragment.size() > missing_size) {
      return make_error(ErrorCode::kInvalidArgument, "a fragment exceeds the {} bytes of call {}",
                        header.payload_size, call_id);
    }
    payload.reserve(missing_size);
    payload.append(fragment);
    if (fragment.size() < missing_size) return std::nullopt;
    memory_size_ -= get_size(header);
    return std::move(messages_.extract(entry).mapped());
  }

  // Includes the bytes that have yet to arrive.
  size_t get_memory_size() const { return memory_size_; }

 private:
  static size_t get_size(const FrameHeader& header) { return header.payload_size + kKiB; }

  std::map<uint32_t, Message> messages_;
  size_t memory_size_ = 0;
};

}  // namespace cellfs::rpc
