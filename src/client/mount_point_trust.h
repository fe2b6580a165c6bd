// Anyone can mount any volume in a directory of their own. An administrator's `rm -r` or `cp -r` of
// that directory must not continue there, with rights that the mount point's creator lacks.
#pragma once

#include <optional>

#include "client/client.h"

namespace cellfs::client {

// Returns the mount point's owner if check_mount_point_owner must precede entering it. The server
// requests that of administrators, for mount points that are not their own.
std::optional<PrincipalId> get_unverified_owner(const Status& mount_point);

// kAccessDenied unless `owner` is an administrator or an operator. Asks any location member.
Task<Result<>> check_mount_point_owner(Client& client, PrincipalId owner, CallOptions options);

}  // namespace cellfs::client
