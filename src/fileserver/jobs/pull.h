// Pulling snapshots from another file server.
#pragma once

#include "fileserver/volumes/context.h"
#include "proto/maintenance.pb.h"
#include "proto/transfer.pb.h"

namespace cellfs::fileserver {

// The deadline of a call that lasts as long as a transfer. A silent connection ends it sooner.
inline constexpr Duration kTransferTimeout = 24h;

// For both ends of a release's or standby's transfer to the server `receiver`.
WorkKind choose_transfer_kind(const LocalVolume& local, const std::string& receiver);

// The caller's own read-write volume as a source.
pb::SnapshotSource make_source(const Context& context, const StoredCopy& copy, SnapshotId snapshot);

struct DumpConsumer {
  stream::RecordVisitor add_record;
  std::function<Result<>()> finish_stream;
};

// Runs `consumer` on a worker thread of `partition`. `open` needs a renewal_id.
Task<Result<>> pull_dump(Context& context, rpc::Channel& channel, pb::OpenDump::Request open,
                         const ServedPartition& partition, WorkKind kind,
                         const DumpConsumer& consumer, Duration stall_timeout = Duration::max());

using SpaceCheck = std::function<Result<>(std::optional<uint64_t> byte_count)>;

// Stages and seals in `copy` the difference from the snapshot that it received last, if any.
// Returns the size of the stream. Without a `reservation`, it first reserves the space that the
// source measures. After a failure, it discards what it has staged. It fails once the source
// reports that its disk has been stalled for `stall_timeout`. `check_space` can refuse the
// reservation; its argument is absent if the source cannot measure the difference.
Task<Result<uint64_t>> pull_difference(Context& context, StoredCopy copy, pb::SnapshotSource source,
                                       WorkKind kind,
                                       std::shared_ptr<store::SpaceReservation> reservation = {},
                                       Duration stall_timeout = Duration::max(),
                                       SpaceCheck check_space = {});

ReplyTask<pb::MeasureDifference> handle_measure_difference(Context& context, rpc::Call& call,
                                                           pb::MeasureDifference::Request request);

// Whether a pull has reached its `stall_timeout`.
bool is_source_stall(const Error& error);
// Whether the same call can succeed later.
bool is_transient(const Error& error);
// The same, or after space is freed.
bool is_recoverable(const Error& error);
// Whether a difference failed in a way that a full stream would not.
bool needs_full_stream(const Error& error);

// Makes the sealed stream the contents of `copy`, and gives its snapshot kReceivedLabel and
// `label`, unless that is empty. `hook` runs in the same commit.
Task<Result<>> publish_received(Context& context, StoredCopy copy, std::string label,
                                volume::TransactionHook hook = {});

pb::VolumeDescriptor make_descriptor(const pb::SnapshotSource& source);
// An empty copy that file calls do not see.
Result<StoredCopy> create_hidden_copy(Context& context, const pb::SnapshotSource& source,
                                      bool is_replica, uint64_t job_id = 0, uint64_t store_id = 0,
                                      uint64_t required_bytes = 0, bool is_unverified = false);

}  // namespace cellfs::fileserver
