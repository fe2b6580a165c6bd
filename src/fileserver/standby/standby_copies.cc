#include "fileserver/standby/standby_copies.h"
#include "fileserver/maintenance/check_progress.h"

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "base/busy_error.h"
#include "base/log.h"
#include "fileserver/jobs/pull.h"
#include "fileserver/jobs/steps.h"
#include "fileserver/maintenance/reply_limits.h"
#include "fileserver/peer_access.h"
#include "fileserver/standby/standby_control.h"
#include "location_client/copy_space.h"
#include "volume/check.h"
#include "volume/mirrored_commit.h"
#include "volume/receiver.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kMaxPullWait = 1s;
constexpr auto kPullPollDelay = 20ms;
constexpr int kMaxCollectionAttemptCount = 3;
constexpr uint64_t kMaxClaimCountPerLease = 1'000'000;

bool is_at_newest_snapshot(const LocalCopyStatus& copy) {
  const auto& snapshots = copy.metadata->snapshots();
  return !snapshots.empty() && snapshots.rbegin()->volume_version() == copy.version;
}

auto get_recency(const StoredCopy& copy) {
  const LocalCopyStatus local_status = copy.get_status();
  return std::tuple(copy.is_usable(), local_status.get_incarnation(),
                    local_status.metadata->epoch(), local_status.version);
}

// The newest snapshot up to which `copy` has all of the primary's labelled ones.
SnapshotId find_common_base(const StoredCopy& copy, const pb::PrepareStandby::Request& request) {
  SnapshotId base{};
  if (!copy) return base;
  LocalCopyStatus local_status = copy.get_status();
  local_status.state.clear_is_rolled_back();  // A rollback leaves the older snapshots intact.
  if (!is_pairable(local_status) || local_status.get_incarnation() != request.incarnation())
    return base;
  if (local_status.metadata->first_comparable_epoch() < request.first_comparable_epoch())
    return base;
  // The copy accepts no snapshot below its epoch, and needs one more to keep its contents.
  const uint64_t epoch =
      local_status.metadata->epoch() + (is_at_newest_snapshot(local_status) ? 0 : 1);
  bool is_extendable = true;
  for (const pb::Snapshot& snapshot : request.snapshots()) {
    const pb::Snapshot* own =
        volume::find_snapshot(*local_status.metadata, SnapshotId{snapshot.id()});
    if (own != nullptr && own->creation_time_ns() == snapshot.creation_time_ns() &&
        own->volume_version() == snapshot.volume_version()) {
      base = SnapshotId{snapshot.id()};
      is_extendable = true;
      continue;
    }
    is_extendable &= snapshot.id() >= epoch;
    if (!snapshot.labels().empty()) break;
  }
  is_extendable &= base >= SnapshotId{local_status.metadata->first_comparable_epoch()};
  return is_extendable ? base : SnapshotId{};
}

Result<> check_space_for_rebuild(const ServedPartition& partition, uint64_t byte_count) {
  const volume::SpaceUsage space = partition.get_storage().get_space_usage();
  if (client::has_space_for_copy(space.capacity_bytes, space.capacity_bytes - space.available_bytes,
                                 byte_count))
    return {};
  return make_error(ErrorCode::kNoSpace,
                    "the disk of partition {} is too full for a standby: {} bytes are required, "
                    "and its users need the {} that are available",
                    partition.get_directory().string(), byte_count, space.available_bytes);
}

Result<> check_primary(const Context& context, const rpc::Call& call,
                       const pb::PrepareStandby::Request& request) {
  return check_sender(context, call, request.volume_id());
}

Result<> check_primary(const Context& context, const rpc::Call& call,
                       const pb::FillStandby::Request& request) {
  if (!may_hold_contents(context, request.volume_id(), call.get_identity().name))
    return make_detached_error(request.volume_id());
  if (!request.has_source()) return {};
  return check_sender(context, call, request.volume_id(), request.source());
}

Result<> check_primary(const Context& context, const rpc::Call& call,
                       const pb::CheckStandby::Request& request) {
  if (may_hold_contents(context, request.volume_id(), call.get_identity().name)) return {};
  return make_error(ErrorCode::kUnavailable, "{} has no standby of volume {} for {}",
                    context.self.name, request.volume_id(), call.get_identity().name);
}

template <typename Handled>
Handled refuse_call(Error error) {
  co_return std::unexpected(std::move(error));
}

}  // namespace

