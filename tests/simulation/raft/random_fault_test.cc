// Seeded schedules of faults. SimulatedGroup checks safety at every step; each run ends with a
// check of progress.
#include <gtest/gtest.h>

#include "simulation/raft/simulated_group.h"
#include "support/simulation.h"

namespace cellfs::raft {
namespace {

constexpr size_t kMachineCount = 7;
constexpr size_t kStepCount = 150;

Options draw_options(uint64_t seed) {
  // Small limits make short runs reach them.
  return {.max_append_bytes = seed % 3 == 0 ? 1 : kMiB,
          .max_unconfirmed_entry_count = seed % 5 == 0 ? 1U : 256U};
}

class FaultSchedule {
 public:
  explicit FaultSchedule(uint64_t seed)
      : group_(seed % 2 == 0 ? 3 : 5, kMachineCount, seed, draw_options(seed)),
        changes_members_(group_.draw_event(0.5)),
        max_step_duration_(group_.draw_event(0.5) ? 150ms : 600ms) {
    group_.conditions = {.loss_probability = group_.draw_event(0.5) ? 0.1 : 0,
                         .duplicate_probability = group_.draw_event(0.5) ? 0.1 : 0,
                         .long_delay_probability = group_.draw_event(0.5) ? 0.05 : 0,
                         .max_message_delay = group_.draw_event(0.5) ? 2ms : 60ms,
                         .max_write_delay = group_.draw_event(0.5) ? 2ms : 100ms,
                         .snapshot_interval = 2 + group_.draw_integer(40)};
  }

  void inject_faults() {
    group_.drops_message = [this](const pb::RaftMessage& message) {
      return cut_links_.contains({message.from(), message.to()});
    };
    for (size_t step = 0; step < kStepCount; ++step) {
      send_requests();
      group_.run_for(group_.draw_duration(2 * group_.conditions.max_message_delay));
      inject_fault();
      group_.run_for(group_.draw_duration(max_step_duration_));
    }
  }

  // Returns whether every member recovers, and a majority alone then commits.
  bool heal_and_commit() {
    cut_links_.clear();
    group_.conditions = {.snapshot_interval = group_.conditions.snapshot_interval};
    for (const std::string& name : group_.get_names()) group_.start(name);
    group_.run_for(5s);
    if (!commit_command() || !group_.run_until([this] { return are_members_current(); })) {
      return false;
    }
    group_.run_for(2s);
    if (!group_.run_until([this] { return are_members_current(); })) return false;
    const Configuration members = get_members();
    isolate(group_.find_leader());
    if (members.members_size() >= 5) group_.crash(members.members(0).name());
    return commit_command();
  }

  const SimulatedGroup& get_group() const { return group_; }
  size_t get_disk_loss_count() const { return disk_loss_count_; }

 private:
  void send_requests() {
    for (const std::string& name : group_.get_names()) {
      group_.start_read(name);
      group_.act(name, [command = std::to_string(++command_count_)](Node& node) {
        std::ignore = node.propose(command);
      });
    }
  }

  void inject_fault() {
    const std::string leader = group_.find_leader();
    const std::string name = !leader.empty() && group_.draw_event(0.3) ? leader : draw_name();
    const std::function<void()> faults[] = {
        [&] { crash(name); },
        [&] { restart(name); },
        [&] { reboot(name); },
        [&] { lose_disk(name); },
        [&] { saved_disks_[name] = group_.get_machine(name).disk; },
        [&] {
          group_.get_machine(name).resume_time = group_.get_time() + group_.draw_duration(2s);
        },
        [&] { isolate(name); },
        [&] { cut_links_.insert({name, draw_name()}); },
        [&] { change_member(leader, name); },
        [&] {
          if (group_.draw_event(0.2)) reboot_all();
        },
    };
    if (group_.draw_event(0.35)) faults[group_.draw_integer(std::size(faults))]();
    if (group_.draw_event(0.15)) cut_links_.clear();
    group_.start(draw_name());
  }

  std::string draw_name() { return group_.get_names()[group_.draw_integer(kMachineCount)]; }
  void crash(const std::string& name) { group_.crash(name, group_.draw_event(0.5)); }

  void restart(const std::string& name) {
    crash(name);
    group_.start(name);
  }

