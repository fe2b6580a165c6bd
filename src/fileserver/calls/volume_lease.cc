#include "fileserver/calls/volume_lease.h"

namespace cellfs::fileserver {

LeaseCheck check_volume_lease(pb::LockRecord& record, const SessionKey& caller,
                              uint64_t incarnation, const LivenessCheck& is_alive) {
  return check_lease(record, caller, FileAccess::kLock, [&](const SessionKey& holder) {
    const pb::VolumeLeaseTerms& terms = record.holders(0).volume_lease();
    return terms.incarnation() == incarnation && !terms.is_expired() && is_alive(holder);
  });
}

pb::LockRecord make_volume_lease(const SessionKey& holder, uint64_t token,
                                 const pb::VolumeLeaseTerms& terms) {
  pb::LockRecord record;
  pb::LockHolder& entry = *record.add_holders();
  entry.set_session(std::to_underlying(holder.session));
  entry.set_user(std::to_underlying(holder.user));
  entry.set_token(token);
  *entry.mutable_volume_lease() = terms;
  pb::FileLock& lock = *entry.add_locks();
  lock.set_kind(pb::LOCK_KIND_LEASE);
  lock.set_mode(pb::LOCK_MODE_EXCLUSIVE);
  return record;
}

Result<pb::VolumeLeaseTerms*> admit_changes(pb::LockRecord& record, const SessionKey& caller,
                                            uint64_t token, uint64_t first_index,
                                            uint64_t change_count) {
  if (!may_write_back(record, caller, token)) {
    return make_error(ErrorCode::kLockLost,
                      "this client's lease on the volume expired, and another client changed it");
  }
  pb::VolumeLeaseTerms& terms = *record.mutable_holders(0)->mutable_volume_lease();
  if (first_index > terms.applied_change_count()) return nullptr;
  if (first_index < terms.applied_change_count()) {
    return make_error(ErrorCode::kInvalidArgument, "first_index is {}, but {} changes are applied",
                      first_index, terms.applied_change_count());
  }
  terms.set_applied_change_count(first_index + change_count);
  return &terms;
}

Result<> use_reserved_inode(pb::VolumeLeaseTerms& terms, uint64_t inode) {
  if (inode < terms.next_inode() || inode >= terms.end_inode()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "new_inode {} is outside the reserved range [{}, {})", inode,
                      terms.next_inode(), terms.end_inode());
  }
  terms.set_next_inode(inode + 1);
  return {};
}

}  // namespace cellfs::fileserver
