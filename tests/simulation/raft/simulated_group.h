// Raft nodes on a simulated network, clock and disks, with the safety checks. A violation throws.
#pragma once

#include <functional>
#include <map>

#include "raft/node.h"

namespace cellfs::raft {

struct Conditions {
  double loss_probability = 0;
  double duplicate_probability = 0;
  double long_delay_probability = 0;  // Of up to 5 s, for a message or a disk write.
  Duration max_message_delay = 2ms;
  Duration max_write_delay = 2ms;
  uint64_t snapshot_interval = UINT64_MAX;  // In entries.
};

// The state machine is a running hash of the applied entries.
struct Snapshot {
  pb::LogBase base;
  uint64_t state_hash = 0;
};

struct Disk {
  pb::LogWrite log;
  Snapshot snapshot;
};

struct Machine {
  std::unique_ptr<Node> node;  // Null while it is down.
  Disk disk;
  DiskState disk_state = DiskState::kCurrent;  // What the next start is told.
  uint64_t start_count = 0;
  uint64_t applied_index = 0;
  uint64_t state_hash = 0;
  std::optional<pb::LogWrite> pending_write;
  bool is_pending_write_current = false;
  bool is_disk_stuck = false;
  bool is_timer_stopped = false;  // It receives messages but never campaigns.
  TimePoint resume_time;          // It is frozen until then.
  // Linearizable reads in progress: the greatest committed index at their start, by round.
  std::map<uint64_t, uint64_t> pending_reads;
};

class SimulatedGroup {
 public:
  // The machines are named "a", "b" and so on. Those after the members have empty disks.
  SimulatedGroup(size_t member_count, size_t machine_count, uint64_t seed, Options options = {});

  void run_for(Duration duration);
  // Returns whether `condition` became true.
  bool run_until(const std::function<bool()>& condition, Duration timeout = 60s);

  void start(const std::string& name);
  // The write in progress is stored only if `stores_pending_write`.
  void crash(const std::string& name, bool stores_pending_write = false);
  // Runs `action` on a running node, and handles its output.
  void act(const std::string& name, const std::function<void(Node&)>& action);
  Result<Position> propose(const std::string& name, const std::string& command);
  void start_read(const std::string& name);

  Machine& get_machine(const std::string& name) { return machines_.at(name); }
  Node& get_node(const std::string& name) { return *get_machine(name).node; }
  const std::vector<std::string>& get_names() const { return names_; }
  // The running leader with the highest term. Empty if there is none.
  std::string find_leader() const;
  bool is_committed(Position position) const;
  uint64_t get_committed_index() const { return committed_.size() - 1; }
  uint64_t get_confirmed_read_count() const { return confirmed_read_count_; }
  uint64_t get_installed_snapshot_count() const { return installed_snapshot_count_; }
  std::string describe_nodes() const;
  TimePoint get_time() const { return now_; }

  uint64_t draw_integer(uint64_t limit) { return random_() % limit; }
  bool draw_event(double probability) { return draw_integer(1'000'000) < probability * 1e6; }
  Duration draw_duration(Duration limit) { return Duration(draw_integer(limit.count())); }

  Conditions conditions;
  // Decides at sending whether a message is lost.
  std::function<bool(const pb::RaftMessage&)> drops_message = [](const auto&) { return false; };

 private:
  struct CommittedEntry {
    uint64_t term = 0;
    uint64_t state_hash = 0;
  };

  // `action` is dropped if the machine restarts first, and postponed while it is frozen.
  void schedule(const std::string& name, Duration delay, std::function<void(Node&)> action);
  void schedule_tick(const std::string& name);
  Duration draw_delay(Duration usual_limit);
  void handle_output(const std::string& name);
  void send_message(const pb::RaftMessage& message);
  void finish_write(const std::string& name);
  void fetch_snapshot(const std::string& name, const std::string& source);
  void apply_committed(Machine& machine);
  void check_leader(const std::string& name);

  std::mt19937_64 random_;
  Options options_;
  TimePoint now_{1h};
  std::multimap<TimePoint, std::function<void()>> events_;
  std::vector<std::string> names_;
  std::map<std::string, Machine> machines_;
  std::vector<CommittedEntry> committed_ = {{}, {.term = 1}};             // By index.
  std::map<uint64_t, std::pair<std::string, uint64_t>> leaders_by_term_;  // Name and start count.
  uint64_t confirmed_read_count_ = 0;
  uint64_t installed_snapshot_count_ = 0;
};

}  // namespace cellfs::raft
