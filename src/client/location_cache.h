// Where volumes are, as far as this process knows.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <unordered_map>
#include <variant>
#include <vector>

#include "client/location_client.h"
#include "client/types.h"

namespace cellfs::client {

struct VolumeLocation {
  uint64_t get_incarnation(pb::ViewKind kind) const {
    return kind == pb::VIEW_KIND_RELEASE ? release_incarnation : incarnation;
  }

  VolumeId id{};
  std::string name;
  uint64_t cell_incarnation = 0;
  uint64_t incarnation = 0;
  uint64_t release_incarnation = 0;  // Lags after a restore, until the next release.
  uint64_t generation = 0;
  uint64_t release = 0;            // 0: never released.
  Endpoint server;                 // Holds the read-write volume and its snapshots.
  std::vector<Endpoint> replicas;  // Hold read-only copies.
  TimePoint lookup_time;
  bool is_removed = false;
};

// Entries are hints. They are replaced but never expire, so known volumes work while every location
// server is down. Any number of Clients on one loop can share it. Create it with make_shared.
class LocationCache : public std::enable_shared_from_this<LocationCache> {
 public:
  using Key = std::variant<VolumeId, std::string>;

  LocationCache(rpc::EventLoop& loop, rpc::Credentials credentials, std::vector<Endpoint> members);
  ~LocationCache();

  // Entries live as long as the cache, and are updated in place.
  const VolumeLocation* find_location(const Key& key) const;
  // Asks the location database if there is no entry.
  Task<Result<const VolumeLocation*>> get_location(Key key, CallOptions options);
  // Always asks. Concurrent calls for one key share a lookup.
  Task<Result<const VolumeLocation*>> refresh_location(Key key, CallOptions options);
  // The same in the background, unless the last lookup is more recent than `max_age`.
  void start_refresh(const Key& key, Duration max_age);

  // Both ignore a generation that is lower than the entry's.
  const VolumeLocation& add_location(const pb::LookupVolume::Reply& reply);
  void apply_redirect(VolumeId id, const pb::Redirect& redirect);

  LocationClient& get_location_client() { return location_client_; }

 private:
  struct Lookup;

  std::shared_ptr<Lookup> start_lookup(const Key& key);
  void finish_lookup(const Key& key, Result<pb::LookupVolume::Reply> reply);

  LocationClient location_client_;
  std::unordered_map<VolumeId, VolumeLocation> locations_;
  std::unordered_map<std::string, VolumeId> ids_by_name_;
  std::map<Key, std::shared_ptr<Lookup>> lookups_;
};

}  // namespace cellfs::client
