#include "fileserver/calls/sqlite_index.h"

#include <gtest/gtest.h>

namespace cellfs::fileserver {
namespace {

// The caller has the lease, and a lock on the byte at `offset`.
pb::LockRecord make_record(const SessionKey& caller, uint64_t offset, pb::LockMode mode) {
  pb::FileLock lease;
  lease.set_kind(pb::LOCK_KIND_LEASE);
  lease.set_mode(pb::LOCK_MODE_EXCLUSIVE);
  pb::FileLock range;
  range.set_mode(mode);
  range.set_offset(offset);
  range.set_length(1);
  pb::LockRecord record;
  for (const pb::FileLock& lock : {lease, range})
    EXPECT_TRUE(apply_lock(record, caller, lock, 1, [](const SessionKey&) { return true; }));
  return record;
}

TEST(SqliteIndex, AConnectionWithADelegationMayBeAWriter) {
  const SessionKey session{SessionId{1}, PrincipalId{1}};
  for (const pb::LockMode mode : {pb::LOCK_MODE_SHARED, pb::LOCK_MODE_EXCLUSIVE}) {
    pb::LockRecord record = make_record(session, 128, mode);
    EXPECT_FALSE(find_sqlite_writer(record));
    ASSERT_TRUE(delegate_locks(record, session));
    EXPECT_TRUE(find_sqlite_writer(record) == session);

    pb::LockRecord other_program = make_record(session, 0, mode);
    ASSERT_TRUE(delegate_locks(other_program, session));
    EXPECT_FALSE(find_sqlite_writer(other_program));
  }
}

}  // namespace
}  // namespace cellfs::fileserver
