// Signed, expiring bearer tokens. Keys are PEM text. Every object is immutable and thread-safe.
#pragma once

#include <map>
#include <string>

#include "auth/identity.h"
#include "auth/key.h"
#include "base/clock.h"
#include "proto/token.pb.h"

namespace cellfs::auth {

// The detail of the error for a token whose only defect is its expiry.
inline constexpr std::string_view kExpiredDetail = "expired";

enum class TokenKind { kAccess, kInvitation };

class TokenSigner {
 public:
  static Result<TokenSigner> create(std::string cell, std::string_view private_key_pem);

  // Fills in the cell and the times, and the token ID unless it is set. A renewal limit caps the
  // expiry.
  std::string issue_token(pb::TokenClaims claims, Duration lifetime) const;
  uint64_t get_key_id() const;

 private:
  TokenSigner(std::string cell, Key key) : cell_(std::move(cell)), key_(std::move(key)) {}

  std::string cell_;
  Key key_;
};

// Authenticates from the token alone, so identities have no groups but the system ones.
class TokenVerifier : public Authenticator {
 public:
  // `public_keys_pem` holds one or more keys.
  static Result<TokenVerifier> create(std::string cell, std::string_view public_keys_pem);

  // A copy that also trusts the added keys, and none of the retired ones.
  TokenVerifier apply_key_changes(const pb::TokenKeys& changes) const;

  // Checks the signature, the cell and the expiry. Every failure is kUnauthenticated.
  Result<pb::TokenClaims> verify_token(std::string_view token,
                                       TokenKind kind = TokenKind::kAccess) const;
  // The same without the expiry.
  Result<pb::TokenClaims> verify_signature(std::string_view token, TokenKind kind) const;
  const std::map<uint64_t, Key>& get_keys_by_id() const { return keys_by_id_; }

  Result<std::shared_ptr<const Identity>> authenticate(std::string_view token) const override;
  uint64_t get_generation() const override { return 0; }

 private:
  TokenVerifier() = default;

  std::string cell_;
  std::map<uint64_t, Key> keys_by_id_;
};

// The ID by which tokens name the key.
Result<uint64_t> get_public_key_id(std::string_view public_key_pem);

// The identity that `claims` prove without the user database.
Identity make_identity(const pb::TokenClaims& claims);

// Those claims of the identity's token that decide whether it is revoked.
pb::TokenClaims get_revocation_claims(const Identity& identity);

// When the last renewal of the token expires.
int64_t get_final_expiry_time_ns(const pb::TokenClaims& claims);

Error make_expiry_error(const pb::TokenClaims& claims);
// Whether a server has refused `token` as expired, although it is valid by this machine's clock.
// One of the two clocks is wrong, so another server may accept it.
bool is_disputed_expiry(const Error& error, std::string_view token);

// Reads the claims without verifying them, for display on a client.
Result<pb::TokenClaims> decode_token(std::string_view token);
Result<uint64_t> get_token_key_id(std::string_view token);

}  // namespace cellfs::auth
