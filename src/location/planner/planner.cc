#include "location/planner/planner.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

#include "base/repeated_field.h"
#include "location/planner/health_tracker.h"
#include "location/planner/target_chooser.h"
#include "location_client/copy_space.h"

namespace cellfs::location {
namespace {

// A standby leaves a full disk only for one that will not have to pass it on.
constexpr uint64_t kMaxReliefTargetPercent = 80;
// Their sizes are unknown and their space returns late, so more could empty the disk needlessly.
constexpr size_t kMaxReliefCount = 4;

// Jobs other than a release decide themselves where the volume's copies go.
bool has_settled_location(const pb::VolumeEntry& entry) {
  return entry.exported_incarnation() == 0 &&
         (!entry.has_job() || entry.job().kind() == pb::JOB_KIND_RELEASE);
}

bool needs_other_standby(const Assessment& assessment) {
  return assessment.has_slow_standby || assessment.has_draining_standby ||
         assessment.is_in_one_zone || assessment.has_full_standby;
}

class Round {
 public:
  Round(const CellView& cell, const AttemptHistory& history, TimePoint now)
      : cell_(cell), history_(history), now_(now), chooser_(cell, history) {
    for (const ServerView& server : cell.get_servers()) {
      for (const pb::FillReport& fill : server.fills) fills_[{&server, fill.volume_id()}] = &fill;
    }
  }

  Plan plan_steps(const std::vector<AssessedVolume>& all_volumes) && {
    std::vector<Volume> volumes;
    for (const auto& [entry, assessment] : all_volumes) {
      const Volume volume{*entry, assessment, cell_.get_server(entry->server()),
                          cell_.get_server(entry->standby().server())};
      count_work_in_progress(volume);
      volumes.push_back(volume);
    }
    for (const auto plan_step : {&Round::plan_handover, &Round::plan_rebuild,
                                 &Round::plan_replica_step, &Round::plan_relocation}) {
      for (Volume& volume : volumes) {
        if (plan_.steps.size() == kMaxStepCount) return std::move(plan_);
        if (!volume.has_step) (this->*plan_step)(volume);
      }
    }
    return std::move(plan_);
  }

 private:
  struct Volume {
    // Only an intact primary can replace the copy that a step gives up.
    bool has_working_primary() const {
      return primary.is_running() && primary.find_partition(entry.store_id()) != nullptr &&
             has_settled_location(entry);
    }

    const pb::VolumeEntry& entry;
    Assessment assessment;
    const ServerView& primary;
    const ServerView& standby;
    bool has_step = false;
  };

  struct Work {
    size_t fill_count = 0;  // That the server sends.
    size_t handover_count = 0;
    size_t relief_count = 0;  // Standbys that are leaving its full partitions.
  };

  const pb::FillReport* find_fill(const Volume& volume) const {
    const auto position = fills_.find({&volume.primary, volume.entry.id()});
    return position == fills_.end() ? nullptr : position->second;
  }

  uint64_t get_stored_bytes(const Volume& volume) const {
    const pb::FillReport* fill = find_fill(volume);
    return fill ? fill->stored_bytes() : 0;
  }

  bool is_fill_failing(const Volume& volume, const ServerView& target) const {
    const pb::FillReport* fill = find_fill(volume);
    return fill != nullptr && fill->target_server() == target.name && target.has_settled &&
           fill->failure_ms() * 1ms >= kLossTimeout;
  }

  void count_work_in_progress(const Volume& volume) {
    const pb::VolumeEntry& entry = volume.entry;
    if (entry.job().is_handover()) ++work_[&volume.primary].handover_count;
    const bool has_next = !entry.next_standby_server().empty();
    const ServerView& target =
        has_next ? cell_.get_server(entry.next_standby_server()) : volume.standby;
    if (!(has_next || volume.assessment.is_out_of_sync) || !target.is_running() ||
        !volume.has_working_primary()) {
      return;
    }
    // Fills that fail must not keep the others waiting.
    if (is_fill_failing(volume, target)) return;
    ++work_[&volume.primary].fill_count;
    const bool is_full_copy = has_next || entry.standby().store_id() == 0;
    chooser_.add_incoming_copy(target, is_full_copy ? get_stored_bytes(volume) : 0);
    if (has_next && volume.assessment.has_full_standby) ++work_[&volume.standby].relief_count;
  }

