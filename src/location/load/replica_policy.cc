#include "location/load/replica_policy.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/repeated_field.h"
#include "location/database/placement.h"

namespace cellfs::location {
namespace {

constexpr double kMinHotLoadShare = 0.05;  // Of a saturated server's load.
constexpr Duration kMinSaturationDuration = 1s;
constexpr Duration kRebalanceDuration = 2s;  // For clients to shift to a new copy.
constexpr Duration kMinUnsaturatedDuration = 2s;
constexpr double kMaxTargetLoadShare = 0.7;  // Of the load that saturates the volume's servers.
constexpr double kTargetCopyUtilization = 0.5;
// A copy has failed if it does not serve the release after this timeout plus a fill at this rate.
constexpr Duration kFailureTimeout = 30s;
constexpr uint64_t kMinFillBytesPerSecond = 2'000'000;
// A server is slow if it stays saturated under this share of the load of the median holder.
constexpr double kMaxSlowLoadShare = 1.0 / 3;
constexpr Duration kSlowServerTimeout = 3s;
constexpr Duration kTargetRetryDelay = 5min;

// Returns how long `condition` has held without interruption.
Duration track_condition(std::optional<TimePoint>& start_time, bool condition, TimePoint now) {
  start_time = condition ? std::optional(start_time.value_or(now)) : std::nullopt;
  return now - start_time.value_or(now);
}

// Most spare capacity first. A server that a low load saturates is a slow one.
void sort_by_load(std::vector<std::string>& servers, const LoadTable& loads, TimePoint now) {
  std::ranges::sort(servers, {}, [&](const std::string& server) {
    const pb::ReportLoad::Request& report = loads.find_load(server, now)->report;
    const auto load = static_cast<double>(report.load());
    return std::pair(report.is_saturated(), report.is_saturated() ? -load : load);
  });
}

// While no configured copy serves the release, a temporary one may be the last.
void keep_last_holders(const pb::VolumeEntry& entry, const std::vector<std::string>& holders,
                       pb::ChangeTemporaryReplicas::Request& change) {
  bool has_configured_copy = false;
  for (const pb::ReplicaEntry& replica : entry.replicas()) {
    if (replica.is_temporary()) continue;
    if (find_element(holders, replica.server())) return;
    has_configured_copy = true;
  }
  if (!has_configured_copy || entry.purge_time_ns() != 0) return;
  erase_elements(*change.mutable_removed_servers(), [&](const std::string& server) {
    return find_element(entry.replicas(), server, &pb::ReplicaEntry::server)->release() >=
           entry.release();
  });
}

}  // namespace

struct ReplicaPolicy::Observation {
  // Clients prefer unsaturated copies, so a minority of saturated ones needs no more.
  bool is_saturated() const { return hot_count > 0 && 2 * hot_count >= holders.size(); }

