#include "fileserver/jobs/pull.h"

#include "fileserver/volumes/labels.h"
#include "proto/maintenance.pb.h"
#include "volume/receiver.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kChunkTimeout = 60s;

// A damaged range arrives without its checksum, so the receiver could never repair it.
Result<> stage_intact_records(stream::Decoder& decoder, volume::Receiver& receiver,
                              std::string_view bytes) {
  return decoder.visit_chunk(bytes, [&](pb::StreamRecord& record) -> Result<> {
    if (!record.range().has_damaged_length()) return receiver.add_record(std::move(record));
    return make_error(
        ErrorCode::kIo,
        "the source has unreadable data: run `cellfs check run`; if that cannot repair it, run "
        "`cellfs volume accept-loss` and delete the snapshots that hold it");
  });
}

}  // namespace

pb::SnapshotSource make_source(const Context& context, const StoredCopy& copy,
                               SnapshotId snapshot) {
  const auto metadata = copy.get_metadata();
  pb::SnapshotSource source;
  source.set_volume_id(metadata->volume().id());
  source.set_volume_name(metadata->volume().name());
  source.set_incarnation(metadata->volume().incarnation());
  source.set_snapshot_id(std::to_underlying(snapshot));
  source.set_server(context.self.name);
  source.set_address(context.self.address);
  return source;
}

Task<Result<>> pull_difference(Context& context, StoredCopy copy, pb::SnapshotSource source,
                               WorkKind kind) {
  if (!source.address().empty()) context.peers.set_address(source.server(), source.address());
  CO_TRY_ASSIGN(rpc::Channel* const channel, context.peers.get_channel(source.server()));
  pb::OpenDump::Request open;
  open.set_volume_id(source.volume_id());
  open.set_is_replica(source.is_replica());
  open.set_incarnation(source.incarnation());
  open.set_snapshot_id(source.snapshot_id());
  open.set_base_snapshot_id(
      std::to_underlying(get_labelled_snapshot(*copy.get_metadata(), kReceivedLabel)));
  CO_TRY_ASSIGN(auto opened, co_await channel->call_until_admitted<pb::OpenDump>(
                                 open, Clock::now() + kChunkTimeout));

  stream::Decoder decoder;
  volume::Receiver receiver(copy.volume);
  pb::ReadDump::Request read;
  read.set_dump_id(opened.dump_id());
  stream::Chunk chunk{std::move(*opened.mutable_chunk()), opened.is_complete()};
  while (!chunk.is_last) {
    // The next chunk travels while this one is stored.
    read.set_chunk_index(read.chunk_index() + 1);
    const Completion<Result<pb::ReadDump::Reply>> fetched;
    spawn_task(channel->call_until_admitted<pb::ReadDump>(read, Clock::now() + kChunkTimeout),
               [fetched](auto reply) { fetched.set_value(std::move(reply)); });
    const Result<> stored = co_await context.workers.run_work(*copy.partition, kind, [&] {
      return stage_intact_records(decoder, receiver, chunk.bytes);
    });
    CO_TRY_ASSIGN(auto reply, co_await fetched);
    CO_TRY(stored);
    chunk = {std::move(*reply.mutable_chunk()), reply.is_complete()};
  }
  co_return co_await context.workers.run_work(*copy.partition, kind, [&]() -> Result<> {
    TRY(stage_intact_records(decoder, receiver, chunk.bytes));
    TRY(decoder.check_complete());
    return receiver.seal();
  });
}

bool is_transient(const Error& error) {
  using enum ErrorCode;
  return std::ranges::count(
             std::array{kBusy, kUnavailable, kTimeout, kOutcomeUnknown, kClaimed, kFenced},
             error.code) > 0;
}

bool needs_full_stream(const Error& error) {
  return error.code == ErrorCode::kStale || error.code == ErrorCode::kConflict ||
         error.code == ErrorCode::kCorrupt;
}

Task<Result<>> publish_received(Context& context, StoredCopy copy, std::string label,
                                volume::TransactionHook hook) {
  const SnapshotId snapshot{copy.get_metadata()->staging().snapshot().id()};
  LabelChanges labels{{kReceivedLabel, snapshot}};
  if (!label.empty()) labels[label] = snapshot;
  CO_TRY(co_await context.workers.run_work(*copy.partition, WorkKind::kUrgent, [&] {
    return volume::publish_staged(*copy.volume, [&](volume::Transaction& transaction) -> Result<> {
      TRY(volume::run_hook(hook, transaction));
      return apply_label_changes(transaction, labels);
    });
  }));
  copy.partition->record_position(copy.partition->get_storage().get_durable_position());
  co_return {};
}

Result<StoredCopy> create_hidden_copy(Context& context, const pb::SnapshotSource& source,
                                      bool is_replica, uint64_t job_id, uint64_t store_id) {
  pb::VolumeDescriptor descriptor;
  descriptor.set_id(source.volume_id());
  descriptor.set_name(source.volume_name());
  descriptor.set_incarnation(source.incarnation());
  descriptor.set_is_replica(is_replica);
  pb::CopyState state;
  state.set_phase(pb::COPY_PHASE_STAGED);
  state.set_job_id(job_id);
  return context.volumes.create_copy(descriptor, state, store_id);
}

}  // namespace cellfs::fileserver
