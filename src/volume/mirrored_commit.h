// Repeating the transactions of one copy of a volume in another. The copies store the same contents
// in different nodes and blobs, so a commit travels as the records of a change stream.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "proto/standby.pb.h"
#include "volume/commit_mirror.h"
#include "volume/volume.h"

namespace cellfs::volume {

// Sends this transaction, which must not change file data, and all later ones to `mirror`. Call it
// last in a body that succeeds. kBusy until the previous mirror has completed its commits.
Result<> attach_mirror(Transaction& transaction, std::shared_ptr<CommitMirror> mirror);

// A serialized MirroredCommit. Empty if only the representation has changed.
Result<std::string> encode_commit(const ChangeSet& changes);

// The label that keeps a snapshot while the source has it.
std::string make_mirror_label(SnapshotId snapshot);

// The transaction's volume must have the state that the source had before `commit`.
Result<> apply_commit(Transaction& transaction, const pb::MirroredCommit& commit);
// Applies as many of the serialized `commits` as can share the transaction, at least one, and
// returns their number.
Result<size_t> apply_commits(Transaction& transaction, std::span<const std::string_view> commits);

// Blocks. Erases the request results and all records but orphans, which may stem from commits that
// no other copy has.
Result<> erase_records(const Volume& volume);

// Blocks. Discards all changes after `snapshot`. kConflict unless all later snapshots have been
// deleted and collected. After a crash, the next start finishes it.
Result<> revert_to_snapshot(const Volume& volume, SnapshotId snapshot);
// Like Volume::open_difference, and carries the intact inodes of snapshots from before a loss of
// metadata. The receiver must have got such a `base` from this function too.
Result<std::unique_ptr<stream::RecordSource>> open_standby_difference(const Volume& volume,
                                                                      SnapshotId base,
                                                                      SnapshotId snapshot);
// Records that the snapshots below `epoch` precede the primary's loss of metadata.
void raise_comparable_epoch(Transaction& transaction, uint64_t epoch);

}  // namespace cellfs::volume
