#include "base/log.h"
#include "fileserver/jobs/pull.h"
#include "fileserver/jobs/steps.h"
#include "fileserver/maintenance/handlers.h"
#include "fileserver/maintenance/reply_limits.h"
#include "fileserver/maintenance/restore_sink.h"
#include "fileserver/standby/standby_control.h"
#include "fileserver/volumes/labels.h"
#include "location_client/surviving_copy.h"
#include "volume/check.h"
#include "volume/mirrored_commit.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kJobArrivalTimeout = 5s;
constexpr Duration kEvictionTimeout = 30s;

struct Restore {
  LocalVolume* local = nullptr;
  ClaimGrant grant;
  uint64_t job_id = 0;
  // A temporary volume for a full stream, and the volume itself for a difference.
  StoredCopy target;
  bool is_full = false;
  bool keeps_replaced = true;
  bool requires_lost = false;
  bool is_open_to_backup_role = false;
  bool keeps_revocations = false;
  std::string standby_server;  // Not empty: the snapshots come from `standby` on that server.
  pb::StoredCopyInfo standby;
  google::protobuf::RepeatedPtrField<std::string> content_labels;
  bool is_copying_snapshots = false;
  Result<> snapshot_status;  // Of copying the replaced volume's snapshots.
  RestoreSink sink;
  uint64_t first_comparable_epoch = 0;  // For `target`, once the stream is stored.
  uint64_t next_index = 0;
  Result<> status;  // The first failure.
  TaskSemaphore lock{1};
  ScopeGuard single_copy;
};

// By fencing number. An element ends with its claim.
using Restores = std::map<uint64_t, std::shared_ptr<Restore>>;

Result<> check_job(const Context& context, const LocalVolume& local, uint64_t job_id) {
  if (local.is_job_active(job_id) && local.entry->job().kind() == pb::JOB_KIND_RESTORE &&
      local.entry->server() == context.self.name &&
      !awaits_standby_step(context.self.name, local.entry.get(), local.get_status()) &&
      !awaits_activation(*local.entry, local.get_status()) &&
      !(local.read_write && local.read_write.get_state().job_id() == job_id)) {
    return {};
  }
  return make_error(ErrorCode::kCancelled, "{} is not running restore job {}", context.self.name,
                    job_id);
}

// A server that starts with an empty disk and no runtime directory holds no acknowledgements, but
// clients may still have leases on the volumes that it has lost.
Task<> wait_for_lost_leases(Context& context, const LocalVolume& local) {
  if (local.read_write || local.entry->store_id() == 0) co_return;
  co_await context.loop.sleep_for(context.files.get_inherited_lease_end() - Clock::now());
}

// The tool can be faster than this server's poll of the database.
Task<Result<LocalVolume*>> wait_for_job(Context& context, uint64_t volume_id, uint64_t job_id) {
  const TimePoint deadline = Clock::now() + kJobArrivalTimeout;
  while (true) {
    auto local = context.volumes.find_volume(volume_id);
    if (local && check_job(context, **local, job_id)) {
      co_await wait_for_lost_leases(context, **local);
      CO_TRY(check_job(context, **local, job_id));
      co_return local;
    }
    if (Clock::now() >= deadline) {
      if (local && (*local)->entry && awaits_activation(*(*local)->entry, (*local)->get_status())) {
        co_return make_error(ErrorCode::kUnavailable,
                             "volume {} has failed over, but its copy is not active yet: start the "
                             "former primary's server, or run `cellfs partition retire` if its "
                             "disk is lost",
                             (*local)->get_name());
      }
      co_return make_error(ErrorCode::kUnavailable, "{} does not know restore job {}",
                           context.self.name, job_id);
    }
    co_await context.loop.sleep_for(1ms);
  }
}

// The standby protects the old contents until the last moment, so a failed restore costs nothing.
Task<Result<ScopeGuard>> evict_standby(Context& context, const LocalVolume& local,
                                       uint64_t job_id) {
  return context.standbys->impose_demand(local.id, job_id, JobDemand::kSingleCopy,
                                         Clock::now() + kEvictionTimeout);
}

