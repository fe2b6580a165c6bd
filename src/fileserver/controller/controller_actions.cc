// How a ControllerHost executes a controller's actions.
#include "base/log.h"
#include "fileserver/controller/controller_host.h"
#include "fileserver/jobs/cancellation.h"
#include "fileserver/jobs/pull.h"
#include "fileserver/standby/fill.h"
#include "volume/size_estimate.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kComparisonTimeout = 2s;
constexpr uint64_t kMaxShortFillBytes = 4 * kMiB;
constexpr size_t kMaxLoggedRetryCount = 7;

// `prefilled_server` has received the volume as the next standby.
FillClass classify_fill(const LocalVolume& local, const std::string& prefilled_server) {
  const pb::StandbyEntry& standby = local.entry->standby();
  if (volume::estimate_stored_bytes(local.read_write.volume->get_info().usage) <=
      kMaxShortFillBytes)
    return FillClass::kShort;
  if (standby.is_in_sync()) return FillClass::kNext;
  const bool is_catch_up = (standby.store_id() != 0 || standby.server() == prefilled_server) &&
                           volume::find_snapshot(*local.read_write.get_metadata(), kStandbyLabel);
  return is_catch_up ? FillClass::kShort : FillClass::kRebuild;
}

// Empty if the end of `action` is not worth a record.
std::string describe_outcome(const LocalVolume& local, const Action& action,
                             const Result<PeerReply>& result) {
  if (result) {
    if (action.kind != ActionKind::kActivate) return {};
    return fmt::format("volume {} has failed over to this server", local.get_name());
  }
  const Error& error = result.error();
  if (action.slot == ActionSlot::kTransfer) {
    if (error.code == ErrorCode::kBusy || error.code == ErrorCode::kCancelled) return {};
    return fmt::format("cannot fill the standby of volume {}: {}", local.get_name(), error.message);
  }
  if (action.kind == ActionKind::kRunStep) {
    if (action.retry_count > kMaxLoggedRetryCount) return {};
    return fmt::format("volume {}: {}", local.get_name(), error.message);
  }
  if (action.retry_count > 0 || is_transient(error)) return {};
  return fmt::format("standby of volume {}: {}", local.get_name(), error.message);
}

Task<> confirm_entries(LocationLink& location) {
  co_await location.confirm_entries_since(Clock::now());
}

}  // namespace

void ControllerHost::start_action(ControlledVolume& volume, const Action& action) {
  LocalVolume& local = volume.local;
  // After a failure of these two commits, the older base stays.
  const auto ignore_result = [](const Result<>&) {};
  switch (action.kind) {
    case ActionKind::kRequestEntries:
      return await_condition(volume, volume.awaits_confirmation, confirm_entries(location_));
    case ActionKind::kAwaitEntrySave:
      return await_condition(volume, volume.awaits_entry_save,
                             location_.get_cache().wait_for_write());
    case ActionKind::kRequestFillPermit: {
      // A volume whose standby is in sync follows all others.
      const double load = local.read_write_load.get_load(Clock::now());
      return fill_queue_.request_permit(local.id, classify_fill(local, volume.prefilled_server),
                                        get_fill_target(*local.entry),
                                        local.entry->standby().is_in_sync() ? -1 : load);
    }
    case ActionKind::kReleaseFillPermit:
      return fill_queue_.release_permit(local.id);
    case ActionKind::kCancelTransfer:
      volume.is_transfer_cancelled = true;
      return;
    case ActionKind::kRegisterPairing:
      spawn_task(location_.register_positions(), [this, &volume, term = action.term](const auto&) {
        deliver_event(volume, PairingRegistered{term});
      });
      return;
    case ActionKind::kStartShipping:
      volume.mirrored->get_mirror().make_synchronous();
      return shipper_.start_stream(volume.mirrored->stream);
    case ActionKind::kAdvanceBase:
      spawn_task(advance_standby_base(context_, local.read_write), ignore_result);
      return;
    case ActionKind::kDropBase:
      spawn_task(drop_standby_base(context_, local.read_write), ignore_result);
      return;
    case ActionKind::kFailMirror:
      log_warning("the standby of volume {} is damaged", local.get_name());
      return volume.mirrored->get_mirror().mark_failed();
    case ActionKind::kStopServing:
      return stop_serving(volume);
    case ActionKind::kRevokeLease:
      return copies_.get_grantor(local.id).revoke();
    case ActionKind::kDetachStandby:
      return copies_.detach_copy(local.id);
    case ActionKind::kEndInheritedLeases:
      return context_.files.end_inherited_leases(local.id);
    case ActionKind::kHoldAcknowledgements:
      return context_.files.begin_catch_up(local.id);
    case ActionKind::kReleaseAcknowledgements:
      return context_.files.end_catch_up(local.id);
    default:
      spawn_task(run_action(volume, action), [this, &volume, action](Result<PeerReply> result) {
        if (std::string text = describe_outcome(volume.local, action, result); !text.empty()) {
          const int code = result ? 0 : std::to_underlying(result.error().code);
          log_.add_record(result ? LogLevel::kInfo : LogLevel::kWarning,
                          {std::to_underlying(action.kind), code}, std::move(text));
        }
        deliver_event(volume, ActionEnded{*action.slot, std::move(result)});
      });
  }
}

