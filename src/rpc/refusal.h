// The reasons for which a server refuses work.
#pragma once

#include <string>

#include "proto/rpc.pb.h"

namespace cellfs::rpc {

// A metric label, such as "fair_share".
std::string get_refusal_label(pb::RefusalReason reason);
const char* describe_refusal(pb::RefusalReason reason);

}  // namespace cellfs::rpc
