// SQLite in WAL mode commits by a store to its mapped index, after it has synced its log, and
// ignores the errors of later calls. If that store is lost with its mount, the next writer would
// overwrite the committed part of the log. So the server leaves the index as a writer does that
// crashes during that store, and SQLite rebuilds it from the log. See journal/sqlite-recovery.md.
#pragma once

#include "fileserver/calls/mutations.h"

namespace cellfs::fileserver {

// The session that has the lease in `record`, if its other locks may be those of a SQLite writer.
std::optional<SessionKey> find_sqlite_writer(const pb::LockRecord& record);

// Call it when that session loses its locks on `file`. Does nothing unless it is an index.
Result<> invalidate_sqlite_index(MutationContext& context, InodeId file);

}  // namespace cellfs::fileserver
