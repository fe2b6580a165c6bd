#include "fileserver/controller/volume_controller.h"

#include <algorithm>
#include <utility>

#include "fileserver/controller/transition.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kMinRetryDelay = 10ms;
constexpr size_t kMaxRetryExponent = 10;

Duration get_max_retry_delay(ActionSlot slot, const Action& action) {
  if (slot == ActionSlot::kJob || slot == ActionSlot::kReplica) return 2s;
  // Users wait for these.
  const pb::StandbyChange change = action.proposal.change();
  return change == pb::STANDBY_CHANGE_EVICT || change == pb::STANDBY_CHANGE_PROMOTE ? 50ms : 1s;
}

}  // namespace

const std::string& get_fill_target(const pb::VolumeEntry& entry) {
  return entry.standby().is_in_sync() ? entry.next_standby_server() : entry.standby().server();
}

Decision VolumeController::step(const Event& event, const Observation& observation) {
  return Transition(*this, observation).run(event);
}

Duration VolumeController::get_failure_duration(const std::string& server, TimePoint now) const {
  const bool is_attempted =
      fill_history_.get_server() == server && !is_running(ActionSlot::kTransfer);
  return is_attempted ? fill_history_.get_failure_duration(now) : 0s;
}

Decision VolumeController::Transition::run(const Event& event) && {
  std::visit([this](const auto& alternative) { handle_event(alternative); }, event);
  if (observation_.confirmation_time != TimePoint{}) {
    // The primary of an idle volume notices only by its lease.
    if (observation_.standby && !observation_.standby->is_intact) emit(ActionKind::kDetachStandby);
    update_role();
    run_role();
    run_transfer();
  }
  review_planned_catch_up();
  run_job(ActionSlot::kJob, observation_.job_step, controller_.job_confirmation_);
  run_job(ActionSlot::kReplica, observation_.replica_step, controller_.replica_confirmation_);
  return std::move(decision_);
}

void VolumeController::Transition::handle_event(const ClaimEnded& /*event*/) {
  get_slot(ActionSlot::kJob).end_time = {};
}

void VolumeController::Transition::handle_event(const ActionEnded& event) {
  SlotState& slot = get_slot(event.slot);
  slot.is_running = false;
  slot.end_time = now_;
  const Result<PeerReply>& result = event.result;
  if (event.slot == ActionSlot::kTransfer) return end_transfer(slot, result);
  if (slot.kind == ActionKind::kPair && result) {
    // The registration exposes a rollback to before the pairing, after which nothing is compared.
    decision_.actions.push_back({.kind = ActionKind::kRegisterPairing, .term = slot.term});
  } else if (slot.kind == ActionKind::kComparePositions && result) {
    if (Pairing* const pairing = find_pairing(); pairing && pairing->term == slot.term) {
      pairing->comparison = result->sync_state;
      pairing->peer_store = result->store;
    }
    if (Standby* const standby = find_standby(); standby && standby->term == slot.term)
      standby->comparison = result->sync_state;
  } else if (slot.kind == ActionKind::kAnnouncePromotion) {
    std::get<Promoting>(role_).has_announced = true;
    if (result) handle_event(PrimaryStopped{slot.term, result->has_ended_callbacks});
  } else if (slot.kind == ActionKind::kActivate && result) {
    controller_.inherited_term_ = slot.term;
    // That may have come during the activation.
    if (find_standby()->has_primary_ended_callbacks) handle_event(PrimaryStopped{slot.term, true});
  }
}

void VolumeController::Transition::handle_event(const PairingRegistered& event) {
  const Pairing* const pairing = find_pairing();
  if (pairing && pairing->term == event.term && observation_.mirror != MirrorStatus::kNone)
    emit(ActionKind::kStartShipping);
}

void VolumeController::Transition::handle_event(const StandbyPromoted& event) {
  const Pairing* const pairing = find_pairing();
  if (!pairing || pairing->term != event.term || observation_.mirror == MirrorStatus::kNone) return;
  role_ = Resigning{.pairing = *pairing, .start_time = now_, .has_stopped_serving = true};
  emit(ActionKind::kStopServing);
}

void VolumeController::Transition::handle_event(const PrimaryStopped& event) {
  if (Standby* const standby = find_standby(); standby && standby->term == event.term) {
    standby->has_primary_stopped = true;
    standby->has_primary_ended_callbacks |= event.has_ended_callbacks;
  }
  if (event.has_ended_callbacks && event.term == controller_.inherited_term_)
    emit(ActionKind::kEndInheritedLeases);
}

void VolumeController::Transition::handle_event(const StandbyDamaged& event) {
  const Pairing* const pairing = find_pairing();
  if (!pairing || pairing->term != event.term || observation_.mirror == MirrorStatus::kNone) return;
  controller_.fill_history_.require_full_copy();
  emit(ActionKind::kFailMirror);
}