bool is_pairable(const LocalCopyStatus& copy) {
  return copy.partition_health && !copy.state.is_rolled_back() && !copy.state.needs_repair() &&
         !copy.metadata->has_lost_metadata() && copy.state.phase() != pb::COPY_PHASE_HANDED_OFF;
}

PairPosition get_pair_position(const StoredCopy& copy) {
  const volume::VolumeInfo info = copy.volume->get_info();
  return {info.usage.version, info.metadata->epoch()};
}

void mark_paired(pb::CopyState& state, uint64_t term, const ServedPartition& partition) {
  state.set_paired_term(term);
  state.set_paired_start_position(partition.get_start_position());
}

void mark_unpaired(volume::Transaction& transaction) {
  edit_state(transaction, [](pb::CopyState& state) {
    state.clear_paired_term();
    state.clear_paired_standby();
  });
  // The other copy may have snapshots that this one lacks. It can catch up by difference only if
  // their IDs are not used again.
  transaction.raise_epoch(transaction.get_metadata().epoch() + volume::kMaxSnapshotCount);
}

void StandbyCopies::add_handlers(rpc::Server& server) {
  const auto handle = [this](Context& context, rpc::Call& call, auto request) {
    call.mark_parked();
    const Result<> is_allowed = check_primary(context, call, request);
    using Handled = decltype(handle_call(request));
    return is_allowed ? handle_call(std::move(request)) : refuse_call<Handled>(is_allowed.error());
  };
  add_task_handler<pb::PrepareStandby>(server, context_, handle);
  add_task_handler<pb::FillStandby>(server, context_, handle);
  add_task_handler<pb::CheckStandby>(server, context_, handle);
  add_task_handler<pb::GetPairPosition>(
      server, context_, [this](Context& /*context*/, rpc::Call& call, auto request) {
        return get_position(call.get_identity().name, std::move(request));
      });
  applier_.add_handler(server);
}

LeaseGrantor& StandbyCopies::get_grantor(VolumeId id) {
  const StandbyVolume& standby = volumes_[id];
  return standby.grantor ? *standby.grantor : grantors_.get_inherited_grantor();
}

void StandbyCopies::detach_copy(VolumeId id) {
  if (applier_.end_attachment(id)) volumes_[id].grantor->revoke();
}

void StandbyCopies::end_attachment(VolumeId id) {
  volumes_[id].is_filling = false;
  applier_.end_attachment(id);
}

Task<Result<>> StandbyCopies::activate_copy(LocalVolume& local, bool is_current,
                                            bool inherits_leases, pb::DecideMove::Request holds) {
  StandbyVolume& standby = volumes_[local.id];
  if (standby.lock.is_exhausted()) co_return make_busy_error(0s, "the copy is being filled");
  const ScopeGuard lock = co_await standby.lock.acquire_permit(context_.loop);
  end_attachment(local.id);
  const auto entry = local.entry;
  CO_TRY(co_await inherit_fencing_number(
      context_, local.standby, grantors_.get_peer_fencing_number() + kMaxClaimCountPerLease));
  if (inherits_leases)
    context_.files.inherit_leases(local.id, get_grantor(local.id).get_service_end(Clock::now()));
  context_.files.resume_callbacks(local.id, /*restarts_holds=*/false);
  context_.files.inherit_lock_holds(holds);
  local.moved_to.reset();
  co_return co_await context_.volumes.activate_copy(
      local, local.standby, local.read_write,
      [is_current, entry](volume::Transaction& transaction) -> Result<> {
        transaction.edit_descriptor().set_name(entry->name());
        mark_unpaired(transaction);
        edit_state(transaction, [&](pb::CopyState& state) {
          state.set_phase(pb::COPY_PHASE_ACTIVE);
          state.set_is_removed(entry->purge_time_ns() != 0);
          state.set_last_use_time_ns(get_wall_time_ns());  // The primary's is unknown.
          if (!is_current) state.set_is_rolled_back(true);
        });
        // It may not have learned that its last release was committed.
        const SnapshotId released{entry->release_snapshot_id()};
        if (entry->release_incarnation() == transaction.get_metadata().volume().incarnation() &&
            has_labelled_snapshot(transaction.get_metadata(), released)) {
          TRY(transaction.set_label(make_release_label(entry->release()), released));
        }
        // The old primary may have deleted these snapshots, which would cost it a full copy.
        for (const auto& [label, snapshot] :
             list_labels(transaction.get_metadata(), kJobLabelPrefix))
          transaction.remove_label(label);
        // The promotion has raised it if this copy may lack acknowledged changes.
        if (transaction.get_metadata().volume().incarnation() >= entry->incarnation()) return {};
        return adopt_incarnation(transaction, *entry);
      },
      /*keeps_replaced=*/true);
}