  const pb::VolumeEntry* entry = nullptr;
  std::vector<std::string> holders;  // The servers that report and have the current release.
  std::vector<std::string> temporary_servers;  // Oldest first.
  std::vector<std::string> filling_servers;
  uint64_t load = 0;
  uint64_t used_bytes = 0;
  size_t hot_count = 0;  // The saturated holders on which the volume has a large share.
  uint64_t max_hot_server_load = 0;
};

struct ReplicaPolicy::Round {
  const Database& database;
  const LoadTable& loads;
  TimePoint now;
  std::set<std::string> filling_servers;  // Their reports do not show their next load yet.
};

void ReplicaPolicy::adopt_replicas(const Database& database) {
  for (const auto& [id, entry] : database.volumes.get_entries()) {
    if (find_element(entry.replicas(), true, &pb::ReplicaEntry::is_temporary))
      volumes_.try_emplace(id);
  }
}

std::vector<ReplicaPolicy::Change> ReplicaPolicy::plan_changes(const Database& database,
                                                               const LoadTable& loads,
                                                               TimePoint now) {
  for (const auto& [name, server] : database.servers) {
    const LoadTable::ServerLoad* load = loads.find_load(name, now);
    if (!load || !load->report.is_saturated()) continue;
    for (const pb::ReleaseLoad& release : load->report.releases())
      volumes_.try_emplace(release.volume_id());
  }
  std::erase_if(volumes_,
                [&](const auto& item) { return !database.volumes.find_by_id(item.first); });
  std::erase_if(target_retry_times_, [&](const auto& item) { return now >= item.second; });

  Round round{database, loads, now, {}};
  std::vector<Observation> observations;
  for (const auto& [id, state] : volumes_) {
    const Observation& volume =
        observations.emplace_back(observe_volume(round, *database.volumes.find_by_id(id)));
    round.filling_servers.insert(volume.filling_servers.begin(), volume.filling_servers.end());
  }
  std::ranges::sort(observations, std::greater(), &Observation::load);

  std::vector<Change> changes;
  for (const Observation& volume : observations) {
    Change change;
    change.set_volume_id(volume.entry->id());
    if (volume.used_bytes != 0) volumes_.at(change.volume_id()).used_bytes = volume.used_bytes;
    plan_additions(round, volume, change);
    plan_failure_removals(round, volume, change);
    if (change.removed_servers().empty()) plan_slow_removals(round, volume, change);
    if (change.removed_servers().empty()) plan_surplus_removals(round, volume, change);
    keep_last_holders(*volume.entry, volume.holders, change);
    if (!volume.is_saturated() && volume.temporary_servers.empty())
      volumes_.erase(change.volume_id());
    if (!change.added_replicas().empty() || !change.removed_servers().empty())
      changes.push_back(std::move(change));
  }
  return changes;
}

ReplicaPolicy::Observation ReplicaPolicy::observe_volume(const Round& round,
                                                         const pb::VolumeEntry& entry) {
  Observation volume{.entry = &entry};
  for (const pb::ReplicaEntry& replica : entry.replicas()) {
    if (replica.is_temporary()) volume.temporary_servers.push_back(replica.server());
    const LoadTable::ServerLoad* load = round.loads.find_load(replica.server(), round.now);
    if (!load) continue;
    if (replica.release() == 0 || replica.release() < entry.release()) {
      if (replica.is_temporary()) volume.filling_servers.push_back(replica.server());
      continue;
    }
    volume.holders.push_back(replica.server());
    const pb::ReportLoad::Request& report = load->report;
    const auto* release = find_element(report.releases(), entry.id(), &pb::ReleaseLoad::volume_id);
    if (!release) continue;
    volume.load += release->load();
    volume.used_bytes = std::max(volume.used_bytes, release->used_bytes());
    if (report.is_saturated() && release->load() >= kMinHotLoadShare * report.load()) {
      ++volume.hot_count;
      volume.max_hot_server_load = std::max(volume.max_hot_server_load, report.load());
    }
  }
  return volume;
}

void ReplicaPolicy::plan_additions(Round& round, const Observation& volume, Change& change) {
  const pb::VolumeEntry& entry = *volume.entry;
  VolumeState& state = volumes_.at(entry.id());
  // A few slow fills do not delay the next step.
  if (4 * volume.filling_servers.size() > volume.holders.size())
    state.next_growth_time = round.now + kRebalanceDuration;
  if (track_condition(state.saturation_start_time, volume.is_saturated(), round.now) <
      kMinSaturationDuration) {
    return;
  }
  state.saturated_copy_load = static_cast<double>(volume.load) / volume.holders.size();
  if (round.now < state.next_growth_time || entry.purge_time_ns() != 0 ||
      volume.temporary_servers.size() >= options_.max_temporary_count) {
    return;
  }
  // Each holder fills one copy, because a saturated one can give it only a part of its link.
  std::vector<std::string> sources = volume.holders;
  if (!find_element(sources, entry.server()) && round.loads.find_load(entry.server(), round.now))
    sources.push_back(entry.server());
  sort_by_load(sources, round.loads, round.now);
  const std::vector<std::string> targets = list_targets(round, volume);
  const size_t count = std::min({volume.holders.size(), targets.size(),
                                 options_.max_temporary_count - volume.temporary_servers.size()});
  for (size_t index = 0; index < count; ++index) {
    pb::ReplicaEntry& replica = *change.add_added_replicas();
    replica.set_server(targets[index]);
    replica.set_fill_server(sources[index]);
    round.filling_servers.insert(targets[index]);
    state.next_growth_time = round.now + kRebalanceDuration;
  }
}

std::vector<std::string> ReplicaPolicy::list_targets(const Round& round,
                                                     const Observation& volume) const {
  const pb::VolumeEntry& entry = *volume.entry;
  std::vector<std::string> targets;
  for (const auto& [name, server] : round.database.servers) {
    // The read-write volume's server keeps its capacity for releases.
    if (name == entry.server() || find_element(entry.replicas(), name, &pb::ReplicaEntry::server) ||
        round.filling_servers.contains(name) || target_retry_times_.contains(name)) {
      continue;
    }
    const LoadTable::ServerLoad* load = round.loads.find_load(name, round.now);
    if (load && round.now >= load->saturation_time + kMinUnsaturatedDuration &&
        load->report.load() <= kMaxTargetLoadShare * volume.max_hot_server_load &&
        can_store_copy(server, volume.used_bytes)) {
      targets.push_back(name);
    }
  }
  sort_by_load(targets, round.loads, round.now);
  return targets;
}

void ReplicaPolicy::plan_failure_removals(const Round& round, const Observation& volume,
                                          Change& change) {
  VolumeState& state = volumes_.at(volume.entry->id());
  const Duration timeout =
      kFailureTimeout + std::chrono::seconds(state.used_bytes / kMinFillBytesPerSecond);
  const auto previous_deadlines = std::exchange(state.failure_deadlines, {});
  const bool is_replicated =
      volume.entry->purge_time_ns() == 0 &&
      std::cmp_less(volume.temporary_servers.size(), volume.entry->replicas_size());
  for (const std::string& server : volume.temporary_servers) {
    if (!is_replicated || round.database.get_server(server).is_draining()) {
      change.add_removed_servers(server);
    } else if (!find_element(volume.holders, server)) {
      const TimePoint deadline = state.failure_deadlines[server] =
          previous_deadlines.contains(server) ? previous_deadlines.at(server) : round.now + timeout;
      if (round.now < deadline) continue;
      change.add_removed_servers(server);
      target_retry_times_[server] = round.now + kTargetRetryDelay;
    }
  }
}

// Such a copy adds little capacity, and delays the users of its server's other volumes.
void ReplicaPolicy::plan_slow_removals(const Round& round, const Observation& volume,
                                       Change& change) {
  VolumeState& state = volumes_.at(volume.entry->id());
  auto previous_times = std::exchange(state.slow_start_times, {});
  std::vector<uint64_t> holder_loads;
  holder_loads.reserve(volume.holders.size());
  for (const std::string& server : volume.holders)
    holder_loads.push_back(round.loads.find_load(server, round.now)->report.load());
  std::ranges::sort(holder_loads);
  for (const std::string& server : volume.temporary_servers) {
    if (!find_element(volume.holders, server)) continue;
    const pb::ReportLoad::Request& report = round.loads.find_load(server, round.now)->report;
    const uint64_t median_load = holder_loads[holder_loads.size() / 2];
    const bool is_slow = report.is_saturated() && report.load() < kMaxSlowLoadShare * median_load;
    auto& start_time = state.slow_start_times[server] = previous_times[server];
    if (track_condition(start_time, is_slow, round.now) < kSlowServerTimeout) continue;
    change.add_removed_servers(server);
    target_retry_times_[server] = round.now + kTargetRetryDelay;
  }
}

void ReplicaPolicy::plan_surplus_removals(const Round& round, const Observation& volume,
                                          Change& change) {
  VolumeState& state = volumes_.at(volume.entry->id());
  const size_t temporary_count = volume.temporary_servers.size();
  // A new sync site does not know what a copy can carry, so it halves them.
  size_t surplus_count = (temporary_count + 1) / 2;
  if (state.saturated_copy_load > 0) {
    const auto required_count = static_cast<size_t>(
        std::ceil(volume.load / (kTargetCopyUtilization * *state.saturated_copy_load)));
    const size_t holder_count = volume.holders.size();
    surplus_count =
        std::min(temporary_count, holder_count - std::min(holder_count, required_count));
  }
  const bool has_surplus = surplus_count > 0 && !volume.is_saturated();
  if (track_condition(state.surplus_start_time, has_surplus, round.now) <= options_.idle_timeout)
    return;
  state.surplus_start_time.reset();
  for (size_t index = temporary_count - surplus_count; index < temporary_count; ++index)
    change.add_removed_servers(volume.temporary_servers[index]);
}

}  // namespace cellfs::location
