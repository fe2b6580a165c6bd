// Takes and expires the hourly snapshots of this server's read-write volumes, and deletes them
// while their or their standby's disk is short of space. All of its durable state is in the labels,
// which standbys and moves carry. Used on the manager's loop.
#pragma once

#include "fileserver/maintenance/hourly_plan.h"
#include "fileserver/volumes/context.h"

namespace cellfs::fileserver {

class HourlySnapshots {
 public:
  HourlySnapshots(Context& context, HourlyPolicy policy) : context_(context), policy_(policy) {}

  void start();
  void collect_status(pb::ServerStatus& status) const;

 private:
  struct VolumeState {
    int64_t finished_interval = -1;
    bool is_committing = false;
  };

  Task<> run_schedule();
  bool start_due_commit(const LocalVolume& local);  // Returns whether it has started one.
  Task<> monitor_space();
  void evict_snapshots(uint64_t store_id, bool is_urgent);
  // The copy, if a commit on it would neither wait nor disturb other work.
  StoredCopy find_idle_copy(const LocalVolume& local);
  Task<bool> commit_plan(VolumeId volume, HourlyPlan plan, int64_t time_ns);

  Context& context_;
  const HourlyPolicy policy_;
  std::map<VolumeId, VolumeState> states_;
  std::map<uint64_t, bool> short_stores_;  // With those of standbys. True: nearly full.
  std::set<uint64_t> reported_store_ids_;  // Those whose shortage has cost a snapshot.
  uint64_t taken_count_ = 0;
  uint64_t expired_count_ = 0;
  uint64_t evicted_count_ = 0;
};

}  // namespace cellfs::fileserver
