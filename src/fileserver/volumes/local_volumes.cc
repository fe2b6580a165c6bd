#include "fileserver/volumes/local_volumes.h"

#include <cmath>
#include <tuple>

#include "base/log.h"
#include "base/random.h"
#include "fileserver/jobs/move_protocol.h"
#include "fileserver/jobs/plan.h"
#include "fileserver/volumes/labels.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kHandoffListingDuration = 60s;
constexpr double kLoadTimeConstantSeconds = 60;

pb::CopyState parse_state(const pb::VolumeDescriptor& descriptor) {
  pb::CopyState state;
  CHECK(state.ParseFromString(descriptor.server_state()));
  return state;
}

StoredCopy& select_slot(LocalVolume& local, const LocalCopyStatus& copy) {
  if (copy.state.phase() == pb::COPY_PHASE_STANDBY) return local.standby;
  const bool is_staged = copy.state.phase() == pb::COPY_PHASE_STAGED;
  if (copy.metadata->volume().is_replica()) return is_staged ? local.staged_replica : local.replica;
  return is_staged ? local.incoming : local.read_write;
}

auto get_recency(const LocalCopyStatus& copy) {
  return std::tuple(copy.partition_health.has_value(), copy.get_incarnation(), copy.state.job_id(),
                    copy.state.phase() != pb::COPY_PHASE_HANDED_OFF,
                    get_current_release(*copy.metadata), !copy.state.is_rolled_back(),
                    copy.metadata->epoch(), copy.version, copy.state.creation_time_ns());
}

// Whether calls wait for the publication of a move's copy. Redirected clients can arrive before the
// source's decision does. Within one server, the source serves until its handoff.
bool is_arriving(const LocalVolume& local, const std::string& server) {
  if (local.read_write.is_handed_off() &&
      local.read_write.get_state().handed_off_to().server() == server) {
    return true;
  }
  if (!local.incoming || (local.entry && is_move_within_server(local.entry->job()))) return false;
  const pb::CopyState state = local.incoming.get_state();
  return state.fencing_number() != 0 && !state.is_rolled_back();
}

// No user can delete that snapshot, so it must not retain space that other writes may need.
bool needs_eviction_snapshot_space(const LocalVolume& local) {
  const volume::SpaceUsage space = local.read_write.partition->get_storage().get_space_usage();
  const uint64_t used_bytes = local.read_write.volume->get_info().usage.used_bytes;
  return local.read_write.partition->is_nearly_full() ||
         local.eviction_used_bytes > used_bytes + space.available_bytes / 10;
}

// The source is the copy of last resort also for the release of an earlier incarnation.
std::optional<ServedCopy> make_former_release_copy(const pb::VolumeEntry* entry,
                                                   const ServedCopy& source) {
  const SnapshotId snapshot = find_former_release(entry, *source.volume->get_info().metadata);
  if (snapshot == SnapshotId{}) return std::nullopt;
  ServedCopy copy = source;
  copy.incarnation = entry->release_incarnation();
  copy.releases = {{entry->release(), snapshot}};
  return copy;
}

}  // namespace

pb::CopyState StoredCopy::get_state() const { return parse_state(get_metadata()->volume()); }

LocalCopyStatus StoredCopy::get_status() const {
  const volume::VolumeInfo info = volume->get_info();
  return {.state = parse_state(info.metadata->volume()),
          .metadata = info.metadata,
          .version = info.usage.version,
          .store_id = partition->get_store_id(),
          .partition_health = partition->check_usable(),
          .is_retired = partition->is_retired()};
}

void edit_state(volume::Transaction& transaction, const std::function<void(pb::CopyState&)>& edit) {
  pb::VolumeDescriptor& descriptor = transaction.edit_descriptor();
  pb::CopyState state = parse_state(descriptor);
  edit(state);
  descriptor.set_server_state(state.SerializeAsString());
}

void RecentLoad::add_cost(uint64_t cost, TimePoint now) {
  load_ = get_load(now) + static_cast<double>(cost) / kLoadTimeConstantSeconds;
  update_time_ = now;
}

double RecentLoad::get_load(TimePoint now) const {
  return load_ * std::exp(-to_seconds(now - update_time_) / kLoadTimeConstantSeconds);
}

