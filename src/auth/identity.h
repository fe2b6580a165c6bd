// Who a caller is.
#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "proto/method.pb.h"

namespace cellfs::auth {

// The IDs that AFS also has keep their values, so that imported ACLs keep their meaning.
inline constexpr PrincipalId kAnyUserGroup{-101};
inline constexpr PrincipalId kAuthenticatedUsersGroup{-102};
inline constexpr PrincipalId kAdministratorsGroup{-204};
inline constexpr PrincipalId kBackupGroup{-205};
inline constexpr PrincipalId kOperatorsGroup{-110};
inline constexpr PrincipalId kAnonymousUser{32766};
inline constexpr PrincipalId kInitialAdministrator{1};  // "admin"
inline constexpr PrincipalId kServerUser{INT32_MAX};    // Every server. `name` tells them apart.

// How a token was obtained, where that limits what it allows.
enum class Delegation { kNone, kJob, kGateway };

// Immutable once it is shared.
struct Identity {
  PrincipalId user = kAnonymousUser;
  std::string name = "anonymous";
  std::vector<PrincipalId> groups = {kAnyUserGroup};  // Sorted, including nested and system groups.
  uint32_t role_mask = 1U << pb::ROLE_ANYONE;
  int64_t expiry_time_ns = INT64_MAX;
  uint64_t token_key_id = 0;  // Only a DirectoryAuthenticator sets it.
  // These three are as in pb::TokenClaims.
  uint64_t token_id = 0;
  uint32_t token_epoch = 0;
  int64_t offline_issue_time_ns = 0;
  Delegation delegation = Delegation::kNone;

  bool operator==(const Identity&) const = default;
  bool has_role(pb::Role role) const { return (role_mask >> role & 1U) != 0; }
  bool matches_principal(PrincipalId principal) const {
    return principal == user || std::ranges::binary_search(groups, principal);
  }
};

// Turns a token into an identity, without I/O. Implementations are thread-safe.
class Authenticator {
 public:
  virtual ~Authenticator() = default;

  // An empty token is the anonymous user. An invalid or expired one is kUnauthenticated.
  virtual Result<std::shared_ptr<const Identity>> authenticate(std::string_view token) const = 0;

  // Rises when an earlier result may have changed, so that open connections are authenticated
  // again. Cheap enough for every call.
  virtual uint64_t get_generation() const = 0;
};

}  // namespace cellfs::auth
