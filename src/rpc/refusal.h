// The reasons for which a server refuses work, and the timing of its busy replies.
#pragma once

#include "base/clock.h"
#include "proto/rpc.pb.h"

namespace cellfs::rpc {

// These timeouts run from a call's arrival, and leave slack within the promised 200 ms.
inline constexpr Duration kSocketQueueTimeout = 40ms;
inline constexpr Duration kResourceQueueTimeout = 60ms;
// Clients wait between one and two times this long.
inline constexpr std::chrono::milliseconds kBusyRetryDelay = 25ms;

// A metric label, such as "fair_share".
std::string get_refusal_label(pb::RefusalReason reason);
const char* describe_refusal(pb::RefusalReason reason);

}  // namespace cellfs::rpc
