// Pulling snapshots from another file server.
#pragma once

#include "fileserver/volumes/context.h"
#include "proto/transfer.pb.h"

namespace cellfs::fileserver {

// The deadline of a call that lasts as long as a transfer. A silent connection ends it sooner.
inline constexpr Duration kTransferTimeout = 24h;

// The caller's own read-write volume as a source.
pb::SnapshotSource make_source(const Context& context, const StoredCopy& copy, SnapshotId snapshot);

// Stages and seals in `copy` the difference from the snapshot that it received last, if any.
Task<Result<>> pull_difference(Context& context, StoredCopy copy, pb::SnapshotSource source,
                               WorkKind kind);

// Whether the same call can succeed later.
bool is_transient(const Error& error);
// Whether a difference failed in a way that a full stream would not.
bool needs_full_stream(const Error& error);

// Makes the sealed stream the contents of `copy`, and gives its snapshot kReceivedLabel and
// `label`, unless that is empty. `hook` runs in the same commit.
Task<Result<>> publish_received(Context& context, StoredCopy copy, std::string label,
                                volume::TransactionHook hook = {});

// An empty copy that file calls do not see.
Result<StoredCopy> create_hidden_copy(Context& context, const pb::SnapshotSource& source,
                                      bool is_replica, uint64_t job_id = 0, uint64_t store_id = 0);

}  // namespace cellfs::fileserver
