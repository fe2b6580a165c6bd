#include "load/report/event_verdict.h"

#include <algorithm>

namespace cellfs::load {
namespace {

using Failure = pb::RunReport::Event::Failure;

bool is_job(Action action) { return action == Action::kRelease || action == Action::kMove; }

// A volume has one job at a time, and a job does not copy damaged data.
bool has_conflicting_event(const Workload& workload, const pb::RunReport& report,
                           uint32_t event_index, const Failure& failure) {
  if (!failure.has_volume() || is_batch_action(workload.events[event_index].action)) return false;
  return std::ranges::any_of(report.events(), [&](const auto& entry) {
    const auto& [index, outcome] = entry;
    const Event& other = workload.events[index];
    return index != event_index && workload.is_event_target(other, failure.volume()) &&
           outcome.started_s() <= failure.end_s() &&
           (other.action == Action::kCorrupt ||
            (is_job(other.action) && outcome.finished_s() >= failure.begin_s()));
  });
}

}  // namespace

void judge_events(const Workload& workload, const FaultSchedule& faults, pb::RunReport& report) {
  for (uint32_t index = 0; index < workload.events.size(); ++index) {
    if (!report.events().contains(index)) continue;
    const Event& event = workload.events[index];
    for (const Failure& failure : report.events().at(index).failures()) {
      const Interval interval{failure.begin_s(), failure.end_s()};
      if (faults.explains_tool_failure(event.action, interval) ||
          has_conflicting_event(workload, report, index, failure)) {
        continue;
      }
      report.add_problems(fmt::format("the {} event at {:g} s failed without a fault: {}",
                                      kActionNames[std::to_underlying(event.action)], event.at_s,
                                      failure.message()));
      break;
    }
  }
}

}  // namespace cellfs::load
