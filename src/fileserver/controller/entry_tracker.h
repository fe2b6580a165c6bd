// Keeps each local volume's location entry current, and returns entries that the database has lost.
// Used only on the manager's loop.
#pragma once

#include "fileserver/controller/location_link.h"

namespace cellfs::fileserver {

std::vector<ClaimGrant> list_restore_claims(const Context& context);

struct TrackedVolume {
  // A release job's success, which the database commits unless it is lost first.
  struct ReportedRelease {
    uint64_t job_id = 0;
    uint64_t number = 0;
  };

  LocalVolume* local = nullptr;
  uint64_t min_generation = 0;     // Of an entry that is not obsolete.
  uint64_t cell_incarnation = 0;   // In which the database last mentioned the volume.
  bool is_unlisted = false;        // See LocalVolumeStatus.
  uint64_t verified_store_id = 0;  // Of the read-write copy, if an entry has named that store.
  // The last job that an entry has named, if its snapshot can be a release only as `last_release`.
  uint64_t accounted_job_id = 0;
  ReportedRelease last_release;
  std::optional<uint64_t> reported_release;
  Condition changed;  // The entry.
};

class EntryTracker {
 public:
  EntryTracker(Context& context, LocationLink& link) : context_(context), link_(link) {}

  // `observer` runs after a volume's entry has changed, and for all once the entries are current.
  using Observer = std::function<void(LocalVolume&)>;
  void start(Observer observer);
  // For a volume that the observer has seen.
  TrackedVolume& get_volume(VolumeId id) { return tracked_.at(id); }
  // `entry` is null if the volume was removed or has left this server.
  void apply_entry(VolumeId id, const pb::VolumeEntry* entry);
  uint64_t get_vouch_generation() const { return vouch_generation_; }
  // Of the jobs that an earlier process may have seen.
  uint64_t get_last_inherited_job_id() const { return last_inherited_job_id_; }
  // Until the entries reported after a vouch have returned, a drop may be one that they have
  // undone.
  bool awaits_reported_entries() const;

 private:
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
  void notify_change(TrackedVolume& tracked);

  Context& context_;
  LocationLink& link_;
  Observer observer_;
  uint64_t cell_incarnation_ = 0;
  uint64_t vouch_generation_ = 0;
  size_t pending_report_count_ = 0;           // Of cached entries.
  TimePoint last_report_time_;                // When the database last answered one.
  std::set<std::string> registered_servers_;  // That a poll has listed since the last vouch.
  uint64_t imported_incarnation_ = 0;         // The last one whose unlisted volumes were tracked.
  uint64_t last_inherited_job_id_ = 0;
  // A local volume that the database has never mentioned is not here, so nothing changes it,
  // unless the database was imported.
  std::map<VolumeId, TrackedVolume> tracked_;
};

}  // namespace cellfs::fileserver
