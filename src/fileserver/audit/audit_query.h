// Answers ListFileAudit for one volume.
#pragma once

#include "auth/identity.h"
#include "proto/file_audit.pb.h"
#include "volume/volume.h"

namespace cellfs::fileserver {

using PrivateOwners = google::protobuf::RepeatedField<int32_t>;

// Adds the owners of those directories in `path` that can exclude the volume's owner.
void add_private_owners(const volume::AclPath& path, PrivateOwners& owners);

// Fills the reply's events and expiries. If the events would exceed `max_bytes`, it also sets
// `before`. The caller must be an administrator or the volume's owner. Blocks.
Result<pb::ListFileAudit::Reply> query_audit_log(const volume::Volume& volume,
                                                 const auth::Identity& caller,
                                                 const pb::ListFileAudit::Request& request,
                                                 size_t max_bytes);

}  // namespace cellfs::fileserver
