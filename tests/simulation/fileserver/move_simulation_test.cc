// Moves one volume among three servers under writes, with lagging entries, lost and reordered
// calls, cancellations, crashes, and wiped or rolled-back disks. Every decision is made by
// jobs/plan.h and jobs/move_protocol.h; this file supplies the disks, the network and the database.
// A copy's version stands for its contents.
#include <random>

#include "fileserver/jobs/move_protocol.h"
#include "fileserver/jobs/plan.h"
#include "support/simulation.h"
#include "support/testing.h"

namespace cellfs::fileserver {
namespace {

struct Server {
  std::string name;
  LocalVolumeStatus disk;
  LocalVolumeStatus old_disk;
  size_t entry_index = 0;
  uint64_t claim = 0;  // The fencing number under which it blocks writes.
  uint64_t claim_job_id = 0;
  bool is_sealed = false;  // The target has confirmed that claim's data.
};

struct Message {
  Server* receiver = nullptr;  // Null: the database.
  std::function<void()> deliver;
};

using StepCounts = std::map<Step, int>;

class MoveSimulation {
 public:
  MoveSimulation(uint64_t seed, StepCounts& step_counts)
      : random_(seed), damages_disks_(seed % 2 == 1), step_counts_(step_counts) {
    history_.emplace_back().set_server(servers_[0].name);
    servers_[0].disk.read_write = LocalCopyStatus{.metadata = metadata_};
  }

  void run() {
    for (int step = 0; step < 1500; ++step) {
      run_random_action(servers_[random_() % servers_.size()]);
      ASSERT_LE(count_serving_servers(), 1);
    }
    for (int round = 0; round < 20; ++round) {
      for (Server& server : servers_) {
        server.entry_index = history_.size() - 1;
        run_step(server);
        while (!network_.empty()) take_message().deliver();
      }
    }
    EXPECT_FALSE(history_.back().has_job());
    EXPECT_GE(count_serving_servers(), damages_disks_ ? 0 : 1);
    for (const Server& server : servers_) {
      if (server.name == history_.back().server()) continue;
      EXPECT_FALSE(server.disk.incoming || server.disk.read_write) << server.name << " leaks space";
    }
  }

 private:
  static bool is_serving(const Server& server) {
    return server.disk.read_write && check_online(*server.disk.read_write);
  }

  int count_serving_servers() const {
    return std::ranges::count_if(servers_, [&](const Server& server) {
      if (is_serving(server)) EXPECT_EQ(server.disk.read_write->version, acknowledged_version_);
      return is_serving(server);
    });
  }

  void run_random_action(Server& server) {
    const uint64_t choice = random_() % 1000;
    if (choice < 350) {
      run_step(server);
    } else if (choice < 700) {
      if (network_.empty()) return;
      const Message message = take_message();
      if (choice < 660) message.deliver();
    } else if (choice < 800) {
      server.entry_index = std::min(server.entry_index + 1 + random_() % 3, history_.size() - 1);
    } else if (choice < 900) {
      if (is_serving(server) && server.claim == 0)
        server.disk.read_write->version = ++acknowledged_version_;
    } else if (choice < 930) {
      submit_command(server, /*cancels=*/choice < 903);
    } else if (choice < 960) {
      server.claim = 0;  // The handoff times out.
    } else if (choice < 985) {
      server.old_disk = server.disk;
    } else {
      crash_server(server, damages_disks_ && choice >= 998);
    }
  }

  void submit_command(const Server& target, bool cancels) {
    pb::VolumeEntry entry = history_.back();
    if (entry.has_job() != cancels || entry.server() == target.name) return;
    pb::Job& job = *entry.mutable_job();
    if (cancels) {
      job.set_is_cancel_requested(true);
    } else {
      job.set_id(history_.size());
      job.set_kind(pb::JOB_KIND_MOVE);
      job.set_target_server(target.name);
    }
    history_.push_back(entry);
  }

  void crash_server(Server& server, bool damages_disk) {
    std::erase_if(network_, [&](const Message& message) { return message.receiver == &server; });
    server.claim = 0;
    server.entry_index = history_.size() - 1;
    if (!damages_disk) return;
    server.disk = random_() % 3 == 0 ? LocalVolumeStatus() : server.old_disk;
    for (auto* copy : {&server.disk.read_write, &server.disk.incoming}) {
      if (*copy) mark_rolled_back((*copy)->state);
    }
  }

