// Makes the volumes of this server match their location entries: it plans a step, runs it, reports
// the job if the step ended it, and plans again. Used only on the manager's loop.
#pragma once

#include "fileserver/jobs/steps.h"
#include "fileserver/reconciler/location_link.h"

namespace cellfs::fileserver {

class Reconciler {
 public:
  Reconciler(Context& context, LocationLink& link) : context_(context), link_(link) {}

  // Runs after a volume's entry has changed. See VolumeFacts::is_unlisted.
  using Observer = std::function<void(LocalVolume&, bool is_unlisted)>;
  void set_observer(Observer observer) { observer_ = std::move(observer); }
  void start();
  // For a volume that the observer has seen.
  void replan_volume(VolumeId id) { schedule_volume(tracked_.at(id)); }
  // `entry` is null if the volume was removed or has left this server.
  void apply_entry(VolumeId id, const pb::VolumeEntry* entry);
  uint64_t get_vouch_generation() const { return vouch_generation_; }
  // Until the entries reported after a vouch have returned, a drop may be one that they have
  // undone.
  bool awaits_reported_entries() const;

 private:
  // Runs one copy's steps in turn. A slow read-only copy does not delay the read-write volume.
  struct StepRunner {
    bool is_replica = false;
    bool is_running = false;
    Signal changed;
  };

  // A release job's success, which the database commits unless it is lost first.
  struct ReportedRelease {
    uint64_t job_id = 0;
    uint64_t number = 0;
  };

  struct TrackedVolume {
    LocalVolume* local = nullptr;
    uint64_t min_generation = 0;    // Of an entry that is not obsolete.
    uint64_t cell_incarnation = 0;  // In which the database last mentioned the volume.
    bool is_unlisted = false;
    uint64_t verified_store_id = 0;  // Of the read-write copy, if an entry has named that store.
    // The last job that an entry has named, if its snapshot can be a release only as
    // `last_release`.
    uint64_t accounted_job_id = 0;
    ReportedRelease last_release;
    std::optional<uint64_t> reported_release;
    StepRunner read_write;
    StepRunner replica{.is_replica = true};
  };

  void apply_entries(const pb::FollowVolumes::Reply& reply);
  void apply_drop(VolumeId id, uint64_t generation);
  void resolve_drop(const std::shared_ptr<const pb::VolumeEntry>& entry, uint64_t min_generation,
                    const pb::VolumeResult& result);
  void track_unlisted_volumes();
  void apply_cached_entries();
  void report_cached_entries(const pb::FollowVolumes::Reply& reply);
  void report_cached_entry(pb::VolumeEntry entry, bool is_purged,
                           std::function<void(const pb::VolumeResult&)> on_result = {});
  uint64_t get_drop_generation_before_vouch(VolumeId id) const;
  void schedule_volume(TrackedVolume& tracked);
  Task<> run_steps(TrackedVolume& tracked, StepRunner& runner);
  Task<bool> confirm_step(const LocalVolume& local, StepRunner& runner, Step step);
  Task<Result<>> execute_step(LocalVolume& local, Step step);
  Task<Result<>> retain_displaced_copy(LocalVolume& local);
  bool can_keep_incarnation(const LocalVolume& local) const;
  Task<Result<>> offer_copy(LocalVolume& local);
  Step plan_step(const LocalVolume& local, bool is_replica) const;
  bool is_awaiting_partition(const LocalVolume& local) const;
  VolumeFacts collect_facts(const LocalVolume& local) const;
  void report_release(TrackedVolume& tracked);
  Task<> sweep_volumes();
  Task<> report_progress();

  Context& context_;
  LocationLink& link_;
  Observer observer_;
  uint64_t cell_incarnation_ = 0;
  uint64_t vouch_generation_ = 0;
  size_t pending_report_count_ = 0;           // Of cached entries.
  TimePoint last_report_time_;                // When the database last answered one.
  std::set<std::string> registered_servers_;  // That a poll has listed since the last vouch.
  uint64_t imported_incarnation_ = 0;         // The last one whose unlisted volumes were tracked.
  uint64_t last_inherited_job_id_ = 0;        // Of the jobs that an earlier process may have seen.
  // A local volume that the database has never mentioned is not here, so nothing changes it,
  // unless the database was imported.
  std::map<VolumeId, TrackedVolume> tracked_;
  std::set<const LocalVolume*> transferring_;
};

}  // namespace cellfs::fileserver
