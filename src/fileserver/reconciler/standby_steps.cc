// How a StandbyCoordinator executes its steps.
#include <algorithm>
#include <tuple>

#include "base/log.h"
#include "fileserver/jobs/cancellation.h"
#include "fileserver/jobs/move_protocol.h"
#include "fileserver/jobs/transfer_permit.h"
#include "fileserver/reconciler/standby_coordinator.h"
#include "fileserver/standby/fill.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kBaseInterval = 10min;
constexpr Duration kFullDiskBaseInterval = 1s;
constexpr Duration kComparisonTimeout = 2s;

// An eviction must neither fail nor wait, so this does nothing where a snapshot could.
Result<> take_eviction_snapshot(volume::Transaction& transaction) {
  const pb::VolumeMetadata& metadata = transaction.get_metadata();
  const auto& snapshots = metadata.snapshots();
  if (metadata.has_lost_metadata() || metadata.has_staging() ||
      !metadata.erasing_inodes().empty() || snapshots.empty() ||
      snapshots.size() >= volume::kMaxSnapshotCount ||
      snapshots.rbegin()->volume_version() == transaction.get_usage().version) {
    return {};
  }
  TRY_ASSIGN(const volume::SnapshotPin pin, transaction.create_snapshot());
  return transaction.set_label(kEvictionLabel, SnapshotId{pin->id()});
}

}  // namespace

Task<Result<>> StandbyCoordinator::run_step(Pair& pair, PairStep step, PairFacts facts) {
  LocalVolume& local = *pair.local;
  switch (step) {
    case PairStep::kPair:
      co_return co_await pair_copy(pair);
    case PairStep::kProposeInSync:
      co_return co_await propose_change(pair, pb::STANDBY_CHANGE_IN_SYNC);
    case PairStep::kProposeEviction:
      co_return co_await propose_change(pair, pb::STANDBY_CHANGE_EVICT);
    case PairStep::kProposeDropFormer:
      // Only a commit shows that the disk still works.
      CO_TRY(
          co_await context_.volumes.commit_state(local, local.read_write, [](pb::CopyState&) {}));
      co_return co_await propose_change(pair, pb::STANDBY_CHANGE_DROP_FORMER);
    case PairStep::kUnpair:
      co_return co_await unpair_copy(pair);
    case PairStep::kProposePromotion:
      propose_promotion(pair);
      co_return {};
    case PairStep::kDemote:
      co_return co_await demote_copy(pair);
    case PairStep::kMarkRolledBack:
      CO_TRY(
          co_await fileserver::run_step(context_, local, Step::kMarkRolledBack, local.get_facts()));
      co_return {};
    case PairStep::kComparePositions:
      co_return co_await compare_with_peer(pair);
    case PairStep::kConfirmMajority:
      location_.request_current_entries();
      co_return {};
    case PairStep::kTakeOver:
      copies_.get_grantor(local.id).revoke();
      co_return co_await propose_change(pair, pb::STANDBY_CHANGE_PROMOTE);
    case PairStep::kActivate:
      co_return co_await activate_copy(pair, facts);
    case PairStep::kDropStandby:
      co_return co_await drop_standby_copy(local);
    default:
      co_return {};
  }
}

std::shared_ptr<StandbyLink> StandbyCoordinator::get_link(const std::string& server) {
  std::shared_ptr<StandbyLink> link = current_links_[server].lock();
  if (link && !link->is_revoked()) return link;
  link = std::make_shared<StandbyLink>(
      context_, server,
      StandbyLink::Observer{[this] { update_renewal_deadline(); },
                            [this](VolumeId id) { schedule_pair(pairs_.at(id)); }});
  current_links_[server] = link;
  links_.push_back(link);
  spawn_task(StandbyLink::renew_leases(link));
  return link;
}

void StandbyCoordinator::update_renewal_deadline() {
  TimePoint deadline = TimePoint::max();
  for (const auto& weak_link : links_) {
    if (const auto link = weak_link.lock())
      deadline = std::min(deadline, link->get_renewal_deadline());
  }
  context_.files.set_renewal_deadline(deadline);
}

FillAction StandbyCoordinator::plan_fill(Pair& pair) {
  const auto& entry = pair.local->entry;
  if (plan_pair_step(context_.self.name, entry.get(), collect_facts(pair)) != PairStep::kFill)
    return FillAction::kWait;
  pair.link = get_link(entry->standby().server());
  if (!pair.link->has_lease()) pair.link->await_lease(pair.local->id);
  return pair.health.plan_fill(entry->standby().server(), entry->standby_term(),
                               pair.link->has_lease(), Clock::now());
}