Result<> check_contents_are_lost(const LocalVolume& local) {
  if (!local.read_write.is_usable()) return {};
  const LocalCopyStatus copy = local.read_write.get_status();
  if (copy.state.is_rolled_back() || copy.get_incarnation() < local.entry->incarnation()) return {};
  return make_error(ErrorCode::kExists, "volume {} has its current contents again",
                    local.get_name());
}

// Without the operator role, a caller can fill a new volume, and replace one that this server has
// found damaged, as the nightly check does from a standby.
Result<> check_restore_role(const auth::Identity& caller, const Restore& restore) {
  if (caller.has_role(pb::ROLE_OPERATOR) || restore.is_open_to_backup_role) return {};
  return make_error(ErrorCode::kAccessDenied, "replacing volume {} needs the operator role",
                    restore.local->get_name());
}

uint64_t get_next_incarnation(const LocalVolume& local) {
  const uint64_t stored = local.read_write ? local.read_write.get_status().get_incarnation() : 0;
  return std::max(stored, client::get_highest_incarnation(*local.entry)) + 1;
}

// Releases do not pass to a new incarnation. The current one's snapshot does, so that the tool can
// release it again: the read-only copies that the entry lists may be lost. 0 if there is none.
SnapshotId find_released_snapshot(const LocalVolume& local) {
  if (!local.read_write.is_usable() || !local.entry || local.entry->release() == 0) return {};
  const auto metadata = local.read_write.get_metadata();
  const bool is_former = local.entry->release_incarnation() != metadata->volume().incarnation();
  return get_labelled_snapshot(
      *metadata, is_former ? kFormerReleaseLabel : make_release_label(local.entry->release()));
}

// Makes the transaction's volume the result of the restore job, under a new incarnation.
Result<volume::TransactionHook> make_publish_hook(Context& context, const LocalVolume& local,
                                                  uint64_t job_id, const ClaimGrant& grant,
                                                  bool is_in_place) {
  TRY(check_job(context, local, job_id));
  const uint64_t incarnation = get_next_incarnation(local);
  const SnapshotId released = is_in_place ? find_released_snapshot(local) : SnapshotId{};
  return context.claims.make_guard(grant, [=](volume::Transaction& transaction) -> Result<> {
    pb::CopyState state;
    state.set_job_id(job_id);
    pb::VolumeDescriptor& descriptor = transaction.edit_descriptor();
    descriptor.set_incarnation(incarnation);
    descriptor.set_is_temporary(false);
    descriptor.set_server_state(state.SerializeAsString());
    transaction.forget_access_history();
    if (released != SnapshotId{}) TRY(transaction.set_label(kFormerReleaseLabel, released));
    remove_release_labels(transaction);
    return {};
  });
}

ReplyTask<pb::BeginRestore> begin_restore(std::shared_ptr<Restores> restores, Context& context,
                                          rpc::Call& call, pb::BeginRestore::Request request) {
  const auto restore = std::make_shared<Restore>();
  restore->job_id = request.job_id();
  restore->keeps_replaced = !request.discards_replaced();
  CO_TRY_ASSIGN(restore->local,
                co_await wait_for_job(context, request.volume_id(), request.job_id()));
  const StoredCopy& current = restore->local->read_write;
  restore->is_open_to_backup_role =
      restore->local->entry->job().creates_volume() ||
      (restore->keeps_replaced && current.is_usable() && current.get_state().needs_repair());
  CO_TRY(check_restore_role(call.get_identity(), *restore));
  restore->requires_lost = request.requires_lost();
  restore->keeps_revocations = request.keeps_revocations();
  restore->standby_server = request.standby_server();
  restore->standby = request.standby();
  restore->content_labels = request.content_labels();
  if (restore->requires_lost) CO_TRY(check_contents_are_lost(*restore->local));
  pb::AcquireClaim::Request claim;
  claim.set_volume_id(request.volume_id());
  claim.set_holder(request.holder());
  claim.set_purpose("restore");
  claim.set_max_wait_ms(to_milliseconds(2 * kClaimDuration));
  CO_TRY_ASSIGN(restore->grant, co_await acquire_tool_claim(context, call, claim));
  restores->emplace(restore->grant.fencing_number, restore);
  pb::BeginRestore::Reply reply;
  *reply.mutable_claim() = describe_claim(context, restore->grant);
  reply.set_keeps_revocations(restore->keeps_revocations);
  co_return reply;
}

