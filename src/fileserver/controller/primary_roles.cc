// The decisions of a server that has the read-write copy: Solo, Filling, Primary and Resigning.
#include <utility>

#include "fileserver/controller/transition.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kBaseInterval = 10min;
constexpr Duration kFullDiskBaseInterval = 1s;

}  // namespace

Action VolumeController::Transition::plan(const Solo& /*solo*/) {
  if (!is_owner() || !observation_.read_write || !observation_.read_write->is_intact) return {};
  // The disk has lost the pairing.
  if (entry_.standby().is_in_sync()) return {.kind = ActionKind::kMarkRolledBack};
  if (!entry_.has_standby() && entry_.has_former_standby())
    return make_proposal(pb::STANDBY_CHANGE_DROP_FORMER);
  return {};
}

Action VolumeController::Transition::plan(const Filling& filling) {
  if (!filling.has_mirror) return {};
  if (observation_.has_lease && observation_.mirror == MirrorStatus::kCatchingUp)
    return {.kind = ActionKind::kPair, .term = filling.term};
  if (observation_.mirror != MirrorStatus::kNone) return make_unpairing();
  role_ = Filling{.term = filling.term};
  return {};
}

Action VolumeController::Transition::plan(const Primary& primary) {
  if (entry_.standby().is_in_sync() && is_mirroring(primary.pairing) &&
      !primary.filled_server.empty() && primary.filled_server == entry_.next_standby_server() &&
      observation_.has_fill_lease && !get_slot(ActionSlot::kProposal).is_running) {
    Action action = make_proposal(pb::STANDBY_CHANGE_SWITCH);
    action.proposal.set_next_standby_server(primary.filled_server);
    try_start(ActionSlot::kProposal, std::move(action));
  }
  return plan_paired(primary.pairing);
}

Action VolumeController::Transition::plan(const Resigning& resigning) {
  if (!is_owner() || is_promoted()) return {.kind = ActionKind::kDemote};
  if (resigning.pairing.term != entry_.standby_term() || !entry_.standby().is_in_sync())
    return plan_paired(resigning.pairing);
  // A proposal cannot be withdrawn, and its reason may end before a majority returns. It has its
  // own slot, because the standby's announcement can precede the reply.
  if (!get_slot(ActionSlot::kProposal).is_running &&
      (resigning.has_stopped_serving || is_confirmed_since(resigning.start_time))) {
    try_start(ActionSlot::kProposal, make_proposal(pb::STANDBY_CHANGE_PROMOTE));
  }
  return {};
}

Action VolumeController::Transition::plan_paired(const Pairing& pairing) {
  const bool is_intact = observation_.read_write->is_intact;
  Action mark_rolled_back{.kind = ActionKind::kMarkRolledBack};
  if (pairing.term != entry_.standby_term()) {
    // The disk has lost a later pairing.
    if (entry_.standby().is_in_sync()) return is_intact ? mark_rolled_back : Action();
    if (!is_intact) return make_unpairing();
    // This server was promoted as the standby of a later term, which the disk has lost.
    if (pairing.term < entry_.promoted_term()) return mark_rolled_back;
    return plan_comparison(pairing, make_unpairing(), mark_rolled_back);
  }
  Action in_sync = make_proposal(pb::STANDBY_CHANGE_IN_SYNC);
  *in_sync.proposal.mutable_standby_store() = pairing.peer_store;
  if (is_mirroring(pairing)) {
    const bool has_caught_up = observation_.mirror == MirrorStatus::kInSync;
    return has_caught_up && !entry_.standby().is_in_sync() ? in_sync : Action();
  }
  Action eviction = make_proposal(pb::STANDBY_CHANGE_EVICT);
  if (entry_.standby().is_in_sync()) {
    // The standby may be the only good copy. Without a lease, it takes over by itself.
    if (!is_intact) return {};
    // One that is ahead can still lose its disk, so the comparison is repeated.
    return plan_comparison(pairing, eviction, make_comparison(pairing.term));
  }
  // The eviction fails if an earlier proposal of "in sync" commits first.
  if (!is_intact) return eviction;
  // A standby that is ahead has all of the primary's commits, so it may take over.
  const bool knows_peer_store = pairing.peer_store.store_id() != 0;
  return plan_comparison(pairing, eviction,
                         knows_peer_store ? in_sync : make_comparison(pairing.term));
}

