#include "client/location_cache.h"

#include <algorithm>
#include <tuple>

#include "client/waiter.h"

namespace cellfs::client {
namespace {

constexpr Duration kLookupTimeout = 10s;
constexpr Duration kConfirmationTimeout = 3s;

Endpoint find_endpoint(const pb::LookupVolume::Reply& reply, const std::string& server_name) {
  const auto server = std::ranges::find(reply.servers(), server_name, &pb::ServerEntry::name);
  return {server_name, server == reply.servers().end() ? "" : server->address()};
}

}  // namespace

struct LocationCache::Lookup : SharedResult {};

LocationCache::LocationCache(EventLoop& loop, rpc::Credentials credentials,
                             std::vector<Endpoint> members)
    : location_client_(loop, std::move(credentials), members) {}

LocationCache::~LocationCache() = default;

const VolumeLocation* LocationCache::find_location(const Key& key) const {
  if (const auto* name = std::get_if<std::string>(&key)) {
    const auto id = ids_by_name_.find(*name);
    return id == ids_by_name_.end() ? nullptr : &locations_.at(id->second);
  }
  const auto location = locations_.find(std::get<VolumeId>(key));
  return location == locations_.end() ? nullptr : &location->second;
}

Task<Result<const VolumeLocation*>> LocationCache::get_location(Key key, CallOptions options) {
  if (const VolumeLocation* location = find_location(key)) co_return location;
  co_return co_await refresh_location(std::move(key), options);
}

Task<Result<const VolumeLocation*>> LocationCache::refresh_location(Key key, CallOptions options) {
  CO_TRY(co_await start_lookup(key)->wait(location_client_.get_loop(), options));
  if (const VolumeLocation* location = find_location(key)) co_return location;
  co_return make_error(ErrorCode::kNoSuchVolume, "the volume was renamed or removed");
}

void LocationCache::start_refresh(const Key& key, Duration max_age) {
  const VolumeLocation* location = find_location(key);
  if (location == nullptr || location->lookup_time + max_age <= Clock::now()) start_lookup(key);
}

Task<> LocationCache::confirm_location(VolumeId id) {
  if (is_database_unreachable_) co_return;
  const CallOptions options{.deadline = Clock::now() + kConfirmationTimeout};
  if (lookups_.contains(id)) std::ignore = co_await refresh_location(id, options);
  const auto location = co_await refresh_location(id, options);
  if (!location && location.error().code != ErrorCode::kNoSuchVolume)
    is_database_unreachable_ = true;
}

std::shared_ptr<LocationCache::Lookup> LocationCache::start_lookup(const Key& key) {
  if (const auto pending = lookups_.find(key); pending != lookups_.end()) return pending->second;
  if (const VolumeLocation* known = find_location(key)) {
    locations_.at(known->id).lookup_time = Clock::now();
  }
  auto lookup = std::make_shared<Lookup>();
  lookups_.emplace(key, lookup);
  const auto lookup_volume = [this](const auto& id_or_name) {
    return location_client_.lookup_volume(id_or_name, Consistency::kAnyMember,
                                          Clock::now() + kLookupTimeout);
  };
  spawn_task(std::visit(lookup_volume, key), [weak_cache = weak_from_this(), key](auto reply) {
    if (const auto cache = weak_cache.lock()) cache->finish_lookup(key, std::move(reply));
  });
  return lookup;
}

void LocationCache::finish_lookup(const Key& key, Result<pb::LookupVolume::Reply> reply) {
  const std::shared_ptr<Lookup> lookup = lookups_.extract(key).mapped();
  if (reply) {
    is_database_unreachable_ = false;
    add_location(*reply);
    return lookup->set_result({});
  }
  const VolumeLocation* known = find_location(key);
  if (reply.error().code == ErrorCode::kNoSuchVolume && known != nullptr) {
    if (find_location(known->name) == known) ids_by_name_.erase(known->name);
    if (std::holds_alternative<VolumeId>(key)) locations_.at(known->id).is_removed = true;
  }
  lookup->set_result(std::unexpected(std::move(reply).error()));
}

const VolumeLocation& LocationCache::add_location(const pb::LookupVolume::Reply& reply) {
  const pb::VolumeEntry& entry = reply.volume();
  const uint64_t cell_incarnation = reply.freshness().cell_incarnation();
  if (database_id_ == 0 || cell_incarnation > cell_incarnation_) {
    cell_incarnation_ = cell_incarnation;
    database_id_ = reply.freshness().database_id();
  }
  VolumeLocation& location = locations_[VolumeId{entry.id()}];
  if (std::tuple(cell_incarnation, entry.generation()) <
      std::tuple(location.cell_incarnation, location.generation)) {
    return location;
  }
  if (find_location(location.name) == &location) ids_by_name_.erase(location.name);
  // The entry may be older than apply_first_release.
  const bool is_same_cell = cell_incarnation == location.cell_incarnation;
  const uint64_t release = std::max(entry.release(), is_same_cell ? location.release : 0);
  location = {.id = VolumeId{entry.id()},
              .name = entry.name(),
              .cell_incarnation = cell_incarnation,
              .incarnation = entry.incarnation(),
              .release_incarnation =
                  entry.release() > 0 ? entry.release_incarnation() : entry.incarnation(),
              .generation = entry.generation(),
              .release = release,
              .server = find_endpoint(reply, entry.server()),
              .replica_generation = entry.generation(),
              .lookup_time = Clock::now()};
  if (entry.has_standby()) location.standby = find_endpoint(reply, entry.standby().server());
  for (const pb::ReplicaEntry& replica : entry.replicas()) {
    if (replica.is_temporary() && replica.release() == 0) continue;  // It has no data yet.
    location.replicas.push_back(find_endpoint(reply, replica.server()));
  }
  ids_by_name_[location.name] = location.id;
  return location;
}

void LocationCache::apply_redirect(VolumeId id, const pb::Redirect& redirect) {
  VolumeLocation& location = locations_.at(id);
  if (redirect.generation() < location.generation || redirect.address().empty()) return;
  location.generation = redirect.generation();
  location.server = {redirect.server(), redirect.address()};
}

void LocationCache::apply_replica_list(VolumeId id, const pb::ReplicaList& list) {
  VolumeLocation& location = locations_.at(id);
  if (list.generation() <= location.replica_generation) return;
  location.replica_generation = list.generation();
  location.replicas.clear();
  for (const pb::ReplicaList::Replica& replica : list.replicas()) {
    location.replicas.push_back({replica.server(), replica.address()});
  }
}

void LocationCache::apply_first_release(VolumeId id, uint64_t release) {
  VolumeLocation& location = locations_.at(id);
  if (location.release != 0 || release == 0) return;
  location.release = release;
  start_lookup(id);  // For the list of copies. Until then, the source serves the release.
}

}  // namespace cellfs::client
