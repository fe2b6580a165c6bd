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
constexpr VolumeId kVolume{1};
constexpr uint64_t kInodeCount = 12;

struct Counters {
  size_t stale_read_count = 0;
  size_t late_acknowledgement_count = 0;
  size_t cache_hit_count = 0;
  size_t expiry_wait_count = 0;
  size_t eviction_count = 0;
  size_t handoff_count = 0;
  size_t planned_restart_count = 0;
};

// Deliberate protocol errors, which show that the checker can fail.
enum class Defect {
  kNone,
  kNoWaitForConfirmation,
  kNoRecoveryHold,
  kNoWaitBeforeHandoff,
  kNoWaitForRecall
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
  uint64_t last_sequence = 0;
  uint64_t abandoned_sequence = 0;
  std::set<uint64_t> pending_sequences;
};

struct Server {
  Server(uint64_t first_epoch, TimePoint recovery_end)
      : recovery_end(recovery_end),
        sessions(kLease, first_epoch),
        callbacks({.max_callback_count = 32, .shard_count = 1, .recovery_end = recovery_end}) {}

  TimePoint recovery_end;
  bool is_stopping = false;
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
    server_ = std::make_unique<Server>(++server_generation_ << 32, recovery_end);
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
    if (draw_below(600) == 0)
      replace_server(defect_ == Defect::kNoRecoveryHold ? now_ : now_ + kLease);
    if (draw_below(600) == 0) hand_off_volume();
    if (server_->is_stopping || draw_below(600) == 0) advance_planned_restart();
    schedule_event(kTick, [this] { run_server_timer(); });
  }

  void advance_planned_restart() {
    if (!std::exchange(server_->is_stopping, true)) server_->sessions.start_recall(now_);
    if (defect_ != Defect::kNoWaitForRecall && !server_->sessions.is_recall_complete(now_)) return;
    ++counters_.planned_restart_count;
    replace_server(server_->recovery_end);
  }

  void hand_off_volume() {
    const auto barrier = make_barrier([this] {
      schedule_server_step([this] {
        ++counters_.handoff_count;
        replace_server(now_);
      });
    });
    server_->callbacks.set_withdrawn(kVolume, true);
    server_->callbacks.break_callbacks({kVolume, kWholeVolume}, {}, nullptr,
                                       defect_ == Defect::kNoWaitBeforeHandoff ? nullptr : barrier,
                                       now_);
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

  static bool adopt_epoch(Client& client, uint64_t epoch) {
    if (epoch > client.epoch) {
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
      if (invalidation.inode() == 0) client.cached_versions.clear();
    }
    if (!invalidations.empty()) renew_lease(client);
  }

  void renew_lease(Client& client) {
    pb::RenewLease::Request request;
    request.set_callback_epoch(client.epoch);
    request.set_confirmed_sequence(client.applied_sequence);
    send_message(client, [this, &client, request, send_time = now_] {
      const auto reply = open_session(client)->renew_lease(request, now_);
      send_message(client, [this, &client, reply, send_time] {
        if (!adopt_epoch(client, reply.lease().callback_epoch())) return;
        apply_invalidations(client, reply.invalidations());
        extend_lease(client, reply.lease(), send_time);
      });
    });
  }

  void read_inode(Client& client, uint64_t inode) {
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
          const auto grant = server_->callbacks.begin_call(session, kVolume, now_);
          const bool has_callback =
              server_->callbacks.add_callback(grant, {kVolume, InodeId{inode}}, true, now_);
          schedule_server_step([=, this, &client] {
            send_message(client, [=, &client, version = versions_[inode]] {
              if (!adopt_epoch(client, grant.lease.callback_epoch())) return;
              extend_lease(client, grant.lease, send_time);
              const uint64_t last_invalidation =
                  std::max(client.invalidated_sequences[inode], client.invalidated_sequences[0]);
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
        acknowledged_versions_[inode] = std::max(acknowledged_versions_[inode], version);
      };
      schedule_server_step([=, this, &client] {
        const auto barrier = make_barrier([=, this, &client] { send_message(client, on_reply); });
        server_->callbacks.break_callbacks(
            {kVolume, InodeId{inode}}, {},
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
}

TEST(CoherenceSimulation, DetectsEachMissingWait) {
  for (const Defect defect : {Defect::kNoWaitForConfirmation, Defect::kNoRecoveryHold,
                              Defect::kNoWaitBeforeHandoff, Defect::kNoWaitForRecall}) {
    Counters counters;
    for (uint64_t seed = 1; seed <= 200 && counters.stale_read_count == 0; ++seed) {
      Simulation(seed, defect, counters).run();
    }
    EXPECT_GT(counters.stale_read_count, 0) << std::to_underlying(defect);
  }
}

}  // namespace
}  // namespace cellfs::fileserver
