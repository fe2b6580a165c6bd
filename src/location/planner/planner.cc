#include "location/planner/planner.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

#include "base/repeated_field.h"
#include "location/planner/health_tracker.h"
#include "location/planner/target_chooser.h"

namespace cellfs::location {
namespace {

// A standby that could stay moves only to a disk that will not have to pass it on.
constexpr uint64_t kMaxOptionalTargetPercent = 80;
// Their sizes are unknown and their space returns late, so more could empty the disk needlessly.
constexpr size_t kMaxReliefCount = 4;

bool needs_other_standby(const Assessment& assessment) {
  return assessment.has_slow_standby || assessment.has_draining_standby ||
         assessment.is_in_one_zone || assessment.has_full_standby || assessment.lacks_copy_at_home;
}

class Round {
 public:
  Round(const Database& database, const CellView& cell, const AttemptHistory& history,
        TimePoint now)
      : database_(database),
        cell_(cell),
        history_(history),
        now_(now),
        chooser_(cell, history),
        work_(cell.get_servers().size()) {
    for (const ServerView& server : cell.get_servers()) {
      if (!server.report) continue;
      for (const pb::FillReport& fill : server.report->fills())
        fills_[{server.index, fill.volume_id()}] = &fill;
    }
  }

  Plan plan_steps(const std::vector<AssessedVolume>& volumes) && {
    for (const AssessedVolume& volume : volumes) count_work_in_progress(volume);
    std::vector<bool> has_step(volumes.size());
    const auto plan_each = [&]<void (Round::*kPlanStep)(const AssessedVolume&)> {
      for (size_t index = 0; index < volumes.size() && plan_.steps.size() < kMaxStepCount;
           ++index) {
        if (has_step[index]) continue;
        const size_t step_count = plan_.steps.size();
        (this->*kPlanStep)(volumes[index]);
        if (plan_.steps.size() > step_count) has_step[index] = true;
      }
    };
    plan_each.operator()<&Round::plan_handover>();
    plan_each.operator()<&Round::plan_rebuild>();
    plan_each.operator()<&Round::plan_replica_step>();
    plan_each.operator()<&Round::plan_relocation>();
    return std::move(plan_);
  }

 private:
  using Search = std::tuple<uint16_t, uint16_t, size_t, bool, bool, uint64_t>;

  struct Work {
    size_t fill_count = 0;  // That the server sends.
    size_t handover_count = 0;
    size_t incoming_handover_count = 0;
    size_t relief_count = 0;  // Standbys that are leaving its full partitions.
  };

  const pb::VolumeEntry& get_entry(const AssessedVolume& volume) const {
    return *database_.volumes.find_by_id(volume.id);
  }

  const pb::FillReport& get_fill(const AssessedVolume& volume) const {
    const auto position = fills_.find({volume.primary_index, volume.id});
    return position == fills_.end() ? pb::FillReport::default_instance() : *position->second;
  }

  static bool is_failing(const pb::FillReport& fill, const ServerView& target) {
    return fill.failure_ms() * 1ms >= kFillFailureTimeout && target.has_settled &&
           fill.target_server() == target.name;
  }

  void count_work_in_progress(const AssessedVolume& volume) {
    const Assessment& assessment = volume.assessment;
    if (assessment.has_handover && volume.primary_index != kNoServerIndex)
      ++work_[volume.primary_index].handover_count;
    if (assessment.has_handover && volume.standby_index != kNoServerIndex)
      ++work_[volume.standby_index].incoming_handover_count;
    const bool has_next = assessment.has_next_standby;
    const ServerView& target =
        cell_.get_server(has_next ? volume.next_standby_index : volume.standby_index);
    if (!(has_next || assessment.is_out_of_sync) || !target.is_running() ||
        !volume.has_working_primary) {
      return;
    }
    const pb::FillReport& fill = get_fill(volume);
    // Fills that fail must not keep the others waiting.
    if (is_failing(fill, target)) return;
    ++work_[volume.primary_index].fill_count;
    const bool is_full_copy = has_next || !volume.was_ever_in_sync;
    chooser_.add_incoming_copy(target, is_full_copy ? fill.stored_bytes() : 0);
    if (has_next && assessment.has_full_standby) ++work_[volume.standby_index].relief_count;
  }

