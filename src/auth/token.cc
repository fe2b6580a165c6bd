#include "auth/token.h"

#include <openssl/evp.h>
#include <sodium.h>

#include <boost/algorithm/hex.hpp>

#include "auth/openssl.h"
#include "base/bytes.h"
#include "base/checksum.h"
#include "base/random.h"
#include "base/units.h"

namespace cellfs::auth {
namespace {

using DigestContext = OpenSslPointer<EVP_MD_CTX, EVP_MD_CTX_free>;

constexpr std::string_view kTokenPrefix = "cellfs1.";
constexpr size_t kMaxTokenBytes = 4096;
constexpr size_t kPublicKeyBytes = 32;
constexpr size_t kSignatureBytes = 64;

Result<std::string> get_raw_public_key(const Key& key) {
  unsigned char bytes[kPublicKeyBytes];
  size_t size = sizeof(bytes);
  if (!EVP_PKEY_is_a(key.get(), "ED25519") ||
      EVP_PKEY_get_raw_public_key(key.get(), bytes, &size) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "a token key must be an Ed25519 key");
  }
  return std::string(reinterpret_cast<char*>(bytes), size);
}

Result<uint64_t> compute_key_id(const Key& key) {
  TRY_ASSIGN(const std::string bytes, get_raw_public_key(key));
  return compute_checksum(bytes);
}

struct ParsedToken {
  pb::SignedToken envelope;
  pb::TokenClaims claims;
};

Result<ParsedToken> parse_token(std::string_view token) {
  const auto error = make_error(ErrorCode::kUnauthenticated, "malformed token");
  if (!token.starts_with(kTokenPrefix) || token.size() > kMaxTokenBytes) return error;
  std::string bytes;
  try {
    boost::algorithm::unhex(token.substr(kTokenPrefix.size()), std::back_inserter(bytes));
  } catch (const boost::algorithm::hex_decode_error&) {
    return error;
  }
  ParsedToken parsed;
  if (!parsed.envelope.ParseFromString(bytes) ||
      !parsed.claims.ParseFromString(parsed.envelope.claims())) {
    return error;
  }
  return parsed;
}

// Servers before 0.7.0 would ignore claims.gateway, and with it the token's limits. The prefix
// makes them refuse the signature. It is no valid protobuf field, so it cannot be moved into the
// claims.
std::string get_signed_bytes(const pb::SignedToken& token, const pb::TokenClaims& claims) {
  return (claims.has_gateway() ? "gateway" : "") + token.claims();
}

// libsodium takes half the time of OpenSSL 3.0, which matters when all clients reconnect at once.
bool has_valid_signature(const ParsedToken& token, const Key& key) {
  CHECK(sodium_init() >= 0);
  const std::string& signature = token.envelope.signature();
  const std::string bytes = get_signed_bytes(token.envelope, token.claims);
  const Result<std::string> public_key = get_raw_public_key(key);
  return public_key && signature.size() == kSignatureBytes &&
         crypto_sign_ed25519_verify_detached(get_bytes(signature), get_bytes(bytes), bytes.size(),
                                             get_bytes(*public_key)) == 0;
}

}  // namespace

Result<TokenSigner> TokenSigner::create(std::string cell, std::string_view private_key_pem) {
  TRY_ASSIGN(Key key, parse_private_key(private_key_pem));
  TRY(compute_key_id(key));
  return TokenSigner(std::move(cell), std::move(key));
}

std::string TokenSigner::issue_token(pb::TokenClaims claims, Duration lifetime) const {
  claims.set_cell(cell_);
  if (claims.token_id() == 0) claims.set_token_id(generate_random_id());
  claims.set_issue_time_ns(get_wall_time_ns());
  claims.set_expiry_time_ns(claims.issue_time_ns() + lifetime.count());
  if (claims.renewal_limit_ns() != 0)
    claims.set_expiry_time_ns(std::min(claims.expiry_time_ns(), claims.renewal_limit_ns()));

  pb::SignedToken token;
  token.set_claims(claims.SerializeAsString());
  token.set_key_id(get_key_id());
  unsigned char signature[kSignatureBytes];
  size_t size = sizeof(signature);
  const DigestContext context(EVP_MD_CTX_new());
  CHECK(EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key_.get()) == 1);
  const std::string bytes = get_signed_bytes(token, claims);
  CHECK(EVP_DigestSign(context.get(), signature, &size, get_bytes(bytes), bytes.size()) == 1);
  token.set_signature(signature, size);
  return std::string(kTokenPrefix) + boost::algorithm::hex_lower(token.SerializeAsString());
}

uint64_t TokenSigner::get_key_id() const { return *compute_key_id(key_); }

Result<TokenVerifier> TokenVerifier::create(std::string cell, std::string_view public_keys_pem) {
  TRY_ASSIGN(const std::vector<Key> keys, parse_public_keys(public_keys_pem));
  TokenVerifier verifier;
  verifier.cell_ = std::move(cell);
  for (const Key& key : keys) {
    TRY_ASSIGN(const uint64_t id, compute_key_id(key));
    verifier.keys_by_id_[id] = key;
  }
  return verifier;
}

