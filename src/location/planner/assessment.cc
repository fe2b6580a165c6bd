#include "location/planner/assessment.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/repeated_field.h"

namespace cellfs::location {
namespace {

constexpr int kMaxSampleSize = 4;

void assess_standby(const CellView& cell, const pb::VolumeEntry& entry, Assessment& assessment) {
  const ServerView& primary = cell.get_server(entry.server());
  const ServerView& standby = cell.get_server(entry.standby().server());
  const uint64_t store_id = entry.standby().store_id();
  assessment.is_out_of_sync = !entry.standby().is_in_sync();
  assessment.is_in_one_zone = cell.spans_zones() && primary.zone == standby.zone;
  assessment.has_slow_primary = primary.is_slow(entry.store_id());
  assessment.has_slow_standby = standby.is_slow(store_id);
  assessment.has_draining_standby = standby.is_draining;
  assessment.has_full_standby = standby.is_full(store_id);
  assessment.has_stopping_primary = primary.state == ServerState::kStopping;
  assessment.is_away_from_home = entry.home_server() == standby.name && standby.is_running() &&
                                 !standby.is_draining && !assessment.has_slow_standby &&
                                 !assessment.has_full_standby;
  assessment.has_step_in_progress =
      !entry.next_standby_server().empty() || entry.job().is_handover();
}

void add_to_sample(pb::VolumeSample& sample, const pb::VolumeEntry& entry) {
  sample.set_count(sample.count() + 1);
  if (sample.names_size() < kMaxSampleSize) sample.add_names(entry.name());
}

}  // namespace

Assessment assess_volume(const CellView& cell, const pb::VolumeEntry& entry) {
  Assessment assessment;
  if (entry.purge_time_ns() != 0) return assessment;
  if (entry.has_standby()) assess_standby(cell, entry, assessment);
  if (!cell.enforces_standbys()) return assessment;
  assessment.lacks_standby = !entry.has_standby() && !entry.declines_standby();
  for (const pb::ReplicaEntry& replica : entry.replicas()) {
    if (replica.is_temporary()) continue;
    assessment.has_silent_replica |= !cell.get_server(replica.server()).is_running();
    assessment.has_replica_replacement |=
        find_element(entry.replicas(), replica.replaced_server(), &pb::ReplicaEntry::server) !=
        nullptr;
  }
  return assessment;
}

std::vector<AssessedVolume> DeviationIndex::list_deviations(const Database& database,
                                                            const CellView& cell) {
  std::vector<AssessedVolume> volumes;
  const auto examine = [&](const pb::VolumeEntry& entry) {
    const Assessment assessment = assess_volume(cell, entry);
    if (assessment != Assessment()) volumes.push_back({&entry, assessment});
  };
  const uint64_t fingerprint = cell.compute_fingerprint();
  const uint64_t generation = std::exchange(generation_, database.counters.generation());
  if (fingerprint != fingerprint_ || database.counters.cell_incarnation() != cell_incarnation_) {
    fingerprint_ = fingerprint;
    cell_incarnation_ = database.counters.cell_incarnation();
    for (const auto& [id, entry] : database.volumes.get_entries()) examine(entry);
  } else {
    std::set<uint64_t> changed_ids;
    for (const auto& [server, feed] : database.volumes.get_feeds()) {
      const auto& ids = feed.ids_by_generation;
      for (auto position = ids.upper_bound(generation); position != ids.end(); ++position)
        changed_ids.insert(position->second);
    }
    std::vector<uint64_t> ids;
    std::ranges::set_union(ids_, changed_ids, std::back_inserter(ids));
    for (const uint64_t id : ids) {
      if (const pb::VolumeEntry* entry = database.volumes.find_by_id(id)) examine(*entry);
    }
  }
  ids_.clear();
  for (const AssessedVolume& volume : volumes) ids_.push_back(volume.entry->id());
  return volumes;
}

pb::ProtectionStatus summarize_protection(const CellView& cell,
                                          const std::vector<AssessedVolume>& volumes) {
  pb::ProtectionStatus status;
  status.set_enforces_standbys(cell.enforces_standbys());
  for (const auto& [entry, assessment] : volumes) {
    if (assessment.lacks_standby) add_to_sample(*status.mutable_without_standby(), *entry);
    if (assessment.is_out_of_sync) add_to_sample(*status.mutable_out_of_sync(), *entry);
    if (assessment.is_in_one_zone) add_to_sample(*status.mutable_in_one_zone(), *entry);
    if (assessment.has_slow_primary || assessment.has_slow_standby)
      add_to_sample(*status.mutable_on_slow_hardware(), *entry);
    if (assessment.has_silent_replica) add_to_sample(*status.mutable_with_lost_replica(), *entry);
    if (assessment.is_away_from_home) add_to_sample(*status.mutable_away_from_home(), *entry);
  }
  return status;
}

}  // namespace cellfs::location