// The primary is intact, and can serve alone only if the standby has no commit that it lacks.
Action VolumeController::Transition::plan_comparison(const Pairing& pairing, Action if_current,
                                                     Action if_behind) const {
  const bool is_proven = pairing.is_own && !may_be_superseded(pairing.term);
  if (is_proven || observation_.read_write->is_peer_lost) return if_current;
  if (pairing.comparison == SyncState::kUnknown) return make_comparison(pairing.term);
  return pairing.comparison == SyncState::kCurrent ? std::move(if_current) : std::move(if_behind);
}

Action VolumeController::Transition::make_comparison(uint64_t term) const {
  // A standby also lacks the term if it was promoted.
  return {.kind = ActionKind::kComparePositions,
          .term = term,
          .accepts_lost_copy = is_paired() && !may_be_superseded(term)};
}

Action VolumeController::Transition::make_unpairing() const {
  return {.kind = ActionKind::kUnpair,
          .is_outage = is_paired() && entry_.has_standby() && !entry_.has_job()};
}

// Follows the start of the action after which this copy serves alone. Only the first such action of
// a planned term counts, because a later one ends a catch-up that has failed.
void VolumeController::Transition::begin_planned_catch_up() {
  const uint64_t term = entry_.standby_term();
  if (entry_.planned_term() != term || std::exchange(controller_.planned_term_, term) == term)
    return;
  controller_.catch_up_deadline_ = now_ + kPlannedCatchUpTimeout;
  // An unpairing completes at once the commits that were waiting for the former standby.
  decision_.actions.insert(decision_.actions.end() - 1,
                           {.kind = ActionKind::kHoldAcknowledgements});
}

void VolumeController::Transition::review_planned_catch_up() {
  std::optional<TimePoint>& deadline = controller_.catch_up_deadline_;
  if (!deadline) return;
  const Pairing* const pairing = find_pairing();
  const bool has_caught_up = pairing && pairing->term == controller_.planned_term_ &&
                             observation_.mirror == MirrorStatus::kInSync;
  const bool is_abandoned = entry_.standby_term() != controller_.planned_term_ ||
                            (observation_.read_write && !allows_standby());
  if (!has_caught_up && !is_abandoned && now_ < *deadline) return wake_at(*deadline);
  deadline.reset();
  emit(ActionKind::kReleaseAcknowledgements);
}

void VolumeController::Transition::run_transfer() {
  std::optional<Action> transfer = plan_transfer();
  SlotState& slot = get_slot(ActionSlot::kTransfer);
  FillHistory& history = controller_.fill_history_;
  bool needs_permit = slot.is_running;
  if (slot.is_running) {
    const bool is_needed = transfer && transfer->kind == slot.kind && transfer->term == slot.term &&
                           transfer->server == controller_.transfer_server_;
    if (!is_needed && !std::exchange(controller_.transfer_server_, {}).empty())
      emit(ActionKind::kCancelTransfer);
  } else if (transfer && observation_.demand == JobDemand::kNone &&
             !get_slot(ActionSlot::kRole).is_running) {
    history.observe_target(transfer->server, transfer->term, observation_.has_fill_lease, now_);
    needs_permit = observation_.has_fill_lease && now_ >= history.get_next_fill_time();
    if (now_ < history.get_next_fill_time()) wake_at(history.get_next_fill_time());
    // No catch-up is expected, and no user can delete the base.
    if (transfer->kind == ActionKind::kFill && observation_.read_write->is_disk_full) {
      wake_at(now_ + kFullDiskBaseInterval);
      if (observation_.needs_base_space &&
          history.get_failure_duration(now_) >= kMaxFailureDuration)
        emit(ActionKind::kDropBase);
    }
  }
  // All partitions share the permits, so a volume whose disk is stalled holds none.
  needs_permit &=
      is_owner() && observation_.read_write && !observation_.read_write->is_disk_stalled;
  if (std::exchange(controller_.has_requested_permit_, needs_permit) != needs_permit)
    emit(needs_permit ? ActionKind::kRequestFillPermit : ActionKind::kReleaseFillPermit);
  if (needs_permit && observation_.has_fill_permit && !slot.is_running) {
    controller_.transfer_server_ = transfer->server;
    slot = {};  // The history has spaced the attempts.
    try_start(ActionSlot::kTransfer, *std::move(transfer));
  }
  if (auto* const primary = std::get_if<Primary>(&role_)) advance_base(*primary);
}

