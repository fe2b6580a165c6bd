// The cell's users and groups, as the location database and its followers hold them.
#pragma once

#include <map>
#include <unordered_map>

#include "auth/identity.h"
#include "proto/identity.pb.h"

namespace cellfs::auth {

// The Error::detail for a token that was revoked by its ID, as a logout does.
inline constexpr std::string_view kLoggedOutDetail = "logged out";

// Whether the database's counters can reach `id`. An administrator can choose one beyond that.
constexpr bool is_automatic_id(int32_t id) { return id > -(INT32_MAX / 2) && id < INT32_MAX / 2; }

// Whether the token is invalid for good. Disabling `user` can be undone, so it does not count.
bool is_token_revoked(const pb::Principal& user, const pb::TokenClaims& claims);
pb::RevokedToken make_revoked_token(const pb::TokenClaims& claims);
// Those that are neither revoked nor past their renewal limit at `time_ns`.
std::vector<pb::TokenClaims> list_job_tokens(const pb::Principal& user, int64_t time_ns);

// Not thread-safe. A returned pointer is valid until the record is replaced.
class Directory {
 public:
  // Inserts or replaces the record with the same ID.
  void put(pb::Principal principal);

  const pb::Principal* find_by_id(int32_t id) const;  // Also a removed one.
  const pb::Principal* find_by_name(const std::string& name) const;
  const std::map<std::string, int32_t>& get_ids_by_name() const { return ids_by_name_; }
  const std::map<uint64_t, int32_t>& get_ids_by_generation() const { return ids_by_generation_; }
  // The lowest and the highest ID that is_automatic_id accepts.
  std::pair<int32_t, int32_t> get_id_range() const { return id_range_; }

  // The groups that contain `id`, directly or through other groups, in ascending order.
  std::vector<PrincipalId> list_groups(int32_t id) const;

  uint32_t get_server_epoch(const std::string& server) const;
  // The claims of a new token for an enabled user.
  Result<pb::TokenClaims> make_claims(const std::string& user_name) const;

  // Adds groups and their roles to verified claims. kUnauthenticated if the user is disabled or
  // removed, the token is revoked, or a gateway holds it for a user with a role. A user without a
  // record is newer than this copy of the directory, and has no groups.
  Result<Identity> resolve_claims(const pb::TokenClaims& claims) const;

 private:
  std::unordered_map<int32_t, pb::Principal> principals_;
  std::map<std::string, int32_t> ids_by_name_;
  std::map<uint64_t, int32_t> ids_by_generation_;
  std::pair<int32_t, int32_t> id_range_;
};

}  // namespace cellfs::auth