std::string LocalVolume::get_name() const {
  if (entry) return entry->name();
  const StoredCopy& copy = read_write ? read_write : replica;
  return copy ? copy.get_metadata()->volume().name() : std::to_string(std::to_underlying(id));
}

void LocalVolume::set_redirect(pb::Redirect redirect) {
  moved_to = std::move(redirect);
  listing_expiry_time = Clock::now() + kHandoffListingDuration;
}

LocalVolumeStatus LocalVolume::get_status() const {
  const auto describe_copy = [](const StoredCopy& copy) {
    return copy ? std::optional(copy.get_status()) : std::nullopt;
  };
  LocalVolumeStatus local_status{describe_copy(read_write), describe_copy(incoming),
                                 describe_copy(replica), describe_copy(staged_replica),
                                 describe_copy(standby)};
  local_status.is_mirrored = standby_lease_expiry != nullptr;
  if (local_status.read_write &&
      volume::find_snapshot(*local_status.read_write->metadata, kEvictionLabel) &&
      check_movable(*local_status.read_write)) {
    local_status.read_write->needs_eviction_snapshot_space = needs_eviction_snapshot_space(*this);
  }
  return local_status;
}

StoredCopy LocalVolume::find_displaced_copy() const {
  const auto found = std::ranges::find_if(displaced, &StoredCopy::is_usable);
  return found == displaced.end() ? StoredCopy() : *found;
}

LocalVolumes::LocalVolumes(std::string server_name, EventLoop& loop, VolumeTable& table,
                           ClaimService& claims)
    : server_name_(std::move(server_name)), loop_(loop), table_(table), claims_(claims) {
  claims.add_observer([this](const ClaimGrant& grant, bool /*has_ended*/) {
    if (grant.request.blocks_mutations) publish_volume(get_volume(grant.request.volume));
  });
}

void LocalVolumes::add_partition(ServedPartition& partition) {
  partitions_.push_back(&partition);
  table_.add_partition(partition);
  if (const auto store = registrations_.extract(partition.get_store_id()))
    observe_registration(store.mapped());
  for (const volume::VolumePtr& volume : partition.get_storage().list_volumes()) {
    const StoredCopy copy{volume, &partition};
    const LocalCopyStatus local_status = copy.get_status();
    LocalVolume& local = get_volume(VolumeId{local_status.metadata->volume().id()});
    StoredCopy& slot = select_slot(local, local_status);
    if (local_status.state.phase() == pb::COPY_PHASE_DISOWNED) {
      local.displaced.push_back(copy);
    } else if (!slot) {
      slot = copy;
    } else {
      // A crash followed a restore or a move within this server, or a disk has returned with a copy
      // that was replaced.
      log_warning("volume {} is stored twice; using the newer copy", local.get_name());
      const StoredCopy older = get_recency(slot.get_status()) < get_recency(local_status)
                                   ? std::exchange(slot, copy)
                                   : copy;
      const bool has_moved = older.is_handed_off() && is_intact(slot.get_status()) &&
                             has_all_acknowledged_changes(slot.get_status());
      if (&slot == &local.read_write && !has_moved) local.displaced.push_back(older);
      const bool is_redundant = has_moved || &slot == &local.replica ||
                                &slot == &local.staged_replica ||
                                (&slot == &local.standby && slot.get_state().paired_term() != 0);
      if (is_redundant && is_intact(slot.get_status()))
        loop_.defer([this, &local, older] { spawn_task(remove_duplicate(local, older)); });
    }
    publish_volume(local);
  }
}

Task<> LocalVolumes::remove_duplicate(LocalVolume& local, StoredCopy copy) {
  if (const Result<> removed = co_await remove_copy(local, copy); !removed)
    log_warning("volume {}: {}", local.get_name(), removed.error().message);
}

bool LocalVolumes::are_all_stores_known() const {
  return std::ranges::all_of(own_registration_.stores(), [&](const pb::StoreEntry& store) {
    const auto partition =
        std::ranges::find(partitions_, store.store_id(), &ServedPartition::get_store_id);
    return store.is_retired() || (partition != partitions_.end() && (*partition)->check_usable());
  });
}

void LocalVolumes::observe_registration(const pb::StoreEntry& store) {
  registrations_[store.store_id()] = store;
  for (ServedPartition* partition : partitions_) {
    if (partition->get_store_id() != store.store_id()) continue;
    partition->observe_registered_position(store.incarnation(), store.durable_position());
    if (store.is_retired()) partition->mark_retired();
  }
}