void ControllerHost::await_condition(ControlledVolume& volume, bool& is_waiting, Task<> task) {
  if (std::exchange(is_waiting, true)) return;
  spawn_task(std::move(task), [this, &volume, &is_waiting] {
    is_waiting = false;
    schedule_volume(volume);
  });
}

Task<Result<PeerReply>> ControllerHost::run_action(ControlledVolume& volume, Action action) {
  const LocalVolume& local = volume.local;
  switch (action.kind) {
    case ActionKind::kFill:
    case ActionKind::kFillNext:
      co_return co_await run_fill(volume, action);
    case ActionKind::kComparePositions:
      co_return co_await compare_with_peer(local, action);
    case ActionKind::kAnnouncePromotion: {
      pb::AnnouncePromotion::Request request;
      *request.mutable_volume() = *local.entry;
      request.set_accepts_late_callback_end(true);
      co_return co_await announce_promotion(volume, local.entry->standby().server(),
                                            std::move(request));
    }
    default:
      CO_TRY(co_await run_local_action(volume, action));
      co_return PeerReply();
  }
}

Task<Result<>> ControllerHost::run_local_action(ControlledVolume& volume, const Action& action) {
  LocalVolume& local = volume.local;
  switch (action.kind) {
    case ActionKind::kPair:
      co_return co_await pair_copy(volume);
    case ActionKind::kUnpair:
      co_return co_await unpair_copy(volume, action.is_outage);
    case ActionKind::kDemote:
      co_return co_await demote_copy(volume);
    case ActionKind::kMarkRolledBack:
      CO_TRY(co_await run_step(context_, local, Step::kMarkRolledBack, local.get_status()));
      co_return {};
    case ActionKind::kPropose:
      co_return co_await propose_change(local, action.proposal);
    case ActionKind::kActivate: {
      auto [term, holders] = std::exchange(volume.inherited_holders, {});
      pb::DecideMove::Request holds;
      holds.set_volume_id(std::to_underlying(local.id));
      if (term == action.term) *holds.mutable_unrenewed_holders() = std::move(holders);
      CO_TRY(co_await copies_.activate_copy(local, action.is_current, action.inherits_leases,
                                            std::move(holds)));
      ++failover_count_;
      co_return {};
    }
    case ActionKind::kDropStandby:
      co_return co_await drop_standby_copy(local);
    default:
      CHECK(action.kind == ActionKind::kRunStep);
      co_return co_await jobs_.run_planned_step(local, action.step,
                                                action.slot == ActionSlot::kReplica);
  }
}

Task<Result<>> ControllerHost::propose_change(LocalVolume& local, pb::StandbyProposal proposal) {
  if (proposal.change() == pb::STANDBY_CHANGE_IN_SYNC)
    *proposal.mutable_primary_store() = local.read_write.partition->make_store_entry();
  // Only a commit shows that the disk still works.
  if (proposal.change() == pb::STANDBY_CHANGE_DROP_FORMER)
    CO_TRY(co_await context_.volumes.commit_state(local, local.read_write, [](pb::CopyState&) {}));
  co_return co_await proposals_.propose_change(std::move(proposal),
                                               local.read_write_load.get_load(Clock::now()));
}

