// The decisions of a server that has a hidden copy: Standby and Promoting.
#include "fileserver/controller/transition.h"

namespace cellfs::fileserver {

Action VolumeController::Transition::plan(const Standby& standby) {
  if (is_owner()) return {};
  const std::string_view server = controller_.server_;
  if (entry_.standby().server() != server) {
    const bool is_needed =
        entry_.former_standby().server() == server || entry_.next_standby_server() == server;
    return {.kind = is_needed ? ActionKind::kNone : ActionKind::kDropStandby};
  }
  const bool is_usable = standby.term == entry_.standby_term() && observation_.standby->is_intact;
  if (entry_.standby().is_in_sync() && !is_usable && observation_.may_evict_itself)
    return make_proposal(pb::STANDBY_CHANGE_EVICT);
  return {};
}

Action VolumeController::Transition::plan(Promoting& promoting) {
  // The disk can also be rolled back between the promotion and the activation.
  const SyncState sync_state = judge_sync_state(promoting.standby);
  if (sync_state == SyncState::kUnknown && observation_.standby->is_intact) {
    promoting.start_time = now_;
    return make_comparison(promoting.standby.term);
  }
  if (!is_promoted()) {
    // Neither a revocation nor a proposal can be withdrawn, and the primary may return before a
    // majority does.
    if (!is_confirmed_since(promoting.start_time)) return {};
    emit(ActionKind::kRevokeLease);
    return make_proposal(pb::STANDBY_CHANGE_PROMOTE);
  }

  // The former primary may serve until it confirms the promotion, or until its lease has expired.
  const Standby& standby = promoting.standby;
  const bool has_lease_expired = now_ >= observation_.grant_expiry;
  if (!promoting.has_announced && !has_lease_expired && !standby.has_primary_ended_callbacks)
    return {.kind = ActionKind::kAnnouncePromotion, .term = standby.term};
  if (!standby.has_primary_stopped) {
    emit(ActionKind::kRevokeLease);
    if (!has_lease_expired) {
      wake_at(observation_.grant_expiry);
      return {};
    }
  }
  return {.kind = ActionKind::kActivate,
          .term = standby.term,
          .is_current = sync_state == SyncState::kCurrent,
          .inherits_leases = !standby.has_primary_ended_callbacks};
}

Standby* VolumeController::Transition::find_standby() {
  auto* const promoting = std::get_if<Promoting>(&role_);
  return promoting ? &promoting->standby : std::get_if<Standby>(&role_);
}

SyncState VolumeController::Transition::judge_sync_state(const Standby& standby) const {
  const bool is_proven =
      observation_.is_proven_by_runtime_directory && !may_be_superseded(standby.term);
  return is_proven || observation_.standby->is_peer_lost ? SyncState::kCurrent : standby.comparison;
}

// A disk can have returned with an older read-write copy.
bool VolumeController::Transition::is_promoted() const {
  const std::optional<CopyStatus>& copy = observation_.standby;
  return is_owner() && copy && copy->paired_term != 0 &&
         copy->paired_term == entry_.promoted_term() && copy->store_id == entry_.store_id() &&
         (!observation_.read_write || observation_.read_write->store_id != entry_.store_id());
}

bool VolumeController::Transition::should_take_over(const Standby& standby) {
  const CopyStatus& copy = *observation_.standby;
  if (entry_.standby().server() != controller_.server_ || !entry_.standby().is_in_sync() ||
      standby.term != entry_.standby_term() || !copy.is_intact || copy.is_disk_stalled ||
      now_ < observation_.silence_time || judge_sync_state(standby) == SyncState::kBehind) {
    return false;
  }
  // The primary may return first. A full disk can at least serve reads.
  const TimePoint loss_time = observation_.silence_time + kServerLossTimeout;
  if (!copy.is_disk_full || observation_.is_primary_retired || now_ >= loss_time) return true;
  wake_at(loss_time);
  return false;
}

}  // namespace cellfs::fileserver
