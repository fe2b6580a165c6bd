// Decides everything that one server does with one volume: its role in the protocol of
// standby/protocol.h, and when the steps of its jobs run. No I/O and no clock: the ControllerHost,
// or the simulation, executes the actions and reports their ends.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "fileserver/controller/events.h"
#include "fileserver/controller/fill_history.h"
#include "fileserver/controller/roles.h"

namespace cellfs::fileserver {

// The server to which the entry's primary must copy the volume. Empty if there is none.
const std::string& get_fill_target(const pb::VolumeEntry& entry);

class VolumeController {
 public:
  // `server` is this server's name, and must outlive the controller.
  explicit VolumeController(std::string_view server) : server_(server) {}

  Decision step(const Event& event, const Observation& observation);

  const Role& get_role() const { return role_; }
  bool is_running(ActionSlot slot) const { return slots_[std::to_underlying(slot)].is_running; }
  // See FillHistory. Zero while a transfer runs, or if none to `server` has been attempted.
  Duration get_failure_duration(const std::string& server, TimePoint now) const;

 private:
  class Transition;

  struct SlotState {
    bool is_running = false;
    // Of the last action. Repeating it for the same entry needs a delay.
    ActionKind kind = ActionKind::kNone;
    int variant = 0;  // Its Step or StandbyChange.
    uint64_t term = 0;
    uint64_t generation = 0;
    size_t retry_count = 0;
    TimePoint end_time{};
  };

  // A step that waits for entries that are newer than the local state.
  struct Confirmation {
    Step step = Step::kNone;
    uint64_t transfer_count = 0;
    TimePoint start_time{};
  };

  std::string_view server_;
  Role role_;
  std::array<SlotState, kSlotCount> slots_;
  Confirmation job_confirmation_;
  Confirmation replica_confirmation_;
  FillHistory fill_history_;
  std::string transfer_server_;  // Of the running transfer. Empty once that is cancelled.
  // The term whose client leases the read-write copy has inherited at its promotion, or 0.
  uint64_t inherited_term_ = 0;
  // The last planned term in which this copy began to serve alone, and until when acknowledgements
  // wait for its standby.
  uint64_t planned_term_ = 0;
  std::optional<TimePoint> catch_up_deadline_;
  bool has_requested_permit_ = false;
};

}  // namespace cellfs::fileserver