Task<Result<PeerReply>> ControllerHost::run_fill(ControlledVolume& volume, const Action& action) {
  LocalVolume& local = volume.local;
  const StoredCopy copy = local.read_write;
  const std::shared_ptr<StandbyLink> link = volume.fill_link;
  volume.is_transfer_cancelled = false;
  const auto check_status = [&]() -> Result<> {
    if (!volume.is_transfer_cancelled && local.read_write.volume == copy.volume) return {};
    return make_error(ErrorCode::kCancelled, "a job or a later term has superseded the fill");
  };
  const FillTarget target{link, action.term, link->allocate_attachment_id(), check_status};
  if (action.kind == ActionKind::kFillNext) {
    CO_TRY(co_await fill_next_standby(context_, local, target));
    volume.prefilled_server = action.server;
    co_return PeerReply();
  }
  CO_TRY_ASSIGN(std::string address, context_.peers.get_address(action.server));
  const auto mirrored = std::make_shared<MirroredVolume>(
      MirroredVolume{.id = local.id,
                     .term = action.term,
                     .copy = copy,
                     .stream = shipper_.create_stream(local.id, target.attachment_id,
                                                      {action.server, std::move(address)})});
  CO_TRY(co_await fill_standby(context_, local, target, mirrored, action.needs_full_copy));
  volume.prefilled_server.clear();
  volume.mirror_link = link;
  volume.mirrored = mirrored;
  co_return PeerReply{.store = mirrored->standby_store};
}

Task<Result<>> ControllerHost::pair_copy(ControlledVolume& volume) {
  LocalVolume& local = volume.local;
  const MirroredVolume& mirrored = *volume.mirrored;
  local.standby_lease_expiry = volume.mirror_link->get_lease_expiry();
  return context_.volumes.commit_state(local, mirrored.copy, [mirrored](pb::CopyState& state) {
    mark_paired(state, mirrored.term, *mirrored.copy.partition);
    state.mutable_paired_standby()->set_server(mirrored.stream->standby.name);
    state.mutable_paired_standby()->set_store_id(mirrored.standby_store.store_id());
  });
}

void ControllerHost::stop_serving(ControlledVolume& volume) {
  const auto end = std::make_shared<ServiceEnd>(volume.mirrored ? volume.mirrored->term : 0);
  if (volume.mirrored) volume.service_end = end;
  const std::optional<TimePoint> service_start = context_.table.find_service_start(volume.local.id);
  volume.local.standby_lease_expiry.reset();
  context_.volumes.publish_volume(volume.local);
  // Without the lease, no holder could renew.
  if (const auto records = volume.local.switchover_records.lock();
      records && service_start && volume.mirrored && volume.mirror_link->has_lease()) {
    const auto holders =
        context_.files.list_unrenewed_holders(volume.local.id, *records, *service_start);
    end->unrenewed_holders.Assign(holders.begin(), holders.end());
  }
  context_.files.break_volume_callbacks(volume.local.id, [this, &volume, end] {
    end->has_ended_callbacks = true;
    context_.loop.post([this, &volume] { volume.stepped.notify_all(context_.loop); });
  });
  context_.files.break_release_callbacks(volume.local.id);
  detach_mirror(volume, /*is_acknowledgeable=*/false);
}

void ControllerHost::detach_mirror(ControlledVolume& volume, bool is_acknowledgeable) {
  const std::shared_ptr<MirroredVolume> mirrored = std::move(volume.mirrored);
  if (!mirrored) return;
  std::exchange(volume.mirror_link, nullptr)->remove_volume(mirrored);
  mirrored->stream->is_active = false;
  mirrored->get_mirror().detach(is_acknowledgeable);
}

Task<Result<>> ControllerHost::unpair_copy(ControlledVolume& volume, bool is_outage) {
  LocalVolume& local = volume.local;
  detach_mirror(volume, /*is_acknowledgeable=*/true);
  Result<> result;
  if (local.is_paired()) {
    local.eviction_used_bytes = local.read_write.volume->get_info().usage.used_bytes;
    result =
        co_await context_.volumes.commit(local.read_write, [=](volume::Transaction& transaction) {
          mark_unpaired(transaction);
          return is_outage ? take_optional_snapshot(transaction, kEvictionLabel) : Result<>();
        });
    eviction_count_ += result.has_value();
  }
  local.standby_lease_expiry.reset();
  context_.volumes.publish_volume(local);
  co_return result;
}