void LocalVolumes::observe_retirement(uint64_t store_id) {
  pb::StoreEntry store;
  store.set_store_id(store_id);
  store.set_is_retired(true);
  observe_registration(store);
}

void LocalVolumes::publish_replicas(ServedPartition& partition) {
  for (const volume::VolumePtr& volume : partition.get_storage().list_volumes()) {
    const StoredCopy copy{volume, &partition};
    const LocalCopyStatus local_status = copy.get_status();
    LocalVolume local;
    local.id = VolumeId{local_status.metadata->volume().id()};
    select_slot(local, local_status) = copy;
    if (!local.replica) continue;
    table_.publish_route(
        local.id,
        {make_error(ErrorCode::kUnavailable, "{} is waiting for a location server", server_name_),
         make_served_copy(local, true)},
        false);
  }
}

// Weighted by free space, so that a burst of new volumes spreads over the disks.
Result<ServedPartition*> LocalVolumes::choose_partition(uint64_t store_id,
                                                        uint64_t required_bytes) const {
  constexpr uint64_t kMinBytesOfUnknownCopy = 16 * kMiB;
  if (required_bytes == 0) required_bytes = kMinBytesOfUnknownCopy;
  const auto is_slow = [this](uint64_t id) {
    return registrations_.contains(id) && registrations_.at(id).is_slow();
  };
  ServedPartition* chosen = nullptr;
  uint64_t total_weight = 0;
  std::tuple best_rank(false, false, false, false);
  for (ServedPartition* partition : partitions_) {
    if (store_id != 0 && partition->get_store_id() != store_id) continue;
    if (!partition->check_usable()) continue;
    const uint64_t available_bytes = partition->get_storage().get_space_usage().available_bytes;
    // A stall may end, while a lack of space fails the copy.
    const std::tuple rank(available_bytes >= required_bytes, available_bytes > 0,
                          !partition->is_stalled(), !is_slow(partition->get_store_id()));
    if (rank < best_rank) continue;
    if (std::exchange(best_rank, rank) < rank) total_weight = 0;
    const uint64_t weight = available_bytes + 1;
    total_weight += weight;
    if (generate_random_id() % total_weight < weight) chosen = partition;
  }
  if (chosen != nullptr) return chosen;
  return make_error(ErrorCode::kOffline, "{} has no usable partition{}", server_name_,
                    store_id == 0 ? "" : fmt::format(" with store ID {:016x}", store_id));
}

Result<StoredCopy> LocalVolumes::create_copy(pb::VolumeDescriptor descriptor,
                                             const pb::CopyState& state, uint64_t store_id,
                                             uint64_t required_bytes) {
  TRY_ASSIGN(ServedPartition* const partition, choose_partition(store_id, required_bytes));
  descriptor.set_server_state(state.SerializeAsString());
  return StoredCopy{partition->get_storage().create_volume(descriptor), partition};
}

LocalVolume& LocalVolumes::get_volume(VolumeId id) {
  LocalVolume& local = volumes_[id];
  local.id = id;
  return local;
}

Result<LocalVolume*> LocalVolumes::find_volume(uint64_t id) {
  const auto found = volumes_.find(VolumeId{id});
  if (found != volumes_.end()) return &found->second;
  return make_error(ErrorCode::kNoSuchVolume, "volume {} is not on {}", id, server_name_);
}

Result<StoredCopy> LocalVolumes::get_online_copy(const LocalVolume& local, bool is_replica) const {
  if (is_replica && !local.replica) {
    return make_error(ErrorCode::kReleaseMissing, "{} has no release of volume {}", server_name_,
                      local.get_name());
  }
  if (!is_replica && is_arriving(local, server_name_)) {
    return make_error(ErrorCode::kClaimed, "volume {} is moving to {}", local.get_name(),
                      server_name_);
  }
  const StoredCopy& copy = is_replica ? local.replica : local.read_write;
  if (!copy) return make_absence_error(local);
  const LocalCopyStatus local_status = copy.get_status();
  if (!is_replica && local.awaits_current_entry && check_online(local_status))
    return make_failover_error(local.id);
  if (local_status.state.paired_term() != 0 &&
      (!local.standby_lease_expiry || !check_movable(local_status)))
    return make_failover_error(local.id);
  if (!is_replica && local.entry && local.entry->job().adopts_copy() &&
      local_status.get_incarnation() < local.entry->incarnation() && check_online(local_status)) {
    return make_failover_error(local.id);
  }
  // A client ignores a redirect that is not newer than its entry, which can change during the move.
  if (copy.is_handed_off() && local.entry &&
      local.entry->job().id() == local_status.state.job_id()) {
    pb::Redirect redirect = local_status.state.handed_off_to();
    redirect.set_generation(std::max(redirect.generation(), local.entry->generation() + 1));
    return make_moved_error(local.get_name(), redirect);
  }
  TRY(check_online(local_status));
  return copy;
}

