// The frames that travel inside TLS (docs/formats/rpc.md).
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>

#include "base/clock.h"
#include "base/limits.h"
#include "base/result.h"
#include "proto/rpc.pb.h"
#include "rpc/buffer.h"
#include "rpc/method.h"

namespace cellfs::rpc {

inline constexpr uint32_t kMinimumProtocolVersion = 1;
inline constexpr uint32_t kMaximumProtocolVersion = 2;
inline constexpr uint32_t kFirstVersionWithReset = 2;
inline constexpr size_t kMaxHelloBytes = 16 * kKiB;
inline constexpr uint16_t kMaxCreditCount = 256;
inline constexpr Duration kMaxSendInterval = 500ms;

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
  kReset = 11,
  kResume = 12,
  kProbe = 13,
};

struct FrameHeader {
  uint32_t payload_size = 0;
  FrameType type{};
  uint16_t credit_count = 0;  // In every frame from the server.
  uint32_t call_id = 0;
  uint32_t method_id = 0;
  // A call's time until its deadline, a probe's wait in the client, or the server's send interval.
  uint32_t timeout_ms = 0;
};
static_assert(sizeof(FrameHeader) == 20 && std::endian::native == std::endian::little);

// Fails if `payload` exceeds kMaxFrameBytes.
inline Result<Buffer> encode_frame(FrameHeader header, const Message* payload = nullptr) {
  const size_t payload_size = payload != nullptr ? payload->ByteSizeLong() : 0;
  if (payload_size > kMaxFrameBytes) {
    return make_error(ErrorCode::kTooLarge, "{} has {} bytes, over the limit of {}",
                      payload->GetTypeName(), payload_size, kMaxFrameBytes);
  }
  header.payload_size = payload_size;
  Buffer frame;
  auto* bytes = reinterpret_cast<uint8_t*>(frame.extend(sizeof(header) + payload_size));
  std::memcpy(bytes, &header, sizeof(header));
  if (payload != nullptr) payload->SerializeWithCachedSizesToArray(bytes + sizeof(header));
  return frame;
}

// `bytes` must start with a whole header.
inline FrameHeader parse_frame_header(std::string_view bytes) {
  FrameHeader header;
  std::memcpy(&header, bytes.data(), sizeof(header));
  return header;
}

// Calls of these classes need no credit and are not shed.
inline bool is_priority_class(pb::CallClass call_class) {
  return call_class == pb::CALL_CLASS_CONTROL || call_class == pb::CALL_CLASS_LEASE;
}

// The credits that a call occupies until it is answered.
inline uint32_t get_credit_cost(pb::CallClass call_class, size_t payload_size) {
  return is_priority_class(call_class) ? 0 : 1 + payload_size / (128 * kKiB);
}

}  // namespace cellfs::rpc