// The transfer that should run or go on running.
std::optional<Action> VolumeController::Transition::plan_transfer() {
  Action action{.term = entry_.standby_term(), .server = get_fill_target(entry_)};
  if (const auto* const filling = std::get_if<Filling>(&role_)) {
    if (filling->has_mirror || observation_.mirror != MirrorStatus::kNone || !needs_fill())
      return std::nullopt;
    action.kind = ActionKind::kFill;
    action.needs_full_copy = controller_.fill_history_.needs_full_copy();
    return action;
  }
  auto* const primary = std::get_if<Primary>(&role_);
  if (!primary || !entry_.standby().is_in_sync()) return std::nullopt;
  if (primary->filled_server != action.server) primary->filled_server.clear();
  // A fill labels snapshots that a move's target has passed.
  if (action.server == primary->filled_server || !is_mirroring(primary->pairing) ||
      entry_.job().kind() == pb::JOB_KIND_MOVE) {
    return std::nullopt;
  }
  action.kind = ActionKind::kFillNext;
  return action;
}

void VolumeController::Transition::advance_base(Primary& primary) {
  if (observation_.mirror != MirrorStatus::kInSync || !is_mirroring(primary.pairing) ||
      get_slot(ActionSlot::kTransfer).is_running) {
    return;
  }
  const Duration interval = observation_.needs_base_space ? kFullDiskBaseInterval : kBaseInterval;
  if (now_ >= primary.base_time + interval) {
    primary.base_time = now_;
    primary.filled_server.clear();
    emit(ActionKind::kAdvanceBase);
  }
  wake_at(observation_.read_write->is_disk_full ? now_ + kFullDiskBaseInterval
                                                : primary.base_time + interval);
}

void VolumeController::Transition::end_transfer(const SlotState& slot,
                                                const Result<PeerReply>& result) {
  std::string server = std::exchange(controller_.transfer_server_, {});
  if (server.empty() || (!result && result.error().code == ErrorCode::kCancelled)) return;
  controller_.fill_history_.record_fill(result ? Result<>() : std::unexpected(result.error()),
                                        now_);
  if (!result) return;
  auto* const filling = std::get_if<Filling>(&role_);
  auto* const primary = std::get_if<Primary>(&role_);
  if (slot.kind == ActionKind::kFill && filling && filling->term == slot.term) {
    filling->has_mirror = true;
    filling->peer_store = result->store;
  } else if (slot.kind == ActionKind::kFillNext && primary && primary->pairing.term == slot.term) {
    primary->filled_server = std::move(server);
    primary->base_time = now_;
  }
}

Pairing* VolumeController::Transition::find_pairing() {
  if (auto* const primary = std::get_if<Primary>(&role_)) return &primary->pairing;
  auto* const resigning = std::get_if<Resigning>(&role_);
  return resigning ? &resigning->pairing : nullptr;
}

bool VolumeController::Transition::allows_standby() const {
  return observation_.read_write && observation_.read_write->is_intact &&
         observation_.demand != JobDemand::kSingleCopy && !needs_single_copy(entry_) &&
         !observation_.is_peer_stopping;
}

bool VolumeController::Transition::needs_fill() const {
  return is_owner() && !observation_.is_imported && entry_.has_standby() &&
         !entry_.standby().is_in_sync() && allows_standby();
}

bool VolumeController::Transition::is_mirroring(const Pairing& pairing) const {
  // An idle volume would never notice that its standby cannot take over.
  const bool is_standby_hung = observation_.peer_stall_duration >= kMaxStandbyStallDuration &&
                               allows_standby() && !observation_.read_write->is_disk_stalled;
  // Only in a term that follows the last vouch can either copy continue without the other.
  return pairing.is_own && pairing.term == entry_.standby_term() &&
         pairing.term >= observation_.vouch_generation && allows_standby() &&
         observation_.has_lease && !is_standby_hung &&
         (observation_.mirror == MirrorStatus::kCatchingUp ||
          observation_.mirror == MirrorStatus::kInSync);
}

bool VolumeController::Transition::should_resign(const Pairing& pairing) const {
  if (!is_owner() || is_promoted()) return true;
  if (pairing.term != entry_.standby_term() || !entry_.standby().is_in_sync()) return false;
  const CopyStatus& copy = *observation_.read_write;
  if (!is_mirroring(pairing)) return !copy.is_intact && observation_.has_lease;
  return observation_.demand == JobDemand::kSwitchover ||
         (copy.is_disk_stalled && observation_.peer_stall_duration == 0s);
}

// Whether a vouch can have lost the end of `term`, after which the other copy served alone.
bool VolumeController::Transition::may_be_superseded(uint64_t term) const {
  if (is_paired() && !entry_.standby().is_in_sync()) return false;
  return term < observation_.vouch_generation && !observation_.has_lease;
}

}  // namespace cellfs::fileserver
