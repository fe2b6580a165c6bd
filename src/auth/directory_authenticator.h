#pragma once

#include <atomic>
#include <mutex>
#include <shared_mutex>

#include "auth/directory.h"
#include "auth/token.h"
#include "base/cell_config.h"

namespace cellfs::auth {

// Authenticates tokens against a copy of the directory. Thread-safe. Authenticating a token again
// needs no signature check, and returns the same object if the identity has not changed.
class DirectoryAuthenticator : public Authenticator {
 public:
  explicit DirectoryAuthenticator(TokenVerifier configured_verifier);

  // A reply with is_full replaces the directory, so it must hold all its pages.
  void apply_changes(const pb::FollowPrincipals::Reply& changes);
  // The changes that reproduce the current state, without freshness.
  pb::FollowPrincipals::Reply export_state() const;
  std::shared_ptr<const TokenVerifier> get_verifier() const;
  std::pair<int32_t, int32_t> get_id_range() const;  // See Directory.

  Result<std::shared_ptr<const Identity>> authenticate(std::string_view token) const override;
  uint64_t get_generation() const override { return generation_; }

 private:
  struct VerifiedToken {
    pb::TokenClaims claims;
    uint64_t key_id = 0;
    std::shared_ptr<const TokenVerifier> verifier;
    std::shared_ptr<const Identity> identity;
  };
  using TokenCache = std::unordered_map<std::string, VerifiedToken>;

  Result<Identity> resolve_claims(const pb::TokenClaims& claims) const;
  VerifiedToken find_cached_token(const std::string& token) const;
  void cache_token(const std::string& token, const VerifiedToken& verified) const;

  const TokenVerifier configured_verifier_;
  const std::shared_ptr<const Identity> anonymous_ = std::make_shared<const Identity>();
  std::atomic<uint64_t> generation_ = 0;

  mutable std::shared_mutex directory_mutex_;
  Directory directory_;
  pb::TokenKeys key_changes_;
  std::shared_ptr<const TokenVerifier> verifier_;

  mutable std::mutex cache_mutex_;
  // Two generations approximate least-recently-used eviction.
  mutable TokenCache recent_tokens_;
  mutable TokenCache older_tokens_;
};

// An authenticator with the node's token keys and an empty directory.
Result<std::shared_ptr<DirectoryAuthenticator>> load_directory_authenticator(const Config& config);

}  // namespace cellfs::auth