Result<std::shared_ptr<Restore>> find_restore(Restores& restores, Context& context,
                                              const rpc::Call& call, const auto& request) {
  TRY(context.claims.renew_claim(VolumeId{request.volume_id()}, request.fencing_number()));
  const auto found = restores.find(request.fencing_number());
  if (found == restores.end())
    return make_error(ErrorCode::kFenced, "claim {} is not a restore's", request.fencing_number());
  TRY(check_restore_role(call.get_identity(), *found->second));
  return found->second;
}

Result<StoredCopy> create_temporary_copy(Context& context, const LocalVolume& local) {
  pb::VolumeDescriptor descriptor;
  descriptor.set_id(std::to_underlying(local.id));
  descriptor.set_name(local.get_name());
  descriptor.set_is_temporary(true);
  // On the same partition, one commit exchanges the volumes.
  const uint64_t store_id =
      local.read_write.is_usable() ? local.read_write.partition->get_store_id() : 0;
  return context.volumes.create_copy(descriptor, {}, store_id);
}

// The copy whose snapshots the restored volume gets.
struct SnapshotOrigin {
  pb::SnapshotSource source;  // Without a snapshot_id.
  google::protobuf::RepeatedPtrField<pb::Snapshot> snapshots;
  SnapshotId released{};
  Result<> readability;
  uint64_t first_comparable_epoch = 0;
};

SnapshotOrigin find_snapshot_origin(const Context& context, const Restore& restore) {
  const LocalVolume& local = *restore.local;
  if (restore.standby_server.empty()) {
    if (!local.read_write.is_usable()) return {};
    return {make_source(context, local.read_write, {}),
            local.read_write.get_metadata()->snapshots(), find_released_snapshot(local),
            check_movable(local.read_write.get_status()),
            local.read_write.get_metadata()->first_comparable_epoch()};
  }
  SnapshotOrigin origin;
  origin.source.set_volume_id(std::to_underlying(local.id));
  origin.source.set_incarnation(restore.standby.incarnation());
  origin.source.set_server(restore.standby_server);
  origin.source.set_is_standby(true);
  origin.snapshots = restore.standby.snapshots();
  origin.first_comparable_epoch = restore.standby.first_comparable_epoch();
  for (const pb::Snapshot& snapshot : origin.snapshots) {
    if (local.entry && snapshot.id() == local.entry->release_snapshot_id() &&
        (local.entry->release_incarnation() == restore.standby.incarnation() ||
         std::ranges::count(snapshot.labels(), kFormerReleaseLabel) > 0)) {
      origin.released = SnapshotId{snapshot.id()};
    }
  }
  return origin;
}

Task<Result<>> copy_user_snapshots(Context& context, Restore& restore, uint64_t restored_bytes) {
  SnapshotOrigin origin = find_snapshot_origin(context, restore);
  origin.source.set_allows_salvage(true);
  for (const pb::Snapshot& snapshot : origin.snapshots) {
    const SnapshotId id{snapshot.id()};
    LabelChanges labels;
    for (const std::string& label : snapshot.labels()) {
      if (restore.keeps_replaced && is_user_label(label)) labels[label] = id;
      // No removed volume would keep a standby's record of the contents before a repair.
      if (origin.source.is_standby() && label == "repair") labels[label] = id;
    }
    if (id == origin.released) labels[kFormerReleaseLabel] = id;
    if (labels.empty()) continue;
    CO_TRY(origin.readability);  // No free space would make it readable.
    // Refuses early if the restored contents would not fit by themselves.
    if (restore.target.get_metadata()->snapshots().empty())
      CO_TRY(restore.target.partition->get_storage().reserve_space(restored_bytes));
    origin.source.set_snapshot_id(snapshot.id());
    const auto pulled =
        co_await pull_difference(context, restore.target, origin.source, WorkKind::kTransfer);
    if (!pulled && !is_recoverable(pulled.error()) &&
        !restore.target.get_metadata()->has_staging()) {
      restore.snapshot_status = std::unexpected(pulled.error());  // The others may be intact.
      continue;
    }
    CO_TRY(pulled);
    CO_TRY(co_await publish_received(
        context, restore.target, {},
        context.claims.make_guard(restore.grant, [&](volume::Transaction& transaction) {
          return apply_label_changes(transaction, labels);
        })));
    // It precedes a loss of metadata and may lack inodes, so no difference may build on it.
    if (snapshot.id() < origin.first_comparable_epoch)
      restore.first_comparable_epoch = snapshot.id() + 1;
  }
  co_return {};
}

