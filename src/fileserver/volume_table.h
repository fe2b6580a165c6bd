// Maps the views that file calls name to the volumes that serve them. The volume manager publishes
// an immutable route for each volume. Each thread caches the routes, so that resolving a view takes
// no lock and writes no memory that another thread uses.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "fileserver/load_meter.h"
#include "fileserver/served_partition.h"
#include "proto/file.pb.h"

namespace cellfs::fileserver {

// One stored copy of a volume.
struct ServedCopy {
  volume::VolumePtr volume;
  ServedPartition* partition = nullptr;
  uint64_t incarnation = 0;
  std::map<uint64_t, SnapshotId> releases;  // By release number.
  PrincipalId owner{};
  std::string name = {};
  uint64_t latest_release = 0;  // Also if this copy does not hold it, as after a restore.
  // With a standby, no call starts after this time, because the standby may have taken over.
  std::shared_ptr<const std::atomic<TimePoint>> lease_expiry = nullptr;
};

// kUnavailable, until it is decided whether the volume or its standby serves.
std::unexpected<Error> make_failover_error(VolumeId volume);

// What a server answers for one volume ID: a copy, or the error that calls get.
struct VolumeRoute {
  Result<ServedCopy> read_write;
  Result<ServedCopy> replica;
  std::shared_ptr<const pb::ReplicaList> replica_list = nullptr;  // See publish_replica_list.
};

struct RouteSlot;

// Keeps its volume in existence. Any thread may use it.
struct ResolvedView {
  std::shared_ptr<const ServedCopy> copy;
  SnapshotId snapshot = volume::kLiveView;
  uint64_t release = 0;  // Of a release view: the one served.
  const RouteSlot* slot = nullptr;
  uint64_t copy_version = 0;
  const pb::ReplicaList* replica_list = nullptr;  // Lives as long as `copy`.

  volume::Reader get_reader(volume::ReadMode mode) const {
    return copy->volume->get_reader(mode, snapshot);
  }
  // Call first in every Mutation::body. kClaimed if the volume was claimed, moved or replaced
  // since it was resolved. A mutation that passes is ordered before the claim holder's work.
  Result<> check_writable() const;
  // Call last in every read. False if the read-write copy was handed off, replaced, taken offline
  // or given another owner, another name or its first release since the view was resolved.
  bool is_still_served() const;
  // Since when clients have been able to renew their holds.
  // A lapse of a standby's lease restarts them separately.
  std::optional<TimePoint> find_service_start() const;
  void record_use() const;  // check_writable does so too.
};

// Thread-safe.
class VolumeTable {
 public:
  using Callback = std::move_only_function<void(Result<>)>;

  static constexpr Duration kMaxClaimWait = 80ms;
  static constexpr size_t kMaxWaiterCount = 4096;

  VolumeTable();
  ~VolumeTable();

  // Never blocks. Fails with kNoSuchVolume, kMoved, kOffline, kNeedsRepair, kUnavailable,
  // kReleaseMissing, kClaimed, or kStale, whose detail after an incarnation mismatch is the current
  // incarnation in decimal. Incarnation 0 matches any. With `accepts_newer_release`, a release view
  // resolves to the current release if that is at least view.number(). A snapshot view is not
  // verified, because its Reader fails with kStale.
  Result<ResolvedView> resolve_view(const pb::VolumeView& view,
                                    bool accepts_newer_release = false) const;

  // Lets the CPU cache misses of resolving `volume` and of finding `inode` overlap.
  void prefetch_inode(VolumeId volume, InodeId inode, bool is_mutation) const;

  // Call after kClaimed, and resolve the view again on success. The error is kBusy: the queue is
  // full, or the claim outlasted kMaxClaimWait. `on_done` runs on any thread, possibly inside this
  // call, and must not block.
  void wait_for_claim(VolumeId volume, Callback on_done);

  // If `receipt` exposes a rollback, no later resolve_view returns a volume of its store.
  void check_receipt(const pb::Receipt& receipt);

  LoadMeter& get_load_meter() { return load_meter_; }
  // Whether the routes may be obsolete: see kIsolationTimeout.
  bool is_isolated(TimePoint now) const { return now >= isolation_time_.load(); }

  // The rest is for the volume manager.
  void add_partition(ServedPartition& partition);
  // Without `is_writable`, mutations wait. Otherwise waiters resume, unless the route is kClaimed.
  void publish_route(VolumeId volume, VolumeRoute route, bool is_writable);
  // Changes what readers of the volume's releases are told. publish_route keeps the list.
  void publish_replica_list(VolumeId volume, pb::ReplicaList list);
  // Until this is called, an unknown volume is kUnavailable instead of kNoSuchVolume.
  void mark_complete();
  void set_isolation_time(TimePoint time) { isolation_time_ = time; }
  // Unless `id` is 0, resolve_view refuses a view with another nonzero database_id.
  void require_database_id(uint64_t id) { required_database_id_ = id; }
  void expire_waiters(TimePoint now);
  // As in ResolvedView. Empty unless the read-write volume is served.
  std::optional<TimePoint> find_service_start(VolumeId volume) const;
  uint64_t get_refused_call_count(VolumeId volume) const;
  // The wall time of the first call of this function after the last record_use, or 0.
  int64_t collect_use_time_ns(VolumeId volume);

 private:
  struct State;
  std::unique_ptr<State> state_;
  std::atomic<TimePoint> isolation_time_;
  std::atomic<uint64_t> required_database_id_ = 0;
  alignas(64) LoadMeter load_meter_;  // Every call reads state_.
};

}  // namespace cellfs::fileserver
