#include "fileserver/jobs/pull.h"

#include <tuple>
#include "base/cell_config.h"
#include "base/random.h"
#include "base/repeated_field.h"
#include "fileserver/jobs/cancellation.h"
#include "fileserver/peer_access.h"
#include "fileserver/volumes/labels.h"
#include "volume/receiver.h"
#include "volume/size_estimate.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kChunkTimeout = 60s;
constexpr Duration kRenewalInterval = 1s;
constexpr std::string_view kSourceStallDetail = "source-stall";

// On a full link, the credit for a call and its reply can each take any time. Renewals need no
// credit, and meanwhile keep the dump that `open` describes, and its job, from expiring.
template <typename Method>
ReplyTask<Method> call_source(rpc::Channel& channel, const pb::OpenDump::Request& open,
                              const typename Method::Request& request, Duration stall_timeout) {
  pb::RenewDump::Request renewal;
  renewal.set_renewal_id(open.renewal_id());
  renewal.set_awaited_volume_id(open.volume_id());
  const auto stall = std::make_shared<Duration>();
  const auto record_stall = [stall](const Result<std::string_view>& payload) {
    pb::RenewDump::Reply reply;
    if (payload && reply.ParseFromArray(payload->data(), static_cast<int>(payload->size())))
      *stall = reply.stall_ms() * 1ms;
  };
  const auto check_stall = [&]() -> Result<> {
    if (*stall < stall_timeout) return {};
    return std::unexpected(
        Error{.code = ErrorCode::kTimeout,
              .message = fmt::format("a disk of {} does not answer", channel.get_endpoint().name),
              .detail = std::string(kSourceStallDetail)});
  };
  Timer timer(channel.get_loop());
  std::function<void()> renew_dump = [&] {
    channel.start_call(rpc::get_declaration<pb::RenewDump>(), renewal, Clock::now() + kChunkTimeout,
                       record_stall);
    timer.start_at(Clock::now() + kRenewalInterval, renew_dump);
  };
  timer.start_at(Clock::now() + kRenewalInterval, renew_dump);
  while (true) {
    auto reply = co_await run_interruptible(
        channel.get_loop(), send_request<Method>(channel, request, Clock::now() + kChunkTimeout),
        check_stall);
    if (reply || reply.error().code != ErrorCode::kBusy) co_return reply;
    co_await channel.get_loop().sleep_for(reply.error().retry_delay);
  }
}

// A damaged range arrives without its checksum, so the receiver could never repair it. With
// `accepts_lost_data`, a range that the source cannot repair either is staged.
Result<> stage_intact_record(volume::Receiver& receiver, pb::StreamRecord& record,
                             bool accepts_lost_data) {
  if (!record.range().has_damaged_length() || (accepts_lost_data && record.range().is_lost()))
    return receiver.add_record(std::move(record));
  return make_error(
      ErrorCode::kIo,
      "the source has unreadable data: run `cellfs check run`; if that cannot repair it, run "
      "`cellfs volume accept-loss`");
}

Task<Result<uint64_t>> receive_dump(Context& context, rpc::Channel& channel,
                                    pb::OpenDump::Request open, StoredCopy copy, WorkKind kind,
                                    std::shared_ptr<store::SpaceReservation> reservation,
                                    Duration stall_timeout) {
  volume::Receiver receiver(copy.volume, {}, std::move(reservation));
  if (copy.get_state().phase() == pb::COPY_PHASE_STANDBY && open.base_snapshot_id() != 0) {
    CO_TRY(co_await context.workers.run_work(*copy.partition, kind, [&] {
      return receiver.stage_reversal(SnapshotId{open.base_snapshot_id()});
    }));
  }
  const bool accepts_lost_data = !copy.get_metadata()->volume().is_replica();
  const DumpConsumer consumer{[&](pb::StreamRecord& record) {
                                return stage_intact_record(receiver, record, accepts_lost_data);
                              },
                              [&] { return receiver.seal(); }};
  CO_TRY(co_await pull_dump(context, channel, std::move(open), *copy.partition, kind, consumer,
                            stall_timeout));
  co_return receiver.get_received_bytes();
}