// A restore is the remedy for damage, so it goes on without snapshots that cannot be read.
Task<Result<>> prepare_full_restore(Context& context, Restore& restore, uint64_t restored_bytes) {
  LocalVolume& local = *restore.local;
  CO_TRY_ASSIGN(restore.target, create_temporary_copy(context, local));
  restore.is_copying_snapshots = true;
  const Result<> copied = co_await copy_user_snapshots(context, restore, restored_bytes);
  restore.is_copying_snapshots = false;
  if (copied) co_return {};
  if (restore.keeps_replaced && is_recoverable(copied.error())) {
    const bool lacks_space = copied.error().code == ErrorCode::kNoSpace;
    const char* const space_advice =
        restore.requires_lost ? "Free space, or choose another server"
                              : "Free space, delete snapshots, or choose another name or server";
    // The tool would repeat a call that returns a transient code, although this restore has ended.
    co_return make_error(lacks_space ? ErrorCode::kNoSpace : ErrorCode::kCancelled,
                         "cannot keep the snapshots of volume {}: {}. {}", local.get_name(),
                         copied.error().message, lacks_space ? space_advice : "Repeat the restore");
  }
  restore.snapshot_status = copied;
  restore.first_comparable_epoch = 0;
  CO_TRY(co_await context.volumes.remove_copy(local, restore.target));
  CO_TRY_ASSIGN(restore.target, create_temporary_copy(context, local));
  co_return {};
}

Task<Result<>> store_chunk(Context& context, Restore& restore, std::string chunk) {
  if (restore.sink.is_open()) {
    co_return co_await context.workers.run_work(*restore.target.partition, WorkKind::kTransfer,
                                                [&] { return restore.sink.add_bytes(chunk); });
  }
  CO_TRY_ASSIGN(const auto header, restore.sink.read_header(chunk));
  if (!header) co_return {};
  restore.is_full = header->base_snapshot_id() == 0;
  if (restore.is_full) {
    CO_TRY(co_await prepare_full_restore(context, restore, header->volume_bytes()));
    // Lost contents are no evidence: a rolled-back copy may be older than the stream.
    if (restore.keeps_revocations && !check_contents_are_lost(*restore.local))
      restore.sink.keep_revocations(restore.local->read_write.volume, *header);
  } else {
    CO_TRY_ASSIGN(restore.single_copy,
                  co_await evict_standby(context, *restore.local, restore.job_id));
    CO_TRY_ASSIGN(restore.target, context.volumes.get_online_copy(*restore.local));
  }
  const volume::TransactionHook guard = context.claims.make_guard(restore.grant);
  co_return co_await context.workers.run_work(*restore.target.partition, WorkKind::kTransfer, [&] {
    const auto space = restore.target.partition->get_storage().get_space_usage();
    return restore.sink.open(restore.target.volume, *header, guard, space.available_bytes);
  });
}

// Replies before the chunk is stored, so that the next one travels meanwhile. The next call
// reports a failure.
ReplyTask<pb::WriteRestore> write_restore(std::shared_ptr<Restores> restores, Context& context,
                                          rpc::Call& call, pb::WriteRestore::Request request) {
  CO_TRY_ASSIGN(const auto restore, find_restore(*restores, context, call, request));
  if (restore->is_copying_snapshots) co_return make_busy_error(50ms, "snapshots are being copied");
  const ScopeGuard lock = co_await restore->lock.acquire_permit(context.loop);
  CO_TRY(restore->status);
  if (request.chunk_index() < restore->next_index) co_return {};
  if (request.chunk_index() > restore->next_index) {
    co_return make_busy_error(5ms, fmt::format("chunk {} must come first", restore->next_index));
  }
  ++restore->next_index;
  restore->local->sent_bytes += request.chunk().size();
  spawn_task(store_chunk(context, *restore, std::move(*request.mutable_chunk())),
             [held = std::pair(restore, lock)](Result<> status) { held.first->status = status; });
  co_return {};
}