  void reboot(const std::string& name) {
    crash(name);
    DiskState& state = group_.get_machine(name).disk_state;
    state = std::max(state, DiskState::kUnproven);
    group_.start(name);
  }

  void reboot_all() {
    for (const std::string& name : group_.get_names()) reboot(name);
  }

  // One disk at a time is emptied or rolled back, the latter possibly without any sign of it.
  void lose_disk(const std::string& name) {
    if (!lost_disk_.empty() && lost_disk_ != name &&
        group_.get_machine(lost_disk_).disk_state != DiskState::kCurrent) {
      return;
    }
    Machine& machine = group_.get_machine(name);
    if (!machine.node || !find_member(machine.node->get_log().get_configuration(), name)) return;
    crash(name);
    const bool is_rollback = saved_disks_[name].log.has_base() && group_.draw_event(0.6);
    machine.disk = is_rollback ? saved_disks_[name] : Disk();
    machine.disk_state =
        is_rollback && group_.draw_event(0.5) ? DiskState::kUnproven : DiskState::kStale;
    lost_disk_ = name;
    ++disk_loss_count_;
    group_.start(name);
  }

  void isolate(const std::string& name) {
    for (const std::string& other : group_.get_names()) {
      cut_links_.insert({{name, other}, {other, name}});
    }
  }

  void change_member(const std::string& leader, const std::string& name) {
    if (leader.empty() || !changes_members_) return;
    group_.act(leader, [this, name](Node& node) {
      const Configuration& configuration = node.get_log().get_configuration();
      const auto& members = configuration.members();
      pb::RaftMember member;
      member.set_name(name);
      if (!find_member(configuration, name)) {
        std::ignore = node.propose_addition(member, "", group_.get_time());
      } else if (std::count_if(members.begin(), members.end(),
                               std::mem_fn(&pb::RaftMember::is_voter)) > 3) {
        std::ignore = node.propose_removal(name, "", group_.get_time());
      }
    });
  }

  Configuration get_members() {
    return group_.get_node(group_.find_leader()).get_log().get_configuration();
  }

  bool are_members_current() {
    if (group_.find_leader().empty()) return false;
    const Configuration configuration = get_members();
    return std::all_of(configuration.members().begin(), configuration.members().end(),
                       [this](const pb::RaftMember& member) {
                         return member.is_voter() &&
                                group_.get_machine(member.name()).disk_state == DiskState::kCurrent;
                       });
  }

  bool commit_command() {
    for (int attempt = 0; attempt < 20; ++attempt) {
      if (!group_.run_until([this] { return !group_.find_leader().empty(); })) return false;
      const Position position = *group_.propose(group_.find_leader(), "last");
      if (group_.run_until([&] { return group_.is_committed(position); }, 1s)) return true;
    }
    return false;
  }

  SimulatedGroup group_;
  bool changes_members_;
  Duration max_step_duration_;
  std::set<std::pair<std::string, std::string>> cut_links_;
  std::map<std::string, Disk> saved_disks_;
  std::string lost_disk_;
  size_t disk_loss_count_ = 0;
  uint64_t command_count_ = 0;
};

void check_schedule(FaultSchedule& schedule) {
  try {
    schedule.inject_faults();
    EXPECT_TRUE(schedule.heal_and_commit())
        << "no progress" << schedule.get_group().describe_nodes();
  } catch (const std::runtime_error& violation) {
    ADD_FAILURE() << violation.what() << schedule.get_group().describe_nodes();
  }
}

TEST(RandomFaults, KeepSafetyAndEndInProgress) {
  std::map<std::string, uint64_t> totals;
  run_seeds(100, [&](uint64_t seed) {
    FaultSchedule schedule(seed);
    check_schedule(schedule);
    totals["committed entries"] += schedule.get_group().get_committed_index();
    totals["confirmed reads"] += schedule.get_group().get_confirmed_read_count();
    totals["installed snapshots"] += schedule.get_group().get_installed_snapshot_count();
    totals["lost disks"] += schedule.get_disk_loss_count();
  });
  for (const auto& [event, count] : totals) {
    fmt::print("{}: {}\n", event, count);
    EXPECT_GT(count, 0U) << event;
  }
}

}  // namespace
}  // namespace cellfs::raft