// Does not wait for the lock: a fill that holds it makes the plan obsolete.
Task<Result<>> StandbyCopies::drop_copy(LocalVolume& local) {
  StandbyVolume& standby = volumes_[local.id];
  if (standby.lock.is_exhausted()) co_return make_busy_error(0s, "the copy is being filled");
  const ScopeGuard lock = co_await standby.lock.acquire_permit(context_.loop);
  end_attachment(local.id);
  CO_TRY(co_await remove_copy(local, standby.replacement));
  co_return co_await remove_copy(local, local.standby);
}

bool StandbyCopies::has_stalled_copy(const LocalVolume& local) {
  const auto is_stalled = [](const StoredCopy& copy) {
    return copy && copy.partition->is_stalled();
  };
  return local.standby && (is_stalled(local.standby) || is_stalled(volumes_[local.id].replacement));
}

Task<Result<>> StandbyCopies::demote_copy(LocalVolume& local) {
  // The primary's disk has returned after another one got the standby.
  if (local.standby.is_usable() &&
      (local.standby.get_state().paired_term() > local.read_write.get_state().paired_term() ||
       get_recency(local.standby) >= get_recency(local.read_write))) {
    co_return co_await remove_copy(local, local.read_write);
  }
  CO_TRY(co_await drop_copy(local));
  const StoredCopy copy = local.read_write;
  if (copy && copy.partition->get_storage().check_health()) {
    CO_TRY(co_await context_.volumes.commit_state(
        local, copy, [](pb::CopyState& state) { state.set_phase(pb::COPY_PHASE_STANDBY); }));
  }
  local.standby = std::exchange(local.read_write, {});
  co_return {};
}

// Request results outlive their copy, and would answer retries after the volume has come here.
Task<Result<>> StandbyCopies::remove_copy(LocalVolume& local, StoredCopy& slot) {
  const StoredCopy copy = slot;
  // The copies of a volume in one partition share their results.
  const bool has_served_results =
      &slot != &local.read_write && local.read_write.partition == copy.partition;
  if (copy && copy.partition->get_storage().check_health()) {
    CO_TRY(co_await context_.volumes.commit(copy, [&](volume::Transaction& transaction) {
      if (!has_served_results) transaction.erase_request_results();
      transaction.remove_volume(*copy.volume);
      return Result<>{};
    }));
  }
  slot = {};
  co_return {};
}

// A crash between the two commits leaves both copies, and the next start uses either.
Task<Result<>> StandbyCopies::install_replacement(LocalVolume& local) {
  StandbyVolume& standby = volumes_[local.id];
  CO_TRY(
      co_await context_.volumes.commit(standby.replacement, [](volume::Transaction& transaction) {
        transaction.edit_descriptor().set_is_temporary(false);
        return Result<>{};
      }));
  std::swap(local.standby, standby.replacement);
  const StoredCopy replaced = standby.replacement;
  if (!replaced.is_usable() || replaced.get_metadata()->snapshots().empty() ||
      replaced.get_metadata()->first_comparable_epoch() >= standby.first_comparable_epoch) {
    co_return co_await remove_copy(local, standby.replacement);
  }
  // It may have the metadata that the primary has lost, so it becomes a removed volume.
  CO_TRY(co_await context_.volumes.commit(replaced, [&](volume::Transaction& transaction) {
    transaction.erase_request_results();
    edit_state(transaction, [&](pb::CopyState& state) {
      state.Clear();
      state.set_phase(pb::COPY_PHASE_DISOWNED);
      state.set_job_id(standby.term);  // Makes that volume's name unique.
    });
    return Result<>{};
  }));
  local.displaced.push_back(std::exchange(standby.replacement, {}));
  co_return {};
}

