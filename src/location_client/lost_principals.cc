#include "location_client/lost_principals.h"

#include "base/limits.h"
#include "base/names.h"
#include "base/repeated_field.h"
#include "location_client/surviving_copy.h"

namespace cellfs::client {
namespace {

constexpr size_t kMaxRequestBytes = 64 * kKiB;

// Both apply to pb::Principal and pb::ServerEpoch. Returns whether `target` has changed.
bool merge_epoch(auto& target, const auto& source) {
  const auto get_state = [&] {
    return std::pair(target.token_epoch(), target.revocation_time_ns());
  };
  const auto previous_state = get_state();
  target.set_token_epoch(std::max(target.token_epoch(), source.token_epoch()));
  target.set_revocation_time_ns(std::max(target.revocation_time_ns(), source.revocation_time_ns()));
  return get_state() != previous_state;
}

// Returns whether `target` has changed. A repetition changes nothing, also after `user enable`.
bool merge_revocations(pb::Principal& target, const pb::Principal& source) {
  bool has_changed = source.is_removed() && !target.is_removed();
  if (has_changed) target.set_is_removed(true);
  if (source.is_disabled() && source.revocation_time_ns() > target.revocation_time_ns())
    target.set_is_disabled(true);
  has_changed |= merge_epoch(target, source);
  for (const pb::ServerEpoch& epoch : source.server_epochs()) {
    auto* stored =
        find_element(*target.mutable_server_epochs(), epoch.server(), &pb::ServerEpoch::server);
    if (!stored) (stored = target.add_server_epochs())->set_server(epoch.server());
    has_changed |= merge_epoch(*stored, epoch);
  }
  if (source.token_epoch() < target.token_epoch()) return has_changed;
  for (const pb::RevokedToken& token : source.revoked_tokens()) {
    if (find_element(target.revoked_tokens(), token.token_id(), &pb::RevokedToken::token_id))
      continue;
    *target.add_revoked_tokens() = token;
    has_changed = true;
  }
  return has_changed;
}

bool has_further_keys(const pb::TokenKeys& copy, const pb::TokenKeys& stored) {
  const auto has_further_items = [](const auto& items, const auto& stored_items) {
    return std::ranges::any_of(items,
                               [&](const auto& item) { return !find_element(stored_items, item); });
  };
  return has_further_items(copy.added_public_keys(), stored.added_public_keys()) ||
         has_further_items(copy.retired_key_ids(), stored.retired_key_ids());
}

}  // namespace

std::optional<pb::Principal> merge_principal(const pb::Principal* stored,
                                             const pb::Principal& returned) {
  if (!stored) return returned;
  const bool is_later = get_original_generation(returned) > get_original_generation(*stored);
  if (stored->origin() == pb::ID_ORIGIN_RESERVED)
    return is_later ? std::optional(returned) : std::nullopt;
  // An administrator can have assigned the ID to another account since the loss.
  const bool is_renamed =
      stored->has_ldap() && stored->ldap().entry_id() == returned.ldap().entry_id();
  if (!is_renamed && stored->name() != returned.name() &&
      stored->name() != make_recovered_name(stored->id()))
    return std::nullopt;
  pb::Principal merged = is_later ? returned : *stored;
  if (!merge_revocations(merged, is_later ? *stored : returned) && !is_later) return std::nullopt;
  return merged;
}

std::vector<pb::RecoverPrincipals::Request> make_recovery_requests(
    const pb::FollowPrincipals::Reply& copy, const pb::FollowPrincipals::Reply& database) {
  std::vector<pb::RecoverPrincipals::Request> requests;
  if (!copy.token_keys().mac().empty() &&
      has_further_keys(copy.token_keys(), database.token_keys()))
    *requests.emplace_back().mutable_token_keys() = copy.token_keys();
  auth::Directory directory;
  for (const pb::Principal& principal : database.principals()) directory.put(principal);
  size_t byte_count = 0;
  // The order of generations puts a removal before the reuse of its name.
  for (const pb::Principal& principal : copy.principals()) {
    if (principal.mac().empty() ||
        !merge_principal(directory.find_by_id(principal.id()), principal))
      continue;
    if (requests.empty() || byte_count >= kMaxRequestBytes) {
      requests.emplace_back();
      byte_count = 0;
    }
    byte_count += (*requests.back().add_principals() = principal).ByteSizeLong();
  }
  return requests;
}

}  // namespace cellfs::client
