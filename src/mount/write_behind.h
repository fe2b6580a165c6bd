// The mount's part of --write-behind. See client/write_behind/write_behind.h.
#pragma once

#include "client/client.h"

namespace cellfs::mount {

struct MountState;
struct Node;
struct OpenState;

// The counts of lost backlogs and refused writes that a file or directory handle need not report
// any more.
struct KnownLosses {
  uint64_t sync_count = 0;
  uint64_t unlock_count = 0;  // Apart, because programs ignore the errors of unlocks.
};

// All but the last function do nothing without the option.

// For a new handle. As on a local disk, its fsync reports an earlier loss if no fsync has done so.
KnownLosses sample_backlog_losses(const MountState& mount);
// Waits until the mount's changes so far are acknowledged, and then checks the open `node`.
Task<Result<>> flush_backlog(MountState& mount, const Node& node, client::CallOptions options);
// The same for fsync. It also fails once for the losses that are not in `known_losses`.
Task<Result<>> sync_backlog(MountState& mount, const Node& node, KnownLosses& known_losses,
                            client::CallOptions options);
// Without the volume's lease, writes wait in the queues of their files, and no later change may
// overtake them. A write skips the queue of `written_file`, which keeps its own order.
Task<Result<>> await_earlier_writes(MountState& mount, VolumeId volume,
                                    const OpenState* written_file, client::CallOptions options);
// Fails once after a loss, for an unlock that a program has called.
Result<> check_unlock_losses(const MountState& mount, KnownLosses& known_losses);
// Fails if changes of the open `file` were lost.
Result<> check_backlog_losses(MountState& mount, const Node& file);
size_t get_backlog_size(const MountState& mount);

// Describes the changes in failed-writes. It reads the node table before it returns.
Task<> save_lost_changes(MountState& mount, client::LostChanges loss);

}  // namespace cellfs::mount
