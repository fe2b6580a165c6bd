// Runs the server's callback and lease state machines against model clients that follow the rules
// in proto/file.proto, on a network that delays, reorders and loses messages.
#include <map>
#include <random>

#include "fileserver/calls/callback_table.h"
#include "fileserver/calls/session_table.h"
#include "support/simulation.h"
#include "support/testing.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kLease = 5s;
constexpr Duration kTick = 50ms;
constexpr uint64_t kVolumeCount = 3;
constexpr uint64_t kInodeCount = 12;
constexpr size_t kLeaseRecordCount = 5;  // Too few for the sessions of two processes.

VolumeId get_volume(uint64_t inode) {
  return VolumeId{1 + (inode - 1) * kVolumeCount / kInodeCount};
}

struct Counters {
  size_t stale_read_count = 0;
  size_t late_acknowledgement_count = 0;
  size_t cache_hit_count = 0;
  size_t expiry_wait_count = 0;
  size_t eviction_count = 0;
  size_t handoff_count = 0;
  size_t planned_restart_count = 0;
  size_t power_loss_count = 0;
  size_t early_acknowledgement_count = 0;  // Within a fifth of a lease after a crash.
};

// Deliberate protocol errors, which show that the checker can fail.
enum class Defect {
  kNone,
  kNoWaitForConfirmation,
  kNoRecoveryHold,
  kNoWaitBeforeHandoff,
  kNoWaitForRecall,
  kNoInheritedLeases,
  kRecordsLostAtSecondCrash,
  kOnlyFirstVolumeRecorded,
  kCheckInBeforeKernelInvalidation
};

// What the kernel still answers from after the client has learned of a new epoch.
struct KernelCache {
  TimePoint expiry;
  std::map<uint64_t, uint64_t> versions;  // By inode.
};

struct Client {
  SessionKey key;
  TimePoint partition_end;
  TimePoint idle_end;
  uint64_t epoch = 0;
  uint64_t applied_sequence = 0;
  TimePoint lease_expiry;
  std::map<uint64_t, uint64_t> cached_versions;        // By inode.
  std::map<uint64_t, uint64_t> invalidated_sequences;  // By inode.
  std::map<uint64_t, uint64_t> own_versions;           // By inode.
  std::map<VolumeId, uint64_t> invalidated_volume_sequences;
  std::map<uint64_t, KernelCache> ended_epoch_caches;  // By epoch.
  uint64_t last_sequence = 0;
  uint64_t abandoned_sequence = 0;
  std::set<uint64_t> pending_sequences;
};

struct Server {
  Server(uint64_t first_epoch, TimePoint recovery_end, std::span<LeaseRecord> record_file,
         TimePoint now)
      : recovery_end(recovery_end),
        max_lease_expiry(recovery_end),
        records(record_file, kLease, now),
        sessions(kLease, first_epoch, &records),
        callbacks({.max_callback_count = 32, .shard_count = 1, .recovery_end = recovery_end}) {}

  TimePoint recovery_end;
  TimePoint max_lease_expiry;  // Of the leases without a record.
  bool is_stopping = false;
  LeaseRecordTable records;
  SessionTable sessions;
  CallbackTable callbacks;
};

class Simulation {
 public:
  Simulation(uint64_t seed, Defect defect, Counters& counters)
      : random_(seed), defect_(defect), counters_(counters), clients_(4) {}

