#include "location/planner/health_tracker.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "base/repeated_field.h"
#include "location_client/copy_space.h"

namespace cellfs::location {
namespace {

// A longer interval is a pause of this process, during which it has observed nothing.
constexpr Duration kMaxInterval = 1s;
constexpr Duration kServerProbation = 1s;
constexpr Duration kZoneBootTimeout = 2min;
constexpr Duration kMaxProbation = 1h;
// Hardware is slow if its latency exceeds both the floor and this multiple of its peers' median.
// The floors exceed what any healthy disk or campus link needs, so unlike hardware can mix.
constexpr int kSlowFactor = 10;
constexpr Duration kMinSlowWriteLatency = 100ms;
constexpr Duration kMinSlowRoundTrip = 50ms;
constexpr Duration kSlowTimeout = 10s;
constexpr Duration kSpeedProbation = 1min;
constexpr Duration kFullTimeout = 1min;
constexpr uint64_t kRelievedPercent = 88;

// The limit for one of the sorted `latencies`, from the lower median of the others.
Duration compute_limit(const std::vector<Duration>& latencies, Duration own, Duration floor) {
  if (latencies.size() < 2) return Duration::max();
  const size_t index = (latencies.size() - 2) / 2;
  const Duration median = latencies[own <= latencies[index] ? index + 1 : index];
  return std::max(floor, kSlowFactor * median);
}

// The partitions that work. A server of 0.5.0 reports them only with its registration.
std::vector<PartitionView> list_partitions(const pb::ServerEntry& entry,
                                           const LoadTable::ServerLoad* load) {
  const bool has_report = load != nullptr && !load->report.partitions().empty();
  std::vector<PartitionView> partitions;
  for (const pb::StoreEntry& store : entry.stores()) {
    PartitionView partition{store.store_id(), store.capacity_bytes(), store.used_bytes(),
                            store.is_slow()};
    if (has_report) {
      const auto* report =
          find_element(load->report.partitions(), store.store_id(), &pb::PartitionReport::store_id);
      if (!report || report->is_failed()) continue;
      partition.capacity_bytes = report->capacity_bytes();
      partition.used_bytes = report->used_bytes();
    }
    if (!store.is_retired() && partition.capacity_bytes > 0) partitions.push_back(partition);
  }
  return partitions;
}

}  // namespace

Duration HealthTracker::Probation::get_duration(Duration base) const {
  return std::min(kMaxProbation, base * (1 << std::clamp(2 * (failure_count - 1), 0, 12)));
}

CellView HealthTracker::observe_cell(const Observation& observation) {
  const Database& database = observation.database;
  const TimePoint previous_time = std::min(std::exchange(time_, observation.now), observation.now);
  interval_ = std::min(observation.now - previous_time, kMaxInterval);
  std::erase_if(records_, [&](const auto& item) { return !database.servers.contains(item.first); });
  std::vector<ServerView> servers;
  for (const auto& [name, entry] : database.servers) {
    const bool is_retired =
        !entry.stores().empty() && std::ranges::all_of(entry.stores(), &pb::StoreEntry::is_retired);
    if (entry.kind() == pb::SERVER_KIND_FILE && !is_retired)
      servers.push_back(observe_server(observation, entry));
  }
  mark_booting_zones(servers);
  speed_changes_.clear();
  judge_disks(observation);
  judge_links(observation);
  return {std::move(servers), database.counters.enforces_standbys()};
}

ServerView HealthTracker::observe_server(const Observation& observation,
                                         const pb::ServerEntry& entry) {
  const LoadTable::ServerLoad* load = observation.loads.find_load(entry.name(), observation.now);
  ServerView server{.name = entry.name(),
                    .zone = entry.zone(),
                    .is_draining = entry.is_draining(),
                    .has_slow_link = entry.has_slow_link(),
                    .partitions = list_partitions(entry, load)};
  if (load) server.report = &load->report;
  server.state = judge_state(observation, entry,
                             !observation.is_silent(entry.name()) && !server.partitions.empty());
  ServerRecord& record = records_[entry.name()];
  server.has_settled = record.running_duration >= kFillFailureTimeout;
  for (PartitionView& partition : server.partitions) {
    Duration& duration = record.stores[partition.store_id].full_duration;
    const uint64_t percent =
        duration >= kFullTimeout ? kRelievedPercent : client::kNearlyFullPercent;
    const bool is_full = partition.used_bytes > partition.capacity_bytes / 100 * percent;
    duration = is_full ? duration + interval_ : 0s;
    partition.is_full = duration >= kFullTimeout;
  }
  return server;
}

void HealthTracker::mark_booting_zones(std::vector<ServerView>& servers) const {
  std::set<std::string_view> zones;
  for (const ServerView& server : servers) {
    if (server.state == ServerState::kLost) zones.insert(server.zone);
  }
  for (const ServerView& server : servers) {
    if (records_.at(server.name).running_duration >= kZoneBootTimeout) zones.erase(server.zone);
  }
  for (ServerView& server : servers) server.is_zone_booting = zones.contains(server.zone);
}

ServerState HealthTracker::judge_state(const Observation& observation, const pb::ServerEntry& entry,
                                       bool is_working) {
  ServerRecord& record = records_[entry.name()];
  if (is_working && !entry.is_stopping()) {
    if (std::exchange(record.outage_duration, 0s) >= kLossTimeout)
      record.probation.record_failure();
    record.running_duration += interval_;
    if (record.running_duration >= kMaxProbation) record.probation = {};
    return record.running_duration >= record.probation.get_duration(kServerProbation)
               ? ServerState::kStable
               : ServerState::kRecovered;
  }
  record.running_duration = 0s;
  if (entry.is_stopping() && !entry.is_draining()) {
    // The wall clock carries the deadline across restarts of the members.
    const Duration stop_duration(observation.wall_time_ns - entry.stop_time_ns());
    if (entry.stop_time_ns() == 0 || std::chrono::abs(stop_duration) < kPlannedStopTimeout) {
      record.outage_duration = 0s;
      return is_working ? ServerState::kStopping : ServerState::kSilent;
    }
  }
  record.outage_duration += interval_;
  if (record.outage_duration >= kLossTimeout) return ServerState::kLost;
  return is_working ? ServerState::kStopping : ServerState::kSilent;
}

void HealthTracker::judge_disks(const Observation& observation) {
  std::map<uint64_t, Duration> latencies_by_store;
  std::vector<Duration> latencies;
  for (const auto& [name, record] : records_) {
    const LoadTable::ServerLoad* load = observation.loads.find_load(name, observation.now);
    if (!load) continue;
    for (const pb::PartitionReport& partition : load->report.partitions()) {
      if (partition.write_latency_us() == 0) continue;
      latencies_by_store[partition.store_id()] =
          latencies.emplace_back(std::chrono::microseconds(partition.write_latency_us()));
    }
  }
  std::ranges::sort(latencies);
  for (auto& [name, record] : records_) {
    for (const pb::StoreEntry& store : observation.database.get_server(name).stores()) {
      // A server measures its idle disks too, so the verdict on an unmeasured one stays.
      const auto measured = latencies_by_store.find(store.store_id());
      if (measured == latencies_by_store.end()) continue;
      if (judge_speed(record.stores[store.store_id()].speed, store.is_slow(), measured->second,
                      compute_limit(latencies, measured->second, kMinSlowWriteLatency))) {
        add_speed_change(name, store.store_id(), !store.is_slow());
      }
    }
  }
}

// A round trip is slow if either end is, so a server counts with its fastest peer, of at least two.
void HealthTracker::judge_links(const Observation& observation) {
  std::map<std::string_view, std::map<std::string_view, Duration>> round_trips;
  for (const auto& [name, record] : records_) {
    const LoadTable::ServerLoad* load = observation.loads.find_load(name, observation.now);
    if (!load) continue;
    for (const pb::PeerReport& peer : load->report.peers()) {
      if (peer.round_trip_us() == 0) continue;
      round_trips[name][peer.server()] = round_trips[peer.server()][name] =
          std::chrono::microseconds(peer.round_trip_us());
    }
  }
  std::map<std::string_view, Duration> latencies_by_server;
  std::vector<Duration> latencies;
  for (const auto& [name, peers] : round_trips) {
    const Duration latency = std::ranges::min(peers | std::views::values);
    if (peers.size() < 2 && latency >= kMinSlowRoundTrip) continue;
    latencies_by_server[name] = latencies.emplace_back(latency);
  }
  std::ranges::sort(latencies);
  for (auto& [name, record] : records_) {
    const LoadTable::ServerLoad* load = observation.loads.find_load(name, observation.now);
    // Its users' traffic queues in the link of an overloaded server.
    if (!load || observation.now < load->saturation_time + kSlowTimeout) continue;
    const Duration latency = latencies_by_server[name];
    if (latency == 0s) continue;
    const bool is_slow = observation.database.get_server(name).has_slow_link();
    if (judge_speed(record.link, is_slow, latency,
                    compute_limit(latencies, latency, kMinSlowRoundTrip))) {
      add_speed_change(name, 0, !is_slow);
    }
  }
}

bool HealthTracker::judge_speed(SpeedRecord& record, bool is_slow, Duration latency,
                                Duration limit) const {
  if (std::exchange(record.is_slow, is_slow) != is_slow) {
    record.contrary_duration = 0s;
    if (is_slow) record.probation.record_failure();
  }
  const bool is_contrary = is_slow ? latency < limit / 2 : latency > limit;
  record.contrary_duration = is_contrary ? record.contrary_duration + interval_ : 0s;
  return record.contrary_duration >=
         (is_slow ? record.probation.get_duration(kSpeedProbation) : kSlowTimeout);
}

void HealthTracker::add_speed_change(const std::string& server, uint64_t store_id, bool is_slow) {
  pb::SpeedChange& change = speed_changes_.emplace_back();
  change.set_server(server);
  change.set_store_id(store_id);
  change.set_is_slow(is_slow);
}

}  // namespace cellfs::location
