// The volumes on this server. Everything here is used only on the manager's loop.
#pragma once

#include "fileserver/claims/claim_service.h"
#include "fileserver/volume_table.h"
#include "fileserver/volumes/labels.h"
#include "fileserver/volumes/local_status.h"
#include "fileserver/volumes/synchronization.h"
#include "proto/transfer.pb.h"

namespace cellfs::fileserver {

// A volume in a partition, or nothing. Coroutines copy it, because its owner's can be replaced.
struct StoredCopy {
  volume::VolumePtr volume;
  ServedPartition* partition = nullptr;

  explicit operator bool() const { return volume != nullptr; }
  std::shared_ptr<const pb::VolumeMetadata> get_metadata() const {
    return volume->get_info().metadata;
  }
  pb::CopyState get_state() const;
  LocalCopyStatus get_status() const;
  bool is_usable() const { return volume && partition->check_usable(); }
  bool is_handed_off() const { return volume && get_state().phase() == pb::COPY_PHASE_HANDED_OFF; }
};

// Changes the CopyState of the transaction's volume.
void edit_state(volume::Transaction& transaction, const std::function<void(pb::CopyState&)>& edit);

// A volume's cost per second, averaged over about a minute.
class RecentLoad {
 public:
  void add_cost(uint64_t cost, TimePoint now);
  double get_load(TimePoint now) const;

 private:
  double load_ = 0;
  TimePoint update_time_{};
};

// Everything with one volume ID. It is never destroyed, so references stay valid.
struct LocalVolume {
  VolumeId id{};
  StoredCopy read_write;
  StoredCopy incoming;           // The hidden target of a move.
  std::string incoming_records;  // What has arrived of the VolumeRecords that will seal it.
  // What `incoming` has yet to receive. publish_volume releases it when that slot is empty.
  std::shared_ptr<store::SpaceReservation> incoming_reservation;
  StoredCopy standby;  // Hidden until it is promoted.
  // Of a paired `read_write`. Without it, such a copy does not serve.
  std::shared_ptr<const std::atomic<TimePoint>> standby_lease_expiry;
  StoredCopy replica;
  StoredCopy staged_replica;  // Receives a full stream, and then replaces `replica`.
  // Former read-write copies, until each has become a removed volume with its own ID.
  std::vector<StoredCopy> displaced;
  TaskSemaphore incoming_lock{1};
  TaskSemaphore replica_lock{1};

  // The latest known location entry. Null if it is unknown or does not name this server.
  std::shared_ptr<const pb::VolumeEntry> entry;
  std::optional<pb::Redirect> moved_to;   // Outlives the copy that was handed off.
  TimePoint listing_expiry_time{};        // Until when tools are told of `moved_to`.
  TimePoint restore_deadline{};           // When a restore job without a claim is abandoned.
  uint64_t sent_bytes = 0;                // To other file servers, for the current job.
  uint64_t required_bytes = 0;            // On a move's target, as far as it is measured.
  uint64_t measurement_step_count = 0;    // Of differences that are about to be sent.
  uint64_t transit_count = 0;             // Rises while another server's pull waits for the link.
  uint64_t awaited_read_count = 0;        // Of dumps and measurements that wait for the disk.
  uint64_t failed_move_job_id = 0;        // Its target may still be pulling.
  uint64_t transfer_count = 0;            // Rises whenever another server starts to stage data.
  uint64_t eviction_used_bytes = 0;       // At the standby's last eviction by this process.
  uint64_t last_release_job_id = 0;       // That staged data here.
  uint64_t received_job_id = 0;           // The last move whose copy this process has published.
  uint64_t repair_count = 0;              // Rises when a repair starts or ends.
  uint64_t uncertain_handoff_job_id = 0;  // Whose handoff commit had a failed write or sync.
  uint64_t failed_job_id = 0;             // Reported as failed, so it must have no further effect.
  std::vector<pb::UnrenewedHolder> unrenewed_holders;         // At the last handoff.
  std::weak_ptr<const pb::VolumeRecords> switchover_records;  // With the locks, shortly before it.
  // A job during which a commit had a failed write or sync, and that commit's partition.
  std::pair<uint64_t, const ServedPartition*> uncertain_commit;
  std::string catch_up_problem;  // Of the read-only copy.
  TimePoint catch_up_failure_time{};
  uint64_t read_write_call_cost = 0;  // Sums of the LoadMeter's costs.
  uint64_t release_call_cost = 0;
  RecentLoad read_write_load;  // For a standby, the primary's.
  size_t write_block_count = 0;
  // It had a standby before this process started, which a rolled-back disk may not know to be in
  // sync or promoted.
  bool awaits_current_entry = false;
  bool is_withheld = false;  // The read-write copy was last published as not served.
  std::shared_ptr<const pb::VolumeEntry> announced_entry;  // By the last AwaitNameChange.
  // When a copy stopped serving a release as its current one, by (is_replica, release).
  std::map<std::pair<bool, uint64_t>, TimePoint> supersession_times;

