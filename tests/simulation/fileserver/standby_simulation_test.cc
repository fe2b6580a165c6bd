// Runs one volume with a standby under writes and reads, with lagging entries, delayed and lost
// messages, one-way partitions, pauses, restarts, reboots, and failed, stalled, wiped or
// rolled-back disks (a primary's also with its runtime directory), while jobs evict or promote the
// standby. Every decision is made by VolumeController, standby_rules.h and CommitMirror; this file
// supplies the disks, the network and the clock, and ends the controllers' actions in random order.
// A list of write IDs stands for a copy's contents.
#include <array>
#include <deque>
#include <map>
#include <random>

#include "fileserver/controller/volume_controller.h"
#include "location/database/standby_rules.h"
#include "support/simulation.h"
#include "volume/commit_mirror.h"

namespace cellfs::fileserver {
namespace {

constexpr size_t kDatabase = 2;  // As a node of the network.
constexpr Duration kClientLeaseDuration = 5s;

enum class Defect {
  kNone,
  kAcknowledgesEarly,
  kPromotesStaleStandby,
  kServesPastLease,
  kIgnoresClientLeases,
  kTrustsRuntimeDirectory,
  kFillsWithoutRegistration,
  kServesBeforeFirstEntry,
  kServesAfterAnnouncement,
};

using Writes = std::vector<uint64_t>;
using ActionCounts = std::map<ActionKind, uint64_t>;
using Outcome = std::optional<Result<PeerReply>>;  // Absent while the action runs.

struct RunningAction {
  ActionSlot slot{};
  std::function<Outcome()> poll;
};

struct Copy {
  Writes writes;
  bool is_primary = false;
  bool is_rolled_back = false;
  uint64_t paired_term = 0;
  uint64_t paired_boot = 0;
  uint64_t position = 0;  // Of its last pairing, or its last write as the primary.
};

// What a restart loses.
struct Process {
  Process(std::string_view server, TimePoint now) : controller(server), grantor(now) {}

  VolumeController controller;
  std::vector<RunningAction> actions;
  std::optional<size_t> entry_index;  // Absent until a majority has answered.
  TimePoint confirmation_time;
  bool requests_entries = true;
  bool has_fill_permit = false;
  bool has_failed_disk = false;
  TimePoint stall_end;
  // As the primary.
  std::shared_ptr<volume::CommitMirror> mirror;
  uint64_t mirror_term = 0;
  uint64_t unregistered_term = 0;  // Of a pairing.
  uint64_t stopped_term = 0;
  bool is_paired = false;
  bool is_shipping = false;
  bool has_ended_callbacks = false;
  JobDemand demand = JobDemand::kNone;
  TimePoint lease_expiry;
  std::deque<std::pair<uint64_t, volume::CommitMirror::Callback>> unsynced_writes;
  // As the standby.
  LeaseGrantor grantor;
  std::shared_ptr<volume::CommitMirror> source;  // Only identifies the attachment.
  uint64_t applied_sequence = 0;
};

struct Server {
  size_t index = 0;
  std::string name;
  std::optional<Copy> disk;
  std::optional<Copy> old_disk;
  uint64_t boot = 1;
  uint64_t registered_position = 0;
  std::shared_ptr<Process> process;
  TimePoint pause_end;
  TimePoint client_lease_end;
  bool has_served_since_stop = false;
  TimePoint inherited_lease_end;
};

struct Message {
  size_t sender = 0;
  size_t receiver = 0;
  std::shared_ptr<Process> process;  // A connection ends with the receiver's process.
  std::function<void()> deliver;
};

class StandbySimulation {
 public:
  StandbySimulation(uint64_t seed, Defect defect, ActionCounts& action_counts)
      : random_(seed), defect_(defect), damaged_index_(seed % 3), action_counts_(action_counts) {
    for (Server& server : servers_) restart_process(server);
    pb::VolumeEntry& entry = entries_.emplace_back();
    entry.set_server(servers_[0].name);
    entry.set_store_id(get_store_id(servers_[0]));
    entry.mutable_standby()->set_server(servers_[1].name);
    entry.set_standby_term(++counter_);
    servers_[0].disk = Copy{.is_primary = true};
  }