  pb::PlanStep& add_step(Volume& volume, pb::PlanStepKind kind, const std::string& server) {
    volume.has_step = true;
    pb::PlanStep& step = plan_.steps.emplace_back();
    step.set_volume_id(volume.entry.id());
    step.set_expected_generation(volume.entry.generation());
    step.set_kind(kind);
    step.set_server(server);
    return step;
  }

  void plan_handover(Volume& volume) {
    const auto& [entry, assessment, primary, standby, has_step] = volume;
    const bool is_elective = assessment.is_away_from_home ||
                             (assessment.has_slow_primary && !assessment.has_slow_standby &&
                              !assessment.has_draining_standby);
    const bool is_due = assessment.has_stopping_primary
                            ? standby.is_running()
                            : is_elective && primary.is_running() &&
                                  standby.state == ServerState::kStable;
    if (!is_due || assessment.is_out_of_sync || entry.has_job() || !has_settled_location(entry) ||
        !standby.find_partition(entry.standby().store_id()) ||
        work_[&primary].handover_count >= kMaxHandoverCount ||
        !history_.may_hand_over(entry.id(), primary.name, now_)) {
      return;
    }
    ++work_[&primary].handover_count;
    add_step(volume, pb::PLAN_STEP_KIND_HAND_OVER, primary.name);
  }

  // A returned server catches up by difference, which ends sooner than the new standby's full copy.
  bool can_reinstate_former_standby(const pb::VolumeEntry& entry) const {
    if (!entry.former_standby().was_silent()) return false;
    const ServerView& former = cell_.get_server(entry.former_standby().server());
    return former.state == ServerState::kStable && former.accepts_copies() &&
           former.find_partition(entry.former_standby().store_id()) != nullptr;
  }

  // The primaries order and pace the fills, so every unprotected volume gets its target at once.
  void plan_rebuild(Volume& volume) {
    const auto& [entry, assessment, primary, standby, has_step] = volume;
    if (!(assessment.lacks_standby || assessment.is_out_of_sync) || !volume.has_working_primary())
      return;
    if (entry.has_standby() && can_reinstate_former_standby(entry)) {
      add_step(volume, pb::PLAN_STEP_KIND_ASSIGN_STANDBY, entry.former_standby().server());
      return;
    }
    const bool is_failing =
        is_fill_failing(volume, standby) && history_.may_retry_fill(entry.id(), now_);
    // One that has a copy catches up first, which protects the volume soonest.
    const bool is_misplaced =
        entry.standby().store_id() == 0 && standby.is_running() && !standby.accepts_copies();
    if (standby.state != ServerState::kLost && !is_failing && !is_misplaced) return;
    const ServerView* target = choose_standby_server(volume, {get_stored_bytes(volume)});
    if (!target) return;
    if (is_failing) plan_.failed_fills.emplace_back(entry.id(), standby.name);
    add_step(volume, pb::PLAN_STEP_KIND_ASSIGN_STANDBY, target->name);
  }

  // Remembers a search that found nothing, because it would fail for most volumes of that pair.
  const ServerView* choose_standby_server(const Volume& volume,
                                          const CopyRequirements& requirements) {
    const auto search = std::tuple(&volume.primary, &volume.standby, requirements.needs_other_zone,
                                   requirements.max_used_percent.value_or(0));
    if (failed_searches_.contains(search)) return nullptr;
    const ServerView* target = chooser_.choose_standby_server(volume.entry, requirements);
    if (target) ++work_[&volume.primary].fill_count;
    if (!target && requirements.byte_count == 0 && !history_.has_failed_fills(volume.entry.id()))
      failed_searches_.insert(search);
    return target;
  }