std::unexpected<Error> LocalVolumes::make_absence_error(const LocalVolume& local) const {
  const std::string name = local.get_name();
  if (local.entry && local.entry->server() == server_name_ && local.entry->purge_time_ns() == 0) {
    if (local.standby || local.entry->standby().is_in_sync()) return make_failover_error(local.id);
    if (local.entry->job().kind() == pb::JOB_KIND_CREATE) {
      return make_error(ErrorCode::kClaimed, "volume {} is being created", name);
    }
    return make_error(ErrorCode::kOffline, "volume {} is offline: no disk of {} holds it", name,
                      server_name_);
  }
  if (local.moved_to) return make_moved_error(name, *local.moved_to);
  return make_error(ErrorCode::kNoSuchVolume, "volume {} is not on {}", name, server_name_);
}

Result<ServedCopy> LocalVolumes::make_served_copy(LocalVolume& local, bool is_replica) {
  TRY_ASSIGN(const StoredCopy copy, get_online_copy(local, is_replica));
  const auto metadata = copy.get_metadata();
  // A release does not wait for temporary copies, so they must not prolong the previous one.
  if (is_replica && is_lagging_temporary_replica(local.entry.get(), server_name_, *metadata)) {
    return make_error(ErrorCode::kReleaseMissing, "this copy of volume {} lacks release {}",
                      local.get_name(), local.entry->release());
  }
  ServedCopy served{copy.volume, copy.partition, metadata->volume().incarnation(),
                    list_releases(*metadata), PrincipalId{metadata->settings().owner()}};
  if (!is_replica) served.lease_expiry = local.standby_lease_expiry;
  served.name = metadata->volume().name();
  served.latest_release =
      std::max(get_current_release(*metadata), local.entry ? local.entry->release() : 0);
  std::erase_if(local.supersession_times, [&](const auto& item) {
    return item.first.first == is_replica && !served.releases.contains(item.first.second);
  });
  for (const auto& [release, snapshot] : served.releases) {
    if (release == served.releases.rbegin()->first) break;
    local.supersession_times.try_emplace({is_replica, release}, Clock::now());
  }
  return served;
}

void LocalVolumes::publish_volume(LocalVolume& local) {
  if (!local.incoming) local.incoming_reservation.reset();
  const bool is_writable = local.read_write && local.write_block_count == 0 &&
                           !claims_.are_mutations_blocked(local.id) &&
                           !local.read_write.get_metadata()->has_staging();
  Result<ServedCopy> read_write = make_served_copy(local, false);
  const bool was_withheld = std::exchange(local.is_withheld, local.read_write && !read_write);
  if (was_withheld && read_write && resumption_observer_) resumption_observer_(local.id);
  Result<ServedCopy> replica = make_served_copy(local, true);
  if (read_write && !replica) {
    if (auto former = make_former_release_copy(local.entry.get(), *read_write))
      replica = *std::move(former);
  }
  table_.publish_route(local.id, {std::move(read_write), std::move(replica)}, is_writable);
  if (publication_observer_) publication_observer_(local.id);
}

ScopeGuard LocalVolumes::block_writes(LocalVolume& local) {
  ++local.write_block_count;
  publish_volume(local);
  return make_scope_guard([this, &local] {
    --local.write_block_count;
    publish_volume(local);
  });
}

void LocalVolumes::record_commit_failure(const StoredCopy& copy, const Error& error) {
  if (error.code != ErrorCode::kOutcomeUnknown) return;
  LocalVolume& local = get_volume(VolumeId{copy.get_metadata()->volume().id()});
  if (local.entry) local.uncertain_commit = {local.entry->job().id(), copy.partition};
}