  void run_step(Server& server) {
    const auto plan_step = [&] {
      return plan_volume_step(server.name, &history_[server.entry_index], server.disk);
    };
    if (server.claim != 0) return finish_handoff(server);
    if (requires_current_entry(plan_step())) server.entry_index = history_.size() - 1;
    const pb::VolumeEntry entry = history_[server.entry_index];
    const Step step = plan_step();
    ++step_counts_[step];
    std::optional<LocalCopyStatus>& copy = server.disk.read_write;
    if (step == Step::kCopyToTarget) {
      send_data(server, entry, server.claim = ++last_fencing_number_);
    } else if (step == Step::kSendDecision) {
      send_decision(server, entry);
    } else if (step == Step::kCompleteJob || step == Step::kFailJob) {
      report_job(entry, step == Step::kCompleteJob);
    } else if (step == Step::kDropVolume || step == Step::kDropIncoming) {
      (step == Step::kDropVolume ? copy : server.disk.incoming).reset();
    } else if (step == Step::kMarkRolledBack) {
      copy->state.set_phase(pb::COPY_PHASE_ACTIVE);
      mark_rolled_back(copy->state);
    } else {
      EXPECT_EQ(step, Step::kNone);
    }
  }

  void finish_handoff(Server& source) {
    if (source.is_sealed) {
      pb::CopyState& state = source.disk.read_write->state;
      state.set_phase(pb::COPY_PHASE_HANDED_OFF);
      state.set_job_id(source.claim_job_id);
      state.set_fencing_number(source.claim);
    }
    if (source.is_sealed || network_.empty()) source.claim = 0;
  }

  void send_data(Server& source, const pb::VolumeEntry& entry, uint64_t fencing_number) {
    source.is_sealed = false;
    source.claim_job_id = entry.job().id();
    Server& target = find_target(entry);
    pb::StageMove::Request request;
    request.set_job_id(entry.job().id());
    request.set_fencing_number(fencing_number);
    request.set_is_rolled_back(source.disk.read_write->state.phase() == pb::COPY_PHASE_HANDED_OFF);
    network_.push_back({&target, [&, request, version = source.disk.read_write->version] {
                          if (!check_stage_order(target.disk, request)) return;
                          std::optional<LocalCopyStatus>& copy = target.disk.incoming;
                          if (!copy || copy->state.job_id() != request.job_id())
                            copy = LocalCopyStatus{.metadata = metadata_};
                          copy->version = version;
                          copy->state.set_phase(pb::COPY_PHASE_STAGED);
                          copy->state.set_job_id(request.job_id());
                          mark_sealed(copy->state, request);
                          source.is_sealed |= source.claim == request.fencing_number();
                        }});
  }

  void send_decision(Server& source, const pb::VolumeEntry& entry) {
    const auto get_decision = [&source, entry] {
      return make_decision(entry, source.disk.read_write.value_or(LocalCopyStatus()).state);
    };
    Server& target = find_target(entry);
    network_.push_back({&target, [&, entry, get_decision, decision = get_decision()] {
                          const TargetAction action = plan_target_action(target.disk, decision);
                          if (action == TargetAction::kPublish) {
                            target.disk.read_write = std::exchange(target.disk.incoming, {});
                            target.disk.read_write->state.set_phase(pb::COPY_PHASE_ACTIVE);
                          }
                          if (action == TargetAction::kDiscard) target.disk.incoming.reset();
                          const bool is_published =
                              action == TargetAction::kPublish || action == TargetAction::kConfirm;
                          if (is_published || decision.fencing_number() == 0)
                            return report_job(entry, is_published);
                          if (get_decision().fencing_number() != decision.fencing_number()) return;

                          send_data(source, entry, decision.fencing_number());
                        }});
  }

  // The report can commit after its sender has crashed.
  void report_job(const pb::VolumeEntry& entry, bool has_succeeded) {
    network_.push_back({nullptr, [this, job = entry.job(), has_succeeded] {
                          pb::VolumeEntry next = history_.back();
                          if (next.job().id() != job.id()) return;
                          if (has_succeeded) next.set_server(job.target_server());
                          next.clear_job();
                          history_.push_back(next);
                        }});
  }

  Server& find_target(const pb::VolumeEntry& entry) {
    return *std::ranges::find(servers_, entry.job().target_server(), &Server::name);
  }

  Message take_message() {
    std::swap(network_[random_() % network_.size()], network_.back());
    Message message = std::move(network_.back());
    network_.pop_back();
    return message;
  }

  std::mt19937_64 random_;
  bool damages_disks_;
  StepCounts& step_counts_;
  std::shared_ptr<const pb::VolumeMetadata> metadata_ = std::make_shared<pb::VolumeMetadata>();
  std::array<Server, 3> servers_{{{.name = "a"}, {.name = "b"}, {.name = "c"}}};
  std::vector<pb::VolumeEntry> history_;
  std::vector<Message> network_;
  uint64_t acknowledged_version_ = 0;
  uint64_t last_fencing_number_ = 0;
};

TEST(MoveSimulation, OneServerServesEveryAcknowledgedWrite) {
  StepCounts step_counts;
  run_seeds(1000, [&](uint64_t seed) { MoveSimulation(seed, step_counts).run(); });
  EXPECT_GT(step_counts[Step::kSendDecision], 0);
}

}  // namespace
}  // namespace cellfs::fileserver
