// What another file server may do with a volume here. The volume's last known location entry
// decides, so no decision needs the location database. See docs/operator/security.md.
#pragma once

#include "fileserver/volumes/context.h"

namespace cellfs::fileserver {

// Whether the entry lets `server` hold the read-write contents: as the primary, a standby or the
// target of a move.
bool may_hold_contents(const Context& context, uint64_t volume_id, const std::string& server);
// Whether `caller` may learn the state of the volume's copies.
bool may_inspect_volume(const Context& context, const auth::Identity& caller, uint64_t volume_id);

// For a call that stages data here. kBusy unless may_hold_contents, because this server's entry can
// be older than the caller's.
Result<> check_sender(const Context& context, const rpc::Call& call, uint64_t volume_id);
// The same, and `source` must be the caller's copy of that volume. Otherwise this server would
// pull, with its own rights, another volume into a copy that the caller may read.
Result<> check_sender(const Context& context, const rpc::Call& call, uint64_t volume_id,
                      const pb::SnapshotSource& source);

// For StageMove. Without a location server, the entry may never arrive. So any server may stage a
// volume that is unknown here, and the result is then true. No other server's move uses that copy.
Result<bool> check_move_source(const Context& context, const rpc::Call& call,
                               const LocalVolume& local, const pb::SnapshotSource& source);
// Whether `copy` exists, and was staged in that way by another server than the caller.
bool is_from_other_source(const StoredCopy& copy, const rpc::Call& call);

// For a DecideMove about `copy`. The entry decides while the copy is hidden. Without an entry, and
// once the copy is published, the server that staged it passes too. kBusy as for check_sender.
Result<> check_move_decider(const Context& context, const rpc::Call& call, uint64_t volume_id,
                            const StoredCopy& copy);

// For a call that reads `source`. A server with a read-only copy may read only releases. It waits
// briefly for an entry that names the caller, and then fails with kUnavailable.
Task<Result<>> check_reader(Context& context, rpc::Call& call, pb::SnapshotSource source);

}  // namespace cellfs::fileserver