ReplyTask<pb::PrepareStandby> StandbyCopies::handle_call(pb::PrepareStandby::Request request) {
  grantors_.observe_attachment_id(request.attachment_id());
  LocalVolume& local = context_.volumes.get_volume(VolumeId{request.volume_id()});
  StandbyVolume& standby = volumes_[local.id];
  const ScopeGuard lock = co_await standby.lock.acquire_permit(context_.loop);
  if (!local.entry || local.entry->standby_term() < request.term() || local.read_write ||
      is_moving_to_standby(*local.entry) || context_.opening_partition_count > 0) {
    co_return make_busy_error(5ms, fmt::format("term {} has not started here", request.term()));
  }
  const bool is_next_standby = local.entry->next_standby_server() == context_.self.name;
  if (!is_next_standby && local.entry->standby().server() != context_.self.name)
    co_return make_busy_error(5ms, "the entry does not name this server as a standby yet");
  if (local.entry->standby_term() != request.term() ||
      (local.entry->standby().is_in_sync() && !is_next_standby) ||
      (standby.term == request.term() && standby.attachment_id > request.attachment_id())) {
    co_return make_detached_error(request.volume_id());
  }
  end_attachment(local.id);
  CO_TRY(co_await remove_copy(local, standby.replacement));
  SnapshotId base =
      standby.needs_full_copy ? SnapshotId{} : find_common_base(local.standby, request);
  if (base != SnapshotId{}) {
    if (const auto prepared = co_await prepare_catch_up(local.standby, request, base); !prepared) {
      log_warning("the standby of volume {} needs a full copy: {}", local.get_name(),
                  prepared.error().message);
      base = {};
    }
  }
  standby.is_replacing = base == SnapshotId{};
  standby.is_rebuilding |= standby.is_replacing;
  standby.attachment_id = request.attachment_id();
  standby.term = request.term();
  standby.first_comparable_epoch = request.first_comparable_epoch();
  standby.is_filling = true;
  pb::PrepareStandby::Reply reply;
  if (!standby.is_replacing) reply.set_epoch(local.standby.get_metadata()->epoch());
  reply.set_base_snapshot_id(std::to_underlying(base));
  co_return reply;
}

// The changes after `base` may have been acknowledged, unless the primary has none. So a snapshot
// keeps them until the first difference is published.
Task<Result<>> StandbyCopies::prepare_catch_up(StoredCopy copy,
                                               const pb::PrepareStandby::Request& request,
                                               SnapshotId base) {
  const bool keeps_changes =
      request.version() > volume::find_snapshot(*copy.get_metadata(), base)->volume_version();
  const WorkKind kind = choose_transfer_kind(
      context_.volumes.get_volume(VolumeId{request.volume_id()}), context_.self.name);
  if (copy.get_metadata()->has_staging()) {
    CO_TRY(co_await context_.workers.run_work(
        *copy.partition, kind, [&] { return volume::discard_staged(*copy.volume); }));
  }
  CO_TRY(co_await context_.volumes.commit(copy, [&](volume::Transaction& transaction) -> Result<> {
    volume::SnapshotPin contents;
    if (keeps_changes) {
      TRY_ASSIGN(contents, transaction.create_snapshot());
    }
    LabelChanges labels = list_labels(transaction.get_metadata());
    // The first mirrored commit replaces all labels. Until then, a recovery needs these.
    std::erase_if(labels, [&](const auto& item) {
      // The primary may have deleted it to make room for this catch-up.
      if (item.first.starts_with(kHourlyLabelPrefix) &&
          std::ranges::count(request.snapshots(), std::to_underlying(item.second),
                             &pb::Snapshot::id) == 0) {
        return false;
      }
      return item.second <= base &&
             (is_user_label(item.first) || item.first == kFormerReleaseLabel);
    });
    for (auto& [label, snapshot] : labels) snapshot = {};
    for (const pb::Snapshot& snapshot : request.snapshots()) {
      // This copy may already have retired a snapshot that has no label.
      if (const SnapshotId id{snapshot.id()};
          id <= base && volume::find_snapshot(transaction.get_metadata(), id) != nullptr)
        labels[volume::make_mirror_label(id)] = id;
    }
    labels[kReceivedLabel] = base;
    if (contents)
      labels[volume::make_mirror_label(SnapshotId{contents->id()})] = SnapshotId{contents->id()};
    edit_state(transaction, [](pb::CopyState& state) {
      state.Clear();
      state.set_phase(pb::COPY_PHASE_STANDBY);
    });
    return apply_label_changes(transaction, labels);
  }));
  co_return co_await context_.workers.run_work(*copy.partition, kind, [&]() -> Result<> {
    TRY(volume::erase_records(*copy.volume));
    if (keeps_changes) return {};
    Result<> reverted = volume::revert_to_snapshot(*copy.volume, base);
    for (int attempt = 0; !reverted && attempt < kMaxCollectionAttemptCount; ++attempt) {
      TRY(copy.partition->get_storage().collect_garbage(copy.volume));
      reverted = volume::revert_to_snapshot(*copy.volume, base);
    }
    return reverted;
  });
}