Task<Result<>> LocalVolumes::commit(StoredCopy copy, volume::TransactionHook body) {
  // Another task can empty a slot of a LocalVolume while the caller is suspended.
  if (!copy) co_return make_error(ErrorCode::kOffline, "the copy is no longer on {}", server_name_);
  const Completion<Result<volume::Commit>> completion;
  const auto run_body = [&body](volume::Transaction& transaction) -> Result<std::string> {
    TRY(body(transaction));
    return {};
  };
  const auto resume = [this, completion](Result<volume::Commit> result) {
    loop_.post([completion, result = std::move(result)] { completion.set_value(result); });
  };
  copy.volume->mutate({.body = run_body, .on_done = resume});
  const Result<volume::Commit> committed = co_await completion;
  if (!committed) record_commit_failure(copy, committed.error());
  CO_TRY(committed);
  copy.partition->record_position(committed->position);
  co_return {};
}

Task<Result<>> LocalVolumes::commit_state(LocalVolume& local, StoredCopy copy,
                                          std::function<void(pb::CopyState&)> edit,
                                          volume::TransactionHook guard) {
  auto result = co_await commit(std::move(copy), [&](volume::Transaction& transaction) {
    edit_state(transaction, edit);
    return volume::run_hook(guard, transaction);
  });
  publish_volume(local);
  co_return result;
}

Task<Result<volume::SnapshotPin>> LocalVolumes::take_snapshot(StoredCopy copy,
                                                              LabelChanges labels) {
  volume::SnapshotPin pin;
  CO_TRY(co_await commit(std::move(copy), [&](volume::Transaction& transaction) -> Result<> {
    TRY_ASSIGN(pin, transaction.create_snapshot());
    return apply_label_changes(transaction, labels);
  }));
  co_return pin;
}

Task<Result<>> LocalVolumes::remove_copy(LocalVolume& local, StoredCopy& slot) {
  const StoredCopy copy = std::exchange(slot, {});
  publish_volume(local);
  if (!copy.is_usable()) co_return {};
  co_return co_await commit(copy, [&](volume::Transaction& transaction) {
    transaction.remove_volume(*copy.volume);
    return Result<>{};
  });
}

Task<Result<>> LocalVolumes::activate_copy(LocalVolume& local, StoredCopy& staged,
                                           StoredCopy& active, volume::TransactionHook body,
                                           bool keeps_replaced) {
  const StoredCopy copy = staged;
  StoredCopy replaced = keeps_replaced ? StoredCopy() : active;
  const bool shares_partition = replaced.partition == copy.partition;
  CO_TRY(co_await commit(copy, [&](volume::Transaction& transaction) {
    if (shares_partition) transaction.remove_volume(*replaced.volume);
    return body(transaction);
  }));
  staged = {};
  if (keeps_replaced && active) local.displaced.push_back(active);
  active = copy;
  publish_volume(local);
  co_return shares_partition ? Result<>{} : co_await remove_copy(local, replaced);
}

Task<Result<>> LocalVolumes::reassign_copy(LocalVolume& local, StoredCopy copy,
                                           pb::VolumeEntry entry) {
  LocalVolume& retained = get_volume(VolumeId{entry.id()});
  if (retained.read_write) {
    co_return make_error(ErrorCode::kExists, "volume {} already has a copy", entry.name());
  }
  CO_TRY(co_await commit(copy, [&](volume::Transaction& transaction) {
    transaction.edit_descriptor().set_id(entry.id());
    transaction.edit_descriptor().set_name(entry.name());
    edit_state(transaction, [](pb::CopyState& state) {
      state.set_phase(pb::COPY_PHASE_ACTIVE);
      state.set_is_removed(true);
      state.set_is_rolled_back(false);  // Nothing was acknowledged under the new ID.
      state.clear_handed_off_to();
    });
    remove_release_labels(transaction);
    return Result<>{};
  }));
  std::erase_if(local.displaced,
                [&](const StoredCopy& other) { return other.volume == copy.volume; });
  retained.read_write = copy;
  publish_volume(retained);
  log_info("a former copy of volume {} is now the removed volume {}", local.get_name(),
           entry.name());
  co_return {};
}

}  // namespace cellfs::fileserver