// The disk space that the receiver of a difference of `copy`, a member of `local`, needs.
Task<Result<uint64_t>> measure_difference(Context& context, LocalVolume& local, StoredCopy copy,
                                          SnapshotId base, SnapshotId snapshot, WorkKind kind) {
  if (base >= snapshot) co_return 0;
  volume::DifferenceMeter meter(copy.volume, base, snapshot);
  ++local.awaited_read_count;
  const ScopeGuard awaited_read = make_scope_guard([&local] { --local.awaited_read_count; });
  for (bool is_complete = false; !is_complete; ++local.measurement_step_count) {
    const ScopeGuard read = context.awaited_reads[copy.partition].start_read();
    CO_TRY_ASSIGN(is_complete, co_await context.workers.run_work(*copy.partition, kind,
                                                                 [&] { return meter.run_step(); }));
  }
  co_return meter.get_byte_count();
}

// A pull presents this server's token, so only the location database can name the host. The port
// can have changed while no location server answers.
void learn_source_port(Peers& peers, const pb::SnapshotSource& source) {
  const Result<HostAndPort> claimed = parse_address(source.address());
  const Result<HostAndPort> known = parse_address(peers.get_address(source.server()).value_or(""));
  if (claimed && known && known->host == claimed->host)
    peers.set_address(source.server(), source.address());
}

// The primary holds the volume's acknowledgements meanwhile.
bool is_planned_catch_up(const pb::VolumeEntry& entry, const std::string& receiver) {
  return entry.has_standby() && entry.standby().server() == receiver &&
         entry.planned_term() == entry.standby_term() && !entry.standby().is_in_sync();
}

}  // namespace

WorkKind choose_transfer_kind(const LocalVolume& local, const std::string& receiver) {
  if (local.entry && is_planned_catch_up(*local.entry, receiver)) return WorkKind::kFill;
  if (!has_temporary_replica_on(local.entry.get(), receiver)) return WorkKind::kTransfer;
  const auto* replica = find_element(local.entry->replicas(), receiver, &pb::ReplicaEntry::server);
  return replica->release() == 0 ? WorkKind::kFill : WorkKind::kTransfer;
}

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

Task<Result<>> pull_dump(Context& context, rpc::Channel& channel, pb::OpenDump::Request open,
                         const ServedPartition& partition, WorkKind kind,
                         const DumpConsumer& consumer, Duration stall_timeout) {
  stream::Decoder decoder;
  CO_TRY_ASSIGN(auto opened,
                co_await call_source<pb::OpenDump>(channel, open, open, stall_timeout));
  pb::ReadDump::Request read;
  read.set_dump_id(opened.dump_id());
  stream::Chunk chunk{std::move(*opened.mutable_chunk()), opened.is_complete()};
  while (!chunk.is_last) {
    // The next chunk travels while this one is stored.
    read.set_chunk_index(read.chunk_index() + 1);
    const Completion<Result<pb::ReadDump::Reply>> fetched;
    spawn_task(call_source<pb::ReadDump>(channel, open, read, stall_timeout),
               [fetched](auto reply) { fetched.set_value(std::move(reply)); });
    const Result<> stored = co_await context.workers.run_work(
        partition, kind, [&] { return decoder.visit_chunk(chunk.bytes, consumer.add_record); });
    CO_TRY_ASSIGN(auto reply, co_await fetched);
    CO_TRY(stored);
    chunk = {std::move(*reply.mutable_chunk()), reply.is_complete()};
  }
  co_return co_await context.workers.run_work(partition, kind, [&]() -> Result<> {
    TRY(decoder.visit_chunk(chunk.bytes, consumer.add_record));
    TRY(decoder.check_complete());
    return consumer.finish_stream();
  });
}

