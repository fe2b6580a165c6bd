#pragma once

#include <functional>

namespace google::protobuf {
class Message;
}

namespace cellfs::rpc {

class Call;

// Logs the start of `request`, a method's Request. Fields of type bytes can hold users' data, so
// only their size is logged. Another thread writes the audit file, and `execute` then runs on the
// call's loop. The call fails instead if it cannot be recorded before its deadline.
void execute_after_audit(Call call, const google::protobuf::Message& request,
                         std::move_only_function<void(Call)> execute);

}  // namespace cellfs::rpc
