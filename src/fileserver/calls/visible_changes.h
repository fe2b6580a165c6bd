// A volume's snapshots and changes, for a caller who only passes through its root. They must not
// show when the owner worked outside the share. See journal/what-a-share-hides.md.
#pragma once

#include "proto/file.pb.h"
#include "store/cache.h"
#include "volume/types.h"

namespace cellfs::fileserver {

class ReadContext;

// How far two snapshots have been compared for one caller.
struct SnapshotComparison {
  InodeId last_inode{};
  bool is_complete = false;
  std::optional<int64_t> change_time_ns;  // Of the newest difference that the caller can see.
};

// By volume, the snapshots' creation times, the newer one's ID, the user and the identity's digest.
using SnapshotComparisons =
    store::Cache<std::tuple<uint64_t, int64_t, int64_t, uint64_t, PrincipalId, uint64_t>,
                 SnapshotComparison, 16>;

// Lists the snapshots that differ from their predecessor in what the caller can see, each with the
// time of that change and a name made from it. An operator's labels move to the listed snapshot
// that looks the same. Each kWouldBlock follows a bounded step, and the next attempt continues.
Result<> list_visible_snapshots(ReadContext& context, const pb::VolumeMetadata& metadata,
                                google::protobuf::RepeatedPtrField<pb::Snapshot>& snapshots);

// A page of ListChanges. An incomplete one ends with the last inode that was examined.
Result<> list_visible_changes(ReadContext& context, SnapshotId older, SnapshotId newer,
                              InodeId after, pb::ListChanges::Reply& reply);

}  // namespace cellfs::fileserver
