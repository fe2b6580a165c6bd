// How the file servers of a SimulatedCell run their VolumeControllers. Only transfers take time.
#include "location_client/copy_space.h"
#include "simulation/location/simulated_cell.h"

namespace cellfs::location {
namespace {

using fileserver::Action;
using fileserver::ActionKind;
using fileserver::ActionSlot;
using fileserver::PeerReply;

constexpr Duration kFullCopyDuration = 10s;  // Of a volume of the mean size.
constexpr int kFillConcurrency = 4;

}  // namespace

SimulatedCell::Host& SimulatedCell::get_host(const Server& server, uint64_t id) {
  Host& host = hosts_[{id, &server}];
  if (!host.process) host.process = std::make_shared<Host::Process>(server.name);
  return host;
}

void SimulatedCell::restart_controllers(const Server& server) {
  for (auto& [key, host] : hosts_) {
    if (key.second != &server) continue;
    if (!server.copies.contains(key.first)) host = {};
    host.process.reset();
  }
}

void SimulatedCell::run_volume(uint64_t id) {
  const auto get_entry = [&]() -> const pb::VolumeEntry& {
    return *database_.volumes.find_by_id(id);
  };
  if (Server& primary = get_server(get_entry().server()); primary.is_up) {
    if (get_entry().has_job() && primary.fails_handovers) fail_handover(get_entry());
  }
  const auto settle_controllers = [&] {
    for (bool has_acted = true; std::exchange(has_acted, false);) {
      for (Server& server : servers_) {
        if (server.is_up && server.copies.contains(id))
          has_acted |= deliver_event(server, id, fileserver::ObservationChanged());
      }
    }
  };
  settle_controllers();
  for (Server& server : servers_) {
    if (!server.is_up || !server.copies.contains(id) || !get_host(server, id).process->transfer)
      continue;
    advance_transfer(server, id);
    settle_controllers();
  }
  report_fill(get_server(get_entry().server()), get_entry());
}

bool SimulatedCell::can_reach(const Server& server, const std::string& peer) {
  return !peer.empty() && get_server(peer).is_up && !server.unreachable_peers.contains(peer);
}

fileserver::Observation SimulatedCell::observe_volume(const Server& server,
                                                      const pb::VolumeEntry& entry) {
  const Host& host = get_host(server, entry.id());
  const Host::Process& process = *host.process;
  const bool has_peer = !process.peer.expired();
  const bool is_primary_silent = !has_peer || !get_server(entry.server()).is_up;
  fileserver::Observation observation{
      .now = now_,
      .entry = &entry,
      .confirmation_time = now_,
      .has_lease = has_peer && can_reach(server, process.mirror_server),
      .is_peer_stopping = entry.has_standby() && !server.is_stopping &&
                          get_server(entry.standby().server()).is_stopping,
      .has_fill_lease = can_reach(server, fileserver::get_fill_target(entry)),
      .has_fill_permit = true,
      .is_proven_by_runtime_directory = true,
      .silence_time = is_primary_silent ? now_ : TimePoint::max()};
  if (fileserver::is_switchover(entry)) observation.demand = fileserver::JobDemand::kSwitchover;
  if (server.copies.contains(entry.id())) {
    (host.is_read_write ? observation.read_write : observation.standby) = {
        .paired_term = host.paired_term, .store_id = server.store_id};
  }
  if (!process.mirror_server.empty()) {
    observation.mirror = host.paired_term != 0 ? fileserver::MirrorStatus::kInSync
                                               : fileserver::MirrorStatus::kCatchingUp;
  }
  return observation;
}

// Returns whether an action has ended.
bool SimulatedCell::deliver_event(Server& server, uint64_t id, const fileserver::Event& event) {
  Host::Process& process = *get_host(server, id).process;
  const fileserver::Decision decision =
      process.controller.step(event, observe_volume(server, *database_.volumes.find_by_id(id)));
  std::vector<fileserver::Event> events;
  for (const Action& action : decision.actions) {
    if (action.slot == ActionSlot::kTransfer) {
      process.transfer = action;
      process.transfer_progress = 0s;
    } else if (action.slot) {
      events.emplace_back(fileserver::ActionEnded{*action.slot, run_action(server, id, action)});
    } else if (action.kind == ActionKind::kCancelTransfer) {
      process.transfer.reset();
      events.emplace_back(fileserver::ActionEnded{ActionSlot::kTransfer,
                                                  make_error(ErrorCode::kCancelled, "cancelled")});
    }
  }
  for (const fileserver::Event& next : events) deliver_event(server, id, next);
  return !events.empty();
}

Result<PeerReply> SimulatedCell::run_action(Server& server, uint64_t id, const Action& action) {
  Host& host = get_host(server, id);
  const pb::VolumeEntry& entry = *database_.volumes.find_by_id(id);
  switch (action.kind) {
    case ActionKind::kPropose:
      propose_change(server, action.proposal);
      break;
    case ActionKind::kComparePositions:
      if (!can_reach(server, entry.standby().server()))
        return make_error(ErrorCode::kUnavailable, "the standby does not answer");
      return PeerReply{.sync_state = fileserver::SyncState::kCurrent};
    case ActionKind::kPair:
      host.paired_term = action.term;
      break;
    case ActionKind::kUnpair:
    case ActionKind::kActivate:
      host.is_read_write = true;
      host.paired_term = 0;
      host.process->mirror_server.clear();
      break;
    case ActionKind::kDemote:
      host.is_read_write = false;
      host.process->mirror_server.clear();
      break;
    case ActionKind::kDropStandby:
      server.copies.erase(id);
      host.paired_term = 0;
      break;
    default:
      violations_.insert("a controller takes a volume offline");
  }
  return PeerReply();
}

void SimulatedCell::advance_transfer(Server& server, uint64_t id) {
  const std::shared_ptr<Host::Process> process = get_host(server, id).process;
  const Action action = *process->transfer;
  Server& target = get_server(action.server);
  const uint64_t size = sizes_.at(id);
  Result<PeerReply> result = PeerReply{.store = make_store_entry(target)};
  if (!can_reach(server, target.name)) {
    result = make_error(ErrorCode::kUnavailable, "the standby does not answer");
  } else if (!target.copies.contains(id)) {
    if (client::has_space_for_copy(options_.capacity_bytes, compute_used_bytes(target), size)) {
      if (++copying_counts_[server.name] <= kFillConcurrency) process->transfer_progress += kTick;
      if (process->transfer_progress < kFullCopyDuration * size / kVolumeBytes) return;
      target.copies.insert(id);
      ++full_copy_count_;
    } else {
      result = make_error(ErrorCode::kNoSpace, "the standby's disk is full");
    }
  }
  if (result && action.kind == ActionKind::kFill) {
    Host& standby = get_host(target, id);
    if (standby.is_read_write) violations_.insert("a fill overwrites a read-write copy");
    standby.paired_term = action.term;
    standby.process->peer = process;
    process->peer = standby.process;
    process->mirror_server = target.name;
  }
  process->transfer.reset();
  deliver_event(server, id, fileserver::ActionEnded{ActionSlot::kTransfer, std::move(result)});
}

void SimulatedCell::report_fill(const Server& server, const pb::VolumeEntry& entry) {
  const std::string& target = fileserver::get_fill_target(entry);
  if (!server.is_up || target.empty()) return;
  pb::FillReport& report = *reports_[server.name].add_fills();
  report.set_volume_id(entry.id());
  report.set_stored_bytes(sizes_.at(entry.id()));
  report.set_target_server(target);
  report.set_failure_ms(to_milliseconds(
      get_host(server, entry.id()).process->controller.get_failure_duration(target, now_)));
}

}  // namespace cellfs::location
