#include "fileserver/volume_table.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <mutex>
#include <shared_mutex>
#include <unordered_map>

#include "base/busy_error.h"
#include "base/prefetch.h"
#include "base/random.h"
#include "volume/inode_prefetcher.h"

namespace cellfs::fileserver {

// Lives as long as its table, so that threads can keep pointers to it.
struct RouteSlot {
  std::atomic<uint64_t> version = 0;
  std::atomic<uint64_t> copy_version = 0;  // Rises when the read-write copy is not the same.
  // The volume and incarnation that accept mutations now. The incarnation is stored first.
  std::atomic<const volume::Volume*> writable_volume = nullptr;
  std::atomic<uint64_t> writable_incarnation = 0;
  mutable std::atomic<uint64_t> refused_call_count = 0;
  mutable std::atomic<bool> is_used = false;
  std::atomic<int64_t> use_time_ns = 0;
  std::atomic<TimePoint> service_start;  // When the read-write route last stopped being an error.
  // Guarded by the table's mutex.
  VolumeRoute route;
  bool blocks_calls = false;
};

namespace {

constexpr auto kHandoffRetryDelay = 1ms;

// A thread's own copy of a route, so that its reference count is not contended.
struct CachedRoute {
  const RouteSlot* slot = nullptr;
  uint64_t version = 0;
  uint64_t copy_version = 0;
  std::shared_ptr<const VolumeRoute> route;
  const volume::Volume* volume = nullptr;  // The read-write copy, or else the replica, or null.
  std::optional<volume::InodePrefetcher> prefetcher = std::nullopt;  // Of `volume`.
};

struct ThreadCache {
  uint64_t table_id = 0;
  boost::unordered_flat_map<uint64_t, CachedRoute> routes;
};

struct Waiter {
  VolumeId volume;
  TimePoint deadline;
  VolumeTable::Callback on_done;
};

CachedRoute copy_route(const RouteSlot& slot) {
  const VolumeRoute& route = slot.route;
  CachedRoute cached{&slot, slot.version, slot.copy_version, std::make_shared<VolumeRoute>(route)};
  if (const Result<ServedCopy>& copy = route.read_write ? route.read_write : route.replica) {
    cached.volume = copy->volume.get();
    cached.prefetcher.emplace(copy->volume->get_state());
  }
  return cached;
}

std::unexpected<Error> make_claimed_error(VolumeId volume) {
  return make_busy_error(
      20ms, fmt::format("volume {} is claimed for maintenance", std::to_underlying(volume)));
}

bool is_same_copy(const Result<ServedCopy>& left, const Result<ServedCopy>& right) {
  if (!left || !right) return !left && !right;
  return left->volume == right->volume && left->incarnation == right->incarnation &&
         left->owner == right->owner && left->name == right->name &&
         (left->latest_release == 0) == (right->latest_release == 0);
}

Result<ResolvedView> resolve_in_copy(const CachedRoute& cached, const Result<ServedCopy>& copy,
                                     const pb::VolumeView& view) {
  if (!copy) return std::unexpected(copy.error());
  if (copy->lease_expiry && Clock::now() >= copy->lease_expiry->load())
    return make_failover_error(VolumeId{view.volume_id()});
  if (copy->partition->is_rolled_back()) {
    return make_error(ErrorCode::kOffline, "the disk of volume {} was rolled back",
                      view.volume_id());
  }
  if (view.incarnation() > copy->incarnation && view.kind() == pb::VIEW_KIND_RELEASE) {
    return make_error(ErrorCode::kReleaseMissing, "this copy of volume {} lacks incarnation {}",
                      view.volume_id(), view.incarnation());
  }
  if (view.incarnation() != copy->incarnation && view.incarnation() != 0) {
    auto error = make_error(ErrorCode::kStale, "volume {} has incarnation {}, not {}",
                            view.volume_id(), copy->incarnation, view.incarnation());
    error.error().detail = std::to_string(copy->incarnation);
    return error;
  }
  const SnapshotId snapshot =
      view.kind() == pb::VIEW_KIND_SNAPSHOT ? SnapshotId{view.number()} : volume::kLiveView;
  return ResolvedView{.copy = {cached.route, &*copy},
                      .snapshot = snapshot,
                      .slot = cached.slot,
                      .copy_version = cached.copy_version,
                      .replica_list = cached.route->replica_list.get()};
}

Result<ResolvedView> resolve_release(const CachedRoute& cached, const Result<ServedCopy>& copy,
                                     const pb::VolumeView& view, bool accepts_newer_release) {
  if (!copy) return std::unexpected(copy.error());
  const auto& releases = copy->releases;
  if (releases.empty() || releases.rbegin()->first < view.number()) {
    return make_error(ErrorCode::kReleaseMissing, "this copy of volume {} lacks release {}",
                      view.volume_id(), view.number());
  }
  TRY_ASSIGN(ResolvedView resolved, resolve_in_copy(cached, copy, view));
  const auto found =
      accepts_newer_release ? std::prev(releases.end()) : releases.find(view.number());
  if (found == releases.end()) {
    return make_error(ErrorCode::kStale, "release {} of volume {} is no longer retained",
                      view.number(), view.volume_id());
  }
  std::tie(resolved.release, resolved.snapshot) = *found;
  return resolved;
}

Result<ResolvedView> resolve_in_route(const CachedRoute& cached, const pb::VolumeView& view,
                                      bool accepts_newer_release) {
  const VolumeRoute& route = *cached.route;
  if (view.kind() != pb::VIEW_KIND_RELEASE) return resolve_in_copy(cached, route.read_write, view);

  auto from_replica = resolve_release(cached, route.replica, view, accepts_newer_release);
  if (from_replica) return from_replica;
  if (!route.read_write) {
    // The delay tells the reader of an open file that the read-write copy may retain the release.
    const ErrorCode code = route.read_write.error().code;
    if (code == ErrorCode::kMoved || code == ErrorCode::kClaimed || code == ErrorCode::kUnavailable)
      from_replica.error().retry_delay = kHandoffRetryDelay;
    return from_replica;
  }
  // The source's snapshot is the copy of last resort.
  auto from_source = resolve_release(cached, route.read_write, view, accepts_newer_release);
  return from_source || !route.replica ? from_source : from_replica;
}

}  // namespace

struct VolumeTable::State {
  ThreadCache& get_thread_cache() const {
    thread_local ThreadCache cache;
    if (cache.table_id != table_id) cache = {.table_id = table_id};
    return cache;
  }

