// Runs one volume with a standby under writes and reads, with lagging entries, delayed and lost
// messages, one-way partitions, pauses, restarts, reboots, and failed, stalled, wiped or
// rolled-back disks (a primary's also with its runtime directory), while jobs evict or promote the
// standby. Every decision is made by standby/protocol.h, standby_rules.h and CommitMirror; this
// file supplies the disks, the network and the clock. A list of write IDs stands for a copy's
// contents.
#include <array>
#include <deque>
#include <map>
#include <random>

#include "fileserver/standby/protocol.h"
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
};

using Writes = std::vector<uint64_t>;
using StepCounts = std::map<PairStep, uint64_t>;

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
  explicit Process(TimePoint now) : grantor(now) {}

  std::optional<size_t> entry_index;  // Absent until a majority has answered.
  std::pair<uint64_t, Currency> comparison;
  bool has_failed_disk = false;
  TimePoint stall_end;
  // As the primary.
  std::shared_ptr<volume::CommitMirror> mirror;
  uint64_t mirror_term = 0;
  uint64_t paired_term = 0;
  uint64_t standby_position = 0;
  bool is_paired = false;
  bool is_shipping = false;
  bool has_resigned = false;
  bool has_ended_callbacks = false;
  JobDemand demand = JobDemand::kNone;
  TimePoint lease_expiry;
  std::deque<std::pair<uint64_t, volume::CommitMirror::Callback>> unsynced_writes;
  // As the standby.
  LeaseGrantor grantor;
  std::shared_ptr<volume::CommitMirror> source;  // Only identifies the attachment.
  uint64_t applied_sequence = 0;
  bool reaches_majority = false;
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
  StandbySimulation(uint64_t seed, Defect defect, StepCounts& step_counts)
      : random_(seed), defect_(defect), damaged_index_(seed % 3), step_counts_(step_counts) {
    for (Server& server : servers_) server.process = std::make_shared<Process>(now_);
    pb::VolumeEntry& entry = entries_.emplace_back();
    entry.set_server(servers_[0].name);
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
    entries_.push_back(entries_.back());
    entries_.back().clear_job();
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
    return server.disk->paired_term == 0 ||
           (process.is_paired && !process.has_resigned && has_lease);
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
    } else if (choice < 55) {
      run_step(server);
    } else if (choice < 62) {
      follow_entries(server);
      probe_primary(server);
    } else if (choice < 75) {
      ship_commits(server);
    } else if (choice < 88) {
      if (!is_stalled(server)) sync_write(server);
    } else if (is_serving(server)) {
      server.client_lease_end = now_ + kClientLeaseDuration;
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
      entries_.push_back(entries_.back());
      entries_.back().mutable_job()->set_adopts_copy(random_() % 4 == 0);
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

  void restart_process(Server& server) const { server.process = std::make_shared<Process>(now_); }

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
    if (!mirror || !process->is_paired) return;
    if (!process->is_shipping) {
      if (!try_register_position(server)) return;
      mirror->make_synchronous();
      process->is_shipping = true;
    }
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

  PairFacts collect_facts(const Server& server, const pb::VolumeEntry& entry) const {
    const Process& process = *server.process;
    PairFacts facts{.has_lease = process.mirror && now_ < process.lease_expiry,
                    .has_resigned = process.has_resigned,
                    .is_disk_stalled = is_stalled(server),
                    .is_standby_disk_stalled = is_stalled(server),
                    .demand = process.demand,
                    .is_primary_silent = now_ >= process.grantor.get_silence_time(),
                    .reaches_majority = process.reaches_majority};
    if (const auto& disk = server.disk) {
      PairFacts::Copy copy{disk->paired_term, server.index, is_intact(server)};
      CurrencyEvidence evidence{
          .is_paired_by_this_process = process.paired_term == disk->paired_term,
          .is_proven_by_runtime_directory =
              disk->paired_boot == server.boot || defect_ == Defect::kPromotesStaleStandby};
      if (process.comparison.first == disk->paired_term)
        evidence.comparison = process.comparison.second;
      const bool is_judged_as_primary =
          disk->is_primary && defect_ != Defect::kTrustsRuntimeDirectory;
      copy.currency = is_judged_as_primary ? judge_primary_currency(evidence)
                                           : judge_standby_currency(evidence);
      (disk->is_primary ? facts.primary : facts.standby) = copy;
    }
    if (!process.mirror) return facts;
    facts.attachment = process.mirror->is_in_sync() ? Attachment::kInSync : Attachment::kCatchingUp;
    if (!process.is_paired) facts.attachment = Attachment::kAsynchronous;
    if (process.mirror_term != entry.standby_term()) facts.attachment = Attachment::kFailed;
    return facts;
  }

  void run_step(Server& server) {
    Process& process = *server.process;
    if (!process.entry_index) return;
    const pb::VolumeEntry& entry = entries_[*process.entry_index];
    const PairFacts facts = collect_facts(server, entry);
    const PairStep step = plan_pair_step(server.name, &entry, facts);
    ++step_counts_[step];
    process.reaches_majority &= is_promotion_step(step);
    switch (step) {
      case PairStep::kFill:
        return fill_standby(server, entry.standby_term());
      case PairStep::kProposeInSync:
        return propose_change(server, make_proposal(entry, pb::STANDBY_CHANGE_IN_SYNC));
      case PairStep::kProposeEviction:
        return propose_change(server, make_proposal(entry, pb::STANDBY_CHANGE_EVICT));
      case PairStep::kProposePromotion:
        return propose_change(server, make_proposal(entry, pb::STANDBY_CHANGE_PROMOTE));
      case PairStep::kTakeOver:
        check(!is_stalled(server), "a stalled standby takes over");
        process.grantor.revoke();
        return propose_change(server, make_proposal(entry, pb::STANDBY_CHANGE_PROMOTE));
      case PairStep::kConfirmMajority:
        process.reaches_majority = is_connected(server.index, kDatabase);
        return;
      case PairStep::kComparePositions:
        return compare_with_peer(server);
      default:
        if (!process.has_failed_disk && !is_stalled(server)) run_disk_step(server, step, facts);
    }
  }

  void run_disk_step(Server& server, PairStep step, const PairFacts& facts) {
    Process& process = *server.process;
    if (step == PairStep::kPair) {
      mark_paired(server, process.mirror_term);
      process.paired_term = process.mirror_term;
      process.is_paired = true;
    } else if (step == PairStep::kUnpair || step == PairStep::kDemote) {
      detach_mirror(process, step == PairStep::kUnpair);
      while (sync_write(server)) {
      }
      if (!server.disk) return;
      server.disk->is_primary &= step == PairStep::kUnpair;
      if (step == PairStep::kUnpair) server.disk->paired_term = 0;
    } else if (step == PairStep::kMarkRolledBack) {
      server.disk->is_rolled_back = true;
      // The standby of an ended term is ahead, if only by commits that were not acknowledged.
      needs_operator_ |= facts.primary->currency == Currency::kBehind;
    } else if (step == PairStep::kActivate) {
      const bool has_resigned = try_announce_promotion(server);
      if (!has_resigned) process.grantor.revoke();
      if (!has_resigned && now_ < process.grantor.get_expiry()) return;
      process.source = nullptr;
      if (!has_resigned || !get_peer(server).process->has_ended_callbacks)
        server.inherited_lease_end = process.grantor.get_service_end(now_) + kClientLeaseDuration;
      server.disk->is_primary = true;
      server.disk->paired_term = 0;
      server.disk->is_rolled_back |= facts.standby->currency != Currency::kCurrent;
      // A reboot followed the promotion, and the old primary has unconfirmed commits.
      needs_operator_ |= facts.standby->currency == Currency::kBehind;
    }
  }

  bool try_announce_promotion(const Server& server) {
    Server& peer = get_peer(server);
    if (!is_connected(server.index, peer.index) || now_ < peer.pause_end || !peer.process->mirror ||
        peer.process->mirror_term != server.disk->paired_term) {
      return false;
    }
    resign_copy(peer);
    return true;
  }

  // The clients may or may not confirm in time. Those of an earlier primary cannot.
  void resign_copy(Server& server) {
    Process& process = *server.process;
    detach_mirror(process, /*is_acknowledgeable=*/false);
    process.has_resigned = true;
    const bool are_confirmed = random_() % 2 == 0 && now_ >= server.inherited_lease_end;
    if (are_confirmed) server.client_lease_end = now_;
    process.has_ended_callbacks = are_confirmed || defect_ == Defect::kIgnoresClientLeases;
  }

  static void detach_mirror(Process& process, bool is_acknowledgeable) {
    process.is_paired = process.is_shipping = process.has_resigned = false;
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

  void fill_standby(Server& server, uint64_t term) {
    Server& peer = get_peer(server);
    Process& standby = *peer.process;
    if (!is_connected(server.index, peer.index) || now_ < peer.pause_end || !standby.entry_index ||
        standby.has_failed_disk ||
        (peer.disk && peer.disk->is_primary && peer.disk->paired_term != 0)) {
      return;
    }
    const pb::VolumeEntry& entry = entries_[*standby.entry_index];
    if (entry.standby_term() != term || entry.standby().is_in_sync()) return;
    while (sync_write(server)) {
    }
    if (!try_register_position(server)) return;
    check(count_acknowledged_writes(server) >= count_acknowledged_writes(peer),
          "an acknowledged write is lost");
    Process& process = *server.process;
    peer.disk = Copy{.writes = server.disk->writes};
    mark_paired(peer, term);
    standby.source = process.mirror = std::make_shared<volume::CommitMirror>([] {});
    standby.applied_sequence = 0;
    standby.grantor = LeaseGrantor(now_);
    process.mirror_term = term;
    process.standby_position = peer.disk->position;
    process.lease_expiry = compute_lease_expiry(now_);
  }

  void compare_with_peer(Server& server) {
    Server& peer = get_peer(server);
    const uint64_t term = server.disk->paired_term;
    send_message(server.index, peer.index, peer.process,
                 [this, &server, &peer, term, process = server.process,
                  is_primary = server.disk->is_primary] {
                   // An empty disk is another store, so the primary waits for a retirement.
                   needs_operator_ |= is_primary && !peer.disk;
                   if (!peer.disk || peer.process->is_paired) return;
                   const bool has_term = peer.disk->paired_term == term;
                   if (!has_term && !is_primary) return;
                   send_message(peer.index, server.index, process,
                                [&server, term, version = has_term ? peer.disk->writes.size() : 0,
                                 position = peer.disk->position] {
                                  server.process->comparison = {
                                      term, compare_positions({server.disk->writes.size(), 0},
                                                              {version, 0})};
                                  server.process->standby_position = position;
                                });
                 });
  }

  void propose_change(Server& server, const pb::StandbyProposal& unsent) {
    pb::StandbyProposal proposal = unsent;
    proposal.mutable_standby_store()->set_store_id(get_peer(server).index);
    proposal.mutable_standby_store()->set_durable_position(server.process->standby_position);
    send_message(server.index, kDatabase, nullptr,
                 [this, &server, proposal, position = server.disk->position] {
                   if (!location::accepts_proposal(entries_.back(), server.name, proposal)) return;
                   entries_.push_back(entries_.back());
                   location::apply_proposal(entries_.back(), proposal, ++counter_);
                   if (proposal.change() == pb::STANDBY_CHANGE_IN_SYNC) {
                     server.registered_position = std::max(server.registered_position, position);
                     get_peer(server).registered_position =
                         proposal.standby_store().durable_position();
                   }
                   // The standby lost its disk after it had asked for the promotion.
                   needs_operator_ |= proposal.change() == pb::STANDBY_CHANGE_PROMOTE &&
                                      proposal.expected_term() == damage_term_ &&
                                      entries_.back().store_id() == damaged_index_;
                 });
  }

  std::mt19937_64 random_;
  const Defect defect_;
  const size_t damaged_index_;  // The server whose disk may be damaged, if any.
  StepCounts& step_counts_;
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
  StepCounts step_counts;
  run_seeds(3000, [&](uint64_t seed) {
    EXPECT_EQ(StandbySimulation(seed, Defect::kNone, step_counts).run(), "");
  });
  using enum PairStep;
  for (const PairStep step : {kPair, kProposeEviction, kUnpair, kProposePromotion, kDemote,
                              kComparePositions, kTakeOver, kActivate})
    EXPECT_GT(step_counts[step], 0) << std::to_underlying(step);
  RecordProperty("failover_count", std::to_string(step_counts[kActivate]));
}

// One seed in about 100,000 reaches this state.
TEST(StandbySimulation, PromotedDiskThatWasRolledBackToAnEarlierPrimaryGoesOffline) {
  pb::VolumeEntry entry;
  entry.set_server("a");
  entry.mutable_standby()->set_server("b");
  entry.set_promoted_term(2);
  entry.set_standby_term(4);
  EXPECT_EQ(plan_pair_step("a", &entry, {.primary = {{.paired_term = 1}}}),
            PairStep::kMarkRolledBack);
  EXPECT_EQ(plan_pair_step("a", &entry,
                           {.primary = {{.paired_term = 3, .currency = Currency::kCurrent}}}),
            PairStep::kUnpair);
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
        std::pair(Defect::kIgnoresClientLeases, "a client's cache is stale")}) {
    StepCounts step_counts;
    uint64_t seed = 0;
    while (seed < kMaxSeedCount && StandbySimulation(seed, defect, step_counts).run() != expected)
      ++seed;
    EXPECT_LT(seed, kMaxSeedCount) << "defect " << std::to_underlying(defect);
  }
}

}  // namespace
}  // namespace cellfs::fileserver