// Replacements start only as fast as they can be filled, so most standbys of a large server that
// returns late still catch up by difference.
Task<> StandbyCoordinator::run_fill(Pair& pair) {
  LocalVolume& local = *pair.local;
  pair.is_copying = true;
  const ScopeGuard end = make_scope_guard([this, &pair] {
    pair.is_copying = false;
    schedule_pair(pair);
  });
  ScopeGuard permit =
      co_await acquire_transfer_permit(context_.loop, fill_permits_, {&local.read_write});
  Result<> filled;
  do {
    if (plan_fill(pair) == FillAction::kReplace) co_await replace_standby(pair);
    if (plan_fill(pair) != FillAction::kFill) co_return;
    filled = co_await transfer_copy(pair);
    if (!filled && filled.error().code == ErrorCode::kCancelled) co_return;
    pair.health.record_fill(filled, Clock::now());
    if (filled) co_return;
    if (filled.error().code != ErrorCode::kBusy)
      log_warning("cannot fill the standby of volume {}: {}", local.get_name(),
                  filled.error().message);
  } while (plan_fill(pair) == FillAction::kReplace);
  permit.reset();
  // The sweep would retry too late.
  if (filled.error().code == ErrorCode::kBusy)
    co_await context_.loop.sleep_for(pair.health.get_next_fill_time() - Clock::now());
}

Task<Result<>> StandbyCoordinator::transfer_copy(Pair& pair) {
  LocalVolume& local = *pair.local;
  CO_TRY_ASSIGN(std::string address, context_.peers.get_address(pair.link->get_server()));
  const auto mirrored = std::make_shared<MirroredVolume>(MirroredVolume{
      .id = local.id,
      .term = local.entry->standby_term(),
      .copy = local.read_write,
      .shipment = shipper_.create_shipment(local.id, pair.link->allocate_attachment_id(),
                                           {pair.link->get_server(), std::move(address)})});
  const auto check_status = [&]() -> Result<> {
    if (local.entry && local.entry->standby_term() == mirrored->term &&
        local.read_write.volume == mirrored->copy.volume && mirrored->copy.is_usable() &&
        !needs_single_copy(*local.entry) && !pair.demands.contains(JobDemand::kSingleCopy)) {
      return {};
    }
    return make_error(ErrorCode::kCancelled, "a job or a later term has superseded the fill");
  };
  pair.is_transferring = true;
  const ScopeGuard end = make_scope_guard([&pair] { pair.is_transferring = false; });
  CO_TRY(co_await fill_standby(context_, local, pair.link, mirrored, pair.needs_full_copy,
                               check_status));
  pair.needs_full_copy = false;
  pair.base_time = Clock::now();
  pair.mirrored = mirrored;
  pair.peer_store = mirrored->standby_store;
  co_return {};
}

Task<> StandbyCoordinator::replace_standby(Pair& pair) {
  const StoredCopy copy = pair.local->read_write;
  log_warning("the standby of volume {} on {} has been failing for {} s", pair.local->get_name(),
              pair.link->get_server(), kServerLossTimeout / 1s);
  pair.health.record_replacement();
  std::ignore = co_await propose_change(pair, pb::STANDBY_CHANGE_REPLACE);
  // No catch-up is expected. If this commit fails, the next replacement repeats it.
  if (needs_standby_base_space(copy)) std::ignore = co_await drop_standby_base(context_, copy);
}

void StandbyCoordinator::advance_base_if_due(Pair& pair) {
  const Duration interval =
      needs_standby_base_space(pair.mirrored->copy) ? kFullDiskBaseInterval : kBaseInterval;
  if (pair.is_copying || Clock::now() < pair.base_time + interval) return;
  pair.base_time = Clock::now();
  // After a failure, the older base stays.
  spawn_task(advance_standby_base(context_, pair.mirrored->copy), [](const Result<>&) {});
}

Task<Result<>> StandbyCoordinator::pair_copy(Pair& pair) {
  LocalVolume& local = *pair.local;
  const MirroredVolume& mirrored = *pair.mirrored;
  local.standby_lease_expiry = pair.link->get_lease_expiry();
  pair.paired_term = mirrored.term;
  CO_TRY(co_await context_.volumes.commit_state(local, mirrored.copy, [&](pb::CopyState& state) {
    mark_paired(state, mirrored.term, *mirrored.copy.partition);
    state.mutable_paired_standby()->set_server(mirrored.shipment->standby.name);
    state.mutable_paired_standby()->set_store_id(mirrored.standby_store.store_id());
  }));
  spawn_task(start_mirroring(pair, pair.mirrored));
  co_return {};
}

// The registration exposes a rollback to before the pairing, after which nothing would be compared.
Task<> StandbyCoordinator::start_mirroring(Pair& pair, std::weak_ptr<MirroredVolume> attachment) {
  std::ignore = co_await location_.register_positions();
  if (!pair.mirrored || pair.mirrored != attachment.lock()) co_return;
  pair.mirrored->get_mirror().make_synchronous();
  shipper_.start_shipment(pair.mirrored->shipment);
}

