// A primary's lease from one server of its standbys, for all their volumes. Used only on the
// manager's loop.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>

#include "fileserver/standby/commit_shipper.h"
#include "fileserver/standby/protocol.h"

namespace cellfs::fileserver {

// One attachment of a read-write copy to its standby.
struct MirroredVolume {
  VolumeId id{};
  uint64_t term = 0;
  pb::StoreEntry standby_store = {};
  StoredCopy copy;
  std::shared_ptr<ReplicationStream> stream;
  bool are_callbacks_withdrawn = false;

  volume::CommitMirror& get_mirror() const { return *stream->mirror; }
};

// Create it with make_shared.
class StandbyLink : public std::enable_shared_from_this<StandbyLink> {
 public:
  struct Observer {
    // Runs before a later get_renewal_deadline takes effect in any other way.
    std::function<void()> on_deadline_change;
    std::function<void(VolumeId)> on_volume_change;
  };

  StandbyLink(Context& context, std::string server, Observer observer)
      : context_(context), server_(std::move(server)), observer_(std::move(observer)) {}

  // Runs until the link is revoked or has no other owner.
  static Task<> renew_leases(std::shared_ptr<StandbyLink> link);
  // Withdraws the volumes' callbacks once the lease has lapsed.
  void check_lease(TimePoint now);

  const std::string& get_server() const { return server_; }
  uint64_t get_id() const { return id_; }
  bool has_lease() const { return !is_revoked_ && Clock::now() < lease_expiry_->load(); }
  bool is_revoked() const { return is_revoked_; }
  std::shared_ptr<const std::atomic<TimePoint>> get_lease_expiry() const { return lease_expiry_; }
  // Until when this server may renew its clients' leases.
  TimePoint get_renewal_deadline() const;
  // For how long a write has been waiting on one of the server's stores. `store_id` 0: on any.
  Duration get_stall_duration(uint64_t store_id = 0) const;
  // Exceeds the IDs that the server has seen, also if this machine's clock has stepped back.
  uint64_t allocate_attachment_id();
  // Reports the volume to the observer when the link next gets a lease.
  void await_lease(VolumeId id) { awaiting_ids_.insert(id); }
  // Sends it with a later renewal.
  void add_cost(VolumeId id, uint64_t cost) { unsent_costs_[id] += cost; }

  Result<> add_volume(const std::shared_ptr<MirroredVolume>& mirrored);  // Needs the lease.
  void remove_volume(const std::shared_ptr<MirroredVolume>& mirrored);
  // Whether the disks of all its volumes work.
  bool has_healthy_primaries() const;

 private:
  using MirroredPtr = std::shared_ptr<MirroredVolume>;

  Task<> renew_lease();
  void extend_holds(VolumeId id);
  void resume_callbacks(MirroredVolume& mirrored);

  Context& context_;
  const std::string server_;
  const Observer observer_;
  uint64_t id_ = 0;
  uint64_t last_attachment_id_ = 0;
  const std::shared_ptr<std::atomic<TimePoint>> lease_expiry_ =
      std::make_shared<std::atomic<TimePoint>>();
  TimePoint renewal_deadline_ = TimePoint::max();  // The maximum while the callbacks are withdrawn.
  bool is_revoked_ = false;
  std::set<VolumeId> awaiting_ids_;
  std::map<VolumeId, uint64_t> unsent_costs_;
  std::set<MirroredPtr> volumes_;
  std::map<uint64_t, uint32_t> stall_ms_by_store_;
};

}  // namespace cellfs::fileserver
