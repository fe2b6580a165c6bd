#include "simulation/raft/simulated_group.h"

#include "base/checksum.h"

namespace cellfs::raft {
namespace {

constexpr Duration kTickInterval = 20ms;
constexpr Duration kMaxLongDelay = 5s;

void require(bool condition, const char* violation) {
  if (!condition) throw std::runtime_error(violation);
}

void store_pending_write(Machine& machine) {
  merge_write(machine.disk.log, *std::exchange(machine.pending_write, std::nullopt));
  machine.disk_state =
      machine.is_pending_write_current ? DiskState::kCurrent : DiskState::kUnproven;
}

}  // namespace

SimulatedGroup::SimulatedGroup(size_t member_count, size_t machine_count, uint64_t seed,
                               Options options)
    : random_(seed), options_(std::move(options)) {
  Disk initial_disk;
  pb::LogBase& base = initial_disk.snapshot.base;
  *base.mutable_position() = encode_position({1, 1});
  for (size_t index = 0; index < machine_count; ++index) {
    names_.emplace_back(1, static_cast<char>('a' + index));
    if (index >= member_count) continue;
    pb::RaftMember& member = *base.mutable_configuration()->add_members();
    member.set_name(names_.back());
    member.set_is_voter(true);
  }
  *initial_disk.log.mutable_base() = base;
  initial_disk.log.mutable_hard_state()->set_term(1);
  options_.seed_members = names_;
  for (size_t index = 0; index < machine_count; ++index) {
    machines_[names_[index]] = index < member_count ? Machine{.disk = initial_disk}
                                                    : Machine{.disk_state = DiskState::kStale};
  }
  for (size_t index = 0; index < member_count; ++index) start(names_[index]);
}

void SimulatedGroup::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool SimulatedGroup::run_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = now_ + timeout;
  while (!condition()) {
    if (events_.empty() || events_.begin()->first > deadline) {
      now_ = deadline;
      return false;
    }
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
  return true;
}

void SimulatedGroup::start(const std::string& name) {
  Machine& machine = get_machine(name);
  if (machine.node) return;
  options_.name = name;
  machine.node =
      std::make_unique<Node>(options_, machine.disk.log, machine.disk_state, random_(), now_);
  machine.applied_index = machine.disk.snapshot.base.position().index();
  machine.state_hash = machine.disk.snapshot.state_hash;
  machine.node->install_snapshot(machine.disk.snapshot.base, now_);
  schedule_tick(name);
}

void SimulatedGroup::crash(const std::string& name, bool stores_pending_write) {
  Machine& machine = get_machine(name);
  if (machine.pending_write && stores_pending_write) store_pending_write(machine);
  machine = {.disk = machine.disk,
             .disk_state = machine.disk_state,
             .start_count = machine.start_count + 1,
             .is_timer_stopped = machine.is_timer_stopped};
}

void SimulatedGroup::act(const std::string& name, const std::function<void(Node&)>& action) {
  const Machine& machine = get_machine(name);
  if (!machine.node) return;
  if (now_ < machine.resume_time) return schedule(name, machine.resume_time - now_, action);
  action(*machine.node);
  handle_output(name);
}

Result<Position> SimulatedGroup::propose(const std::string& name, const std::string& command) {
  Result<Position> position = get_node(name).propose(command);
  act(name, [](Node&) {});
  return position;
}

void SimulatedGroup::start_read(const std::string& name) {
  act(name, [this, name](Node& node) {
    if (node.get_role() != Role::kLeader) return;
    get_machine(name).pending_reads[node.start_confirmation()] = get_committed_index();
  });
}

std::string SimulatedGroup::find_leader() const {
  std::pair<uint64_t, std::string> best;
  for (const auto& [name, machine] : machines_) {
    if (machine.node && machine.node->get_role() == Role::kLeader) {
      best = std::max(best, {machine.node->get_term(), name});
    }
  }
  return best.second;
}

bool SimulatedGroup::is_committed(Position position) const {
  return position.index < committed_.size() && committed_[position.index].term == position.term;
}

std::string SimulatedGroup::describe_nodes() const {
  std::string text;
  for (const auto& [name, machine] : machines_) {
    if (!machine.node) continue;
    const Node& node = *machine.node;
    const Log& log = node.get_log();
    text += fmt::format(
        "\n{}: term {}, leader '{}', disk state {}, base {}, commit {}, last {}@{}, members", name,
        node.get_term(), node.get_leader(), std::to_underlying(node.get_disk_state()),
        log.get_base().index, node.get_commit_index(), log.get_last_index(), log.get_last().term);
    for (const pb::RaftMember& member : log.get_configuration().members()) {
      text += fmt::format(" {}{}", member.name(), member.is_voter() ? "" : "(joining)");
    }
  }
  return text;
}

void SimulatedGroup::schedule(const std::string& name, Duration delay,
                              std::function<void(Node&)> action) {
  events_.emplace(now_ + delay, [this, name, action = std::move(action),
                                 start_count = get_machine(name).start_count] {
    if (get_machine(name).start_count == start_count) act(name, action);
  });
}

void SimulatedGroup::schedule_tick(const std::string& name) {
  schedule(name, kTickInterval + draw_duration(1ms), [this, name](Node& node) {
    if (!get_machine(name).is_timer_stopped) node.tick(now_);
    schedule_tick(name);
  });
}

Duration SimulatedGroup::draw_delay(Duration usual_limit) {
  return draw_duration(draw_event(conditions.long_delay_probability) ? kMaxLongDelay : usual_limit);
}

void SimulatedGroup::handle_output(const std::string& name) {
  Machine& machine = get_machine(name);
  Output output = machine.node->take_output(now_);
  require(!output.has_diverged, "a leader contradicts a committed entry");
  for (const pb::RaftMessage& message : output.messages) send_message(message);
  if (output.write) {
    machine.pending_write = std::move(output.write);
    machine.is_pending_write_current = machine.node->get_disk_state() == DiskState::kCurrent;
    schedule(name, draw_delay(conditions.max_write_delay),
             [this, name](Node&) { finish_write(name); });
  }
  if (!output.snapshot_source.empty()) fetch_snapshot(name, output.snapshot_source);
  apply_committed(machine);
  if (machine.node->get_role() == Role::kLeader) check_leader(name);
}

// A message survives a restart of its sender and of its receiver.
void SimulatedGroup::send_message(const pb::RaftMessage& message) {
  if (drops_message(message) || draw_event(conditions.loss_probability)) return;
  do {
    events_.emplace(now_ + draw_delay(conditions.max_message_delay), [this, message] {
      act(message.to(), [this, message](Node& node) { node.receive(message, now_); });
    });
  } while (draw_event(conditions.duplicate_probability));
}

void SimulatedGroup::finish_write(const std::string& name) {
  Machine& machine = get_machine(name);
  if (machine.is_disk_stuck) {
    return schedule(name, kTickInterval, [this, name](Node&) { finish_write(name); });
  }
  store_pending_write(machine);
  machine.node->finish_write(now_);
}

void SimulatedGroup::fetch_snapshot(const std::string& name, const std::string& source) {
  schedule(name, draw_delay(20 * conditions.max_message_delay),
           [this, name, snapshot = get_machine(source).disk.snapshot](Node& node) {
             Machine& machine = get_machine(name);
             if (snapshot.base.position().index() <= machine.applied_index) return;
             machine.disk.snapshot = snapshot;
             machine.applied_index = snapshot.base.position().index();
             machine.state_hash = snapshot.state_hash;
             node.install_snapshot(snapshot.base, now_);
             ++installed_snapshot_count_;
           });
}

void SimulatedGroup::apply_committed(Machine& machine) {
  const Log& log = machine.node->get_log();
  while (machine.applied_index < machine.node->get_commit_index()) {
    const pb::LogEntry& entry = log.get_entry(++machine.applied_index);
    machine.state_hash = compute_checksum(entry.SerializeAsString(), machine.state_hash);
    if (machine.applied_index == committed_.size()) {
      committed_.push_back({entry.term(), machine.state_hash});
    }
    require(committed_.at(machine.applied_index).state_hash == machine.state_hash,
            "two members applied different entries");
  }
  if (machine.applied_index - machine.disk.snapshot.base.position().index() >=
      conditions.snapshot_interval) {
    machine.disk.snapshot = {log.make_base(machine.applied_index), machine.state_hash};
    machine.node->compact_log(machine.applied_index - draw_integer(2));
  }
}

void SimulatedGroup::check_leader(const std::string& name) {
  Machine& machine = get_machine(name);
  const Node& node = *machine.node;
  const std::pair leader(name, machine.start_count);
  require(leaders_by_term_.try_emplace(node.get_term(), leader).first->second == leader,
          "a term has two leaders");
  std::erase_if(machine.pending_reads, [&](const auto& read) {
    if (read.first > node.get_confirmed_round()) return false;
    require(node.get_commit_index() >= read.second, "a confirmed read misses a committed entry");
    ++confirmed_read_count_;
    return true;
  });
}

}  // namespace cellfs::raft
