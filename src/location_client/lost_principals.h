// The rules by which a database takes back the directory records that a vouch or a rollback lost.
#pragma once

#include <optional>
#include <vector>

#include "auth/directory.h"

namespace cellfs::client {

// The later of the two states of one record, with the revocations of both. Nothing if `returned`
// adds nothing to `stored`, which is null for an unknown ID.
std::optional<pb::Principal> merge_principal(const pb::Principal* stored,
                                             const pb::Principal& returned);

// The requests that return what `database` lacks of `copy`. Both are whole directories.
std::vector<pb::RecoverPrincipals::Request> make_recovery_requests(
    const pb::FollowPrincipals::Reply& copy, const pb::FollowPrincipals::Reply& database);

}  // namespace cellfs::client
