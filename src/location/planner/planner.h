// Plans the steps that restore the protection policy. See journal/planner.md.
//
// It automates only what loses nothing: handovers to a standby that is in sync, new standbys and
// new read-only copies. Everything in progress is in the volumes' entries, so any sync site can
// continue.
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "location/planner/assessment.h"
#include "location/planner/attempt_history.h"

namespace cellfs::location {

inline constexpr size_t kMaxStepCount = 2000;  // Of one round, and so of one commit.
// A step that improves a protected volume waits while its primary has this many fills.
inline constexpr size_t kMaxElectiveFillCount = 128;
// The handovers in progress on one server.
inline constexpr size_t kMaxStopHandoverCount = 1000;
inline constexpr size_t kMaxElectiveHandoverCount = 128;
// Writers wait for the catch-up after an elective handover, so the new primary must not have more
// fills than this, including those that its incoming handovers will need.
inline constexpr size_t kMaxFillCountAfterHandover = 256;

struct Plan {
  std::vector<pb::PlanStep> steps;  // The most urgent first, and at most one for each volume.
  // The volumes and servers of the fills that `steps` give up.
  std::vector<std::pair<uint64_t, std::string>> failed_fills;
};

// `volumes` are all that deviate from the policy.
Plan plan_steps(const Database& database, const CellView& cell,
                const std::vector<AssessedVolume>& volumes, const AttemptHistory& history,
                TimePoint now);
// Call it for every plan that may have been committed.
void record_plan(const Plan& plan, AttemptHistory& history, TimePoint now);

}  // namespace cellfs::location
