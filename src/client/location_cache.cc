#include "client/location_cache.h"

#include <algorithm>
#include <tuple>

#include "client/waiter.h"
#include "location_client/new_replica.h"

namespace cellfs::client {
namespace {

constexpr Duration kLookupTimeout = 10s;
constexpr Duration kConfirmationTimeout = 3s;

Endpoint find_endpoint(const pb::LookupVolume::Reply& reply, const std::string& server_name) {
  const auto server = std::ranges::find(reply.servers(), server_name, &pb::ServerEntry::name);
  return {server_name, server == reply.servers().end() ? "" : server->address()};
}

// Whether `reply`, from a database that was initialized again, replaces `location`. Before
// restore-cell, such a database has only an empty root.cell, and the real one may still be served.
// After restore-cell, the reply may come from a member of the lost database.
bool is_reinstalled(const VolumeLocation& location, const pb::LookupVolume::Reply& reply) {
  return location.reported_database_id == reply.freshness().database_id() ||
         (location.cell_incarnation <= 1 && reply.volume().name() != kRootVolumeName);
}

}  // namespace

void VolumeLocation::fill_view(const View& view, pb::VolumeView& message) const {
  message.set_volume_id(std::to_underlying(view.volume));
  message.set_incarnation(get_stored_incarnation(view));
  message.set_kind(view.kind);
  message.set_number(view.number);
  message.set_database_id(database_id);
}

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
  const uint64_t database_id = reply.freshness().database_id();
  VolumeLocation& location = locations_[VolumeId{entry.id()}];
  const bool is_other_cell = cell_incarnation <= 1 && database_id != 0 &&
                             location.database_id != 0 && database_id != location.database_id;
  if (is_other_cell ? !is_reinstalled(location, reply)
                    : std::tuple(cell_incarnation, entry.generation()) <
                          std::tuple(location.cell_incarnation, location.generation)) {
    return location;
  }
  // The copy in use may yet be adopted with its incarnation.
  if (entry.exported_incarnation() != 0 && location.generation != 0 &&
      cell_incarnation > location.cell_incarnation && entry.store_id() == 0 &&
      entry.name() == location.name) {
    location.is_removed = false;
    ids_by_name_[location.name] = location.id;
    return location;
  }
  if (database_id != 0 && (is_other_cell || cell_incarnation >= cell_incarnation_)) {
    cell_incarnation_ = cell_incarnation;
    database_id_ = database_id;
  }
  if (find_location(location.name) == &location) ids_by_name_.erase(location.name);
  // The entry may be older than apply_first_release.
  const bool is_same_cell = !is_other_cell && cell_incarnation == location.cell_incarnation;
  const uint64_t release = std::max(entry.release(), is_same_cell ? location.release : 0);
  const uint64_t offset = location.incarnation_offset + (is_other_cell ? kReinstallationOffset : 0);
  location = {.id = VolumeId{entry.id()},
              .name = entry.name(),
              .cell_incarnation = cell_incarnation,
              .incarnation = offset + entry.incarnation(),
              .release_incarnation = offset + (entry.release() > 0 ? entry.release_incarnation()
                                                                   : entry.incarnation()),
              .generation = entry.generation(),
              .release = release,
              .server = find_endpoint(reply, entry.server()),
              .replica_generation = entry.generation(),
              .lookup_time = Clock::now(),
              .database_id = database_id,
              .incarnation_offset = offset};
  if (entry.skipped_incarnation() != 0)
    location.skipped_incarnation = offset + entry.skipped_incarnation();
  if (entry.has_standby()) location.standby = find_endpoint(reply, entry.standby().server());
  for (const pb::ReplicaEntry& replica : entry.replicas()) {
    if (replica.is_temporary() && replica.release() == 0) continue;  // It has no data yet.
    location.replicas.push_back(find_endpoint(reply, replica.server()));
    if (is_new_replica(entry, replica)) location.new_replicas.push_back(location.replicas.back());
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

void LocationCache::set_reported_database_id(VolumeId id, uint64_t database_id) {
  locations_.at(id).reported_database_id = database_id;
}

}  // namespace cellfs::client
