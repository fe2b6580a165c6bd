// One call of VolumeController::step. Private to its implementation.
#pragma once

#include <optional>

#include "fileserver/controller/volume_controller.h"

namespace cellfs::fileserver {

class VolumeController::Transition {
 public:
  Transition(VolumeController& controller, const Observation& observation)
      : controller_(controller),
        role_(controller.role_),
        observation_(observation),
        entry_(observation.entry != nullptr ? *observation.entry
                                            : pb::VolumeEntry::default_instance()),
        now_(observation.now) {}

  Decision run(const Event& event) &&;

 private:
  // volume_controller.cc: events, slots and jobs.
  void handle_event(const ObservationChanged& /*event*/) {}
  void handle_event(const ClaimEnded& event);
  void handle_event(const ActionEnded& event);
  void handle_event(const PairingRegistered& event);
  void handle_event(const StandbyPromoted& event);
  void handle_event(const PrimaryStopped& event);
  void handle_event(const StandbyDamaged& event);
  void update_role();
  void run_role();
  void run_job(ActionSlot slot, Step step, Confirmation& confirmation);
  bool try_start(ActionSlot slot, Action action);
  void emit(ActionKind kind) { decision_.actions.push_back({.kind = kind}); }
  void wake_at(TimePoint time) { decision_.wake_time = std::min(decision_.wake_time, time); }
  SlotState& get_slot(ActionSlot slot) { return controller_.slots_[std::to_underlying(slot)]; }
  bool is_confirmed_since(TimePoint start_time);
  Action make_proposal(pb::StandbyChange change) const;
  bool is_owner() const { return entry_.server() == controller_.server_; }
  bool is_paired() const {
    return observation_.read_write && observation_.read_write->paired_term != 0;
  }

  // primary_roles.cc. Each plan function returns the next action of ActionSlot::kRole.
  Action plan(const Solo& solo);
  Action plan(const Filling& filling);
  Action plan(const Primary& primary);
  Action plan(const Resigning& resigning);
  Action plan_paired(const Pairing& pairing);
  Action plan_comparison(const Pairing& pairing, Action if_current, Action if_behind) const;
  Action make_comparison(uint64_t term) const;
  Action make_unpairing() const;
  void begin_planned_catch_up();
  void review_planned_catch_up();
  void run_transfer();
  std::optional<Action> plan_transfer();
  void advance_base(Primary& primary);
  void end_transfer(const SlotState& slot, const Result<PeerReply>& result);
  Pairing* find_pairing();
  bool allows_standby() const;
  bool needs_fill() const;
  bool is_mirroring(const Pairing& pairing) const;
  bool should_resign(const Pairing& pairing) const;
  bool may_be_superseded(uint64_t term) const;

  // standby_roles.cc.
  Action plan(const Standby& standby);
  Action plan(Promoting& promoting);
  Standby* find_standby();
  SyncState judge_sync_state(const Standby& standby) const;
  bool is_promoted() const;
  bool should_take_over(const Standby& standby);

  VolumeController& controller_;
  Role& role_;
  const Observation& observation_;
  const pb::VolumeEntry& entry_;  // Empty if no entry names this server.
  const TimePoint now_;
  Decision decision_;
};

}  // namespace cellfs::fileserver
