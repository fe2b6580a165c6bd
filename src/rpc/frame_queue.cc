#include "rpc/frame_queue.h"

#include <ranges>

namespace cellfs::rpc {

void FrameQueue::push(Buffer frame) {
  const FrameHeader header = parse_frame_header(frame.get_view());
  if (header.get_credit_bytes() > 0) {
    queued_position_ += header.payload_size;
    payload_memory_size_ += header.payload_size;
    ++unannounced_count_;
    frame.consume(sizeof(header));
    payloads_[header.payload_size > kMaxFragmentBytes].push_back({header, std::move(frame)});
  } else if (header.payload_size > kMaxFragmentBytes) {
    append_announcement(header);
    for (size_t offset = sizeof(header); offset < frame.get_size(); offset += kMaxFragmentBytes) {
      const std::string_view fragment = frame.get_view().substr(offset, kMaxFragmentBytes);
      append_fragment_header(header, fragment.size());
      urgent_.append(fragment);
    }
  } else if (urgent_.is_empty()) {
    urgent_ = std::move(frame);
  } else {
    urgent_.append(frame.get_view());
  }
}

void FrameQueue::push_credits(FrameType type, const sched::Credits& credits, uint32_t call_id) {
  append_header(urgent_, {.payload_size = sizeof(credits), .type = type, .call_id = call_id});
  std::memcpy(urgent_.extend(sizeof(credits)), &credits, sizeof(credits));
}

size_t FrameQueue::get_sendable_size() const {
  return urgent_.get_size() + get_released_position() - sent_position_ +
         (unannounced_count_ + probe_positions_.size()) * sizeof(FrameHeader);
}

bool FrameQueue::has_payload(uint32_t call_id) const {
  return std::ranges::any_of(payloads_ | std::views::join, [&](const Payload& payload) {
    return payload.header.call_id == call_id;
  });
}

void FrameQueue::update_headers(const std::function<void(FrameHeader&)>& update_header) {
  for (Payload& payload : payloads_ | std::views::join) update_header(payload.header);
}

void FrameQueue::append_announcement(FrameHeader header) {
  header.is_fragmented = 1;
  append_header(urgent_, header);
}

void FrameQueue::append_fragment_header(const FrameHeader& header, size_t size) {
  append_header(urgent_, {.payload_size = static_cast<uint32_t>(size),
                          .type = FrameType::kFragment,
                          .needs_credit = header.needs_credit,
                          .call_id = header.call_id,
                          .timeout_ms = header.timeout_ms});
}

void FrameQueue::append_due_probes() {
  const size_t count =
      std::erase_if(probe_positions_, [&](int64_t position) { return position <= sent_position_; });
  for (size_t index = 0; index < count; ++index)
    append_header(urgent_, {.type = FrameType::kProbe});
}

void FrameQueue::pop_fragment(std::list<Payload>& payloads, size_t max_size,
                              const Consumer& consume) {
  Payload& payload = payloads.front();
  const std::string_view bytes =
      payload.bytes.get_view().substr(0, std::min(max_size, kMaxFragmentBytes));
  const bool was_announced = std::exchange(payload.is_announced, true);
  if (!was_announced) --unannounced_count_;
  if (!was_announced && bytes.size() == payload.header.payload_size) {
    append_header(urgent_, payload.header);
  } else {
    if (!was_announced) append_announcement(payload.header);
    append_fragment_header(payload.header, bytes.size());
  }
  consume(urgent_.get_view());
  urgent_.remove_suffix(urgent_.get_size());
  consume(bytes);
  sent_position_ += bytes.size();
  payload.bytes.consume(bytes.size());
  if (!payload.bytes.is_empty()) return;
  payload_memory_size_ -= payload.header.payload_size;
  payloads.pop_front();
}

void FrameQueue::pop_bytes(size_t max_payload_size, const Consumer& consume) {
  const int64_t end_position =
      std::min<int64_t>(get_released_position(), sent_position_ + max_payload_size);
  while (sent_position_ < end_position) {
    append_due_probes();
    pop_fragment(payloads_[has_medium_payload() ? 0 : 1], end_position - sent_position_, consume);
  }
  for (std::list<Payload>& payloads : payloads_) {
    for (auto payload = payloads.rbegin(); payload != payloads.rend(); ++payload) {
      if (std::exchange(payload->is_announced, true)) break;
      append_announcement(payload->header);
    }
  }
  unannounced_count_ = 0;
  append_due_probes();
  if (!urgent_.is_empty()) consume(urgent_.get_view());
  urgent_ = {};
}

}  // namespace cellfs::rpc
