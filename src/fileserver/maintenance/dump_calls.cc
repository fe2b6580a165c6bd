#include "base/random.h"
#include "fileserver/jobs/pull.h"
#include "fileserver/maintenance/handlers.h"
#include "fileserver/peer_access.h"
#include "fileserver/volumes/labels.h"
#include "volume/mirrored_commit.h"

namespace cellfs::fileserver {
namespace {

constexpr size_t kMaxDumpCount = 256;  // Each buffers one chunk.
// Scattered changes take long to read and to store, which overlaps only between chunks.
constexpr Duration kMaxPulledChunkDuration = 20ms;

struct Dump {
  LocalVolume* local = nullptr;
  StoredCopy copy;
  uint64_t job_id = 0;  // If another file server pulls it during a job.
  std::shared_ptr<rpc::Peer> peer;
  uint64_t renewal_id = 0;
  std::string receiver;                          // The file server that pulls it, if any.
  std::unique_ptr<stream::RecordSource> source;  // Pins the snapshots.
  stream::Encoder encoder;
  uint64_t next_index = 0;
  Completion<Result<stream::Chunk>> next_chunk;
  bool has_reader = false;
  std::optional<Timer> expiry_timer;
};

using Dumps = std::map<uint64_t, std::shared_ptr<Dump>>;

pb::SnapshotSource describe_source(const pb::OpenDump::Request& request) {
  pb::SnapshotSource source;
  source.set_volume_id(request.volume_id());
  source.set_snapshot_id(request.snapshot_id());
  source.set_is_replica(request.is_replica());
  source.set_is_standby(request.is_standby());
  return source;
}

Result<StoredCopy> find_source_copy(Context& context, const LocalVolume& local,
                                    const pb::OpenDump::Request& request) {
  if (request.is_standby()) {
    // An attached standby gets all its snapshots from the primary.
    if (local.standby.is_usable() && local.entry &&
        (request.incarnation() == 0 ||
         request.incarnation() == local.standby.get_status().get_incarnation()) &&
        (request.snapshot_id() != 0 ||
         (!local.entry->standby().is_in_sync() &&
          (local.standby.get_state().paired_term() != local.entry->standby_term() ||
           local.entry->job().kind() == pb::JOB_KIND_RESTORE)))) {
      return local.standby;
    }
    return make_error(ErrorCode::kNotFound, "{} has no such standby of volume {}",
                      context.self.name, local.get_name());
  }
  auto copy = context.volumes.get_online_copy(local, request.is_replica());
  if (request.incarnation() == 0) return copy;
  // A file server names an exact snapshot, which a removed or handed-off volume can still supply.
  if (!copy && !request.is_replica() && local.read_write &&
      (local.read_write.is_handed_off() || check_movable(local.read_write.get_status()))) {
    copy = local.read_write;
  }
  if (!copy && request.is_replica() && local.replica && check_movable(local.replica.get_status()))
    copy = local.replica;
  // A restored volume still has its release, but not the bases of the earlier incarnation.
  if (copy && !request.is_replica() && request.base_snapshot_id() == 0 &&
      request.snapshot_id() != 0 &&
      find_former_release(local.entry.get(), *copy->get_metadata()) ==
          SnapshotId{request.snapshot_id()} &&
      request.incarnation() == local.entry->release_incarnation()) {
    return copy;
  }
  if (copy && copy->get_metadata()->volume().incarnation() != request.incarnation()) {
    return make_error(ErrorCode::kStale, "volume {} no longer has incarnation {}", local.get_name(),
                      request.incarnation());
  }
  return copy;
}

Task<Result<volume::SnapshotPin>> pin_snapshot(Context& context, StoredCopy copy,
                                               const pb::OpenDump::Request& request) {
  if (request.snapshot_id() != 0) {
    co_return copy.volume->pin_snapshot(SnapshotId{request.snapshot_id()});
  }
  if (request.is_replica()) {
    const auto metadata = copy.get_metadata();
    co_return copy.volume->pin_snapshot(
        get_labelled_snapshot(*metadata, make_release_label(get_current_release(*metadata))));
  }
  co_return co_await run_unless_isolated(context, request.volume_id(),
                                         context.volumes.take_snapshot(copy));
}

// Encodes the next chunk while the previous one travels.
void prefetch_chunk(Context& context, const std::shared_ptr<Dump>& dump) {
  WorkKind kind = WorkKind::kDump;
  if (dump->job_id != 0) {
    kind = dump->local->write_block_count > 0 ? WorkKind::kUrgent : WorkKind::kTransfer;
  }
  if (choose_transfer_kind(*dump->local, dump->receiver) == WorkKind::kFill) kind = WorkKind::kFill;
  dump->next_chunk = {};
  const auto encode_chunk = [&state = *dump] {
    const TimePoint deadline =
        state.receiver.empty() ? TimePoint::max() : Clock::now() + kMaxPulledChunkDuration;
    return stream::encode_next_chunk(*state.source, state.encoder,
                                     [deadline] { return Clock::now() >= deadline; });
  };
  spawn_task(context.workers.run_work(*dump->copy.partition, kind, encode_chunk),
             [dump, done = dump->next_chunk](auto chunk) { done.set_value(std::move(chunk)); });
}

void restart_expiry_timer(Dumps& dumps, Context& context, uint64_t dump_id, Dump& dump) {
  dump.expiry_timer.emplace(context.loop)
      .start_at(Clock::now() + kClaimDuration, [&dumps, dump_id] { dumps.erase(auto(dump_id)); });
}

template <typename Reply>
Task<Result<Reply>> read_chunk(Dumps& dumps, Context& context, uint64_t dump_id, Reply reply) {
  const std::shared_ptr<Dump> dump = dumps.at(dump_id);
  dump->has_reader = true;
  dump->expiry_timer.reset();
  ++dump->local->awaited_read_count;
  ScopeGuard read = context.awaited_reads[dump->copy.partition].start_read();
  Result<stream::Chunk> chunk = co_await Completion(dump->next_chunk);
  read.reset();
  --dump->local->awaited_read_count;
  dump->has_reader = false;
  if (dump->local->is_transfer_cancelled(dump->job_id)) {
    chunk = make_error(ErrorCode::kCancelled, "job {} was cancelled", dump->job_id);
  }
  if (!chunk || chunk->is_last) {
    dumps.erase(dump_id);
  } else {
    ++dump->next_index;
    prefetch_chunk(context, dump);
    restart_expiry_timer(dumps, context, dump_id, *dump);
  }
  if (!chunk) co_return std::unexpected(chunk.error());
  if (dump->job_id != 0) dump->local->sent_bytes += chunk->bytes.size();
  if (dump->job_id == 0) context.dumped_bytes += chunk->bytes.size();
  reply.set_chunk(std::move(chunk->bytes));
  reply.set_is_complete(chunk->is_last);
  co_return reply;
}

ReplyTask<pb::OpenDump> open_dump(std::shared_ptr<Dumps> dumps, Context& context, rpc::Call& call,
                                  pb::OpenDump::Request request) {
  CO_TRY(co_await check_reader(context, call, describe_source(request)));
  if (dumps->size() >= kMaxDumpCount) {
    co_return make_busy_error(20ms, fmt::format("{} dumps are open", dumps->size()));
  }
  const auto dump = std::make_shared<Dump>();
  CO_TRY_ASSIGN(dump->local, context.volumes.find_volume(request.volume_id()));
  CO_TRY_ASSIGN(dump->copy, find_source_copy(context, *dump->local, request));
  CO_TRY_ASSIGN(const volume::SnapshotPin pin, co_await pin_snapshot(context, dump->copy, request));
  if (request.base_snapshot_id() > pin->id()) {
    co_return make_error(ErrorCode::kStale, "base snapshot {} is newer than snapshot {}",
                         request.base_snapshot_id(), pin->id());
  }
  const SnapshotId base{request.base_snapshot_id()};
  const volume::Volume& source = *dump->copy.volume;
  CO_TRY_ASSIGN(dump->source,
                request.fills_standby()
                    ? volume::open_standby_difference(source, base, SnapshotId{pin->id()})
                    : source.open_difference(base, SnapshotId{pin->id()}));
  if (request.incarnation() != 0 && dump->local->entry)
    dump->job_id = dump->local->entry->job().id();
  dump->peer = call.get_peer();
  dump->renewal_id = request.renewal_id();
  if (call.get_identity().user == auth::kServerUser) dump->receiver = call.get_identity().name;
  prefetch_chunk(context, dump);

  pb::OpenDump::Reply reply;
  reply.set_dump_id(generate_random_id());
  dumps->emplace(reply.dump_id(), dump);
  co_return co_await read_chunk(*dumps, context, reply.dump_id(), reply);
}

ReplyTask<pb::ReadDump> read_dump(std::shared_ptr<Dumps> dumps, Context& context, rpc::Call& call,
                                  pb::ReadDump::Request request) {
  const auto found = dumps->find(request.dump_id());
  if (found == dumps->end() || found->second->peer != call.get_peer()) {
    co_return make_error(ErrorCode::kFenced, "dump {} has ended", request.dump_id());
  }
  if (found->second->has_reader || request.chunk_index() != found->second->next_index) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "chunk_index is {}, but chunks are read one at a time and the next is {}",
                         request.chunk_index(), found->second->next_index);
  }
  co_return co_await read_chunk(*dumps, context, request.dump_id(), pb::ReadDump::Reply());
}

