// The reasons for which a server refuses work.
#pragma once

#include <string>

#include "base/clock.h"
#include "base/result.h"
#include "proto/rpc.pb.h"

namespace cellfs::rpc {

// A metric label, such as "fair_share".
std::string get_refusal_label(pb::RefusalReason reason);
const char* describe_refusal(pb::RefusalReason reason);

// The detail of the kTimeout for a call that the server has not executed because of its deadline.
inline constexpr std::string_view kLateCallDetail = "late call";
Result<> check_call_deadline(TimePoint deadline, TimePoint now);

}  // namespace cellfs::rpc
