#include "auth/directory_authenticator.h"

namespace cellfs::auth {
namespace {

constexpr size_t kCacheGenerationSize = 50'000;

// A new user's tokens mean the same with and without the record.
bool affects_identities(const Directory& directory, const pb::Principal& principal) {
  return directory.find_by_id(principal.id()) || principal.id() < 0 ||
         !principal.groups().empty() || principal.is_disabled() || principal.is_removed() ||
         principal.token_epoch() != 0 || !principal.revoked_tokens().empty();
}

}  // namespace

DirectoryAuthenticator::DirectoryAuthenticator(TokenVerifier configured_verifier)
    : configured_verifier_(std::move(configured_verifier)),
      verifier_(std::make_shared<TokenVerifier>(configured_verifier_)) {}

void DirectoryAuthenticator::apply_changes(const pb::FollowPrincipals::Reply& changes) {
  const std::unique_lock lock(directory_mutex_);
  bool has_changed = changes.is_full() || changes.has_token_keys();
  if (has_changed) {
    key_changes_ = changes.token_keys();
    verifier_ =
        std::make_shared<TokenVerifier>(configured_verifier_.apply_key_changes(key_changes_));
  }
  if (changes.is_full()) directory_ = {};
  for (const pb::Principal& principal : changes.principals()) {
    has_changed |= affects_identities(directory_, principal);
    directory_.put(principal);
  }
  if (has_changed) ++generation_;
}

pb::FollowPrincipals::Reply DirectoryAuthenticator::export_state() const {
  const std::shared_lock lock(directory_mutex_);
  pb::FollowPrincipals::Reply state;
  state.set_is_full(true);
  *state.mutable_token_keys() = key_changes_;
  for (const auto& [generation, id] : directory_.get_ids_by_generation()) {
    *state.add_principals() = *directory_.find_by_id(id);
  }
  return state;
}

Result<std::shared_ptr<const Identity>> DirectoryAuthenticator::authenticate(
    std::string_view token) const {
  if (token.empty()) return anonymous_;
  const std::string key(token);
  VerifiedToken verified = find_cached_token(key);
  const std::shared_ptr<const TokenVerifier> verifier = get_verifier();
  if (verified.verifier != verifier || verified.claims.expiry_time_ns() <= get_wall_time_ns()) {
    TRY_ASSIGN(verified.claims, verifier->verify_token(token));
    TRY_ASSIGN(verified.key_id, get_token_key_id(token));
    verified.verifier = verifier;
  }
  TRY_ASSIGN(Identity identity, resolve_claims(verified.claims));
  identity.token_key_id = verified.key_id;
  if (!verified.identity || *verified.identity != identity) {
    verified.identity = std::make_shared<const Identity>(std::move(identity));
  }
  cache_token(key, verified);
  return verified.identity;
}

std::shared_ptr<const TokenVerifier> DirectoryAuthenticator::get_verifier() const {
  const std::shared_lock lock(directory_mutex_);
  return verifier_;
}

std::pair<int32_t, int32_t> DirectoryAuthenticator::get_id_range() const {
  const std::shared_lock lock(directory_mutex_);
  return directory_.get_id_range();
}

Result<Identity> DirectoryAuthenticator::resolve_claims(const pb::TokenClaims& claims) const {
  const std::shared_lock lock(directory_mutex_);
  if (directory_.get_ids_by_name().empty() && claims.roles().empty()) {
    return make_error(ErrorCode::kUnavailable,
                      "the server has not received the user directory yet");
  }
  // No command could revoke such a token, because no record of its user will ever arrive.
  if (claims.issue_time_ns() < key_changes_.recovery_time_ns() &&
      !directory_.find_by_id(claims.user())) {
    return make_error(ErrorCode::kUnauthenticated,
                      "user {} was lost in a recovery of the location database", claims.name());
  }
  return directory_.resolve_claims(claims);
}

DirectoryAuthenticator::VerifiedToken DirectoryAuthenticator::find_cached_token(
    const std::string& token) const {
  const std::lock_guard lock(cache_mutex_);
  for (const TokenCache* cache : {&recent_tokens_, &older_tokens_}) {
    if (const auto entry = cache->find(token); entry != cache->end()) return entry->second;
  }
  return {};
}

void DirectoryAuthenticator::cache_token(const std::string& token,
                                         const VerifiedToken& verified) const {
  TokenCache evicted;  // Freed after the lock is released.
  const std::lock_guard lock(cache_mutex_);
  if (recent_tokens_.size() >= kCacheGenerationSize) {
    evicted = std::exchange(older_tokens_, std::exchange(recent_tokens_, {}));
  }
  recent_tokens_[token] = verified;
}

Result<std::shared_ptr<DirectoryAuthenticator>> load_directory_authenticator(const Config& config) {
  TRY_ASSIGN(const std::string keys, read_file(config.node.token_keys_file));
  TRY_ASSIGN(TokenVerifier verifier, TokenVerifier::create(config.cell.name, keys));
  return std::make_shared<DirectoryAuthenticator>(std::move(verifier));
}

}  // namespace cellfs::auth
