#include "client/mount_point_trust.h"

#include <set>
#include <vector>

#include "auth/acl.h"
#include "proto/identity.pb.h"

namespace cellfs::client {
namespace {

constexpr Duration kDefaultTimeout = 30s;

}  // namespace

std::optional<PrincipalId> get_unverified_owner(const Status& mount_point) {
  // Only an administrator can give an inode to ID 0.
  if ((mount_point.rights & auth::kLookupRight) != 0 || mount_point.attributes.owner() == 0) {
    return std::nullopt;
  }
  return PrincipalId{mount_point.attributes.owner()};
}

Task<Result<>> check_mount_point_owner(Client& client, PrincipalId owner, CallOptions options) {
  if (options.deadline == TimePoint{}) options.deadline = Clock::now() + kDefaultTimeout;
  LocationClient& location = client.get_locations().get_location_client();
  std::string owner_name = fmt::format("ID {}", std::to_underlying(owner));
  std::set<PrincipalId> groups;
  for (std::vector unvisited = {std::to_underlying(owner)}; !unvisited.empty();) {
    pb::LookupPrincipals::Request request;
    for (size_t count = 0; count < kLocationBatchSize && !unvisited.empty(); ++count) {
      request.add_ids(unvisited.back());
      unvisited.pop_back();
    }
    CO_TRY_ASSIGN(const auto reply,
                  co_await location.read<pb::LookupPrincipals>(request, options.deadline));
    for (const pb::Principal& principal : reply.principals()) {
      if (PrincipalId{principal.id()} == owner && !principal.name().empty()) {
        owner_name = principal.name();
      }
      if (principal.id() < 0 && principal.is_removed()) continue;
      for (const int32_t group : principal.groups()) {
        if (groups.insert(PrincipalId{group}).second) unvisited.push_back(group);
      }
    }
    if (groups.contains(auth::kAdministratorsGroup) || groups.contains(auth::kOperatorsGroup)) {
      co_return {};
    }
  }
  co_return make_error(ErrorCode::kAccessDenied,
                       "permission denied: administrators do not follow the mount points of {}; "
                       "address the volume as VOLUME:/PATH",
                       owner_name);
}

}  // namespace cellfs::client
