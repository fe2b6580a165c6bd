#include "rpc/server/connection_identity.h"

#include "proto/method.pb.h"

namespace cellfs::rpc {
namespace {

// Bounds the effect of a step of the wall clock on a token's expiry.
constexpr Duration kMaxAuthenticationAge = 1h;

const char* describe_role(int role) {
  switch (role) {
    case pb::ROLE_ADMINISTRATOR:
      return "members of system:administrators";
    case pb::ROLE_OPERATOR:
      return "members of system:operators";
    case pb::ROLE_BACKUP:
      return "members of system:backup";
    case pb::ROLE_SERVER:
      return "servers";
    case pb::ROLE_LOCATION:
      return "location servers";
    case pb::ROLE_GATEWAY:
      return "gateways";
    default:
      return "users who are logged in";
  }
}

std::string describe_roles(uint32_t role_mask) {
  std::string text;
  for (int role = pb::Role_MIN; role <= pb::Role_MAX; ++role) {
    if ((role_mask >> role & 1U) != 0)
      text.append(text.empty() ? "" : " and ").append(describe_role(role));
  }
  return text;
}

}  // namespace

void ConnectionIdentity::set_token(std::string token) {
  token_ = std::move(token);
  expiry_time_ = {};
}

Result<> ConnectionIdentity::authenticate(TimePoint now) {
  const uint64_t generation = authenticator_.get_generation();
  if (now < expiry_time_ && generation == generation_) return {};
  TRY_ASSIGN(auto identity, authenticator_.authenticate(token_));
  if (identity_ && identity_->user != identity->user) {
    return make_error(ErrorCode::kUnauthenticated, "a connection of {} cannot use a token of {}",
                      identity_->name, identity->name);
  }
  identity_ = std::move(identity);
  generation_ = generation;
  const Duration lifetime(identity_->expiry_time_ns - get_wall_time_ns());
  expiry_time_ = now + std::min(lifetime, kMaxAuthenticationAge);
  return {};
}

Result<> ConnectionIdentity::authorize(uint32_t role_mask, TimePoint now) {
  TRY(authenticate(now));
  if ((identity_->role_mask & role_mask) != 0) return {};
  const bool is_anonymous = identity_->user == auth::kAnonymousUser;
  return make_error(is_anonymous ? ErrorCode::kUnauthenticated : ErrorCode::kAccessDenied,
                    "permission denied for user {}: the call is only for {}", identity_->name,
                    describe_roles(role_mask));
}

}  // namespace cellfs::rpc