Task<Result<>> publish_restore(Context& context, Restore& restore) {
  CO_TRY(restore.status);
  if (!restore.sink.is_open())
    co_return make_error(ErrorCode::kCorrupt, "the stream is truncated in its header");
  LocalVolume& local = *restore.local;
  CO_TRY(co_await context.workers.run_work(*restore.target.partition, WorkKind::kUrgent,
                                           [&] { return restore.sink.seal(); }));
  CO_TRY_ASSIGN(restore.single_copy, co_await evict_standby(context, local, restore.job_id));
  CO_TRY_ASSIGN(const auto hook,
                make_publish_hook(context, local, restore.job_id, restore.grant, !restore.is_full));
  if (restore.requires_lost) CO_TRY(check_contents_are_lost(local));
  const ScopeGuard write_block = context.volumes.block_writes(local);
  if (!restore.is_full) co_return co_await publish_received(context, restore.target, {}, hook);
  const SnapshotId contents{restore.target.get_metadata()->staging().snapshot().id()};
  const auto complete_history = [&](volume::Transaction& transaction) -> Result<> {
    volume::raise_comparable_epoch(transaction, restore.first_comparable_epoch);
    for (const std::string& label : restore.content_labels) {
      if (is_user_label(label) || label == kUnfinishedRestoreLabel)
        TRY(transaction.set_label(label, contents));
    }
    return {};
  };
  CO_TRY(co_await publish_received(context, restore.target, {}, complete_history));
  co_return co_await context.volumes.activate_copy(local, restore.target, local.read_write, hook,
                                                   restore.keeps_replaced);
}

ReplyTask<pb::CommitRestore> commit_restore(std::shared_ptr<Restores> restores, Context& context,
                                            rpc::Call& call, pb::CommitRestore::Request request) {
  call.mark_parked();
  CO_TRY_ASSIGN(const auto restore, find_restore(*restores, context, call, request));
  const ScopeGuard lock = co_await restore->lock.acquire_permit(context.loop);
  const Result<> published = co_await publish_restore(context, *restore);
  context.claims.release_claim(restore->local->id, request.fencing_number());
  restore->status = make_error(ErrorCode::kFenced, "the restore has ended");
  CO_TRY(published);
  context.files.search_orphans(restore->local->id);
  log_info("restored volume {}", restore->local->get_name());
  co_await break_callbacks(context, restore->local->id);
  pb::CommitRestore::Reply reply;
  reply.set_restricted_inode_count(restore->sink.get_restricted_count());
  if (!restore->snapshot_status)
    reply.set_snapshot_problem(restore->snapshot_status.error().message);
  co_return reply;
}

// The volume's plan discards a staged difference.
Task<> end_restore(Context& context, std::shared_ptr<Restore> restore) {
  if (restore->local->is_job_active(restore->job_id)) restore->local->restore_deadline = {};
  const ScopeGuard lock = co_await restore->lock.acquire_permit(context.loop);
  // After a failure the volume is still temporary, so the next start removes it.
  if (restore->is_full) {
    (void)co_await context.volumes.remove_copy(*restore->local, restore->target);
  }
}