  // Replaces a standby that is in sync. It stays until its successor has a copy.
  void plan_relocation(Volume& volume) {
    const auto& [entry, assessment, primary, standby, has_step] = volume;
    if (!entry.next_standby_server().empty()) return review_next_standby(volume);
    if (!needs_other_standby(assessment) || assessment.is_out_of_sync ||
        !volume.has_working_primary() || work_[&primary].fill_count >= kMaxElectiveFillCount) {
      return;
    }
    const bool must_leave = assessment.has_slow_standby || assessment.has_draining_standby;
    // That exchange of roles comes first, and leaves the standby where the primary is now.
    if (!must_leave && assessment.has_slow_primary) return;
    const bool is_relief = !must_leave && !assessment.is_in_one_zone;
    if (is_relief && work_[&standby].relief_count >= kMaxReliefCount) return;
    const ServerView* target = choose_standby_server(
        volume,
        {.max_used_percent = is_relief ? kMaxReliefTargetPercent : client::kNearlyFullPercent,
         .needs_other_zone = !must_leave && cell_.spans_zones()});
    if (!target) return;
    work_[&standby].relief_count += assessment.has_full_standby ? 1 : 0;
    const bool can_fill_first = primary.fills_next_standby && target->fills_next_standby;
    add_step(volume,
             can_fill_first ? pb::PLAN_STEP_KIND_SET_NEXT_STANDBY
                            : pb::PLAN_STEP_KIND_ASSIGN_STANDBY,
             target->name);
  }

  void review_next_standby(Volume& volume) {
    const ServerView& next = cell_.get_server(volume.entry.next_standby_server());
    const bool is_failing = is_fill_failing(volume, next);
    if (!is_failing && next.accepts_copies() && needs_other_standby(volume.assessment)) return;
    if (is_failing) plan_.failed_fills.emplace_back(volume.entry.id(), next.name);
    add_step(volume, pb::PLAN_STEP_KIND_SET_NEXT_STANDBY, "");
  }

  void plan_replica_step(Volume& volume) {
    const pb::VolumeEntry& entry = volume.entry;
    if (!(volume.assessment.has_silent_replica || volume.assessment.has_replica_replacement) ||
        !has_settled_location(entry)) {
      return;
    }
    for (const pb::ReplicaEntry& replica : entry.replicas()) {
      if (!replica.is_temporary() && !volume.has_step) review_replica(volume, replica);
    }
  }

  void review_replica(Volume& volume, const pb::ReplicaEntry& replica) {
    const pb::VolumeEntry& entry = volume.entry;
    const ServerView& server = cell_.get_server(replica.server());
    const auto* replacement =
        find_element(entry.replicas(), replica.server(), &pb::ReplicaEntry::replaced_server);
    const auto is_current = [&](const pb::ReplicaEntry& copy) {
      return copy.release() >= entry.release();
    };
    if (replacement) {
      // `server drain` adds and completes the replacements of a draining server that runs.
      if (server.state == ServerState::kLost && is_current(*replacement) &&
          cell_.get_server(replacement->server()).is_running()) {
        add_step(volume, pb::PLAN_STEP_KIND_REMOVE_REPLICA, replica.server());
      } else if (server.state == ServerState::kStable && !server.is_draining &&
                 is_current(replica)) {
        add_step(volume, pb::PLAN_STEP_KIND_REMOVE_REPLICA, replacement->server());
      }
    } else if (server.state == ServerState::kLost) {
      if (const ServerView* target = chooser_.choose_replica_server(entry)) {
        add_step(volume, pb::PLAN_STEP_KIND_ADD_REPLICA, target->name)
            .set_replaced_server(replica.server());
      }
    }
  }

  const CellView& cell_;
  const AttemptHistory& history_;
  TimePoint now_;
  TargetChooser chooser_;
  boost::unordered_flat_map<std::pair<const ServerView*, uint64_t>, const pb::FillReport*> fills_;
  boost::unordered_flat_map<const ServerView*, Work> work_;
  boost::unordered_flat_set<std::tuple<const ServerView*, const ServerView*, bool, uint64_t>>
      failed_searches_;
  Plan plan_;
};

}  // namespace

Plan plan_steps(const CellView& cell, const std::vector<AssessedVolume>& volumes,
                const AttemptHistory& history, TimePoint now) {
  return Round(cell, history, now).plan_steps(volumes);
}

void record_plan(const Plan& plan, AttemptHistory& history, TimePoint now) {
  history.drop_expired(now);
  for (const auto& [id, server] : plan.failed_fills) history.record_failed_fill(id, server, now);
  for (const pb::PlanStep& step : plan.steps) {
    if (step.kind() == pb::PLAN_STEP_KIND_HAND_OVER)
      history.record_handover(step.volume_id(), step.server(), now);
  }
}

}  // namespace cellfs::location
