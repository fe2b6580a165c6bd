// A method and an authenticator for exercising the RPC layer alone.
#pragma once

#include <google/protobuf/wrappers.pb.h>

#include <atomic>
#include <charconv>

#include "rpc/client/channel.h"
#include "rpc/server/server.h"

namespace cellfs::rpc {

using Payload = google::protobuf::BytesValue;

inline Payload make_payload(std::string text) {
  Payload payload;
  payload.set_value(std::move(text));
  return payload;
}

inline pb::MethodDeclaration declare_method(uint32_t id,
                                            pb::CallClass call_class = pb::CALL_CLASS_USER,
                                            pb::Role role = pb::ROLE_ANYONE) {
  pb::MethodDeclaration method;
  method.set_id(id);
  method.set_call_class(call_class);
  method.add_roles(role);
  return method;
}

// A token is a user's ID in decimal.
struct NumericAuthenticator : auth::Authenticator {
  Result<std::shared_ptr<const auth::Identity>> authenticate(
      std::string_view token) const override {
    auto identity = std::make_shared<auth::Identity>();
    if (token.empty()) return identity;
    int32_t user = 0;
    std::from_chars(token.begin(), token.end(), user);
    if (user == 0 || get_wall_time_ns() >= expiry_time_ns) {
      return make_error(ErrorCode::kUnauthenticated, "invalid token");
    }
    identity->user = PrincipalId{user};
    identity->name = fmt::format("user{}", user);
    identity->role_mask |= 1U << pb::ROLE_USER | extra_role_mask;
    identity->expiry_time_ns = expiry_time_ns;
    return identity;
  }
  uint64_t get_generation() const override { return generation; }

  std::atomic<uint64_t> generation = 0;
  std::atomic<uint32_t> extra_role_mask = 0;
  std::atomic<int64_t> expiry_time_ns = INT64_MAX;
};

}  // namespace cellfs::rpc