// A parked call uses the memory share of all file servers, which the caller's own pulls from this
// server need too. So no call waits for the end of a long pull.
ReplyTask<pb::FillStandby> StandbyCopies::handle_call(pb::FillStandby::Request request) {
  if (!request.has_source()) co_return co_await run_fill_step(std::move(request));
  std::shared_ptr<SnapshotPull>& last_pull = volumes_[VolumeId{request.volume_id()}].pull;
  if (last_pull && last_pull->attachment_id > request.attachment_id())
    co_return make_detached_error(request.volume_id());
  if (!last_pull || last_pull->attachment_id != request.attachment_id() ||
      last_pull->snapshot_id != request.source().snapshot_id()) {
    last_pull =
        std::make_shared<SnapshotPull>(request.attachment_id(), request.source().snapshot_id());
    spawn_task(run_fill_step(std::move(request)), [pull = last_pull](auto reply) {
      pull->reply = std::move(reply);
      pull->finished.notify();
    });
  }
  const std::shared_ptr<SnapshotPull> pull = last_pull;
  if (!pull->reply) co_await pull->finished.wait_for(context_.loop, kMaxPullWait);
  if (!pull->reply) co_return make_busy_error(kPullPollDelay, "the snapshot is being pulled");
  // The caller repeats a call after kBusy, which must then start another pull.
  if (!*pull->reply && last_pull == pull) last_pull.reset();
  co_return *pull->reply;
}

ReplyTask<pb::FillStandby> StandbyCopies::run_fill_step(pb::FillStandby::Request request) {
  LocalVolume& local = context_.volumes.get_volume(VolumeId{request.volume_id()});
  StandbyVolume& standby = volumes_[local.id];
  const ScopeGuard lock = co_await standby.lock.acquire_permit(context_.loop);
  const std::shared_ptr<LeaseGrantor> grantor = grantors_.find_grantor(request.link_id());
  if (standby.attachment_id != request.attachment_id() || !standby.is_filling ||
      (request.link_id() != 0 && !grantor)) {
    co_return make_detached_error(request.volume_id());
  }
  pb::FillStandby::Reply reply;
  if (request.has_source()) {
    const Result<uint64_t> received = co_await receive_snapshot(local, request);
    if (!received) CO_TRY(co_await handle_fill_failure(local, received.error()));
    CO_TRY_ASSIGN(const uint64_t byte_count, received);
    filled_bytes_ += byte_count;
    reply.set_received_bytes(byte_count);
    co_return reply;
  }
  if (standby.replacement) CO_TRY(co_await install_replacement(local));
  standby.needs_full_copy = false;
  const bool is_last = request.link_id() != 0;
  if (is_last) standby.grantor = grantor;
  const StoredCopy copy = local.standby;
  CO_TRY(co_await context_.volumes.commit(copy, [&](volume::Transaction& transaction) {
    if (is_last) {
      edit_state(transaction, [&](pb::CopyState& state) {
        state.set_job_id(request.job_id());
        mark_paired(state, standby.term, *copy.partition);
      });
    }
    return transaction.import_records(request.records());
  }));
  standby.is_filling = !is_last;
  standby.is_rebuilding &= !is_last;
  if (is_last) {
    applier_.begin_attachment(local.id, request.attachment_id(),
                              grantors_.get_server(request.link_id()), copy);
  }
  *reply.mutable_store() = copy.partition->make_store_entry();
  co_return reply;
}