  pb::PlanStep& add_step(const AssessedVolume& volume, pb::PlanStepKind kind,
                         const std::string& server) {
    pb::PlanStep& step = plan_.steps.emplace_back();
    step.set_volume_id(volume.id);
    step.set_expected_generation(get_entry(volume).generation());
    step.set_kind(kind);
    step.set_server(server);
    return step;
  }

  void plan_handover(const AssessedVolume& volume) {
    const Assessment& assessment = volume.assessment;
    const bool is_elective = assessment.is_away_from_home ||
                             (assessment.has_slow_primary && !assessment.has_slow_standby &&
                              !assessment.has_draining_standby);
    if (!(is_elective || assessment.has_stopping_primary) || !volume.can_hand_over) return;
    if (assessment.has_stopping_primary && volume.has_obstructing_job)
      add_step(volume, pb::PLAN_STEP_KIND_CANCEL_JOB, "");
    if (volume.has_job || !volume.has_settled_location) return;
    const ServerView& primary = cell_.get_server(volume.primary_index);
    const bool is_standby_stable =
        cell_.get_server(volume.standby_index).state == ServerState::kStable;
    if (!(assessment.has_stopping_primary || (primary.is_running() && is_standby_stable)) ||
        work_[primary.index].handover_count >=
            (assessment.has_stopping_primary ? kMaxStopHandoverCount : kMaxElectiveHandoverCount) ||
        !history_.may_hand_over(volume.id, primary.name, now_)) {
      return;
    }
    Work& target = work_[volume.standby_index];
    if (!assessment.has_stopping_primary &&
        target.fill_count + target.incoming_handover_count >= kMaxFillCountAfterHandover) {
      return;
    }
    ++target.incoming_handover_count;
    ++work_[primary.index].handover_count;
    add_step(volume, pb::PLAN_STEP_KIND_HAND_OVER, primary.name);
  }

  bool awaits_lost_move_target(const AssessedVolume& volume) const {
    if (!volume.has_job) return false;
    const pb::VolumeEntry& entry = get_entry(volume);
    return entry.job().kind() == pb::JOB_KIND_MOVE && !entry.job().is_cancel_requested() &&
           cell_.get_server(entry.job().target_server()).state == ServerState::kLost &&
           cell_.get_server(volume.primary_index).is_serving(entry.store_id());
  }

  // The primaries order and pace the fills, so every unprotected volume gets its target at once.
  void plan_rebuild(const AssessedVolume& volume) {
    if (!(volume.assessment.lacks_standby || volume.assessment.is_out_of_sync)) return;
    // That job would keep the volume without a second copy until its own timeout.
    if (awaits_lost_move_target(volume)) add_step(volume, pb::PLAN_STEP_KIND_CANCEL_JOB, "");
    if (!volume.has_working_primary) return;
    // A returned server catches up by difference, which ends sooner than a full copy.
    const ServerView& former = cell_.get_server(volume.silent_former_index);
    if (former.state == ServerState::kStable && former.accepts_copies()) {
      add_step(volume, pb::PLAN_STEP_KIND_ASSIGN_STANDBY, former.name);
      return;
    }
    const ServerView& standby = cell_.get_server(volume.standby_index);
    if (standby.state == ServerState::kSilent || standby.state == ServerState::kStopping) return;
    const pb::FillReport& fill = get_fill(volume);
    const bool has_failed = is_failing(fill, standby) && history_.may_retry_fill(volume.id, now_);
    // A misplaced one that has a copy catches up first, which protects the volume soonest.
    if (standby.is_running() && !has_failed &&
        (volume.was_ever_in_sync || standby.accepts_copies())) {
      return;
    }
    const ServerView* target = choose_standby_server(volume, {fill.stored_bytes()});
    if (!target) return;
    if (has_failed) plan_.failed_fills.emplace_back(volume.id, standby.name);
    add_step(volume, pb::PLAN_STEP_KIND_ASSIGN_STANDBY, target->name);
  }

