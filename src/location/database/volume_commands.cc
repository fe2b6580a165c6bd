#include "base/clock.h"
#include "base/names.h"
#include "base/repeated_field.h"
#include "location/database/operations.h"
#include "location/database/placement.h"

namespace cellfs::location {
namespace {

constexpr size_t kMaxReplicaCount = 16;
constexpr size_t kMaxMaintainerCount = 32;
constexpr uint32_t kMaxAllocatedIdCount = 1'000'000;

Result<> check_name_is_free(const Database& database, const std::string& name) {
  TRY(validate_volume_name(name));
  if (database.volumes.find_by_name(name)) {
    return make_error(ErrorCode::kExists, "volume {} exists", name);
  }
  return {};
}

Result<> add_replicas(const Transaction& transaction, pb::VolumeEntry& entry, const auto& servers,
                      size_t automatic_count) {
  for (const std::string& server : servers) {
    TRY(find_file_server(transaction.database, server));
    add_configured_replica(entry, server);
  }
  const size_t configured_count =
      std::ranges::count(entry.replicas(), false, &pb::ReplicaEntry::is_temporary);
  if (configured_count + automatic_count > kMaxReplicaCount) {
    return make_error(ErrorCode::kTooLarge, "a volume can have at most {} read-only copies",
                      kMaxReplicaCount);
  }
  return add_automatic_replicas(transaction, entry, automatic_count);
}

Result<> replace_replica(const Transaction& transaction, pb::VolumeEntry& entry,
                         const std::string& server) {
  auto& replicas = *entry.mutable_replicas();
  if (!find_element(replicas, server, &pb::ReplicaEntry::server)) return {};
  erase_elements(replicas, [&](const pb::ReplicaEntry& replica) {
    return replica.replaced_server() == server && replica.release() == 0 &&
           is_unresponsive(transaction, replica.server());
  });
  auto* replacement = find_element(replicas, server, &pb::ReplicaEntry::replaced_server);
  if (!replacement) {
    TRY_ASSIGN(const std::string target, choose_server(transaction, entry));
    if (is_unresponsive(transaction, target)) {
      return make_error(ErrorCode::kNoSpace,
                        "no running file server can take a further copy of volume {}: start {}",
                        entry.name(), target);
    }
    add_configured_replica(entry, target);
    replacement = find_element(replicas, target, &pb::ReplicaEntry::server);
    replacement->set_replaced_server(server);
  }
  if (replacement->release() >= entry.release()) remove_replica(entry, server);
  return {};
}

Result<> change_maintainers(pb::VolumeEntry& entry, const pb::UpdateVolume::Request& request) {
  erase_elements(*entry.mutable_maintainers(), [&](int32_t id) {
    return find_element(request.removed_maintainers(), id) != nullptr;
  });
  for (const int32_t id : request.added_maintainers()) {
    if (!find_element(entry.maintainers(), id)) entry.add_maintainers(id);
    if (std::cmp_greater(entry.maintainers_size(), kMaxMaintainerCount)) {
      return make_error(ErrorCode::kTooLarge, "a volume can have at most {} maintainers",
                        kMaxMaintainerCount);
    }
  }
  return {};
}

Result<pb::VolumeEntry> create_volume(const Transaction& transaction, const pb::NewVolume& volume) {
  Database& database = transaction.database;
  TRY(check_name_is_free(database, volume.name()));
  const uint64_t last_id = database.counters.last_volume_id();
  if (volume.id() > last_id || (volume.id() != 0 && database.volumes.has_ever_held(volume.id()))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume ID {} was used before or was not allocated", volume.id());
  }
  pb::VolumeEntry entry;
  entry.set_id(volume.id() != 0 ? volume.id() : last_id + 1);
  entry.set_name(volume.name());
  entry.set_incarnation(database.counters.cell_incarnation());
  *entry.mutable_settings() = volume.settings();
  if (volume.settings().owner() == 0 && !volume.awaits_restore()) {
    entry.mutable_settings()->set_owner(transaction.command.user());
  }
  if (volume.server().empty()) {
    TRY_ASSIGN(*entry.mutable_server(), choose_server(transaction, entry));
  } else {
    TRY(find_file_server(database, volume.server()));
    entry.set_server(volume.server());
  }
  TRY(add_replicas(transaction, entry, volume.replica_servers(), volume.automatic_replica_count()));
  if (volume.has_wants_standby() ? volume.wants_standby() : database.counters.adds_standbys()) {
    const Result<std::string> standby_server = choose_standby_server(transaction, entry);
    // A new cell gets its root volume with its first file server. The planner adds the standby.
    if (entry.name() != kRootVolumeName || !database.counters.enforces_standbys())
      TRY(standby_server);
    if (standby_server) assign_standby(database, entry, *standby_server);
  } else {
    entry.set_declines_standby(database.counters.enforces_standbys());
  }

  database.counters.set_last_volume_id(std::max(last_id, entry.id()));
  attach_job(transaction, entry,
             volume.awaits_restore() ? pb::JOB_KIND_RESTORE : pb::JOB_KIND_CREATE)
      .set_creates_volume(true);
  return store_volume(database, std::move(entry));
}

template <typename Method>
Method::Reply make_volume_reply(pb::VolumeEntry entry) {
  typename Method::Reply reply;
  *reply.mutable_volume() = std::move(entry);
  return reply;
}

}  // namespace

Reply<pb::CreateVolumes> execute(const Transaction& transaction,
                                 const pb::CreateVolumes::Request& request) {
  TRY(check_batch_size(request.volumes_size()));
  pb::CreateVolumes::Reply reply;
  for (const pb::NewVolume& volume : request.volumes()) {
    if (Result<pb::VolumeEntry> entry = create_volume(transaction, volume)) {
      *reply.add_results()->mutable_volume() = *std::move(entry);
    } else {
      *reply.add_results()->mutable_error() = to_proto(entry.error());
    }
  }
  return reply;
}

Reply<pb::UpdateVolume> execute(const Transaction& transaction,
                                const pb::UpdateVolume::Request& request) {
  // A drain also takes the read-only copies of removed volumes off a server.
  const pb::VolumeEntry* stored = transaction.database.volumes.find_by_id(request.volume_id());
  const bool accepts_removed =
      !request.removed_replica_servers().empty() || !request.replaced_replica_server().empty();
  TRY_ASSIGN(pb::VolumeEntry entry, stored && accepts_removed
                                        ? *stored
                                        : copy_volume(transaction.database, request.volume_id()));
  if (request.expected_generation() != 0 && request.expected_generation() != entry.generation()) {
    return make_error(ErrorCode::kConflict, "volume {} has changed meanwhile", entry.name());
  }
  TRY(check_expected_name(entry, request.expected_name()));
  if (request.has_name()) {
    TRY(check_name_is_free(transaction.database, request.name()));
    entry.set_name(request.name());
    entry.clear_pending_name();
  }
  if (request.has_settings()) *entry.mutable_settings() = request.settings();
  for (const std::string& server : request.removed_replica_servers()) {
    if (!erase_elements(*entry.mutable_replicas(),
                        [&](const auto& replica) { return replica.server() == server; })) {
      return make_error(ErrorCode::kNotFound, "volume {} has no copy on {}", entry.name(), server);
    }
  }
  TRY(add_replicas(transaction, entry, request.added_replica_servers(),
                   request.automatic_replica_count()));
  if (!request.replaced_replica_server().empty())
    TRY(replace_replica(transaction, entry, request.replaced_replica_server()));
  TRY(change_maintainers(entry, request));
  return make_volume_reply<pb::UpdateVolume>(store_volume(transaction.database, std::move(entry)));
}

Reply<pb::AllocateIds> execute(const Transaction& transaction,
                               const pb::AllocateIds::Request& request) {
  if (request.count() == 0 || request.count() > kMaxAllocatedIdCount) {
    return make_error(ErrorCode::kInvalidArgument, "count is {}: expected 1 to {}", request.count(),
                      kMaxAllocatedIdCount);
  }
  pb::DatabaseCounters& counters = transaction.database.counters;
  pb::AllocateIds::Reply reply;
  reply.set_first_id(counters.last_volume_id() + 1);
  counters.set_last_volume_id(counters.last_volume_id() + request.count());
  return reply;
}

Reply<pb::RemoveVolume> execute(const Transaction& transaction,
                                const pb::RemoveVolume::Request& request) {
  TRY_ASSIGN(pb::VolumeEntry entry, copy_volume(transaction.database, request.volume_id()));
  TRY(check_expected_name(entry, request.expected_name()));
  TRY(check_no_job(entry));
  schedule_purge(transaction.database, entry, request.retention_s() * 1s);
  if (transaction.has_rule_version(3))
    entry.set_removal_generation(transaction.database.counters.generation() + 1);
  return make_volume_reply<pb::RemoveVolume>(
      request.retention_s() == 0 ? start_removal(transaction, std::move(entry))
                                 : store_volume(transaction.database, std::move(entry)));
}

Reply<pb::UndeleteVolume> execute(const Transaction& transaction,
                                  const pb::UndeleteVolume::Request& request) {
  const pb::VolumeEntry* removed = transaction.database.volumes.find_by_id(request.volume_id());
  if (!removed || removed->purge_time_ns() == 0 || removed->job().kind() == pb::JOB_KIND_REMOVE) {
    return make_error(ErrorCode::kNoSuchVolume, "no removed volume {} is retained",
                      request.volume_id());
  }
  TRY(check_no_job(*removed));
  pb::VolumeEntry entry = *removed;
  if (!request.name().empty()) entry.set_name(request.name());
  TRY(check_name_is_free(transaction.database, entry.name()));
  entry.clear_pending_name();
  entry.clear_purge_time_ns();
  entry.clear_purge_elapsed_ns();
  entry.clear_removal_generation();
  return make_volume_reply<pb::UndeleteVolume>(
      store_volume(transaction.database, std::move(entry)));
}

}  // namespace cellfs::location
