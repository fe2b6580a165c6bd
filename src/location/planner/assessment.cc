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
  const ServerView& home = cell.get_server(entry.home_server());
  if (home.accepts_copies() && entry.purge_time_ns() == 0) {
    assessment.is_away_from_home =
        &home == &standby && standby.can_take_over(store_id) && !assessment.has_slow_standby;
    assessment.lacks_copy_at_home = &home != &standby && &home != &primary &&
                                    !(cell.spans_zones() && home.zone == primary.zone);
  }
  assessment.has_next_standby = !entry.next_standby_server().empty();
  assessment.has_handover = entry.job().is_handover();
}

size_t find_silent_former_index(const CellView& cell, const pb::VolumeEntry& entry) {
  const pb::StandbyEntry& former = entry.former_standby();
  const ServerView& server = cell.get_server(former.server());
  const bool can_return = entry.has_standby() && former.was_silent() &&
                          server.find_partition(former.store_id()) != nullptr;
  return can_return ? server.index : kNoServerIndex;
}

bool obstructs_handover(const pb::VolumeEntry& entry) {
  const pb::Job& job = entry.job();
  return !job.is_cancel_requested() &&
         (job.kind() == pb::JOB_KIND_RELEASE ||
          (job.kind() == pb::JOB_KIND_MOVE && job.target_server() != entry.standby().server()));
}

// Erased volumes are among them.
std::set<uint64_t> list_changed_ids(const Database& database, uint64_t after_generation) {
  std::set<uint64_t> changed_ids;
  for (const auto& [server, feed] : database.volumes.get_feeds()) {
    const auto& ids = feed.ids_by_generation;
    for (auto position = ids.upper_bound(after_generation); position != ids.end(); ++position)
      changed_ids.insert(position->second);
  }
  return changed_ids;
}

}  // namespace

Assessment assess_volume(const CellView& cell, const pb::VolumeEntry& entry) {
  Assessment assessment;
  // A removed volume keeps its standby for `undelete`.
  if (entry.has_standby()) assess_standby(cell, entry, assessment);
  if (!cell.enforces_standbys() || entry.purge_time_ns() != 0) return assessment;
  assessment.lacks_standby = !entry.has_standby() && !entry.declines_standby();
  for (const pb::ReplicaEntry& replica : entry.replicas()) {
    if (replica.is_temporary()) continue;
    assessment.has_silent_replica |= !cell.get_server(replica.server()).is_running();
    assessment.has_replica_replacement |= find_element(entry.replicas(), replica.replaced_server(),
                                                       &pb::ReplicaEntry::server) != nullptr;
  }
  return assessment;
}

AssessedVolume::AssessedVolume(const CellView& cell, const pb::VolumeEntry& entry,
                               Assessment assessment)
    : id(entry.id()),
      primary_index(cell.get_server(entry.server()).index),
      standby_index(cell.get_server(entry.standby().server()).index),
      next_standby_index(cell.get_server(entry.next_standby_server()).index),
      home_index(cell.get_server(entry.home_server()).index),
      silent_former_index(find_silent_former_index(cell, entry)),
      assessment(assessment),
      has_job(entry.has_job()),
      has_obstructing_job(obstructs_handover(entry)),
      has_settled_location(entry.exported_incarnation() == 0 &&
                           (!has_job || entry.job().kind() == pb::JOB_KIND_RELEASE)),
      has_working_primary(has_settled_location &&
                          cell.get_server(primary_index).is_serving(entry.store_id())),
      can_hand_over(entry.standby().is_in_sync() &&
                    cell.get_server(standby_index).can_take_over(entry.standby().store_id())),
      was_ever_in_sync(entry.standby().store_id() != 0) {}

const std::vector<AssessedVolume>& DeviationIndex::list_deviations(const Database& database,
                                                                   const CellView& cell) {
  const auto examine = [&](const pb::VolumeEntry& entry) {
    const Assessment assessment = assess_volume(cell, entry);
    if (assessment != Assessment()) volumes_.emplace_back(cell, entry, assessment);
  };
  const uint64_t fingerprint = cell.compute_fingerprint();
  const uint64_t generation = std::exchange(generation_, database.counters.generation());
  if (fingerprint != fingerprint_ || database.counters.cell_incarnation() != cell_incarnation_) {
    fingerprint_ = fingerprint;
    cell_incarnation_ = database.counters.cell_incarnation();
    volumes_.clear();
    for (const auto& [id, entry] : database.volumes.get_entries()) examine(entry);
    return volumes_;
  }
  if (generation == generation_) return volumes_;
  const std::vector<AssessedVolume> previous = std::exchange(volumes_, {});
  volumes_.reserve(previous.size());
  auto unchanged = previous.begin();
  for (const uint64_t id : list_changed_ids(database, generation)) {
    for (; unchanged != previous.end() && unchanged->id <= id; ++unchanged) {
      if (unchanged->id != id) volumes_.push_back(*unchanged);
    }
    if (const pb::VolumeEntry* entry = database.volumes.find_by_id(id)) examine(*entry);
  }
  volumes_.insert(volumes_.end(), unchanged, previous.end());
  return volumes_;
}

void add_to_sample(const Database& database, const AssessedVolume& volume,
                   pb::VolumeSample& sample) {
  sample.set_count(sample.count() + 1);
  if (sample.names_size() < kMaxSampleSize)
    sample.add_names(database.volumes.find_by_id(volume.id)->name());
}

pb::ProtectionStatus summarize_protection(const Database& database,
                                          const std::vector<AssessedVolume>& volumes) {
  pb::ProtectionStatus status;
  status.set_enforces_standbys(database.counters.enforces_standbys());
  for (const AssessedVolume& volume : volumes) {
    const auto add_to = [&](pb::VolumeSample* sample) { add_to_sample(database, volume, *sample); };
    const Assessment& assessment = volume.assessment;
    if (assessment.lacks_standby) add_to(status.mutable_without_standby());
    if (assessment.is_out_of_sync) add_to(status.mutable_out_of_sync());
    if (assessment.is_in_one_zone) add_to(status.mutable_in_one_zone());
    if (assessment.has_slow_primary || assessment.has_slow_standby)
      add_to(status.mutable_on_slow_hardware());
    if (assessment.has_silent_replica) add_to(status.mutable_with_lost_replica());
    if (assessment.is_away_from_home) add_to(status.mutable_away_from_home());
  }
  return status;
}

}  // namespace cellfs::location