  std::string get_name() const;
  bool is_paired() const { return read_write && read_write.get_state().paired_term() != 0; }
  void set_redirect(pb::Redirect redirect);
  LocalVolumeStatus get_status() const;    // Of the copies alone.
  StoredCopy find_displaced_copy() const;  // On a usable partition.
  uint64_t get_replica_release() const {
    return replica ? get_current_release(*replica.get_metadata()) : 0;
  }
  // Changes while a transfer from this server advances.
  uint64_t get_progress() const { return sent_bytes + measurement_step_count; }
  // A read-only copy may go on pulling after its release job has succeeded.
  bool is_transfer_cancelled(uint64_t job_id) const {
    if (job_id != 0 && job_id == failed_move_job_id) return true;
    return entry && entry->job().id() == job_id && !is_job_active(job_id);
  }
  // False once the job is cancelled. A move cannot be cancelled after its handoff.
  bool is_job_active(uint64_t job_id) const {
    if (!entry || entry->job().id() != job_id) return false;
    if (job_id != 0 && job_id == failed_job_id) return false;
    return !entry->job().is_cancel_requested() ||
           (entry->job().kind() == pb::JOB_KIND_MOVE && read_write.is_handed_off());
  }
};

class LocalVolumes {
 public:
  LocalVolumes(std::string server_name, EventLoop& loop, VolumeTable& table, ClaimService& claims);

  void add_partition(ServedPartition& partition);
  // Detects that a partition is rolled back or retired, also one that is added later.
  void observe_registration(const pb::StoreEntry& store);
  void observe_retirement(uint64_t store_id);
  void set_own_registration(pb::ServerEntry server) { own_registration_ = std::move(server); }
  // Whether every store that this server has registered is usable or retired.
  bool are_all_stores_known() const;
  // `observer` runs just before a read-write copy that was stored but not served is served.
  void set_resumption_observer(std::function<void(VolumeId)> observer) {
    resumption_observer_ = std::move(observer);
  }
  // `observer` runs after every publish_volume.
  void set_publication_observer(std::function<void(VolumeId)> observer) {
    publication_observer_ = std::move(observer);
  }
  // Serves only the read-only copies of `partition`, until add_partition.
  void publish_replicas(ServedPartition& partition);
  const std::vector<ServedPartition*>& get_partitions() const { return partitions_; }
  // Creates a volume without contents. `store_id` 0 selects a usable partition by free space,
  // if possible one with `required_bytes` available.
  Result<StoredCopy> create_copy(pb::VolumeDescriptor descriptor, const pb::CopyState& state,
                                 uint64_t store_id = 0, uint64_t required_bytes = 0);

  LocalVolume& get_volume(VolumeId id);
  Result<LocalVolume*> find_volume(uint64_t id);  // kNoSuchVolume.
  std::map<VolumeId, LocalVolume>& get_volumes() { return volumes_; }
  // The copy, or the error that file calls get.
  Result<StoredCopy> get_online_copy(const LocalVolume& local, bool is_replica = false) const;

  // Call after changing `local` or its copies, to make the change visible to file calls.
  void publish_volume(LocalVolume& local);
  // Mutations wait while the guard exists. A claim can expire while its last commit is in flight.
  ScopeGuard block_writes(LocalVolume& local);

  // Call if a commit on `copy` has failed.
  void record_commit_failure(const StoredCopy& copy, const Error& error);
  // Commits `body` without a worker thread. The caller publishes.
  Task<Result<>> commit(StoredCopy copy, volume::TransactionHook body);
  Task<Result<>> commit_state(LocalVolume& local, StoredCopy copy,
                              std::function<void(pb::CopyState&)> edit,
                              volume::TransactionHook guard = {});
  // Pins a new snapshot, and applies `labels` in the same commit.
  Task<Result<volume::SnapshotPin>> take_snapshot(StoredCopy copy, LabelChanges labels = {});
  // Removes the volume in `slot`, a member of `local`. On an unusable partition it is forgotten.
  Task<Result<>> remove_copy(LocalVolume& local, StoredCopy& slot);
  // Commits `body` on the copy in `staged`, and lets it replace the one in `active`, which is
  // deleted, or with `keeps_replaced` added to local.displaced.
  Task<Result<>> activate_copy(LocalVolume& local, StoredCopy& staged, StoredCopy& active,
                               volume::TransactionHook body, bool keeps_replaced = false);
  // Makes `copy`, one of local.displaced, the read-write copy of the removed volume `entry`.
  Task<Result<>> reassign_copy(LocalVolume& local, StoredCopy copy, pb::VolumeEntry entry);

 private:
  Result<ServedPartition*> choose_partition(uint64_t store_id, uint64_t required_bytes) const;
  std::unexpected<Error> make_absence_error(const LocalVolume& local) const;
  Task<> remove_duplicate(LocalVolume& local, StoredCopy copy);
  Result<ServedCopy> make_served_copy(LocalVolume& local, bool is_replica);

  std::string server_name_;
  EventLoop& loop_;
  VolumeTable& table_;
  ClaimService& claims_;
  std::vector<ServedPartition*> partitions_;
  std::map<uint64_t, pb::StoreEntry> registrations_;  // By store ID.
  pb::ServerEntry own_registration_;
  std::function<void(VolumeId)> resumption_observer_;
  std::function<void(VolumeId)> publication_observer_;
  std::map<VolumeId, LocalVolume> volumes_;
};

}  // namespace cellfs::fileserver