  // Remembers a search that found nothing, because it would fail for most volumes of that pair.
  const ServerView* choose_standby_server(const AssessedVolume& volume,
                                          const CopyRequirements& requirements) {
    const Search search(volume.primary_index, volume.standby_index,
                        requirements.needs_home ? volume.home_index : kNoServerIndex,
                        requirements.needs_other_zone, requirements.is_elective,
                        requirements.max_used_percent);
    if (failed_searches_.contains(search)) return nullptr;
    const ServerView* target = chooser_.choose_standby_server(get_entry(volume), requirements);
    if (target) ++work_[volume.primary_index].fill_count;
    if (!target && requirements.byte_count == 0 && !history_.has_failed_fills(volume.id))
      failed_searches_.insert(search);
    return target;
  }

  // Replaces a standby that is in sync. It stays until its successor has a copy.
  void plan_relocation(const AssessedVolume& volume) {
    const Assessment& assessment = volume.assessment;
    if (assessment.has_next_standby) return review_next_standby(volume);
    if (!needs_other_standby(assessment) || assessment.is_out_of_sync ||
        !volume.has_working_primary ||
        work_[volume.primary_index].fill_count >= kMaxElectiveFillCount) {
      return;
    }
    const bool must_leave = assessment.has_slow_standby || assessment.has_draining_standby;
    // That exchange of roles comes first, and leaves the standby where the primary is now.
    if (!must_leave && assessment.has_slow_primary) return;
    const bool is_optional = !must_leave && !assessment.is_in_one_zone;
    const bool is_relief = is_optional && assessment.has_full_standby;
    if (is_relief && work_[volume.standby_index].relief_count >= kMaxReliefCount) return;
    const ServerView* target = choose_standby_server(
        volume, {.is_elective = true,
                 .max_used_percent = is_optional ? kMaxOptionalTargetPercent : 100,
                 .needs_other_zone = !must_leave && cell_.spans_zones(),
                 .needs_home = is_optional && !is_relief});
    if (!target) return;
    if (assessment.has_full_standby) ++work_[volume.standby_index].relief_count;
    const bool can_fill_first =
        cell_.get_server(volume.primary_index).fills_next_standby() && target->fills_next_standby();
    add_step(
        volume,
        can_fill_first ? pb::PLAN_STEP_KIND_SET_NEXT_STANDBY : pb::PLAN_STEP_KIND_ASSIGN_STANDBY,
        target->name);
  }

  void review_next_standby(const AssessedVolume& volume) {
    const ServerView& next = cell_.get_server(volume.next_standby_index);
    const bool has_failed = is_failing(get_fill(volume), next);
    if (!has_failed && next.accepts_copies() && needs_other_standby(volume.assessment)) return;
    if (has_failed) plan_.failed_fills.emplace_back(volume.id, next.name);
    add_step(volume, pb::PLAN_STEP_KIND_SET_NEXT_STANDBY, "");
  }

  void plan_replica_step(const AssessedVolume& volume) {
    if (!(volume.assessment.has_silent_replica || volume.assessment.has_replica_replacement) ||
        !volume.has_settled_location) {
      return;
    }
    const size_t step_count = plan_.steps.size();
    for (const pb::ReplicaEntry& replica : get_entry(volume).replicas()) {
      if (!replica.is_temporary() && plan_.steps.size() == step_count)
        review_replica(volume, replica);
    }
  }

  void review_replica(const AssessedVolume& volume, const pb::ReplicaEntry& replica) {
    const pb::VolumeEntry& entry = get_entry(volume);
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

  const Database& database_;
  const CellView& cell_;
  const AttemptHistory& history_;
  TimePoint now_;
  TargetChooser chooser_;
  std::vector<Work> work_;  // By ServerView::index.
  // By the primary's index and the volume's ID.
  boost::unordered_flat_map<std::pair<size_t, uint64_t>, const pb::FillReport*> fills_;
  boost::unordered_flat_set<Search> failed_searches_;
  Plan plan_;
};

}  // namespace

Plan plan_steps(const Database& database, const CellView& cell,
                const std::vector<AssessedVolume>& volumes, const AttemptHistory& history,
                TimePoint now) {
  return Round(database, cell, history, now).plan_steps(volumes);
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
