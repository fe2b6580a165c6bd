#include "simulation/location/simulated_cell.h"

#include "base/repeated_field.h"
#include "location/database/operations.h"
#include "rpc/method.h"

namespace cellfs::location {
namespace {

constexpr Duration kSilenceTimeout = 2500ms;
constexpr Duration kMaxStopDuration = 5s;
constexpr Duration kMaxRebuildDelay = 15s;
constexpr uint64_t kReplicatedVolumeCount = 10;

size_t count_current_replicas(const pb::VolumeEntry& entry) {
  return std::ranges::count(entry.replicas(), entry.release(), &pb::ReplicaEntry::release);
}

}  // namespace

template <typename Method>
void SimulatedCell::write(const Method::Request& request, const std::string& caller) {
  pb::Command command;
  command.set_method_id(rpc::get_declaration<Method>().id());
  command.set_request(request.SerializeAsString());
  command.set_user_name(caller);
  command.set_role_mask(UINT32_MAX);
  command.set_rule_version(kRuleVersion);
  command.set_time_ns(now_.time_since_epoch().count());
  command.mutable_request_id()->set_sequence(++request_count_);
  command.mutable_request_id()->set_first_pending_sequence(request_count_);
  for (const Server& server : servers_) {
    if (is_silent(server)) command.add_unresponsive_servers(server.name);
  }
  pb::LogEntry entry;
  entry.set_command(command.SerializeAsString());
  CHECK(apply_entry(database_, entry));
  CHECK(!database_.requests.find(0, command.request_id())->has_error());
}

SimulatedCell::SimulatedCell(Options options) : options_(options), random_(options.seed) {
  for (size_t index = 0; index < options.server_count; ++index)
    register_server(servers_.emplace_back(fmt::format("{}{}", "ab"[index % 2], index), index + 1));
  for (uint64_t id = 1; id <= options.volume_count; ++id) {
    Server& server = servers_[id % servers_.size()];
    pb::VolumeEntry entry;
    entry.set_id(id);
    entry.set_name(std::to_string(id));
    entry.set_server(server.name);
    entry.set_store_id(server.store_id);
    if (id <= kReplicatedVolumeCount) {
      entry.set_release(1);
      for (const uint64_t index : {id + 1, id + 2}) {
        pb::ReplicaEntry& replica = *entry.add_replicas();
        replica.set_server(servers_[index % servers_.size()].name);
        replica.set_release(1);
      }
    }
    store_volume(database_, std::move(entry));
    server.copies.insert(id);
    get_host(server, id).is_read_write = true;
    sizes_[id] = 1 + random_() % (2 * kVolumeBytes);
  }
  pb::SetStandbyDefault::Request request;
  request.set_is_enabled(true);
  write<pb::SetStandbyDefault>(request);
}

bool SimulatedCell::is_silent(const Server& server) const {
  return !server.is_up && now_ > server.change_time + kSilenceTimeout;
}

void SimulatedCell::register_server(const Server& server) {
  pb::RegisterServer::Request request;
  pb::ServerEntry& entry = *request.mutable_server();
  entry.set_name(server.name);
  entry.set_zone(server.name.substr(0, 1));
  entry.set_is_stopping(server.is_stopping);
  *entry.add_stores() = make_store_entry(server);
  write<pb::RegisterServer>(request, server.name);
}

void SimulatedCell::kill_server(size_t index) {
  if (std::exchange(servers_[index].is_up, false)) servers_[index].change_time = now_;
}

void SimulatedCell::stop_server(size_t index) {
  Server& server = servers_[index];
  if (!server.is_up || std::exchange(server.is_stopping, true)) return;
  server.change_time = now_;
  register_server(server);
}

void SimulatedCell::start_server(size_t index, bool has_empty_disk) {
  Server& server = servers_[index];
  if (std::exchange(server.is_up, true)) return;
  const size_t current_count = count_volumes([&](const pb::VolumeEntry& entry) {
    return entry.server() == server.name ||
           (entry.standby().server() == server.name && entry.standby().is_in_sync());
  });
  if (has_empty_disk && current_count == 0) {
    server.copies.clear();
    server.store_id += servers_.size();
  }
  restart_controllers(server);
  server.is_stopping = false;
  server.change_time = now_;
  register_server(server);
}

void SimulatedCell::set_draining(size_t index, bool is_draining) {
  pb::UpdateServer::Request request;
  request.set_server(servers_[index].name);
  request.set_is_draining(is_draining);
  write<pb::UpdateServer>(request);
}

void SimulatedCell::change_sync_site() {
  std::swap(members_[0], members_[1]);
  members_[0].history = {};
}

size_t SimulatedCell::count_primaries(size_t index) const {
  return count_volumes([&](const auto& entry) { return entry.server() == servers_[index].name; });
}

size_t SimulatedCell::count_standbys(size_t index) const {
  return count_volumes(
      [&](const auto& entry) { return entry.standby().server() == servers_[index].name; });
}

uint64_t SimulatedCell::compute_used_bytes(const Server& server) const {
  uint64_t used_bytes = server.foreign_bytes;
  for (const uint64_t id : server.copies) used_bytes += sizes_.at(id);
  return used_bytes;
}

void SimulatedCell::run_for(Duration duration) {
  for (const TimePoint end_time = now_ + duration; now_ < end_time;) run_tick();
}

bool SimulatedCell::run_until_protected(Duration timeout) {
  const TimePoint deadline = now_ + timeout;
  do {
    run_tick();
  } while (!is_protected_ && now_ < deadline);
  return is_protected_;
}

void SimulatedCell::run_tick() {
  now_ += kTick;
  reports_.clear();
  copying_counts_.clear();
  for (uint64_t id = 1; id <= options_.volume_count; ++id) {
    run_volume(id);
    run_replicas(*database_.volumes.find_by_id(id));
    check_rebuild_delay(*database_.volumes.find_by_id(id));
  }
  for (size_t index = 0; index < servers_.size(); ++index) {
    Server& server = servers_[index];
    if (server.is_stopping &&
        (count_primaries(index) == 0 || now_ >= server.change_time + kMaxStopDuration)) {
      kill_server(index);
    }
    if (server.is_up) send_report(server);
  }
  run_planner();
}

pb::StoreEntry SimulatedCell::make_store_entry(const Server& server) const {
  pb::StoreEntry store;
  store.set_store_id(server.store_id);
  store.set_capacity_bytes(options_.capacity_bytes);
  return store;
}

void SimulatedCell::propose_change(const Server& caller, pb::StandbyProposal proposal) {
  *proposal.mutable_primary_store() = make_store_entry(caller);
  pb::ProposeStandbyChanges::Request request;
  *request.add_proposals() = std::move(proposal);
  write<pb::ProposeStandbyChanges>(request, caller.name);
}

void SimulatedCell::fail_handover(const pb::VolumeEntry& entry) {
  pb::ReportProgress::Request request;
  pb::JobCompletion& completion = *request.add_completions();
  completion.set_volume_id(entry.id());
  completion.set_job_id(entry.job().id());
  completion.mutable_error()->set_message("the volume is claimed");
  write<pb::ReportProgress>(request, auto(entry.server()));
}

void SimulatedCell::run_replicas(const pb::VolumeEntry& entry) {
  for (const pb::ReplicaEntry& replica : entry.replicas()) {
    if (replica.release() == entry.release() || !get_server(replica.server()).is_up ||
        !get_server(entry.server()).is_up || random_() % 10 != 0) {
      continue;
    }
    pb::ReportProgress::Request request;
    request.add_replicas()->set_volume_id(entry.id());
    request.mutable_replicas(0)->set_release(entry.release());
    return write<pb::ReportProgress>(request, auto(replica.server()));
  }
}

void SimulatedCell::send_report(const Server& server) {
  pb::ReportLoad::Request& report = reports_[server.name];
  report.set_fills_next_standby(options_.fills_next_standby);
  report.set_is_saturated(server.is_saturated);
  pb::PartitionReport& partition = *report.add_partitions();
  partition.set_store_id(server.store_id);
  partition.set_capacity_bytes(options_.capacity_bytes);
  partition.set_used_bytes(compute_used_bytes(server));
  partition.set_write_latency_us(server.write_latency / 1us);
  for (const Server& other : servers_) {
    if (&other == &server || !other.is_up) continue;
    pb::PeerReport& peer = *report.add_peers();
    peer.set_server(other.name);
    peer.set_round_trip_us((server.link_latency + other.link_latency) / 1us);
  }
  loads_.record_report(server.name, report, now_);
}

void SimulatedCell::run_planner() {
  if (delayed_plan_) commit_plan(*std::exchange(delayed_plan_, {}));
  const HealthTracker::Observation observation{
      database_, loads_, [&](const std::string& name) { return is_silent(get_server(name)); }, now_,
      now_.time_since_epoch().count()};
  members_[1].health.observe_cell(observation);
  auto& [health, deviations, history] = members_[0];
  const CellView cell = health.observe_cell(observation);
  const std::vector<AssessedVolume>& volumes = deviations.list_deviations(database_, cell);
  if (DeviationIndex fresh; volumes != fresh.list_deviations(database_, cell))
    violations_.insert("the index is out of date");
  is_protected_ = volumes.empty();

  const Plan plan = plan_steps(database_, cell, volumes, history, now_);
  record_plan(plan, history, now_);
  for (const pb::PlanStep& step : plan.steps) check_planned_stop(step);
  pb::ApplyPlan::Request request;
  request.mutable_steps()->Assign(plan.steps.begin(), plan.steps.end());
  const std::vector<pb::SpeedChange>& changes = health.get_speed_changes();
  request.mutable_speed_changes()->Assign(changes.begin(), changes.end());
  if (request.ByteSizeLong() == 0 || (has_commit_faults_ && random_() % 8 == 0)) return;
  if (has_commit_faults_ && random_() % 4 == 0) {
    delayed_plan_ = std::move(request);
  } else {
    commit_plan(request);
  }
}

void SimulatedCell::commit_plan(const pb::ApplyPlan::Request& request) {
  std::vector<pb::VolumeEntry> entries;
  for (const pb::PlanStep& step : request.steps())
    entries.push_back(*database_.volumes.find_by_id(step.volume_id()));
  write<pb::ApplyPlan>(request);
  step_count_ += request.steps_size();
  ++commit_count_;
  for (const pb::VolumeEntry& entry : entries)
    check_step(entry, *database_.volumes.find_by_id(entry.id()));
}

void SimulatedCell::check_step(const pb::VolumeEntry& before, const pb::VolumeEntry& after) {
  const auto require = [&](bool condition, const char* violation) {
    if (!condition) violations_.insert(violation);
  };
  require(!before.standby().is_in_sync() || after.standby().is_in_sync(),
          "gave up a standby that was in sync");
  require(!after.has_job() || after.standby().is_in_sync(), "hands over to a stale standby");
  require(after.standby().server() != after.server(), "put both copies on one server");
  if (before.standby().store_id() != 0 || before.has_former_standby()) {
    require(after.standby().store_id() != 0 || after.has_former_standby(),
            "dropped the last older copy");
  }
  require(count_current_replicas(after) >= std::min<size_t>(2, count_current_replicas(before)),
          "gave up a read-only copy before its replacement had the release");
  require(after.replicas_size() == 0 || after.replicas_size() >= 2, "lost a read-only copy");
}

void SimulatedCell::check_planned_stop(const pb::PlanStep& step) {
  const pb::StandbyEntry& standby = database_.volumes.find_by_id(step.volume_id())->standby();
  const pb::ServerEntry& server = database_.get_server(standby.server());
  if (step.kind() == pb::PLAN_STEP_KIND_ASSIGN_STANDBY && standby.store_id() != 0 &&
      server.is_stopping() && !server.is_draining() &&
      now_.time_since_epoch() < Duration(server.stop_time_ns()) + 30min) {
    violations_.insert("rebuilt during a planned stop");
  }
}

// Counts the time for which the standby's server is dead while a rebuild is possible.
void SimulatedCell::check_rebuild_delay(const pb::VolumeEntry& entry) {
  if (!entry.has_standby()) return;
  const Server& standby = get_server(entry.standby().server());
  const auto is_healthy = [&](const Server& server) { return server.is_up && !server.is_stopping; };
  const bool has_target = std::ranges::any_of(servers_, [&](const Server& server) {
    const pb::ServerEntry& stored = database_.get_server(server.name);
    return server.name != entry.server() && is_healthy(server) && !stored.is_draining() &&
           !stored.has_slow_link() &&
           std::ranges::none_of(stored.stores(), &pb::StoreEntry::is_slow) &&
           compute_used_bytes(server) < options_.capacity_bytes / 3;
  });
  Duration& delay = rebuild_delays_[entry.id()];
  // A restarted primary must first compare its copy with that standby.
  const bool awaits_comparison = get_host(get_server(entry.server()), entry.id()).paired_term != 0;
  const bool is_due = !awaits_comparison && !standby.is_up && !standby.is_stopping && has_target &&
                      is_healthy(get_server(entry.server())) && !has_commit_faults_;
  delay = is_due ? std::min(delay + kTick, now_ - standby.change_time) : 0s;
  if (delay > kMaxRebuildDelay) violations_.insert("a rebuild starts late");
}

}  // namespace cellfs::location