// All transitions but Filling -> Primary and the one of StandbyPromoted.
void VolumeController::Transition::update_role() {
  // The copies do not show a running action's effect yet.
  if (get_slot(ActionSlot::kRole).is_running) return;
  if (!observation_.read_write) controller_.inherited_term_ = 0;
  if (is_paired()) {
    const uint64_t term = observation_.read_write->paired_term;
    if (!find_pairing() || find_pairing()->term != term) role_ = Primary{.pairing = {.term = term}};
    const Pairing pairing = *find_pairing();
    const auto* const resigning = std::get_if<Resigning>(&role_);
    if (should_resign(pairing)) {
      if (!resigning) role_ = Resigning{.pairing = pairing, .start_time = now_};
    } else if (resigning && !resigning->has_stopped_serving) {
      role_ = Primary{.pairing = pairing, .base_time = now_};
    }
  } else if (observation_.standby && (is_promoted() || !is_owner() || !observation_.read_write)) {
    const uint64_t term = observation_.standby->paired_term;
    if (!find_standby() || find_standby()->term != term) role_ = Standby{.term = term};
    const Standby standby = *find_standby();
    if (!is_promoted() && !should_take_over(standby)) {
      role_ = standby;
    } else if (!std::holds_alternative<Promoting>(role_)) {
      role_ = Promoting{.standby = standby, .start_time = now_};
    }
  } else if (!needs_fill()) {
    role_ = Solo{};
  } else if (const auto* const filling = std::get_if<Filling>(&role_);
             !filling || filling->term != entry_.standby_term()) {
    role_ = Filling{.term = entry_.standby_term()};
  }
}

void VolumeController::Transition::run_role() {
  if (get_slot(ActionSlot::kRole).is_running) return;
  const std::optional<CopyStatus>& read_write = observation_.read_write;
  const auto* const filling = std::get_if<Filling>(&role_);
  const bool has_obsolete_mirror = observation_.mirror != MirrorStatus::kNone && !is_paired() &&
                                   !(filling && filling->has_mirror);
  Action action;
  if (observation_.is_imported) {
    // Its standby may have been promoted, so a primary must not serve alone before its adoption.
    if (is_paired() ? !read_write->is_intact : has_obsolete_mirror) action = make_unpairing();
  } else if (is_owner() && read_write && read_write->is_intact &&
             read_write->store_id == entry_.store_id() && observation_.standby &&
             !observation_.standby->is_disk_stalled) {
    // A removal that waited for a stalled disk would block the primary's actions.
    action.kind = ActionKind::kDropStandby;
  } else if (has_obsolete_mirror && !(is_owner() && read_write && entry_.standby().is_in_sync())) {
    action = make_unpairing();
  } else {
    action = std::visit([this](auto& role) { return plan(role); }, role_);
  }

  const ActionKind kind = action.kind;
  if (kind != ActionKind::kNone && !observation_.entry && observation_.is_returning_entries) return;
  // These let the copy serve alone, and a vouch can lose the entry that allows it.
  if ((kind == ActionKind::kActivate || kind == ActionKind::kUnpair) &&
      observation_.is_saving_entry)
    return emit(ActionKind::kAwaitEntrySave);
  const bool is_outage = action.is_outage;
  if (!try_start(ActionSlot::kRole, std::move(action))) return;
  if (kind == ActionKind::kActivate || kind == ActionKind::kUnpair) begin_planned_catch_up();
  if (is_outage) controller_.fill_history_.record_eviction(now_);
  if (kind == ActionKind::kPair) {
    Pairing pairing{.term = filling->term, .is_own = true, .peer_store = filling->peer_store};
    role_ = Primary{.pairing = std::move(pairing), .base_time = now_};
  }
}

void VolumeController::Transition::run_job(ActionSlot slot, Step step, Confirmation& confirmation) {
  if (get_slot(slot).is_running) return;
  if (confirmation.step != step || confirmation.transfer_count != observation_.transfer_count ||
      observation_.is_returning_entries) {
    confirmation = {};
  }
  if (step == Step::kNone) return void(try_start(slot, {}));
  // A vouch can lose the entry from which the stored copy results.
  if (slot == ActionSlot::kJob && observation_.is_saving_entry)
    return emit(ActionKind::kAwaitEntrySave);
  if (requires_current_entry(step)) {
    if (observation_.is_returning_entries) return;
    if (confirmation.step == Step::kNone) confirmation = {step, observation_.transfer_count, now_};
    if (!is_confirmed_since(confirmation.start_time)) return;
  }
  if (try_start(slot, {.kind = ActionKind::kRunStep, .step = step})) confirmation = {};
}

// False for kNone, and while a repeated action has to wait.
bool VolumeController::Transition::try_start(ActionSlot slot, Action action) {
  SlotState& state = get_slot(slot);
  const int variant = action.kind == ActionKind::kPropose ? action.proposal.change()
                                                          : std::to_underlying(action.step);
  if (action.kind == ActionKind::kNone) {
    state = {};
    return false;
  }
  if (state.kind == action.kind && state.variant == variant) {
    const Duration delay =
        std::min(kMinRetryDelay * (1 << std::min(state.retry_count, kMaxRetryExponent)),
                 get_max_retry_delay(slot, action));
    if (state.generation == entry_.generation() && now_ < state.end_time + delay) {
      wake_at(state.end_time + delay);
      return false;
    }
    action.retry_count = state.retry_count + 1;
  }
  state = {.is_running = true,
           .kind = action.kind,
           .variant = variant,
           .term = action.term,
           .generation = entry_.generation(),
           .retry_count = action.retry_count};
  action.slot = slot;
  decision_.actions.push_back(std::move(action));
  return true;
}

// Requests the confirmation if it is missing.
bool VolumeController::Transition::is_confirmed_since(TimePoint start_time) {
  if (observation_.confirmation_time >= start_time) return true;
  emit(ActionKind::kRequestEntries);
  return false;
}

Action VolumeController::Transition::make_proposal(pb::StandbyChange change) const {
  Action action{.kind = ActionKind::kPropose};
  action.proposal.set_volume_id(entry_.id());
  action.proposal.set_expected_term(entry_.standby_term());
  action.proposal.set_expects_in_sync(entry_.standby().is_in_sync());
  action.proposal.set_vouch_generation(observation_.vouch_generation);
  action.proposal.set_change(change);
  return action;
}

}  // namespace cellfs::fileserver
