#include "base/repeated_field.h"
#include "location/database/operations.h"
#include "location/database/placement.h"
#include "location/database/standby_rules.h"

namespace cellfs::location {
namespace {

// Usage changes with every registration. Announcing it would send each server's to all the others.
std::string serialize_without_usage(pb::ServerEntry server) {
  for (pb::StoreEntry& store : *server.mutable_stores()) {
    store.clear_durable_position();
    store.clear_capacity_bytes();
    store.clear_used_bytes();
  }
  return server.SerializeAsString();
}

void erase_server(Database& database, const std::string& name, bool records_removal) {
  database.servers.erase(name);
  if (records_removal && !find_element(database.counters.removed_servers(), name))
    database.counters.add_removed_servers(name);
  database.counters.set_servers_generation(database.allocate_generation());
}

// Forgets the copies that a server without a usable store cannot hand over. Changes nothing while
// a live read-write volume or a job names the server.
Result<> drop_lost_copies(const Transaction& transaction, const std::string& server) {
  Database& database = transaction.database;
  std::vector<pb::VolumeEntry> entries;
  for (const auto& [id, entry] : database.volumes.get_entries()) {
    if (std::ranges::count(list_named_servers(entry), server) == 0) continue;
    TRY(check_no_job(entry));
    if (entry.server() == server && entry.purge_time_ns() == 0) {
      return make_error(ErrorCode::kNotEmpty,
                        "volume {0} is still assigned to {1}: run `cellfs backup restore-server "
                        "{1} --to NODE`, or `cellfs volume remove {0}`",
                        entry.name(), server);
    }
    entries.push_back(entry);
  }
  for (pb::VolumeEntry& entry : entries) {
    if (entry.server() == server) {
      start_removal(transaction, std::move(entry));
      continue;
    }
    if (entry.next_standby_server() == server) entry.clear_next_standby_server();
    if (entry.former_standby().server() == server) entry.clear_former_standby();
    if (entry.standby().server() == server)
      assign_standby(database, entry, choose_standby_server(transaction, entry).value_or(""));
    if (erase_elements(*entry.mutable_replicas(),
                       [&](const auto& replica) { return replica.server() == server; })) {
      std::ignore = add_automatic_replicas(transaction, entry, 1);  // Each server may have a copy.
    }
    store_volume(database, std::move(entry));
  }
  return {};
}

Result<> check_retirement_conditions(const Transaction& transaction,
                                     const pb::RetireStore::Request& request) {
  const std::string& server = request.server();
  if (request.requires_unresponsive() && !is_unresponsive(transaction, server)) {
    return make_error(ErrorCode::kConflict,
                      "{} does not answer this command, but is running and may be serving store "
                      "{:016x}: run the command where it reaches the server, or pass --force",
                      server, request.store_id());
  }
  if (request.empty_generation() == 0) return {};
  const VolumeEntryTable& volumes = transaction.database.volumes;
  for (const auto& [generation, id] : volumes.get_feed(server).ids_by_generation) {
    const pb::VolumeEntry* entry = volumes.find_by_id(id);
    if (!entry) continue;
    const bool has_arrived = generation > request.empty_generation() &&
                             (entry->store_id() == request.store_id() ||
                              entry->standby().store_id() == request.store_id());
    const uint64_t target_store_id = transaction.has_planner() ? entry->job().target_store_id() : 0;
    const bool is_arriving = (entry->job().target_server() == server &&
                              (target_store_id == 0 || target_store_id == request.store_id())) ||
                             (entry->job().server() == server && entry->store_id() == 0);
    if (has_arrived || is_arriving) {
      return make_error(
          ErrorCode::kNotEmpty,
          "store {:016x} may have received volume {} meanwhile; see `cellfs job list`",
          request.store_id(), entry->name());
    }
  }
  return {};
}

// A running server would register again, as an empty one that gets all new volumes.
Result<> check_server_is_stopped(const Transaction& transaction, const std::string& server) {
  if (transaction.has_legacy_rules() || is_unresponsive(transaction, server)) return {};
  return make_error(ErrorCode::kConflict, "{} is running: stop it first", server);
}

}  // namespace

bool is_skipped_generation(const pb::DatabaseCounters& counters, uint64_t generation) {
  return std::ranges::any_of(counters.generation_gaps(), [&](const pb::GenerationGap& gap) {
    return gap.previous_generation() < generation && generation < gap.next_generation();
  });
}

bool has_lost_changes(const pb::DatabaseCounters& counters, const pb::Freshness& seen) {
  return seen.database_id() == counters.database_id() &&
         seen.cell_incarnation() == counters.cell_incarnation() &&
         (seen.applied_index() > counters.generation() ||
          is_skipped_generation(counters, seen.applied_index()));
}

void store_server(Database& database, pb::ServerEntry server) {
  pb::ServerEntry& stored = database.servers[server.name()];
  if (serialize_without_usage(stored) != serialize_without_usage(server)) {
    database.counters.set_servers_generation(database.allocate_generation());
  }
  stored = std::move(server);
}

void merge_store(pb::ServerEntry& server, const pb::StoreEntry& reported) {
  pb::StoreEntry* store =
      find_element(*server.mutable_stores(), reported.store_id(), &pb::StoreEntry::store_id);
  if (!store) store = server.add_stores();
  const pb::StoreEntry known = std::exchange(*store, reported);
  store->set_is_retired(known.is_retired());
  store->set_is_slow(known.is_slow());
  if (std::pair(known.incarnation(), known.durable_position()) >
      std::pair(reported.incarnation(), reported.durable_position())) {
    store->set_incarnation(known.incarnation());
    store->set_durable_position(known.durable_position());
  }
}

Reply<pb::RegisterServer> execute(const Transaction& transaction,
                                  const pb::RegisterServer::Request& request) {
  const pb::ServerEntry& reported = request.server();
  if (reported.name() != transaction.command.user_name()) {
    return make_error(ErrorCode::kAccessDenied, "the token of {} cannot register server '{}'",
                      transaction.command.user_name(), reported.name());
  }
  pb::RegisterServer::Reply reply;
  const auto& servers = transaction.database.servers;
  if (servers.contains(reported.name())) *reply.mutable_previous() = servers.at(reported.name());
  if (reply.has_previous() && reply.previous().kind() != reported.kind()) {
    return make_error(ErrorCode::kExists, "another kind of server has the name {}",
                      reported.name());
  }
  pb::ServerEntry server = reported;
  server.set_is_draining(reply.previous().is_draining());
  server.set_has_slow_link(reply.previous().has_slow_link());
  if (server.is_stopping() && transaction.has_planner()) {
    const int64_t stop_time_ns = reply.previous().stop_time_ns();
    server.set_stop_time_ns(stop_time_ns != 0 ? stop_time_ns : transaction.command.time_ns());
  }
  *server.mutable_stores() = reply.previous().stores();
  // A store that is no longer reported offers no space.
  for (pb::StoreEntry& store : *server.mutable_stores()) {
    store.clear_capacity_bytes();
    store.clear_used_bytes();
  }
  for (const pb::StoreEntry& store : reported.stores()) merge_store(server, store);
  pb::DatabaseCounters& counters = transaction.database.counters;
  for (pb::StoreEntry& store : *server.mutable_stores()) {
    if (find_element(counters.retired_store_ids(), store.store_id())) store.set_is_retired(true);
  }
  if (has_lost_changes(counters, request.last_position())) {
    counters.set_generation(
        std::max(counters.generation(), request.last_position().applied_index() + 1));
    TRY(execute(transaction, pb::SkipLostNumbers::Request()));
  }
  erase_elements(*counters.mutable_removed_servers(),
                 [&](const std::string& name) { return name == reported.name(); });
  store_server(transaction.database, std::move(server));
  retire_pending_keys(transaction.database);
  counters.set_reported_user_id(std::max(counters.reported_user_id(), request.last_user_id()));
  counters.set_reported_group_id(std::min(counters.reported_group_id(), request.last_group_id()));
  // A lost database had a root volume, even if this server holds no volume.
  const uint64_t min_volume_id =
      is_other_database(transaction.database, request.database_id()) ? 1 : 0;
  counters.set_last_volume_id(
      std::max({counters.last_volume_id(), request.last_volume_id(), min_volume_id}));
  return reply;
}

Reply<pb::RetireStore> execute(const Transaction& transaction,
                               const pb::RetireStore::Request& request) {
  Database& database = transaction.database;
  TRY_ASSIGN(const pb::ServerEntry* stored, find_file_server(database, request.server()));
  pb::ServerEntry server = *stored;
  pb::StoreEntry* store =
      find_element(*server.mutable_stores(), request.store_id(), &pb::StoreEntry::store_id);
  if (!store) {
    return make_error(ErrorCode::kNotFound, "{} has no store {:016x}", server.name(),
                      request.store_id());
  }
  TRY(check_retirement_conditions(transaction, request));
  store->set_is_retired(true);
  store_server(database, std::move(server));

  for (const auto& [generation, id] :
       auto(database.volumes.get_feed(request.server()).ids_by_generation)) {
    const pb::VolumeEntry* entry = database.volumes.find_by_id(id);
    if (entry && entry->standby().store_id() == request.store_id())
      evict_retired_standby(transaction, *entry);
  }
  for (const auto& [job_id, entry] : std::map(database.volumes.get_entries_by_job_id())) {
    const pb::Job& job = entry->job();
    const bool is_orphaned =
        transaction.has_legacy_rules()
            ? entry->store_id() == request.store_id() && job.kind() != pb::JOB_KIND_MOVE
            : (job.server() == request.server() || job.target_server() == request.server()) &&
                  has_orphaned_job(database, *entry);
    if (!is_orphaned) continue;
    if (job.kind() == pb::JOB_KIND_REMOVE) {
      end_job(database, *entry, {});
    } else {
      fail_job(database, *entry, make_error(ErrorCode::kOffline, "the volume's store was retired"));
    }
  }
  return {};
}

Reply<pb::UpdateServer> execute(const Transaction& transaction,
                                const pb::UpdateServer::Request& request) {
  Database& database = transaction.database;
  TRY_ASSIGN(const pb::ServerEntry* stored, find_file_server(database, request.server()));
  if (!request.is_removed()) {
    pb::ServerEntry server = *stored;
    server.set_is_draining(request.is_draining());
    store_server(database, std::move(server));
    return {};
  }
  std::vector<uint64_t> retired_ids;
  for (const pb::StoreEntry& store : stored->stores()) {
    if (request.drops_lost_copies() && store.is_retired()) retired_ids.push_back(store.store_id());
  }
  if (!retired_ids.empty() && std::ssize(retired_ids) == stored->stores_size()) {
    TRY(check_server_is_stopped(transaction, request.server()));
    TRY(drop_lost_copies(transaction, request.server()));
  }
  if (const size_t count = database.volumes.get_feed(request.server()).get_volume_count()) {
    return make_error(
        ErrorCode::kNotEmpty,
        "{} still holds {} volumes or copies: run `cellfs server drain`, and see "
        "`cellfs volume list --removed`; if the server is dead, run `cellfs partition "
        "retire` for each of its partitions",
        request.server(), count);
  }
  TRY(check_server_is_stopped(transaction, request.server()));
  database.counters.mutable_retired_store_ids()->Add(retired_ids.begin(), retired_ids.end());
  erase_server(database, request.server(), request.drops_lost_copies());
  return {};
}

// The log entry that carries the command has already changed the member set.
Reply<pb::ChangeMember> execute(const Transaction& transaction,
                                const pb::ChangeMember::Request& request) {
  if (request.address().empty() && !find_file_server(transaction.database, request.name())) {
    erase_server(transaction.database, request.name(), request.records_removal());
  }
  return {};
}

}  // namespace cellfs::location
