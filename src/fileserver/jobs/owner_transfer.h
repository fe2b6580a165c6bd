// After `volume set --owner`, the server gives the new owner all rights in every directory, and
// removes the former owner's entries. A copy's settings get the entry's `former_owner` only once
// that is complete, so it resumes after a restart, move or failover, and follows a restore.
#pragma once

#include "fileserver/volumes/context.h"

namespace cellfs::fileserver {

// Whether a copy with the settings `stored` needs a transfer before it takes `target`.
bool needs_owner_transfer(const pb::VolumeSettings& stored, const pb::VolumeSettings& target);

// The part of `target` that such a copy takes at once, so that the former owner cannot interfere.
pb::VolumeSettings get_immediate_settings(const pb::VolumeSettings& stored,
                                          pb::VolumeSettings target);

// Changes the ACLs, waits for the clients' caches, and then stores `target`.
Task<Result<>> transfer_ownership(Context& context, LocalVolume& local, PrincipalId previous_owner,
                                  pb::VolumeSettings target);

}  // namespace cellfs::fileserver
