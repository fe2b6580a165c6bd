// Connects jobs/plan.h and jobs/steps.h to the location database: it supplies their local status,
// and reports their results and progress. Used only on the manager's loop.
#pragma once

#include "fileserver/controller/entry_tracker.h"
#include "fileserver/jobs/steps.h"

namespace cellfs::fileserver {

class JobRunner {
 public:
  JobRunner(Context& context, LocationLink& link, EntryTracker& entries)
      : context_(context), link_(link), entries_(entries) {}

  void start();
  LocalVolumeStatus collect_local_status(const LocalVolume& local) const;
  Step plan_step(const LocalVolume& local, const LocalVolumeStatus& local_status,
                 bool is_replica) const;
  // Does nothing if the plan has changed. If the step ends a job, it returns once the entry has.
  Task<Result<>> run_planned_step(LocalVolume& local, Step step, bool is_replica);
  // Tells the database if the read-only copy has another release than the entry says.
  void report_release(const LocalVolume& local);

 private:
  Task<Result<>> execute_step(LocalVolume& local, Step step, LocalVolumeStatus local_status);
  Task<Result<>> retain_displaced_copy(LocalVolume& local);
  bool can_keep_incarnation(const LocalVolume& local) const;
  Task<Result<>> offer_copy(LocalVolume& local);
  bool is_awaiting_partition(const LocalVolume& local) const;
  Task<> report_progress();

  Context& context_;
  LocationLink& link_;
  EntryTracker& entries_;
  std::set<const LocalVolume*> transferring_;
};

}  // namespace cellfs::fileserver