Task<Result<uint64_t>> pull_difference(Context& context, StoredCopy copy, pb::SnapshotSource source,
                                       WorkKind kind,
                                       std::shared_ptr<store::SpaceReservation> reservation,
                                       Duration stall_timeout, SpaceCheck check_space) {
  learn_source_port(context.peers, source);
  CO_TRY_ASSIGN(rpc::Channel* const channel,
                context.peers.get_channel(source.server(), PeerTraffic::kPulls));
  pb::OpenDump::Request open;
  open.set_volume_id(source.volume_id());
  open.set_renewal_id(generate_random_id());
  open.set_is_replica(source.is_replica());
  open.set_incarnation(source.incarnation());
  open.set_snapshot_id(source.snapshot_id());
  open.set_is_standby(source.is_standby());
  open.set_fills_standby(source.allows_salvage() ||
                         copy.get_state().phase() == pb::COPY_PHASE_STANDBY);
  open.set_base_snapshot_id(
      std::to_underlying(get_labelled_snapshot(*copy.get_metadata(), kReceivedLabel)));
  if (!reservation) {
    pb::MeasureDifference::Request measure;
    *measure.mutable_source() = source;
    measure.set_base_snapshot_id(open.base_snapshot_id());
    const auto measured =
        co_await call_source<pb::MeasureDifference>(*channel, open, measure, stall_timeout);
    if (!measured &&
        (measured.error().code == ErrorCode::kUnavailable || is_source_stall(measured.error())))
      co_return std::unexpected(measured.error());
    if (check_space)
      CO_TRY(check_space(measured ? std::optional(measured->required_bytes()) : std::nullopt));
    // If the measurement fails, as for a huge volume, the receiver uses the stream header's
    // estimate.
    if (measured) {
      CO_TRY_ASSIGN(reservation,
                    copy.partition->get_storage().reserve_space(measured->required_bytes()));
    }
  }
  const Result<uint64_t> received = co_await receive_dump(
      context, *channel, std::move(open), copy, kind, std::move(reservation), stall_timeout);
  if (!received) {
    std::ignore = co_await context.workers.run_work(*copy.partition, kind, [&]() -> Result<> {
      const auto metadata = copy.get_metadata();
      if (!metadata->has_staging() || metadata->staging().is_sealed()) return {};
      return volume::discard_staged(*copy.volume);
    });
  }
  co_return received;
}

ReplyTask<pb::MeasureDifference> handle_measure_difference(Context& context, rpc::Call& call,
                                                           pb::MeasureDifference::Request request) {
  call.mark_parked();
  const pb::SnapshotSource& source = request.source();
  CO_TRY(co_await check_reader(context, call, source));
  CO_TRY_ASSIGN(LocalVolume* const local, context.volumes.find_volume(source.volume_id()));
  StoredCopy copy = source.is_replica() ? local->replica : local->read_write;
  if (source.is_standby()) copy = local->standby;
  pb::MeasureDifference::Reply reply;
  if (!copy.is_usable()) co_return reply;
  const Result<uint64_t> byte_count = co_await measure_difference(
      context, *local, copy, SnapshotId{request.base_snapshot_id()},
      SnapshotId{source.snapshot_id()}, choose_transfer_kind(*local, call.get_identity().name));
  reply.set_required_bytes(byte_count.value_or(0));
  co_return reply;
}

bool is_source_stall(const Error& error) { return error.detail == kSourceStallDetail; }

bool is_transient(const Error& error) {
  using enum ErrorCode;
  return std::ranges::count(
             std::array{kBusy, kUnavailable, kTimeout, kOutcomeUnknown, kClaimed, kFenced},
             error.code) > 0;
}

bool is_recoverable(const Error& error) {
  return error.code == ErrorCode::kNoSpace || is_transient(error);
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
  const auto published = co_await context.workers.run_work(*copy.partition, WorkKind::kUrgent, [&] {
    return volume::publish_staged(*copy.volume, [&](volume::Transaction& transaction) -> Result<> {
      TRY(volume::run_hook(hook, transaction));
      return apply_label_changes(transaction, labels);
    });
  });
  // The next start removes a temporary volume.
  if (!published && !copy.get_metadata()->volume().is_temporary())
    context.volumes.record_commit_failure(copy, published.error());
  CO_TRY(published);
  copy.partition->record_position(copy.partition->get_storage().get_durable_position());
  co_return {};
}

pb::VolumeDescriptor make_descriptor(const pb::SnapshotSource& source) {
  pb::VolumeDescriptor descriptor;
  descriptor.set_id(source.volume_id());
  descriptor.set_name(source.volume_name());
  descriptor.set_incarnation(source.incarnation());
  return descriptor;
}

Result<StoredCopy> create_hidden_copy(Context& context, const pb::SnapshotSource& source,
                                      bool is_replica, uint64_t job_id, uint64_t store_id,
                                      uint64_t required_bytes, bool is_unverified) {
  pb::VolumeDescriptor descriptor = make_descriptor(source);
  descriptor.set_is_replica(is_replica);
  pb::CopyState state;
  state.set_phase(pb::COPY_PHASE_STAGED);
  state.set_job_id(job_id);
  if (!is_replica) state.set_move_source(source.server());
  if (is_unverified) state.set_unverified_source(source.server());
  return context.volumes.create_copy(descriptor, state, store_id, required_bytes);
}

}  // namespace cellfs::fileserver
