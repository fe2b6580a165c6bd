#include "rpc/server/request_parser.h"

#include <google/protobuf/wire_format_lite.h>

#include <optional>

namespace cellfs::rpc {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::internal::WireFormatLite;

// Stops above kMaxRequestFieldCount. Returns nothing if `payload` is malformed or has a group,
// which no request uses.
std::optional<size_t> count_fields(const Descriptor& request_type, std::string_view payload) {
  std::vector<std::pair<const Descriptor*, std::string_view>> messages{{&request_type, payload}};
  size_t field_count = 0;
  while (!messages.empty()) {
    const auto [type, bytes] = messages.back();
    messages.pop_back();
    google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()),
                                                 bytes.size());
    while (!input.ExpectAtEnd()) {
      if (++field_count > kMaxRequestFieldCount) return field_count;
      const uint32_t tag = input.ReadTag();
      const auto wire_type = WireFormatLite::GetTagWireType(tag);
      const auto* field = type->FindFieldByNumber(WireFormatLite::GetTagFieldNumber(tag));
      if (field && field->message_type() &&
          wire_type == WireFormatLite::WIRETYPE_LENGTH_DELIMITED) {
        int size = 0;
        if (!input.ReadVarintSizeAsInt(&size) || !input.Skip(size)) return std::nullopt;
        messages.emplace_back(field->message_type(),
                              bytes.substr(input.CurrentPosition() - size, size));
      } else if (wire_type == WireFormatLite::WIRETYPE_START_GROUP ||
                 !WireFormatLite::SkipField(&input, tag)) {
        return std::nullopt;
      }
    }
  }
  return field_count;
}

std::unexpected<Error> make_malformed_error(const google::protobuf::Message& request) {
  return make_error(ErrorCode::kInvalidArgument, "malformed {}", request.GetTypeName());
}

}  // namespace

bool is_privileged(const auth::Identity& caller) {
  return caller.has_role(pb::ROLE_OPERATOR) || caller.has_role(pb::ROLE_BACKUP) ||
         caller.has_role(pb::ROLE_SERVER) || caller.has_role(pb::ROLE_LOCATION);
}

Result<> parse_request(const auth::Identity& caller, std::string_view payload,
                       google::protobuf::Message& request) {
  // A field has at least 2 bytes.
  if (payload.size() > 2 * kMaxRequestFieldCount && !is_privileged(caller)) {
    const std::optional<size_t> field_count = count_fields(*request.GetDescriptor(), payload);
    if (!field_count) return make_malformed_error(request);
    if (*field_count > kMaxRequestFieldCount) {
      return make_error(ErrorCode::kTooLarge, "{} has over {} fields", request.GetTypeName(),
                        kMaxRequestFieldCount);
    }
  }
  if (!request.ParseFromArray(payload.data(), payload.size())) return make_malformed_error(request);
  return {};
}

}  // namespace cellfs::rpc