void StandbyCoordinator::stop_serving(Pair& pair) {
  const auto end = std::make_shared<ServiceEnd>(pair.mirrored ? pair.mirrored->term : 0);
  if (pair.mirrored) pair.service_end = end;
  pair.local->standby_lease_expiry.reset();
  context_.volumes.publish_volume(*pair.local);
  context_.files.break_volume_callbacks(pair.local->id, [end] { end->has_ended_callbacks = true; });
  context_.files.break_release_callbacks(pair.local->id);
  detach_mirror(pair, /*is_acknowledgeable=*/false);
}

void StandbyCoordinator::detach_mirror(Pair& pair, bool is_acknowledgeable) {
  pair.has_resigned = false;
  const std::shared_ptr<MirroredVolume> mirrored = std::move(pair.mirrored);
  if (!mirrored) return;
  pair.link->remove_volume(mirrored);
  mirrored->shipment->is_active = false;
  mirrored->get_mirror().detach(is_acknowledgeable);
}

Task<Result<>> StandbyCoordinator::unpair_copy(Pair& pair) {
  LocalVolume& local = *pair.local;
  detach_mirror(pair, /*is_acknowledgeable=*/true);
  Result<> result;
  if (local.is_paired()) {
    const bool is_outage = local.entry && local.entry->has_standby() && !local.entry->has_job();
    if (is_outage) pair.health.record_eviction(Clock::now());
    local.eviction_used_bytes = local.read_write.volume->get_info().usage.used_bytes;
    result =
        co_await context_.volumes.commit(local.read_write, [=](volume::Transaction& transaction) {
          mark_unpaired(transaction);
          return is_outage ? take_eviction_snapshot(transaction) : Result<>();
        });
    eviction_count_ += result.has_value();
  }
  local.standby_lease_expiry.reset();
  context_.volumes.publish_volume(local);
  co_return result;
}

// The commits that the standby lacks were never acknowledged. The next fill discards them.
Task<Result<>> StandbyCoordinator::demote_copy(Pair& pair) {
  LocalVolume& local = *pair.local;
  const bool is_standby_promoted =
      pair.mirrored && local.entry && local.entry->promoted_term() == pair.mirrored->term;
  stop_serving(pair);
  // The standby may reach neither the database nor this server.
  if (is_standby_promoted) {
    spawn_task(
        announce_promotion(pair.link->get_server(), local.entry, /*has_stopped_serving=*/true),
        [](const auto&) {});
  }
  // A tool would keep renewing its claim, which blocks mutations if the volume returns.
  for (const ClaimGrant& grant : context_.claims.list_claims()) {
    if (grant.request.volume == local.id && grant.request.connection != nullptr)
      context_.claims.release_claim(local.id, grant.fencing_number);
  }
  CO_TRY(co_await copies_.demote_copy(local));
  const bool has_other_primary = local.entry && local.entry->server() != context_.self.name;
  if (const auto primary =
          context_.peers.get_channel(has_other_primary ? local.entry->server() : "")) {
    pb::Redirect redirect;
    redirect.set_server(local.entry->server());
    redirect.set_address((*primary)->get_endpoint().address);
    redirect.set_generation(local.entry->generation());
    local.set_redirect(std::move(redirect));
  }
  context_.volumes.publish_volume(local);
  co_return {};
}

// A removal that stalls continues in the background, so that it does not block a primary's steps.
// It holds the standby's lock until it ends.
Task<Result<>> StandbyCoordinator::drop_standby_copy(LocalVolume& local) {
  return run_interruptible(context_.loop, copies_.drop_copy(local), [this, &local]() -> Result<> {
    if (!local.read_write || !copies_.has_stalled_copy(local)) return {};
    return make_error(ErrorCode::kUnavailable, "the disk of the former standby is stalled");
  });
}

Task<Result<>> StandbyCoordinator::compare_with_peer(Pair& pair) {
  const LocalVolume& local = *pair.local;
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
    // A standby also lacks the term if it was promoted.
    if (!may_be_superseded(pair, state.paired_term())) request.set_store_id(standby.store_id());
  }
  CO_TRY_ASSIGN(rpc::Channel* const peer, context_.peers.get_channel(server));
  CO_TRY_ASSIGN(const auto reply, co_await peer->call_until_admitted<pb::GetPairPosition>(
                                      request, Clock::now() + kComparisonTimeout));
  pair.comparison = {request.term(),
                     compare_positions(get_pair_position(copy), {reply.version(), reply.epoch()})};
  pair.peer_store = reply.store();
  co_return {};
}

}  // namespace cellfs::fileserver