TokenVerifier TokenVerifier::apply_key_changes(const pb::TokenKeys& changes) const {
  TokenVerifier verifier = *this;
  for (const std::string& pem : changes.added_public_keys()) {
    if (Result<TokenVerifier> added = create(cell_, pem))
      verifier.keys_by_id_.merge(added->keys_by_id_);
  }
  for (const uint64_t id : changes.retired_key_ids()) verifier.keys_by_id_.erase(id);
  return verifier;
}

Error make_expiry_error(const pb::TokenClaims& claims) {
  return {.code = ErrorCode::kUnauthenticated,
          .message = fmt::format("the token of {} expired at {}", claims.name(),
                                 format_wall_time(claims.expiry_time_ns())),
          .detail = std::string(kExpiredDetail)};
}

bool is_disputed_expiry(const Error& error, std::string_view token) {
  if (error.detail != kExpiredDetail) return false;
  const auto claims = decode_token(token);
  return claims && get_wall_time_ns() < claims->expiry_time_ns();
}

Result<pb::TokenClaims> TokenVerifier::verify_signature(std::string_view token,
                                                        TokenKind kind) const {
  TRY_ASSIGN(ParsedToken parsed, parse_token(token));
  const auto key = keys_by_id_.find(parsed.envelope.key_id());
  if (parsed.claims.cell() != cell_ || key == keys_by_id_.end() ||
      !has_valid_signature(parsed, key->second)) {
    return make_error(ErrorCode::kUnauthenticated, "the token was not signed by cell {}", cell_);
  }
  if (parsed.claims.invited_roles().empty() != (kind == TokenKind::kAccess)) {
    return make_error(ErrorCode::kUnauthenticated, "expected {}",
                      kind == TokenKind::kAccess ? "a token, not an invitation" : "an invitation");
  }
  return std::move(parsed.claims);
}

Result<pb::TokenClaims> TokenVerifier::verify_token(std::string_view token, TokenKind kind) const {
  TRY_ASSIGN(pb::TokenClaims claims, verify_signature(token, kind));
  if (claims.expiry_time_ns() <= get_wall_time_ns()) {
    return std::unexpected(make_expiry_error(claims));
  }
  return claims;
}

Result<std::shared_ptr<const Identity>> TokenVerifier::authenticate(std::string_view token) const {
  if (token.empty()) return std::make_shared<const Identity>();
  TRY_ASSIGN(const pb::TokenClaims claims, verify_token(token));
  return std::make_shared<const Identity>(make_identity(claims));
}

Result<uint64_t> get_public_key_id(std::string_view public_key_pem) {
  TRY_ASSIGN(const std::vector<Key> keys, parse_public_keys(public_key_pem));
  if (keys.size() > 1) return make_error(ErrorCode::kInvalidArgument, "expected one public key");
  return compute_key_id(keys.front());
}

Identity make_identity(const pb::TokenClaims& claims) {
  Identity identity{.user = PrincipalId{claims.user()},
                    .name = claims.name(),
                    .groups = {kAuthenticatedUsersGroup, kAnyUserGroup},
                    .expiry_time_ns = claims.expiry_time_ns(),
                    .token_id = claims.token_id(),
                    .token_epoch = claims.epoch(),
                    .offline_issue_time_ns = claims.offline_issue_time_ns()};
  if (!claims.job_name().empty()) identity.delegation = Delegation::kJob;
  if (claims.has_gateway()) identity.delegation = Delegation::kGateway;
  identity.role_mask |= 1U << pb::ROLE_USER;
  if (claims.is_gateway()) identity.role_mask |= 1U << pb::ROLE_GATEWAY;
  for (const int role : claims.roles()) {
    if (pb::Role_IsValid(role)) identity.role_mask |= 1U << role;
  }
  if (identity.has_role(pb::ROLE_ADMINISTRATOR)) {
    identity.role_mask |= 1U << pb::ROLE_OPERATOR | 1U << pb::ROLE_BACKUP;
    identity.groups.insert(identity.groups.begin(), kAdministratorsGroup);
  }
  return identity;
}

pb::TokenClaims get_revocation_claims(const Identity& identity) {
  pb::TokenClaims claims;
  claims.set_user(std::to_underlying(identity.user));
  claims.set_name(identity.name);
  claims.set_token_id(identity.token_id);
  claims.set_epoch(identity.token_epoch);
  claims.set_offline_issue_time_ns(identity.offline_issue_time_ns);
  return claims;
}

int64_t get_final_expiry_time_ns(const pb::TokenClaims& claims) {
  return std::max(claims.expiry_time_ns(), claims.renewal_limit_ns());
}

Result<pb::TokenClaims> decode_token(std::string_view token) {
  TRY_ASSIGN(ParsedToken parsed, parse_token(token));
  return std::move(parsed.claims);
}

Result<uint64_t> get_token_key_id(std::string_view token) {
  TRY_ASSIGN(const ParsedToken parsed, parse_token(token));
  return parsed.envelope.key_id();
}

}  // namespace cellfs::auth
