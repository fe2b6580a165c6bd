#pragma once

#include <memory>
#include <string>

#include "auth/identity.h"
#include "base/clock.h"

namespace cellfs::rpc {

// The token of one connection, and the user that it proves. Not thread-safe.
class ConnectionIdentity {
 public:
  // `authenticator` must outlive it.
  explicit ConnectionIdentity(const auth::Authenticator& authenticator)
      : authenticator_(authenticator) {}

  // The next `authenticate` checks it.
  void set_token(std::string token);
  const std::string& get_token() const { return token_; }
  // Checks the token again only if it has expired, or users or groups have changed.
  Result<> authenticate(TimePoint now);
  // Also needs one of the roles in `role_mask`.
  Result<> authorize(uint32_t role_mask, TimePoint now);
  // Null before the first successful `authenticate`.
  const std::shared_ptr<const auth::Identity>& get_identity() const { return identity_; }

 private:
  const auth::Authenticator& authenticator_;
  std::shared_ptr<const auth::Identity> identity_;
  uint64_t generation_ = 0;
  TimePoint expiry_time_;
  std::string token_;
};

}  // namespace cellfs::rpc