  // Returns the first violation, or nothing.
  std::string run() {
    const uint64_t fault_period = 30 + random_() % 200;
    for (int step = 0; step < 6000 && violation_.empty(); ++step) {
      Server& server = servers_[random_() % 2];
      random_() % fault_period == 0 ? inject_fault(server) : run_action(server);
    }
    cut_links_ = {};
    add_entry().clear_job();
    for (Server& server : servers_) {
      if (server.process->has_failed_disk) restart_process(server);
      server.process->demand = JobDemand::kNone;
    }
    const auto is_recovered = [&] {
      return entries_.back().standby().is_in_sync() &&
             (is_serving(servers_[0]) || is_serving(servers_[1]));
    };
    for (int step = 0; step < 20'000 && !is_recovered() && !needs_operator_; ++step)
      run_action(servers_[random_() % 2]);
    check(is_recovered() || needs_operator_, "the volume does not regain its standby");
    return violation_;
  }

 private:
  void check(bool condition, const char* violation) {
    if (!condition && violation_.empty()) violation_ = violation;
  }

  pb::VolumeEntry& add_entry() {
    entries_.push_back(entries_.back());
    entries_.back().set_generation(entries_.size());
    return entries_.back();
  }

  static uint64_t get_store_id(const Server& server) { return server.index + 1; }
  Server& get_peer(const Server& server) { return servers_[1 - server.index]; }
  bool is_connected(size_t left, size_t right) const {
    return cut_links_[left][right] <= now_ && cut_links_[right][left] <= now_;
  }
  static bool is_intact(const Server& server) {
    return server.disk && !server.disk->is_rolled_back && !server.process->has_failed_disk;
  }

  bool is_stalled(const Server& server) const { return now_ < server.process->stall_end; }

  bool is_serving(const Server& server) const {
    if (!is_intact(server) || !server.disk->is_primary) return false;
    const Process& process = *server.process;
    if (!process.entry_index && defect_ != Defect::kServesBeforeFirstEntry) return false;
    const bool has_lease = now_ < process.lease_expiry || defect_ == Defect::kServesPastLease;
    return server.disk->paired_term == 0 || (process.is_paired && has_lease);
  }

  bool has_acknowledged_writes(const Writes& writes) const {
    return writes.size() >= acknowledged_.size() &&
           std::equal(acknowledged_.begin(), acknowledged_.end(), writes.begin());
  }

  void run_action(Server& server) {
    now_ += random_() % 30 * 1ms;
    const uint64_t choice = random_() % 100;
    if (choice < 35) {
      deliver_message();
    } else if (now_ < server.pause_end) {
      return;
    } else if (choice < 40) {
      deliver_event(server, ObservationChanged());
    } else if (choice < 55) {
      poll_action(server);
    } else if (choice < 62) {
      follow_entries(server);
      probe_primary(server);
      end_callbacks(server);
    } else if (choice < 75) {
      ship_commits(server);
    } else if (choice < 88) {
      if (!is_stalled(server)) sync_write(server);
    } else if (is_serving(server)) {
      server.client_lease_end = now_ + kClientLeaseDuration;
      server.has_served_since_stop = true;
      if (now_ >= server.inherited_lease_end) start_write(server);
    }
    check(!is_serving(servers_[0]) || !is_serving(servers_[1]), "two servers serve");
    check(!is_serving(server) || has_acknowledged_writes(server.disk->writes),
          "an acknowledged write is lost");
  }

  void inject_fault(Server& server) {
    const TimePoint end = now_ + random_() % 4000 * 1ms;
    const uint64_t choice = random_() % 14;
    if (choice < 4) {
      cut_links_[random_() % 3][random_() % 3] = end;
    } else if (choice < 5) {
      server.pause_end = end;
    } else if (choice < 7) {
      // After a lost disk and a reboot of the other server, only an operator can vouch for a copy.
      if (get_peer(server).index != damaged_index_) server.boot += random_() % 2;
      restart_process(server);
      server.pause_end = choice == 5 ? end : now_;
    } else if (choice < 8) {
      add_entry().mutable_job()->set_adopts_copy(random_() % 4 == 0);
    } else if (choice < 10) {
      server.old_disk = server.disk;
    } else if (choice < 11) {
      server.process->demand = random_() % 2 == 0 ? JobDemand::kNone : JobDemand(random_() % 4);
    } else if (choice < 12) {
      server.process->stall_end = end;
    } else if (server.index == damaged_index_) {
      damage_disk(server);
    }
  }

  void restart_process(Server& server) const {
    server.process = std::make_shared<Process>(server.name, now_);
  }

  void damage_disk(Server& server) {
    if (random_() % 3 == 0) {
      server.process->has_failed_disk = true;
      return;
    }
    const pb::VolumeEntry& entry = entries_.back();
    const bool is_only_current_copy =
        entry.server() == server.name && !entry.standby().is_in_sync();
    std::erase_if(network_, [&](const Message& message) {
      return message.sender == server.index && entry.server() == server.name;
    });
    damage_term_ = entry.standby_term();
    server.disk = random_() % 4 == 0 ? std::nullopt : server.old_disk;
    // The promotion of a standby relies on its runtime directory.
    if (!server.disk || !server.disk->is_primary || random_() % 2 == 0) ++server.boot;
    restart_process(server);
    if (!is_only_current_copy) return;
    needs_operator_ = true;
    // The writes that neither disk has are lost.
    acknowledged_.resize(
        std::max(count_acknowledged_writes(server), count_acknowledged_writes(get_peer(server))));
  }

  size_t count_acknowledged_writes(const Server& server) const {
    if (!server.disk) return 0;
    return std::ranges::mismatch(acknowledged_, server.disk->writes).in1 - acknowledged_.begin();
  }

  void send_message(size_t sender, size_t receiver, std::shared_ptr<Process> process,
                    std::function<void()> deliver) {
    network_.push_back({sender, receiver, std::move(process), std::move(deliver)});
  }

  void deliver_message() {
    if (network_.empty()) return;
    std::swap(network_[random_() % network_.size()], network_.back());
    const size_t receiver = network_.back().receiver;
    if (receiver != kDatabase && now_ < servers_[receiver].pause_end) return;
    const Message message = std::move(network_.back());
    network_.pop_back();
    if (now_ < cut_links_[message.sender][receiver]) return;
    if (receiver == kDatabase || message.process == servers_[receiver].process) message.deliver();
  }

  void follow_entries(Server& server) {
    if (!is_connected(server.index, kDatabase)) return;
    std::optional<size_t>& index = server.process->entry_index;
    if (!index && server.disk && server.disk->position < server.registered_position)
      server.disk->is_rolled_back = true;
    index = index ? *index + random_() % (entries_.size() - *index) : entries_.size() - 1;
    if (std::exchange(server.process->requests_entries, false)) {
      index = entries_.size() - 1;
      server.process->confirmation_time = now_;
    }
    deliver_event(server, ObservationChanged());
  }

  void probe_primary(Server& server) {
    Server& peer = get_peer(server);
    const auto process = server.process;
    if (!process->source || !process->grantor.needs_probe(now_)) return;
    send_message(server.index, peer.index, peer.process, [this, &server, &peer, process] {
      if (peer.process->mirror != process->source || !is_intact(peer) || is_stalled(peer) ||
          !is_connected(peer.index, kDatabase))
        return;
      send_message(peer.index, server.index, process,
                   [this, process] { process->grantor.record_probe(now_); });
    });
  }

  void start_write(Server& server) {
    const uint64_t id = ++counter_;
    const auto& mirror = server.process->mirror;
    volume::CommitMirror::Callback on_done = [this, &server, id,
                                              weak_mirror = std::weak_ptr(mirror)](const auto&) {
      if (const auto used = weak_mirror.lock(); used && !used->is_acknowledgeable()) return;
      const Writes& writes = server.disk->writes;
      const auto end = std::ranges::find(writes, id) + 1;
      if (std::ranges::count(acknowledged_, id) > 0) return;
      check(has_acknowledged_writes({writes.begin(), end}), "two histories are acknowledged");
      check(!is_serving(server) || get_peer(server).client_lease_end <= now_,
            "a client's cache is stale");
      acknowledged_.assign(writes.begin(), end);
    };
    if (mirror && defect_ == Defect::kAcknowledgesEarly) {
      mirror->add_commit(std::to_string(id), [](const auto&) {})(0);
    } else if (mirror) {
      on_done = mirror->add_commit(std::to_string(id), std::move(on_done));
    }
    server.process->unsynced_writes.emplace_back(id, std::move(on_done));
  }

  bool sync_write(Server& server) {
    auto& writes = server.process->unsynced_writes;
    if (writes.empty() || server.process->has_failed_disk) return false;
    server.disk->writes.push_back(writes.front().first);
    server.disk->position = ++counter_;
    writes.front().second(0);
    writes.pop_front();
    return true;
  }

  // One message renews the lease and carries the backlog.
  void ship_commits(Server& server) {
    const auto process = server.process;
    const auto mirror = process->mirror;
    if (process->unregistered_term != 0 && try_register_position(server))
      deliver_event(server, PairingRegistered{std::exchange(process->unregistered_term, 0)});
    if (!mirror || !process->is_shipping) return;
    Server& peer = get_peer(server);
    send_message(server.index, peer.index, peer.process,
                 [=, this, &server, &peer, backlog = mirror->copy_backlog(random_() % 20),
                  expiry = compute_lease_expiry(now_)] {
                   Process& standby = *peer.process;
                   if (standby.source != mirror || standby.has_failed_disk || is_stalled(peer))
                     return;
                   uint64_t sequence = backlog.first - 1;
                   for (const std::string& record : backlog.second) {
                     if (++sequence <= standby.applied_sequence) continue;
                     standby.applied_sequence = sequence;
                     peer.disk->writes.push_back(std::stoull(record));
                   }
                   const bool is_renewed = standby.grantor.try_renew(now_);
                   send_message(peer.index, server.index, process, [=] {
                     if (process->mirror != mirror) return;
                     if (is_renewed)
                       process->lease_expiry = std::max(process->lease_expiry, expiry);
                     mirror->confirm_commits(sequence);
                   });
                 });
  }

  Observation observe_volume(Server& server) {
    const Process& process = *server.process;
    const Server& peer = get_peer(server);
    Observation observation{
        .now = now_,
        .entry = process.entry_index ? &entries_[*process.entry_index] : nullptr,
        .confirmation_time = process.confirmation_time,
        .has_lease = process.mirror && now_ < process.lease_expiry,
        .has_fill_lease = is_connected(server.index, peer.index) && now_ >= peer.pause_end,
        .has_fill_permit = process.has_fill_permit,
        .demand = process.demand,
        .grant_expiry = process.grantor.get_expiry(),
        .silence_time = process.grantor.get_silence_time(),
        .job_step = Step::kRelease};  // It never ends, and must delay nothing.
    if (const auto& disk = server.disk) {
      const bool has_rebooted = disk->paired_boot != server.boot;
      observation.is_proven_by_runtime_directory =
          !has_rebooted || defect_ == Defect::kPromotesStaleStandby;
      (disk->is_primary ? observation.read_write : observation.standby) = {
          .paired_term = disk->paired_term,
          .store_id = get_store_id(server),
          .is_intact = is_intact(server),
          .is_peer_lost = !has_rebooted && defect_ == Defect::kTrustsRuntimeDirectory,
          .is_disk_stalled = is_stalled(server)};
    }
    if (process.mirror) {
      observation.mirror =
          process.mirror->is_in_sync() ? MirrorStatus::kInSync : MirrorStatus::kCatchingUp;
    }
    return observation;
  }

  void deliver_event(Server& server, const Event& event) {
    Process& process = *server.process;
    for (const Action& action : process.controller.step(event, observe_volume(server)).actions) {
      ++action_counts_[action.kind];
      if (!action.slot) {
        run_immediate_action(server, action);
      } else if (action.slot != ActionSlot::kJob) {
        process.actions.push_back({*action.slot, start_action(server, action)});
      }
    }
  }

  void poll_action(Server& server) {
    std::vector<RunningAction>& actions = server.process->actions;
    if (actions.empty()) return deliver_event(server, ObservationChanged());
    std::swap(actions[random_() % actions.size()], actions.back());
    Outcome outcome = actions.back().poll();
    if (!outcome) return;
    const ActionEnded event{actions.back().slot, *std::move(outcome)};
    actions.pop_back();
    deliver_event(server, event);
  }

  void run_immediate_action(Server& server, const Action& action) {
    Process& process = *server.process;
    if (action.kind == ActionKind::kRequestEntries) {
      process.requests_entries = true;
    } else if (action.kind == ActionKind::kRequestFillPermit ||
               action.kind == ActionKind::kReleaseFillPermit) {
      process.has_fill_permit = action.kind == ActionKind::kRequestFillPermit;
    } else if (action.kind == ActionKind::kRegisterPairing) {
      process.unregistered_term = action.term;
    } else if (action.kind == ActionKind::kStartShipping) {
      process.mirror->make_synchronous();
      process.is_shipping = true;
    } else if (action.kind == ActionKind::kStopServing) {
      process.stopped_term = process.mirror_term;
      if (defect_ != Defect::kServesAfterAnnouncement) stop_serving(server);
    } else if (action.kind == ActionKind::kRevokeLease) {
      process.grantor.revoke();
    } else if (action.kind == ActionKind::kEndInheritedLeases) {
      server.inherited_lease_end = now_;
    }
  }

  // As in the ControllerHost, a part of an action takes effect at its start.
  std::function<Outcome()> start_action(Server& server, const Action& action) {
    Process& process = *server.process;
    switch (action.kind) {
      case ActionKind::kFill:  // It can succeed after its cancellation.
        return [this, &server, term = action.term] { return fill_standby(server, term); };
      case ActionKind::kPropose:
        return propose_change(server, action.proposal);
      case ActionKind::kComparePositions:
        return compare_with_peer(server, action);
      case ActionKind::kAnnouncePromotion:
        return announce_promotion(server, /*has_stopped_serving=*/false);
      case ActionKind::kPair:
        process.is_paired = true;
        break;
      case ActionKind::kUnpair:
        detach_mirror(process, /*is_acknowledgeable=*/true);
        break;
      case ActionKind::kDemote:
        stop_serving(server);
        announce_promotion(server, /*has_stopped_serving=*/true);
        break;
      case ActionKind::kActivate:
        process.source = nullptr;
        if (action.inherits_leases)
          server.inherited_lease_end = process.grantor.get_service_end(now_) + kClientLeaseDuration;
        break;
      default:
        check(action.kind == ActionKind::kMarkRolledBack, "an unexpected action starts");
    }
    return [this, &server, action]() -> Outcome {
      if (server.process->has_failed_disk) return make_error(ErrorCode::kIo, "the disk has failed");
      if (is_stalled(server)) return std::nullopt;
      commit_action(server, action);
      return PeerReply();
    };
  }

  void commit_action(Server& server, const Action& action) {
    while (sync_write(server)) {
    }
    Copy& copy = *server.disk;
    if (action.kind == ActionKind::kPair) {
      mark_paired(server, action.term);
    } else if (action.kind == ActionKind::kUnpair) {
      copy.paired_term = 0;
      server.process->is_paired = false;
    } else if (action.kind == ActionKind::kDemote) {
      copy.is_primary = false;
    } else if (action.kind == ActionKind::kMarkRolledBack) {
      copy.is_rolled_back = true;
      // The standby of an ended term is ahead, if only by commits that were not acknowledged.
      const auto* const primary = std::get_if<Primary>(&server.process->controller.get_role());
      needs_operator_ |= primary && primary->pairing.comparison == SyncState::kBehind;
    } else {
      // A reboot followed the promotion, and the old primary has unconfirmed commits.
      needs_operator_ |= !action.is_current && !copy.is_rolled_back;
      copy.is_primary = true;
      copy.paired_term = 0;
      copy.is_rolled_back |= !action.is_current;
    }
  }

  // Runs `handle` at the receiver, and returns its reply to the caller unless that times out.
  std::function<Outcome()> start_call(Server& server, size_t receiver,
                                      std::function<Result<PeerReply>()> handle) {
    const auto outcome = std::make_shared<Outcome>();
    send_message(server.index, receiver,
                 receiver == kDatabase ? nullptr : servers_[receiver].process,
                 [=, this, &server, process = server.process] {
                   send_message(receiver, server.index, process,
                                [outcome, reply = handle()] { *outcome = reply; });
                 });
    return [this, outcome, deadline = now_ + kStandbyLeaseDuration]() -> Outcome {
      if (*outcome || now_ < deadline) return *outcome;
      return make_error(ErrorCode::kTimeout, "the call has timed out");
    };
  }

  std::function<Outcome()> announce_promotion(Server& server, bool has_stopped_serving) {
    Server& peer = get_peer(server);
    const Process& process = *server.process;
    const uint64_t term =
        has_stopped_serving ? process.stopped_term : entries_[*process.entry_index].promoted_term();
    const PrimaryStopped stopped{term, process.has_ended_callbacks};
    return start_call(server, peer.index, [=, this, &peer]() -> Result<PeerReply> {
      deliver_event(peer, StandbyPromoted{term});
      if (has_stopped_serving) deliver_event(peer, stopped);
      if (peer.process->stopped_term != term) return make_error(ErrorCode::kNotFound, "no term");
      return PeerReply{.has_ended_callbacks = peer.process->has_ended_callbacks};
    });
  }

  void stop_serving(Server& server) {
    Process& process = *server.process;
    process.is_paired = false;
    if (!process.mirror) return;
    process.stopped_term = process.mirror_term;
    detach_mirror(process, /*is_acknowledgeable=*/false);
    server.has_served_since_stop = false;
    process.has_ended_callbacks = defect_ == Defect::kIgnoresClientLeases;
    if (random_() % 2 == 0) end_callbacks(server);
  }

  // The clients confirm at any time. Those of an earlier primary cannot.
  void end_callbacks(Server& server) {
    Process& process = *server.process;
    if (process.stopped_term == 0 || process.has_ended_callbacks ||
        now_ < server.inherited_lease_end) {
      return;
    }
    if (!server.has_served_since_stop) server.client_lease_end = now_;
    process.has_ended_callbacks = true;
    announce_promotion(server, /*has_stopped_serving=*/true);
  }

  static void detach_mirror(Process& process, bool is_acknowledgeable) {
    process.is_shipping = false;
    if (const auto mirror = std::move(process.mirror)) mirror->detach(is_acknowledgeable);
  }

  void mark_paired(Server& server, uint64_t term) {
    server.disk->paired_term = term;
    server.disk->paired_boot = server.boot;
    server.disk->position = ++counter_;
  }

  bool try_register_position(Server& server) {
    if (defect_ == Defect::kFillsWithoutRegistration) return true;
    if (!is_connected(server.index, kDatabase)) return false;
    server.registered_position = server.disk->position;
    return true;
  }

  Outcome fill_standby(Server& server, uint64_t term) {
    auto busy = make_error(ErrorCode::kBusy, "the standby is not ready");
    Server& peer = get_peer(server);
    Process& standby = *peer.process;
    if (!is_connected(server.index, peer.index) || now_ < peer.pause_end || !standby.entry_index ||
        standby.has_failed_disk || server.process->has_failed_disk ||
        standby.controller.is_running(ActionSlot::kRole) ||
        (peer.disk && peer.disk->is_primary && peer.disk->paired_term != 0)) {
      return busy;
    }
    const pb::VolumeEntry& entry = entries_[*standby.entry_index];
    if (entry.standby_term() != term || entry.standby().is_in_sync()) return busy;
    while (sync_write(server)) {
    }
    if (!try_register_position(server)) return busy;
    check(count_acknowledged_writes(server) >= count_acknowledged_writes(peer),
          "an acknowledged write is lost");
    Process& process = *server.process;
    peer.disk = Copy{.writes = server.disk->writes};
    mark_paired(peer, term);
    standby.source = process.mirror = std::make_shared<volume::CommitMirror>([] {});
    standby.applied_sequence = 0;
    standby.grantor = LeaseGrantor(now_);
    process.mirror_term = term;
    process.lease_expiry = compute_lease_expiry(now_);
    return PeerReply{.store = make_store_entry(peer)};
  }

  static pb::StoreEntry make_store_entry(const Server& server) {
    pb::StoreEntry store;
    store.set_store_id(get_store_id(server));
    store.set_durable_position(server.disk->position);
    return store;
  }

  std::function<Outcome()> compare_with_peer(Server& server, const Action& action) {
    Server& peer = get_peer(server);
    const auto version = std::make_shared<uint64_t>();
    const auto poll = start_call(server, peer.index, [=, this, &peer]() -> Result<PeerReply> {
      // An empty disk is another store, so the primary waits for a retirement.
      needs_operator_ |= action.accepts_lost_copy && !peer.disk;
      const bool has_term = peer.disk && peer.disk->paired_term == action.term;
      if (!peer.disk || peer.process->is_paired || (!has_term && !action.accepts_lost_copy))
        return make_error(ErrorCode::kUnavailable, "the peer has no position");
      if (!has_term) return PeerReply();
      *version = peer.disk->writes.size();
      return PeerReply{.store = make_store_entry(peer)};
    });
    return [&server, poll, version] {
      Outcome outcome = poll();
      if (outcome && *outcome)
        (*outcome)->sync_state = compare_positions({server.disk->writes.size(), 0}, {*version, 0});
      return outcome;
    };
  }

  std::function<Outcome()> propose_change(Server& server, const pb::StandbyProposal& proposal) {
    const bool is_promotion = proposal.change() == pb::STANDBY_CHANGE_PROMOTE;
    const bool is_takeover = is_promotion && !server.disk->is_primary;
    check(!is_takeover || !is_stalled(server), "a stalled standby takes over");
    return start_call(server, kDatabase, [=, this, &server, position = server.disk->position] {
      if (!location::accepts_proposal(entries_.back(), server.name, proposal)) return PeerReply();
      location::apply_proposal(add_entry(), proposal, ++counter_);
      if (proposal.change() == pb::STANDBY_CHANGE_IN_SYNC) {
        server.registered_position = std::max(server.registered_position, position);
        get_peer(server).registered_position = proposal.standby_store().durable_position();
      }
      // The standby lost its disk after it had asked for the promotion.
      needs_operator_ |= is_promotion && proposal.expected_term() == damage_term_ &&
                         entries_.back().store_id() == damaged_index_ + 1;
      return PeerReply();
    });
  }

  std::mt19937_64 random_;
  const Defect defect_;
  const size_t damaged_index_;  // The server whose disk may be damaged, if any.
  ActionCounts& action_counts_;
  TimePoint now_{1h};
  uint64_t counter_ = 0;  // For terms, positions and write IDs.
  std::array<Server, 2> servers_{Server{.index = 0, .name = "a"}, Server{.index = 1, .name = "b"}};
  std::deque<pb::VolumeEntry> entries_;
  std::vector<Message> network_;
  std::array<std::array<TimePoint, 3>, 3> cut_links_{};  // Until when, by sender and receiver.
  Writes acknowledged_;
  uint64_t damage_term_ = 0;
  bool needs_operator_ = false;
  std::string violation_;
};

TEST(StandbySimulation, KeepsAcknowledgedWritesOnOneServingServer) {
  ActionCounts action_counts;
  run_seeds(3000, [&](uint64_t seed) {
    EXPECT_EQ(StandbySimulation(seed, Defect::kNone, action_counts).run(), "");
  });
  using enum ActionKind;
  for (const ActionKind kind :
       {kPair, kUnpair, kDemote, kComparePositions, kStopServing, kCancelTransfer, kRevokeLease,
        kMarkRolledBack, kActivate, kEndInheritedLeases})
    EXPECT_GT(action_counts[kind], 0) << std::to_underlying(kind);
  RecordProperty("failover_count", std::to_string(action_counts[kActivate]));
}

TEST(StandbySimulation, FindsPlantedDefects) {
  constexpr uint64_t kMaxSeedCount = 2000;
  for (const auto& [defect, expected] :
       {std::pair(Defect::kAcknowledgesEarly, "an acknowledged write is lost"),
        std::pair(Defect::kPromotesStaleStandby, "an acknowledged write is lost"),
        std::pair(Defect::kTrustsRuntimeDirectory, "an acknowledged write is lost"),
        std::pair(Defect::kFillsWithoutRegistration, "an acknowledged write is lost"),
        std::pair(Defect::kServesBeforeFirstEntry, "an acknowledged write is lost"),
        std::pair(Defect::kServesPastLease, "two servers serve"),
        std::pair(Defect::kServesAfterAnnouncement, "two servers serve"),
        std::pair(Defect::kIgnoresClientLeases, "a client's cache is stale")}) {
    ActionCounts action_counts;
    uint64_t seed = 0;
    while (seed < kMaxSeedCount && StandbySimulation(seed, defect, action_counts).run() != expected)
      ++seed;
    EXPECT_LT(seed, kMaxSeedCount) << "defect " << std::to_underlying(defect);
  }
}

}  // namespace
}  // namespace cellfs::fileserver