Task<Result<uint64_t>> StandbyCopies::receive_snapshot(LocalVolume& local,
                                                       const pb::FillStandby::Request& request) {
  const pb::SnapshotSource& source = request.source();
  StandbyVolume& standby = volumes_[local.id];
  const bool is_first_snapshot = std::exchange(standby.is_replacing, false);
  if (is_first_snapshot) {
    pb::CopyState state;
    state.set_phase(pb::COPY_PHASE_STANDBY);
    pb::VolumeDescriptor descriptor = make_descriptor(source);
    descriptor.set_is_temporary(static_cast<bool>(local.standby));
    CO_TRY_ASSIGN((local.standby ? standby.replacement : local.standby),
                  context_.volumes.create_copy(descriptor, state, 0, request.required_bytes()));
  }
  const StoredCopy copy = standby.replacement ? standby.replacement : local.standby;
  const auto check_space = [&](std::optional<uint64_t> measured_bytes) -> Result<> {
    if (!standby.is_rebuilding) return {};
    return check_space_for_rebuild(
        *copy.partition, measured_bytes.value_or(is_first_snapshot ? request.required_bytes() : 0));
  };
  const WorkKind kind = choose_transfer_kind(local, context_.self.name);
  CO_TRY_ASSIGN(
      const uint64_t byte_count,
      co_await pull_difference(context_, copy, source, kind, {}, Duration::max(), check_space));
  const auto copy_comparable_epoch = [&](volume::Transaction& transaction) {
    volume::raise_comparable_epoch(transaction, standby.first_comparable_epoch);
    return Result<>{};
  };
  CO_TRY(co_await publish_received(context_, copy,
                                   volume::make_mirror_label(SnapshotId{source.snapshot_id()}),
                                   copy_comparable_epoch));
  co_return byte_count;
}

// Lets the next fill succeed where this one could not.
Task<Result<>> StandbyCopies::handle_fill_failure(LocalVolume& local, Error error) {
  StandbyVolume& standby = volumes_[local.id];
  standby.is_filling = false;
  standby.needs_full_copy |=
      error.code == ErrorCode::kCorrupt || error.code == ErrorCode::kConflict;
  if (!standby.replacement) co_return {};
  const uint64_t incarnation = standby.replacement.get_status().get_incarnation();
  CO_TRY(co_await remove_copy(local, standby.replacement));
  if (error.code != ErrorCode::kNoSpace || !local.standby.is_usable()) co_return {};
  // Unless a restore has replaced its contents, it may be the only copy besides the primary.
  if (local.standby.get_status().get_incarnation() < incarnation)
    co_return co_await remove_copy(local, local.standby);
  co_return std::unexpected(explain_retained_standby(local.get_name(), std::move(error)));
}

ReplyTask<pb::CheckStandby> StandbyCopies::handle_call(pb::CheckStandby::Request request) {
  const StoredCopy copy = context_.volumes.get_volume(VolumeId{request.volume_id()}).standby;
  if (!copy.is_usable()) {
    co_return make_error(ErrorCode::kUnavailable, "{} has no usable standby of volume {}",
                         context_.self.name, request.volume_id());
  }
  CO_TRY_ASSIGN(const auto pin, copy.volume->pin_snapshot(SnapshotId{request.snapshot_id()}));
  pb::CheckStandby::Reply reply;
  auto scan = context_.workers.run_work(
      *copy.partition, WorkKind::kCheck, [copy, pin, scrubs_data = request.scrubs_data()] {
        return volume::check_volume(*copy.volume, scrubs_data, pin);
      });
  CO_TRY_ASSIGN(*reply.mutable_result(),
                co_await run_until_check_stalls(context_, copy, std::move(scan)));
  context_.scrubbed_bytes += reply.result().scrubbed_bytes();
  truncate_findings(*reply.mutable_result());
  co_return reply;
}

ReplyTask<pb::GetPairPosition> StandbyCopies::get_position(std::string caller,
                                                           pb::GetPairPosition::Request request) {
  const LocalVolume& local = context_.volumes.get_volume(VolumeId{request.volume_id()});
  // A commit that the caller has confirmed may be acknowledged once it is durable here too.
  if (local.standby_lease_expiry)
    co_return make_error(ErrorCode::kUnavailable, "{} is still mirroring", context_.self.name);
  pb::GetPairPosition::Reply reply;
  for (const StoredCopy* copy : {&local.read_write, &local.standby}) {
    if (!*copy || copy->get_state().paired_term() != request.term()) continue;
    const auto [version, epoch] = get_pair_position(*copy);
    reply.set_version(version);
    reply.set_epoch(epoch);
    *reply.mutable_store() = copy->partition->make_store_entry();
    co_return reply;
  }
  const bool has_store = std::ranges::count(context_.volumes.get_partitions(), request.store_id(),
                                            &ServedPartition::get_store_id) > 0;
  // A standby that was promoted has no copy of the term either.
  if (has_store && !local.read_write && local.entry &&
      is_still_primary(*local.entry, caller, request.term()))
    co_return reply;
  co_return make_error(ErrorCode::kNotFound, "{} has no copy of term {}", context_.self.name,
                       request.term());
}

}  // namespace cellfs::fileserver
