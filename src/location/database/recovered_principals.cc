// Takes back the users, groups and token keys that a vouch or a rollback has lost.
#include "auth/token.h"
#include "base/names.h"
#include "base/repeated_field.h"
#include "location/database/operations.h"
#include "location_client/lost_principals.h"
#include "location_client/surviving_copy.h"

namespace cellfs::location {
namespace {

// A rolled-back member can have its former token. Any voter may be needed for the majority, without
// which no command could enrol it again, so the voters' epochs stay as they are, and the
// members ask for that enrolment.
void keep_voter_tokens(const Transaction& transaction, pb::Principal& server_user) {
  const Database& database = transaction.database;
  for (const pb::RaftMember& member : database.applied.configuration().members()) {
    auto* epoch =
        find_element(*server_user.mutable_server_epochs(), member.name(), &pb::ServerEpoch::server);
    if (!member.is_voter() || !epoch) continue;
    const auto* stored =
        find_element(database.directory.find_by_id(server_user.id())->server_epochs(),
                     member.name(), &pb::ServerEpoch::server);
    if (transaction.has_rule_version(5)) {
      epoch->set_lost_token_epoch(std::max({epoch->token_epoch(), epoch->lost_token_epoch(),
                                            stored ? stored->lost_token_epoch() : 0}));
    }
    epoch->set_token_epoch(stored ? stored->token_epoch() : 0);
    epoch->set_revocation_time_ns(stored ? stored->revocation_time_ns() : 0);
  }
}

void restore_principal(const Transaction& transaction, const pb::Principal& returned) {
  Database& database = transaction.database;
  auth::Directory& directory = database.directory;
  std::optional<pb::Principal> merged =
      client::merge_principal(directory.find_by_id(returned.id()), returned);
  if (!merged) return;
  const auto is_name_taken = [&] {
    const pb::Principal* holder = directory.find_by_name(merged->name());
    return holder && holder->id() != merged->id() && !merged->is_removed();
  };
  if (is_name_taken()) merged->set_name(make_recovered_name(merged->id()));
  if (is_name_taken()) return;
  if (PrincipalId{merged->id()} == auth::kServerUser) keep_voter_tokens(transaction, *merged);
  // Another server can return a later lost state.
  merged->set_pre_recovery_generation(client::get_original_generation(*merged));
  merged->set_generation(database.allocate_generation());
  directory.put(*std::move(merged));
}

void store_token_keys(Database& database, pb::TokenKeys keys) {
  erase_retired_keys(keys);
  if (keys.SerializeAsString() == database.token_keys.SerializeAsString()) return;
  keys.set_generation(database.allocate_generation());
  database.token_keys = std::move(keys);
}

void restore_token_keys(Database& database, const pb::TokenKeys& returned) {
  pb::TokenKeys keys = database.token_keys;
  for (const std::string& key : returned.added_public_keys()) {
    if (!find_element(keys.added_public_keys(), key)) keys.add_added_public_keys(key);
  }
  store_token_keys(database, std::move(keys));
  for (const uint64_t key_id : returned.retired_key_ids()) {
    if (!find_element(database.counters.pending_retired_key_ids(), key_id))
      database.counters.add_pending_retired_key_ids(key_id);
  }
  retire_pending_keys(database);
}

}  // namespace

void retire_pending_keys(Database& database) {
  if (database.counters.pending_retired_key_ids().empty()) return;
  pb::TokenKeys keys = database.token_keys;
  for (const uint64_t key_id :
       std::exchange(*database.counters.mutable_pending_retired_key_ids(), {})) {
    // A rolled-back member can have its former token, without which there may be no majority.
    const bool is_used = std::ranges::any_of(database.servers, [&](const auto& item) {
      return item.second.kind() == pb::SERVER_KIND_LOCATION && item.second.token_key_id() == key_id;
    });
    if (is_used) {
      database.counters.add_pending_retired_key_ids(key_id);
    } else if (!find_element(keys.retired_key_ids(), key_id)) {
      keys.add_retired_key_ids(key_id);
    }
  }
  store_token_keys(database, std::move(keys));
}

Reply<pb::RecoverPrincipals> execute(const Transaction& transaction,
                                     const pb::RecoverPrincipals::Request& request) {
  TRY(check_batch_size(request.principals_size()));
  Database& database = transaction.database;
  const auto precedes_vouch = [&](const auto& record) {
    return record.generation() < database.counters.vouch_generation();
  };
  for (const pb::Principal& principal : request.principals()) {
    if (precedes_vouch(principal)) restore_principal(transaction, principal);
  }
  if (precedes_vouch(request.token_keys())) restore_token_keys(database, request.token_keys());
  return {};
}

}  // namespace cellfs::location