Task<Result<>> adopt_contents(Context& context, LocalVolume& local,
                              const pb::AcceptLoss::Request& request,
                              pb::AcceptLoss::Reply& reply) {
  CO_TRY_ASSIGN(const ScopeGuard single_copy,
                co_await evict_standby(context, local, request.job_id()));
  ClaimRequest claim_request = make_job_claim(*local.entry, "accept loss");
  claim_request.blocks_mutations = true;
  CO_TRY_ASSIGN(const ScopedClaim claim,
                co_await context.claims.acquire_scoped_claim(claim_request));
  CO_TRY_ASSIGN(const auto hook,
                make_publish_hook(context, local, request.job_id(), *claim, /*is_in_place=*/true));
  const volume::TransactionHook guard = context.claims.make_guard(*claim);
  const ScopeGuard write_block = context.volumes.block_writes(local);
  const StoredCopy copy = local.read_write ? local.read_write : local.incoming;
  if (!copy || copy.partition->is_retired()) {
    if (!request.allows_empty()) {
      co_return make_error(ErrorCode::kOffline,
                           "{} has no data of volume {}: restore it, or pass --empty",
                           context.self.name, local.get_name());
    }
    reply.set_is_empty(true);
    pb::VolumeEntry entry = *local.entry;
    entry.set_incarnation(get_next_incarnation(local));
    co_return co_await create_empty_volume(context, local, std::move(entry), guard);
  }
  CO_TRY(copy.partition->check_usable());
  if (copy.get_state().needs_repair()) {
    co_return make_error(ErrorCode::kNeedsRepair, "volume {} needs `cellfs check run` first",
                         local.get_name());
  }
  CO_TRY_ASSIGN(const auto ranges,
                co_await context.workers.run_work(*copy.partition, WorkKind::kCheck, [&] {
                  return volume::accept_data_loss(*copy.volume, guard);
                }));
  reply.mutable_lost_ranges()->Add(ranges.begin(), ranges.end());
  reply.set_omitted_range_count(truncate_list(*reply.mutable_lost_ranges(), 4 * kMaxListBytes));
  for (const pb::DamagedRange& range : std::span(ranges).last(reply.omitted_range_count()))
    log_warning("volume {} has lost {}", local.get_name(), range.ShortDebugString());
  if (local.read_write) co_return co_await context.volumes.commit(copy, hook);
  co_return co_await context.volumes.activate_copy(local, local.incoming, local.read_write, hook);
}

bool lacks_release(const LocalVolume& local) {
  const pb::VolumeEntry& entry = *local.entry;
  if (entry.release() == 0) return false;
  if (!local.read_write) return true;
  const LocalCopyStatus local_status = local.read_write.get_status();
  return std::pair(entry.release_incarnation(), entry.release_snapshot_id()) >=
         std::pair(local_status.get_incarnation(), local_status.metadata->epoch());
}

Result<> set_unfinished_label(volume::Transaction& transaction) {
  TRY_ASSIGN(const volume::SnapshotPin pin, transaction.create_snapshot());
  return transaction.set_label(kUnfinishedRestoreLabel, SnapshotId{pin->id()});
}

ReplyTask<pb::AcceptLoss> accept_loss(Context& context, rpc::Call& call,
                                      pb::AcceptLoss::Request request) {
  call.mark_parked();
  CO_TRY_ASSIGN(LocalVolume* const local,
                co_await wait_for_job(context, request.volume_id(), request.job_id()));
  pb::AcceptLoss::Reply reply;
  const bool needs_label = lacks_release(*local);
  const Result<> adopted = co_await adopt_contents(context, *local, request, reply);
  local->restore_deadline = {};
  CO_TRY(adopted);
  // An error would keep the caller from adding the mount points.
  if (needs_label && local->read_write)
    std::ignore = co_await context.volumes.commit(local->read_write, set_unfinished_label);
  context.files.search_orphans(local->id);
  co_await break_callbacks(context, local->id);
  co_return reply;
}

}  // namespace

void add_restore_handlers(rpc::Server& server, Context& context) {
  const auto restores = std::make_shared<Restores>();
  add_task_handler<pb::BeginRestore>(server, context, std::bind_front(begin_restore, restores));
  add_task_handler<pb::WriteRestore>(server, context, std::bind_front(write_restore, restores));
  add_task_handler<pb::CommitRestore>(server, context, std::bind_front(commit_restore, restores));
  add_task_handler<pb::AcceptLoss>(server, context, accept_loss);
  context.claims.add_observer([&context, restores](const ClaimGrant& grant, bool has_ended) {
    if (!has_ended) return;
    if (auto ended = restores->extract(grant.fencing_number)) {
      spawn_task(end_restore(context, std::move(ended.mapped())));
    }
  });
}

}  // namespace cellfs::fileserver
