// For mounts of 0.4, which map files without the exclusive lease.
//
// A shared mapping writes back whole pages, which would undo other clients' writes to the same
// page. So a file's lock record lists the ranges that others have changed under the mapping lock,
// and a write-back skips those that are newer than its page. Pure functions.
#pragma once

#include <vector>

#include "fileserver/calls/session.h"
#include "proto/file_records.pb.h"

namespace cellfs::fileserver {

// Older ones move to LockHolder.merged_writes.
inline constexpr int kMaxForeignWriteCount = 256;
inline constexpr int kMaxMergedWriteCount = 64;

struct FileRange {
  uint64_t start = 0;
  uint64_t end = UINT64_MAX;
};

// Returns whether `record` has changed.
bool record_data_change(pb::LockRecord& record, const SessionKey& writer, FileRange range,
                        uint64_t data_version);

// The parts of `range` that no other session has changed after `base_data_version`.
std::vector<FileRange> subtract_foreign_writes(const pb::LockRecord& record,
                                               const SessionKey& writer, FileRange range,
                                               uint64_t base_data_version);

// Whether a write-back of `range` may undo a change that subtract_foreign_writes no longer finds.
// The bytes that `writer` has locked exclusively do not count.
bool may_undo_merged_write(const pb::LockRecord& record, const SessionKey& writer, FileRange range,
                           uint64_t base_data_version);

}  // namespace cellfs::fileserver
