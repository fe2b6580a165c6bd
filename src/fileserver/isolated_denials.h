// Marks the denials of a server that may have missed a change of users or groups, so that readers
// of a release ask another copy.
#pragma once

#include "auth/identity.h"
#include "base/retirement.h"
#include "fileserver/volume_table.h"

namespace cellfs::fileserver {

inline Error mark_isolated_denial(Error error, const VolumeTable& volumes) {
  const bool is_denial =
      error.code == ErrorCode::kAccessDenied || error.code == ErrorCode::kUnauthenticated;
  if (is_denial && error.detail.empty() && volumes.is_isolated(Clock::now()))
    error.detail = kIsolatedDenialDetail;
  return error;
}

class IsolationAwareAuthenticator : public auth::Authenticator {
 public:
  // `volumes` must outlive its use.
  IsolationAwareAuthenticator(std::shared_ptr<const auth::Authenticator> authenticator,
                              const VolumeTable& volumes)
      : authenticator_(std::move(authenticator)), volumes_(volumes) {}

  Result<std::shared_ptr<const auth::Identity>> authenticate(
      std::string_view token) const override {
    auto identity = authenticator_->authenticate(token);
    if (identity) return identity;
    return std::unexpected(mark_isolated_denial(std::move(identity).error(), volumes_));
  }
  uint64_t get_generation() const override { return authenticator_->get_generation(); }

 private:
  const std::shared_ptr<const auth::Authenticator> authenticator_;
  const VolumeTable& volumes_;
};

}  // namespace cellfs::fileserver