  void run() {
    replace_server(now_);
    for (size_t index = 0; index < clients_.size(); ++index) {
      clients_[index].key = {SessionId{index + 1}, static_cast<PrincipalId>(index % 2 + 1)};
      run_client(clients_[index]);
    }
    run_server_timer();
    const TimePoint end = now_ + 60s;
    while (now_ < end) {
      auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    replace_server(now_);
  }

 private:
  using Event = std::function<void()>;

  uint64_t draw_below(uint64_t limit) { return random_() % limit; }
  Duration draw_delay() { return 1us * draw_below(draw_below(30) == 0 ? 3'000'000 : 5'000); }
  void schedule_event(Duration delay, Event event) {
    events_.emplace(now_ + delay, std::move(event));
  }

  // Runs `event` later, unless the server process has ended by then.
  void schedule_server_step(Event event) {
    schedule_event(draw_delay(), [this, event, generation = server_generation_] {
      if (generation == server_generation_) event();
    });
  }

  void send_message(const Client& client, Event on_delivery) {
    if (now_ < client.partition_end || draw_below(50) == 0) return;
    schedule_event(draw_delay(), std::move(on_delivery));
  }

  void replace_server(TimePoint recovery_end) {
    if (server_) counters_.eviction_count += server_->callbacks.get_eviction_count();
    server_ =
        std::make_unique<Server>(++server_generation_ << 32, recovery_end, record_file_, now_);
    if (defect_ == Defect::kNoInheritedLeases) return;
    for (InheritedLease lease : server_->records.get_inherited_leases()) {
      if (defect_ == Defect::kOnlyFirstVolumeRecorded) lease.volumes->resize(1);
      server_->callbacks.get_recovery_hold().add_lease(lease);
    }
    if (defect_ == Defect::kRecordsLostAtSecondCrash) clear_record_file();
  }

  void clear_record_file() {
    for (LeaseRecord& record : record_file_) record.set_expiry({});
  }

  void crash_server() {
    if (draw_below(2) == 0) {
      crash_time_ = now_;
      return replace_server(server_->max_lease_expiry);
    }
    ++counters_.power_loss_count;
    clear_record_file();
    replace_server(defect_ == Defect::kNoRecoveryHold ? now_ : now_ + kLease);
  }

  std::shared_ptr<Barrier> make_barrier(Event on_release) {
    return std::make_shared<Barrier>(
        [this, on_release, start = now_, generation = server_generation_](bool waited_for_expiry) {
          if (generation != server_generation_) return;
          counters_.expiry_wait_count += waited_for_expiry;
          counters_.late_acknowledgement_count += now_ > start + kLease + kTick;
          on_release();
        });
  }

  void run_server_timer() {
    server_->callbacks.advance_time(now_);
    if (draw_below(300) == 0) crash_server();
    if (draw_below(600) == 0) hand_off_volumes();
    if (server_->is_stopping || draw_below(600) == 0) advance_planned_restart();
    schedule_event(kTick, [this] { run_server_timer(); });
  }

  void advance_planned_restart() {
    if (!std::exchange(server_->is_stopping, true)) server_->sessions.start_recall(now_);
    if (defect_ != Defect::kNoWaitForRecall && !server_->sessions.is_recall_complete(now_)) return;
    ++counters_.planned_restart_count;
    server_->sessions.finish_recall();
    replace_server(server_->recovery_end);
  }

  void hand_off_volumes() {
    const auto barrier = make_barrier([this] {
      schedule_server_step([this] {
        ++counters_.handoff_count;
        clear_record_file();
        replace_server(now_);
      });
    });
    for (uint64_t volume = 1; volume <= kVolumeCount; ++volume) {
      server_->callbacks.set_withdrawn(VolumeId{volume}, true);
      server_->callbacks.break_callbacks(
          {VolumeId{volume}, kWholeVolume}, {}, nullptr,
          defect_ == Defect::kNoWaitBeforeHandoff ? nullptr : barrier, now_);
    }
  }

  std::shared_ptr<Session> open_session(Client& client) {
    auto session = server_->sessions.open_session(client.key, now_);
    session->set_notifier([this, &client](const pb::Invalidate::Request& request) {
      send_message(client, [this, &client, request] {
        if (adopt_epoch(client, request.callback_epoch())) {
          apply_invalidations(client, request.invalidations());
        }
      });
    });
    return session;
  }

  void check_in(const Client& client, uint64_t epoch) {
    send_message(client, [this, key = client.key, epoch] {
      server_->callbacks.get_recovery_hold().check_in({key.session, key.user, epoch});
    });
  }

  void end_epoch(Client& client) {
    client.ended_epoch_caches[client.epoch] = {client.lease_expiry, client.cached_versions};
    if (defect_ == Defect::kCheckInBeforeKernelInvalidation) check_in(client, client.epoch);
    schedule_event(draw_delay(), [this, &client, epoch = client.epoch] {
      client.ended_epoch_caches.erase(epoch);
      check_in(client, epoch);
    });
  }

  bool adopt_epoch(Client& client, uint64_t epoch) {
    if (epoch > client.epoch) {
      end_epoch(client);
      client.invalidated_volume_sequences.clear();
      client.epoch = epoch;
      client.applied_sequence = 0;
      client.lease_expiry = {};
      client.cached_versions.clear();
      client.invalidated_sequences.clear();
    }
    return epoch == client.epoch;
  }

  static void extend_lease(Client& client, const pb::LeaseState& lease, TimePoint send_time) {
    client.lease_expiry = std::max(client.lease_expiry, send_time + 1ms * lease.lease_ms());
  }

  void apply_invalidations(
      Client& client, const google::protobuf::RepeatedPtrField<pb::Invalidation>& invalidations) {
    for (const pb::Invalidation& invalidation : invalidations) {
      if (invalidation.sequence() != client.applied_sequence + 1) continue;
      client.invalidated_sequences[invalidation.inode()] = ++client.applied_sequence;
      client.cached_versions.erase(invalidation.inode());
      if (invalidation.inode() != 0) continue;
      const VolumeId volume{invalidation.volume_id()};
      client.invalidated_volume_sequences[volume] = client.applied_sequence;
      std::erase_if(client.cached_versions,
                    [&](const auto& entry) { return get_volume(entry.first) == volume; });
    }
    if (!invalidations.empty()) renew_lease(client);
  }

  void record_lease(const Session& session) {
    if (session.has_unrecorded_lease()) server_->max_lease_expiry = now_ + kLease;
  }

  void renew_lease(Client& client) {
    pb::RenewLease::Request request;
    request.set_callback_epoch(client.epoch);
    request.set_confirmed_sequence(client.applied_sequence);
    send_message(client, [this, &client, request, send_time = now_] {
      const auto session = open_session(client);
      const auto reply = session->renew_lease(request, now_);
      record_lease(*session);
      send_message(client, [this, &client, reply, send_time] {
        if (!adopt_epoch(client, reply.lease().callback_epoch())) return;
        apply_invalidations(client, reply.invalidations());
        extend_lease(client, reply.lease(), send_time);
      });
    });
  }

  void read_inode(Client& client, uint64_t inode) {
    for (const auto& [epoch, cache] : client.ended_epoch_caches) {
      counters_.stale_read_count += now_ < cache.expiry && cache.versions.contains(inode) &&
                                    cache.versions.at(inode) < acknowledged_versions_[inode];
    }
    if (now_ < client.lease_expiry && client.cached_versions.contains(inode)) {
      ++counters_.cache_hit_count;
      counters_.stale_read_count += client.cached_versions[inode] < acknowledged_versions_[inode];
      return;
    }
    if (now_ >= client.lease_expiry) renew_lease(client);
    send_message(
        client, [this, &client, inode, send_time = now_, abandoned = client.abandoned_sequence] {
          const auto session = open_session(client);
          session->update_options(false, abandoned);
          const auto grant = server_->callbacks.begin_call(session, get_volume(inode), now_);
          const bool has_callback = server_->callbacks.add_callback(
              grant, {get_volume(inode), InodeId{inode}}, true, now_);
          record_lease(*session);
          schedule_server_step([=, this, &client] {
            send_message(client, [=, this, &client, version = versions_[inode]] {
              if (!adopt_epoch(client, grant.lease.callback_epoch())) return;
              extend_lease(client, grant.lease, send_time);
              const uint64_t last_invalidation =
                  std::max(client.invalidated_sequences[inode],
                           client.invalidated_volume_sequences[get_volume(inode)]);
              if (has_callback && last_invalidation <= grant.lease.invalidation_sequence() &&
                  version >= client.own_versions[inode] && abandoned == client.abandoned_sequence) {
                client.cached_versions[inode] = std::max(client.cached_versions[inode], version);
              }
            });
          });
        });
  }

  void write_inode(Client& client, uint64_t inode) {
    const uint64_t sequence = ++client.last_sequence;
    client.pending_sequences.insert(sequence);
    schedule_event(8s, [&client, sequence] {
      if (client.pending_sequences.erase(sequence) == 0) return;
      client.abandoned_sequence = sequence;
      client.cached_versions.clear();
    });
    send_message(client, [=, this, &client] {
      const auto session = open_session(client);
      const uint64_t version = ++versions_[inode];
      const Event on_reply = [=, this, &client] {
        if (client.pending_sequences.erase(sequence) == 0) return;
        client.own_versions[inode] = std::max(client.own_versions[inode], version);
        if (client.cached_versions.contains(inode)) {
          client.cached_versions[inode] = std::max(client.cached_versions[inode], version);
        }
        // A mutation's reply passes through the kernel, which applies it (rule 5).
        for (auto& [epoch, cache] : client.ended_epoch_caches) {
          if (cache.versions.contains(inode))
            cache.versions[inode] = std::max(cache.versions[inode], version);
        }
        acknowledged_versions_[inode] = std::max(acknowledged_versions_[inode], version);
      };
      schedule_server_step([=, this, &client] {
        const auto barrier = make_barrier([=, this, &client] {
          counters_.early_acknowledgement_count += now_ < crash_time_ + kLease / 5;
          send_message(client, on_reply);
        });
        server_->callbacks.break_callbacks(
            {get_volume(inode), InodeId{inode}}, {},
            session->has_abandoned(sequence) ? nullptr : session.get(),
            defect_ == Defect::kNoWaitForConfirmation ? nullptr : barrier, now_);
      });
    });
  }

  void run_client(Client& client) {
    schedule_event(1ms * draw_below(40), [this, &client] { run_client(client); });
    if (now_ < client.idle_end) return;
    const uint64_t choice = draw_below(1000);
    const uint64_t inode = 1 + draw_below(1 + draw_below(kInodeCount));
    if (choice == 0) {
      client.partition_end = now_ + 1ms * draw_below(10'000);
    } else if (choice == 1) {
      client.idle_end = now_ + 1ms * draw_below(10'000);
    } else if (choice < 40) {
      write_inode(client, inode);
    } else {
      read_inode(client, inode);
    }
  }

  std::mt19937_64 random_;
  Defect defect_;
  Counters& counters_;
  TimePoint now_{1h};
  std::vector<Client> clients_;
  std::multimap<TimePoint, Event> events_;
  std::map<uint64_t, uint64_t> versions_;
  std::map<uint64_t, uint64_t> acknowledged_versions_;
  uint64_t server_generation_ = 0;
  TimePoint crash_time_;
  std::array<LeaseRecord, kLeaseRecordCount> record_file_;
  std::unique_ptr<Server> server_;
};

TEST(CoherenceSimulation, CachedReadsSeeEveryAcknowledgedWrite) {
  Counters counters;
  run_seeds(200, [&](uint64_t seed) {
    Simulation(seed, Defect::kNone, counters).run();
    EXPECT_EQ(counters.stale_read_count, 0);
  });
  EXPECT_EQ(counters.late_acknowledgement_count, 0);
  EXPECT_GT(counters.cache_hit_count, 100'000);
  EXPECT_GT(counters.expiry_wait_count, 0);
  EXPECT_GT(counters.eviction_count, 0);
  EXPECT_GT(counters.handoff_count, 0);
  EXPECT_GT(counters.planned_restart_count, 0);
  EXPECT_GT(counters.power_loss_count, 0);
  EXPECT_GT(counters.early_acknowledgement_count, 0);
}

TEST(CoherenceSimulation, DetectsEachMissingWait) {
  for (const Defect defect :
       {Defect::kNoWaitForConfirmation, Defect::kNoRecoveryHold, Defect::kNoWaitBeforeHandoff,
        Defect::kNoWaitForRecall, Defect::kNoInheritedLeases, Defect::kRecordsLostAtSecondCrash,
        Defect::kOnlyFirstVolumeRecorded, Defect::kCheckInBeforeKernelInvalidation}) {
    Counters counters;
    // A seed's run varies between processes, and 200 seeds can miss the rarest defect.
    for (uint64_t seed = 1; seed <= 5000 && counters.stale_read_count == 0; ++seed) {
      Simulation(seed, defect, counters).run();
    }
    EXPECT_GT(counters.stale_read_count, 0) << std::to_underlying(defect);
  }
}

}  // namespace
}  // namespace cellfs::fileserver