ReplyTask<pb::RenewDump> renew_dump(std::shared_ptr<Dumps> dumps, Context& context, rpc::Call& call,
                                    pb::RenewDump::Request request) {
  for (const auto& [id, dump] : *dumps) {
    if (dump->peer == call.get_peer() && dump->renewal_id == request.renewal_id() &&
        !dump->has_reader) {
      restart_expiry_timer(*dumps, context, id, *dump);
    }
  }
  // A pull that waits for the disk makes no progress: that disk may be stuck.
  const Result<LocalVolume*> local = context.volumes.find_volume(request.awaited_volume_id());
  if (!local) co_return {};
  if ((*local)->awaited_read_count == 0) ++(*local)->transit_count;
  Duration stall{};
  for (const StoredCopy* copy : {&(*local)->read_write, &(*local)->replica}) {
    if (*copy) stall = std::max(stall, context.awaited_reads[copy->partition].get_stall_duration());
  }
  pb::RenewDump::Reply reply;
  reply.set_stall_ms(to_milliseconds(stall));
  co_return reply;
}

}  // namespace

void add_dump_handlers(rpc::Server& server, Context& context) {
  const auto dumps = std::make_shared<Dumps>();
  add_task_handler<pb::OpenDump>(server, context, std::bind_front(open_dump, dumps));
  add_task_handler<pb::ReadDump>(server, context, std::bind_front(read_dump, dumps));
  add_task_handler<pb::RenewDump>(server, context, std::bind_front(renew_dump, dumps));
  server.add_disconnect_handler([&context, dumps](const std::shared_ptr<rpc::Peer>& peer) {
    context.loop.post([dumps, peer] {
      std::erase_if(*dumps, [&](const auto& item) { return item.second->peer == peer; });
    });
  });
}

}  // namespace cellfs::fileserver
