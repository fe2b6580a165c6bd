#include "rpc/refusal.h"

#include <boost/algorithm/string/case_conv.hpp>

namespace cellfs::rpc {

std::string get_refusal_label(pb::RefusalReason reason) {
  constexpr std::string_view kPrefix = "REFUSAL_REASON_";
  return boost::to_lower_copy(pb::RefusalReason_Name(reason).substr(kPrefix.size()));
}

const char* describe_refusal(pb::RefusalReason reason) {
  switch (reason) {
    case pb::REFUSAL_REASON_FAIR_SHARE:
      return "server busy: the user exceeds a fair share of CPU time";
    case pb::REFUSAL_REASON_MEMORY_SHARE:
      return "server busy: the user exceeds a fair share of buffer memory";
    case pb::REFUSAL_REASON_USER_CAP:
      return "server busy: the user exceeds the cap that an operator set";
    case pb::REFUSAL_REASON_DUPLICATE_SESSION:
      return "server busy: the session already has a connection";
    case pb::REFUSAL_REASON_CONNECTION_STORM:
      return "server busy: other connections with this token exceed their share";
    case pb::REFUSAL_REASON_CREDIT_EXCEEDED:
      return "server busy: the client sent calls without credit";
    default:
      return "server busy";
  }
}

Result<> check_call_deadline(TimePoint deadline, TimePoint now) {
  if (now < deadline) return {};
  return std::unexpected(Error{.code = ErrorCode::kTimeout,
                               .message = "the deadline passed before the call was executed",
                               .detail = std::string(kLateCallDetail)});
}

}  // namespace cellfs::rpc
