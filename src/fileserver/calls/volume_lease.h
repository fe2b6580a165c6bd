// The server's rules for the lease on a whole volume, which is the lock record of inode 0. No I/O.
// See proto/write_behind.proto.
#pragma once

#include "fileserver/calls/exclusive_leases.h"

namespace cellfs::fileserver {

// Like check_lease. A lease from an earlier `incarnation` has expired.
LeaseCheck check_volume_lease(pb::LockRecord& record, const SessionKey& caller,
                              uint64_t incarnation, const LivenessCheck& is_alive);

pb::LockRecord make_volume_lease(const SessionKey& holder, uint64_t token,
                                 const pb::VolumeLeaseTerms& terms);

// Counts `change_count` changes in `record`, and returns its terms. Returns null if earlier changes
// are still missing, and kLockLost unless `caller` holds the lease under `token`.
Result<pb::VolumeLeaseTerms*> admit_changes(pb::LockRecord& record, const SessionKey& caller,
                                            uint64_t token, uint64_t first_index,
                                            uint64_t change_count);

// Fails unless `inode` is reserved and above those that were used.
Result<> use_reserved_inode(pb::VolumeLeaseTerms& terms, uint64_t inode);

}  // namespace cellfs::fileserver
