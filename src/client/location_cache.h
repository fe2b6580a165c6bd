// Where volumes are, as far as this process knows.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <unordered_map>
#include <variant>
#include <vector>

#include "client/types.h"
#include "location_client/location_client.h"

namespace cellfs::client {

// How soon an entry that is in use is looked up again, to notice new copies and restores.
inline constexpr Duration kLocationRefreshInterval = 10s;

struct VolumeLocation {
  uint64_t get_incarnation(pb::ViewKind kind) const {
    return kind == pb::VIEW_KIND_RELEASE ? release_incarnation : incarnation;
  }
  void fill_view(const View& view, pb::VolumeView& message) const;

  VolumeId id{};
  std::string name;
  uint64_t cell_incarnation = 0;
  uint64_t incarnation = 0;
  uint64_t release_incarnation = 0;  // Lags after a restore, until the next release.
  uint64_t generation = 0;
  uint64_t release = 0;            // 0: never released.
  Endpoint server;                 // Holds the read-write volume and its snapshots.
  std::vector<Endpoint> replicas;  // Hold read-only copies.
  uint64_t replica_generation =
      0;  // Of `replicas`. A file server's list can be newer than the rest.
  TimePoint lookup_time;
  bool is_removed = false;
  std::optional<Endpoint> standby = {};
  uint64_t database_id = 0;
  uint64_t reported_database_id = 0;   // By a file server that has refused `database_id`.
  uint64_t incarnation_offset = 0;     // Included in both incarnations. See kReinstallationOffset.
  uint64_t skipped_incarnation = 0;    // As in pb::VolumeEntry.
  std::vector<Endpoint> new_replicas;  // See location_client/new_replica.h.
};

// Entries are hints. They are replaced but never expire, so known volumes work while every location
// server is down. Any number of Clients on one loop can share it. Create it with make_shared.
class LocationCache : public std::enable_shared_from_this<LocationCache> {
 public:
  using Key = std::variant<VolumeId, std::string>;

  LocationCache(EventLoop& loop, rpc::Credentials credentials, std::vector<Endpoint> members);
  ~LocationCache();

  // Entries live as long as the cache, and are updated in place.
  const VolumeLocation* find_location(const Key& key) const;
  // Asks the location database if there is no entry.
  Task<Result<const VolumeLocation*>> get_location(Key key, CallOptions options);
  // Always asks. Concurrent calls for one key share a lookup.
  Task<Result<const VolumeLocation*>> refresh_location(Key key, CallOptions options);
  // The same in the background, unless the last lookup is more recent than `max_age`.
  void start_refresh(const Key& key, Duration max_age);
  // Waits briefly for a lookup that starts after this call. Once such a wait has failed, it returns
  // at once until the location database answers again.
  Task<> confirm_location(VolumeId id);

  // These ignore a generation that is lower than the entry's.
  const VolumeLocation& add_location(const pb::LookupVolume::Reply& reply);
  void apply_redirect(VolumeId id, const pb::Redirect& redirect);
  void apply_replica_list(VolumeId id, const pb::ReplicaList& list);
  // A file server has reported `release`. Only the first release changes what a name means.
  void apply_first_release(VolumeId id, uint64_t release);
  void set_reported_database_id(VolumeId id, uint64_t database_id);

  // Identifies the cell. 0 before the first lookup, and before an upgraded cell's first change.
  uint64_t get_database_id() const { return database_id_; }
  LocationClient& get_location_client() { return location_client_; }

 private:
  struct Lookup;

  std::shared_ptr<Lookup> start_lookup(const Key& key);
  void finish_lookup(const Key& key, Result<pb::LookupVolume::Reply> reply);

  LocationClient location_client_;
  std::unordered_map<VolumeId, VolumeLocation> locations_;
  std::unordered_map<std::string, VolumeId> ids_by_name_;
  std::map<Key, std::shared_ptr<Lookup>> lookups_;
  uint64_t cell_incarnation_ = 0;
  uint64_t database_id_ = 0;
  bool is_database_unreachable_ = false;
};

}  // namespace cellfs::client
