// What the handlers of FileService share. Everything here is thread-safe unless it says otherwise.
#pragma once

#include <array>

#include "fileserver/calls/access.h"
#include "fileserver/calls/disk_reader.h"
#include "fileserver/calls/exclusive_leases.h"
#include "fileserver/calls/file_service.h"
#include "fileserver/calls/file_waiters.h"
#include "fileserver/calls/max_lease_expiry.h"
#include "fileserver/calls/orphan_collector.h"
#include "fileserver/calls/pending_names.h"
#include "fileserver/calls/recent_writers.h"
#include "fileserver/calls/session_table.h"
#include "fileserver/calls/snapshot_holds.h"
#include "fileserver/calls/visible_changes.h"
#include "rpc/server/server.h"

namespace cellfs::fileserver {

// Further sessions that cache read-write volumes are covered by the MaxLeaseExpiry.
using LeaseRecordFile = std::array<LeaseRecord, 32'768>;

struct ServiceState {
  ServiceState(const FileServiceOptions& options, VolumeTable& volume_table,
               MaxLeaseExpiry lease_expiry, std::shared_ptr<LeaseRecordFile> record_file);

  // These run on the call's loop. They bind the session to the call's connection and identity.
  std::shared_ptr<Session> open_session(const rpc::Call& call);
  std::shared_ptr<Session> find_session(const rpc::Call& call);  // Null if there is none.

  // Renews the lease. The grant allows callbacks on inodes only in a read-write view.
  CallbackTable::Grant begin_call(std::shared_ptr<Session> session, const pb::VolumeView& view,
                                  const AccessChecker& access, TimePoint now);
  // Call it after begin_call if the header has reports_open_files.
  void track_open_files(const std::shared_ptr<Session>& session, const pb::VolumeView& view,
                        const AccessChecker& access);
  // The value of CallbackRequest::delays_other_writers.
  bool delays_other_writers(const rpc::Call& call, VolumeId volume) const;

  // Call it before sending a reply that may have renewed the lease at `now`.
  void record_lease(const Session& session, TimePoint now);
  // Sets status.has_callback, unless the callback is refused or `status` is no longer current.
  void grant_callback(const CallbackTable::Grant& grant, VolumeId volume,
                      const volume::Reader& reader, pb::FileStatus& status, TimePoint now);

  DiskReader& get_disk_reader(const ResolvedView& view);

  const Duration lease_duration;
  const TimePoint start_time = Clock::now();
  VolumeTable& volumes;
  MaxLeaseExpiry max_lease_expiry;
  const std::shared_ptr<LeaseRecordFile> lease_record_file;
  LeaseRecordTable lease_records{*lease_record_file, lease_duration, start_time};
  std::atomic<bool> are_callbacks_recalled = false;  // Leases then cover no read-write volume.
  // Check it before a session is sampled. See FileService::set_renewal_deadline.
  std::atomic<TimePoint> renewal_deadline = TimePoint::max();
  PendingNames pending_names;  // Outlives the barriers in `sessions` and `callbacks`.
  PendingNames
      pending_moves;  // Likewise. Each move of a directory is pending on its volume's root.
  SessionTable sessions;
  PauseHistory pauses;
  HoldTable holds{pauses};
  SnapshotHolds snapshot_holds;
  SnapshotComparisons snapshot_comparisons{4 * kMiB, /*entry_charge=*/0};
  OpenFileTable open_files;
  CallbackTable callbacks;
  RecentWriters writers;
  OrphanCollector orphans{volumes, open_files};

  FileWaiters file_waiters;
  LeaseWaitGraph lease_waits;  // Outlives the calls in lease_waiters.
  FileWaiters lease_waiters;   // Mutations that wait for the return of an exclusive lease.

  struct ReaderSlot {
    std::once_flag once;
    std::optional<DiskReader> reader;
  };
  std::array<ReaderSlot, kMaxPartitionCount> reader_slots;
  std::vector<std::jthread> timer_threads;
};

inline SessionKey get_session_key(const rpc::Call& call) {
  return {call.get_peer()->get_session(), call.get_identity().user};
}

inline Result<> check_count(std::string_view field, size_t count, size_t max_count) {
  if (count <= max_count) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} has {} elements; the limit is {}", field,
                    count, max_count);
}

// The durable inodes of a volume or snapshot. Not thread-safe.
class ReaderSource : public InodeSource {
 public:
  ReaderSource(const ServedCopy& copy, volume::ReadMode mode, SnapshotId snapshot)
      : volume_(*copy.volume),
        reader_(copy.volume->get_reader(mode, snapshot)),
        owner_(copy.owner),
        snapshot_(snapshot) {}

  const volume::Reader& get_reader() const { return reader_; }
  Result<volume::InodePtr> get_inode(InodeId inode) override { return reader_.get_inode(inode); }
  Result<volume::AclPath> get_acl_path(InodeId directory) override {
    return reader_.get_acl_path(directory);
  }
  Result<std::string> get_record(volume::RecordTable table, uint64_t id) override {
    return reader_.get_record(table, id);
  }
  PrincipalId get_volume_owner() override { return owner_; }
  SnapshotId get_snapshot() override { return snapshot_; }
  bool has_access_history() override {
    const auto metadata = volume_.get_info().metadata;
    const pb::Snapshot* snapshot = volume::find_snapshot(*metadata, snapshot_);
    return snapshot != nullptr && snapshot->has_access_history();
  }

 private:
  const volume::Volume& volume_;
  volume::Reader reader_;
  PrincipalId owner_;
  SnapshotId snapshot_;
};

// Changes with the groups and roles.
uint64_t compute_identity_digest(const auth::Identity& identity);

}  // namespace cellfs::fileserver
