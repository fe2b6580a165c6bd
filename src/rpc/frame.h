// The frames that travel inside TLS (docs/internals/formats/rpc.md).
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>

#include "base/limits.h"
#include "base/result.h"
#include "proto/rpc.pb.h"
#include "rpc/buffer.h"
#include "rpc/method.h"
#include "sched/credits.h"

namespace cellfs::rpc {

// 0.2.0 to 0.4.1 announce version 3. Version 4 has the same frames, and identifies 0.5.0.
inline constexpr uint32_t kMinimumProtocolVersion = 3;
inline constexpr uint32_t kMaximumProtocolVersion = 4;
inline constexpr size_t kMaxSmallMessageBytes = kKiB;   // These need no credit in bytes.
inline constexpr size_t kMaxFragmentBytes = 64 * kKiB;  // Larger messages yield to all others.

enum class FrameType : uint16_t {
  kHello = 1,
  kWelcome = 2,
  kClose = 3,
  kCall = 4,
  kReply = 5,
  kError = 6,
  kBusy = 7,
  kNotification = 8,
  kPing = 9,
  kCredit = 10,
  kDemand = 11,
  kFragment = 12,
  kProbe = 13,
  kAdmission = 14,
};

struct FrameHeader {
  uint32_t get_attached_size() const { return is_fragmented != 0 ? 0 : payload_size; }
  int64_t get_credit_bytes() const {
    return needs_credit != 0 && payload_size > kMaxSmallMessageBytes ? payload_size : 0;
  }

  uint32_t payload_size = 0;
  FrameType type{};
  uint8_t is_fragmented = 0;  // The payload follows in fragment frames with the same call ID.
  uint8_t needs_credit = 0;
  uint32_t call_id = 0;
  uint32_t method_id = 0;  // In a welcome, reply or error: the connection's clock, in milliseconds.
  // In a call or its fragment, the deadline on the connection's clock. In its answer, the time that
  // it has waited for other clients.
  uint32_t timeout_ms = 0;
};
static_assert(sizeof(FrameHeader) == 20 && std::endian::native == std::endian::little);

inline void append_header(Buffer& buffer, const FrameHeader& header) {
  std::memcpy(buffer.extend(sizeof(header)), &header, sizeof(header));
}

// Fails if `payload` exceeds kMaxFrameBytes.
inline Result<Buffer> encode_frame(FrameHeader header, const Message* payload = nullptr) {
  const size_t payload_size = payload != nullptr ? payload->ByteSizeLong() : 0;
  if (payload_size > kMaxFrameBytes) {
    return make_error(ErrorCode::kTooLarge, "{} has {} bytes, over the limit of {}",
                      payload->GetTypeName(), payload_size, kMaxFrameBytes);
  }
  header.payload_size = payload_size;
  Buffer frame;
  frame.reserve(sizeof(header) + payload_size);
  append_header(frame, header);
  auto* bytes = reinterpret_cast<uint8_t*>(frame.extend(payload_size));
  if (payload != nullptr) payload->SerializeWithCachedSizesToArray(bytes);
  return frame;
}

// `bytes` must start with a whole header.
inline FrameHeader parse_frame_header(std::string_view bytes) {
  FrameHeader header;
  std::memcpy(&header, bytes.data(), sizeof(header));
  return header;
}

// The call ID of a credit frame whose server does not refuse the calls beyond its limit.
inline constexpr uint32_t kNotBusy = 1;

// The payload of a credit or demand frame.
inline Result<sched::Credits> parse_credits(std::string_view payload) {
  sched::Credits credits{-1, -1};
  if (payload.size() == sizeof(credits)) std::memcpy(&credits, payload.data(), sizeof(credits));
  if (credits.call_count >= 0 && credits.byte_count >= 0) return credits;
  return make_error(ErrorCode::kInvalidArgument, "malformed credit counts");
}

// Calls of these classes need no credit.
inline bool is_priority_class(pb::CallClass call_class) {
  return call_class == pb::CALL_CLASS_CONTROL || call_class == pb::CALL_CLASS_LEASE;
}

}  // namespace cellfs::rpc