  const CachedRoute* find_route(uint64_t volume_id) {
    ThreadCache& cache = get_thread_cache();

    const auto cached = cache.routes.find(volume_id);
    if (cached != cache.routes.end() && cached->second.version == cached->second.slot->version) {
      return &cached->second;
    }
    const std::shared_lock lock(mutex);
    const auto found = slots.find(VolumeId{volume_id});
    if (found == slots.end()) return nullptr;
    return &(cache.routes[volume_id] = copy_route(found->second));
  }

  // Requires `mutex`.
  std::list<Waiter> take_waiters(auto predicate) {
    std::list<Waiter> taken;
    for (auto next = waiters.begin(); next != waiters.end();) {
      const auto waiter = next++;
      if (predicate(*waiter)) taken.splice(taken.end(), waiters, waiter);
    }
    return taken;
  }

  const uint64_t table_id = generate_random_id();
  std::atomic<bool> is_complete = false;

  std::shared_mutex mutex;
  std::unordered_map<VolumeId, RouteSlot> slots;
  std::list<Waiter> waiters;
  std::vector<ServedPartition*> partitions;
  std::mutex receipt_mutex;  // Guards early_receipts while `mutex` is shared.
  // The latest incarnation and position of each store that is not open.
  std::map<uint64_t, std::pair<uint64_t, uint64_t>> early_receipts;
};

std::unexpected<Error> make_failover_error(VolumeId volume) {
  return make_error(ErrorCode::kUnavailable,
                    "volume {} waits for its standby or for a majority of the location servers",
                    std::to_underlying(volume));
}

bool ResolvedView::is_still_served() const { return slot->copy_version == copy_version; }

std::optional<TimePoint> ResolvedView::find_service_start() const {
  return slot->service_start.load();
}

void ResolvedView::record_use() const {
  if (!slot->is_used) slot->is_used = true;  // A store for each call would contend.
}

Result<> ResolvedView::check_writable() const {
  record_use();
  if (slot->writable_volume == copy->volume.get() &&
      slot->writable_incarnation == copy->incarnation) {
    return {};
  }
  return make_error(ErrorCode::kClaimed, "the volume is claimed for maintenance");
}

VolumeTable::VolumeTable() : state_(std::make_unique<State>()) {}
VolumeTable::~VolumeTable() = default;

Result<ResolvedView> VolumeTable::resolve_view(const pb::VolumeView& view,
                                               bool accepts_newer_release) const {
  if (const uint64_t id = required_database_id_;
      id != 0 && view.database_id() != 0 && view.database_id() != id) {
    return std::unexpected(Error{.code = ErrorCode::kNoSuchVolume,
                                 .message = "the server follows another location database",
                                 .detail = std::to_string(id)});
  }
  const CachedRoute* cached = state_->find_route(view.volume_id());
  if (cached == nullptr) {
    return make_error(state_->is_complete ? ErrorCode::kNoSuchVolume : ErrorCode::kUnavailable,
                      "volume {} is not on this server", view.volume_id());
  }
  auto resolved = resolve_in_route(*cached, view, accepts_newer_release);
  if (!resolved && view.kind() != pb::VIEW_KIND_RELEASE && !cached->route->read_write) {
    ++cached->slot->refused_call_count;
  }
  return resolved;
}

void VolumeTable::prefetch_inode(VolumeId volume, InodeId inode, bool is_mutation) const {
  const auto& routes = state_->get_thread_cache().routes;
  const auto entry = routes.find(std::to_underlying(volume));
  if (entry == routes.end()) return;
  const CachedRoute& cached = entry->second;
  prefetch_object(&cached.slot->version);
  prefetch_shared_object(&cached.route->read_write);
  prefetch_shared_object(cached.volume);
  if (cached.prefetcher) cached.prefetcher->prefetch_inode(inode, is_mutation);
}

void VolumeTable::wait_for_claim(VolumeId volume, Callback on_done) {
  Result<> result;
  {
    const std::scoped_lock lock(state_->mutex);
    const auto found = state_->slots.find(volume);
    if (found != state_->slots.end() && found->second.blocks_calls) {
      if (state_->waiters.size() < kMaxWaiterCount) {
        state_->waiters.push_back({volume, Clock::now() + kMaxClaimWait, std::move(on_done)});
        return;
      }
      result = make_claimed_error(volume);
    }
  }
  on_done(std::move(result));
}

void VolumeTable::check_receipt(const pb::Receipt& receipt) {
  const std::shared_lock lock(state_->mutex);
  if (state_->partitions.empty() || !state_->partitions.front()->is_authentic(receipt)) return;
  const auto partition =
      std::ranges::find(state_->partitions, receipt.store_id(), &ServedPartition::get_store_id);
  if (partition != state_->partitions.end()) {
    (*partition)->observe_position(receipt.store_incarnation(), receipt.position());
    return;
  }
  const std::scoped_lock receipt_lock(state_->receipt_mutex);
  auto& latest = state_->early_receipts[receipt.store_id()];
  latest = std::max(latest, {receipt.store_incarnation(), receipt.position()});
}

void VolumeTable::add_partition(ServedPartition& partition) {
  const std::scoped_lock lock(state_->mutex);
  state_->partitions.push_back(&partition);
  if (const auto receipt = state_->early_receipts.extract(partition.get_store_id())) {
    partition.observe_position(receipt.mapped().first, receipt.mapped().second);
  }
}

void VolumeTable::publish_route(VolumeId volume, VolumeRoute route, bool is_writable) {
  std::list<Waiter> resumed;
  {
    const std::scoped_lock lock(state_->mutex);
    RouteSlot& slot = state_->slots[volume];
    route.replica_list = slot.route.replica_list;
    if (route.read_write && (slot.version == 0 || !slot.route.read_write))
      slot.service_start = Clock::now();
    std::swap(slot.route, route);
    ++slot.version;
    const Result<ServedCopy>& copy = slot.route.read_write;
    if (!is_same_copy(copy, route.read_write)) ++slot.copy_version;
    if (copy) slot.writable_incarnation = copy->incarnation;
    slot.writable_volume = copy && is_writable ? copy->volume.get() : nullptr;
    slot.blocks_calls = copy ? !is_writable : copy.error().code == ErrorCode::kClaimed;
    if (!slot.blocks_calls) {
      resumed = state_->take_waiters([&](const Waiter& waiter) { return waiter.volume == volume; });
    }
  }
  for (Waiter& waiter : resumed) waiter.on_done({});
}

void VolumeTable::publish_replica_list(VolumeId volume, pb::ReplicaList list) {
  const std::scoped_lock lock(state_->mutex);
  const auto slot = state_->slots.find(volume);
  if (slot == state_->slots.end()) return;
  slot->second.route.replica_list = std::make_shared<pb::ReplicaList>(std::move(list));
  ++slot->second.version;
}

void VolumeTable::mark_complete() { state_->is_complete = true; }

void VolumeTable::expire_waiters(TimePoint now) {
  std::list<Waiter> expired;
  {
    const std::scoped_lock lock(state_->mutex);
    expired = state_->take_waiters([&](const Waiter& waiter) { return waiter.deadline <= now; });
  }
  for (Waiter& waiter : expired) waiter.on_done(make_claimed_error(waiter.volume));
}

std::optional<TimePoint> VolumeTable::find_service_start(VolumeId volume) const {
  const std::shared_lock lock(state_->mutex);
  const auto found = state_->slots.find(volume);
  if (found == state_->slots.end() || !found->second.route.read_write) return std::nullopt;
  return found->second.service_start.load();
}

uint64_t VolumeTable::get_refused_call_count(VolumeId volume) const {
  const std::shared_lock lock(state_->mutex);
  const auto found = state_->slots.find(volume);
  return found == state_->slots.end() ? 0 : found->second.refused_call_count.load();
}

int64_t VolumeTable::collect_use_time_ns(VolumeId volume) {
  const std::shared_lock lock(state_->mutex);
  const auto found = state_->slots.find(volume);
  if (found == state_->slots.end()) return 0;
  RouteSlot& slot = found->second;
  if (slot.is_used.exchange(false)) slot.use_time_ns = get_wall_time_ns();
  return slot.use_time_ns;
}

}  // namespace cellfs::fileserver
