#pragma once

#include <string_view>

namespace google::protobuf {
class Message;
}

#include "base/result.h"

namespace cellfs::rpc {

// Logs the start of `request`, a method's Request. Fields of type bytes can hold users' data, so
// only their size is logged. After a failure, the call must not be executed.
Result<> log_audited_call(std::string_view caller_name, const google::protobuf::Message& request);

}  // namespace cellfs::rpc