// The commits that the standby lacks were never acknowledged. The next fill discards them.
Task<Result<>> ControllerHost::demote_copy(ControlledVolume& volume) {
  LocalVolume& local = volume.local;
  const std::shared_ptr<const MirroredVolume> mirrored = volume.mirrored;
  stop_serving(volume);
  // The standby may reach neither the database nor this server.
  if (mirrored && local.entry && local.entry->promoted_term() == mirrored->term) {
    spawn_task(announce_service_end(volume, mirrored->stream->standby.name, *local.entry,
                                    /*is_stop_known=*/false));
  }
  // A tool would keep renewing its claim, which blocks mutations if the volume returns.
  for (const ClaimGrant& grant : context_.claims.list_claims()) {
    if (grant.request.volume == local.id && grant.request.connection != nullptr)
      context_.claims.release_claim(local.id, grant.fencing_number);
  }
  CO_TRY(co_await copies_.demote_copy(local));
  if (local.entry && local.entry->server() != context_.self.name) {
    if (const auto address = context_.peers.get_address(local.entry->server())) {
      pb::Redirect redirect;
      redirect.set_server(local.entry->server());
      redirect.set_address(*address);
      redirect.set_generation(local.entry->generation());
      local.set_redirect(std::move(redirect));
    }
  }
  context_.volumes.publish_volume(local);
  co_return {};
}

// A removal that stalls continues in the background, so that it does not block a primary's steps.
// It holds the standby's lock until it ends.
Task<Result<>> ControllerHost::drop_standby_copy(LocalVolume& local) {
  return run_interruptible(context_.loop, copies_.drop_copy(local), [this, &local]() -> Result<> {
    if (!local.read_write || !copies_.has_stalled_copy(local)) return {};
    return make_error(ErrorCode::kUnavailable, "the disk of the former standby is stalled");
  });
}

Task<Result<PeerReply>> ControllerHost::compare_with_peer(const LocalVolume& local,
                                                          const Action& action) {
  const pb::VolumeEntry& entry = *local.entry;
  const StoredCopy copy = local.is_paired() ? local.read_write : local.standby;
  const pb::CopyState state = copy.get_state();
  pb::GetPairPosition::Request request;
  request.set_volume_id(entry.id());
  request.set_term(state.paired_term());
  std::string server =
      entry.server() == context_.self.name ? get_former_primary(entry).server() : entry.server();
  if (local.is_paired()) {
    const pb::StandbyEntry& standby = *find_paired_standby(entry, state);
    server = standby.server();
    if (action.accepts_lost_copy) request.set_store_id(standby.store_id());
  }
  CO_TRY_ASSIGN(rpc::Channel* const peer, context_.peers.get_channel(server));
  CO_TRY_ASSIGN(const auto reply, co_await peer->call_until_admitted<pb::GetPairPosition>(
                                      request, Clock::now() + kComparisonTimeout));
  co_return PeerReply{
      .sync_state = compare_positions(get_pair_position(copy), {reply.version(), reply.epoch()}),
      .store = reply.store()};
}

// A mount with open files confirms the end of its callbacks only once it has new ones. So the new
// primary serves reads before that, and its acknowledgements wait for the second announcement.
Task<> ControllerHost::announce_service_end(ControlledVolume& volume, std::string server,
                                            pb::VolumeEntry entry, bool is_stop_known) {
  const std::shared_ptr<ServiceEnd> end = volume.service_end;
  if (std::exchange(end->is_announcing, true)) co_return;
  ++announcement_count_;
  pb::AnnouncePromotion::Request request;
  *request.mutable_volume() = std::move(entry);
  request.set_has_stopped_serving(true);
  *request.mutable_unrenewed_holders() = end->unrenewed_holders;
  // After a failure, the new primary waits for the leases to expire.
  if (!is_stop_known && !end->has_ended_callbacks)
    std::ignore = co_await announce_promotion(volume, server, request);
  while (!end->has_ended_callbacks) co_await volume.stepped.wait_until(context_.loop);
  request.set_has_ended_callbacks(true);
  std::ignore = co_await announce_promotion(volume, std::move(server), std::move(request));
  --announcement_count_;
}

Task<Result<PeerReply>> ControllerHost::announce_promotion(ControlledVolume& volume,
                                                           std::string server,
                                                           pb::AnnouncePromotion::Request request) {
  CO_TRY_ASSIGN(rpc::Channel* const peer, context_.peers.get_channel(server));
  CO_TRY_ASSIGN(const auto reply, co_await peer->call_until_admitted<pb::AnnouncePromotion>(
                                      request, Clock::now() + kStandbyLeaseDuration));
  if (!request.has_stopped_serving())
    volume.inherited_holders = {request.volume().promoted_term(), reply.unrenewed_holders()};
  co_return PeerReply{.has_ended_callbacks = reply.has_ended_callbacks()};
}

}  // namespace cellfs::fileserver
