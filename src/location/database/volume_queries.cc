#include "location/database/operations.h"
#include "location/database/queries.h"

namespace cellfs::location {
namespace {

// A page costs an event loop about 0.2 ms.
constexpr int kPageSize = 500;
constexpr size_t kMaxScannedCount = 5000;

bool may_see_quota(const auth::Identity& caller, const pb::VolumeEntry& entry) {
  const auto is_caller = [&](int32_t id) { return caller.matches_principal(PrincipalId{id}); };
  return caller.has_role(pb::ROLE_OPERATOR) || caller.has_role(pb::ROLE_BACKUP) ||
         caller.has_role(pb::ROLE_SERVER) || is_caller(entry.settings().owner()) ||
         std::ranges::any_of(entry.maintainers(), is_caller);
}

pb::VolumeEntry copy_for_caller(const Query& query, pb::VolumeEntry entry) {
  if (!may_see_quota(query.caller, entry)) {
    entry.mutable_settings()->clear_quota_bytes();
    entry.mutable_settings()->clear_quota_files();
    entry.set_is_quota_hidden(true);
  }
  if (!query.caller.has_role(pb::ROLE_USER)) {
    entry.clear_settings();
    entry.clear_maintainers();
  }
  return entry;
}

void list_servers(const Database& database, auto& servers) {
  for (const auto& [name, server] : database.servers) {
    if (server.kind() == pb::SERVER_KIND_FILE) *servers.Add() = server;
  }
  for (const pb::RaftMember& member : database.applied.configuration().members()) {
    pb::ServerEntry& server = *servers.Add();
    if (database.servers.contains(member.name())) server = database.servers.at(member.name());
    server.set_name(member.name());
    server.set_kind(pb::SERVER_KIND_LOCATION);
    server.set_address(member.address());
    server.set_is_joining(!member.is_voter());
  }
}

bool has_ended(const Database& database, uint64_t job_id) {
  return job_id <= database.counters.last_job_id() &&
         !database.volumes.get_entries_by_job_id().contains(job_id);
}

}  // namespace

Reply<pb::LookupVolume> answer(const Query& query, const pb::LookupVolume::Request& request) {
  const VolumeEntryTable& volumes = query.database.volumes;
  const pb::VolumeEntry* entry = request.name().empty() ? volumes.find_by_id(request.id())
                                                        : volumes.find_by_name(request.name());
  pb::LookupVolume::Reply reply;
  if (!entry || entry->purge_time_ns() != 0) return reply;
  *reply.mutable_volume() = copy_for_caller(query, *entry);
  for (const std::string_view name : list_named_servers(*entry)) {
    const pb::ServerEntry& stored = query.database.get_server(name);
    pb::ServerEntry& server = *reply.add_servers();
    server.set_name(std::string(name));
    server.set_address(stored.address());
    server.set_zone(stored.zone());
  }
  return reply;
}

Reply<pb::ListVolumes> answer(const Query& query, const pb::ListVolumes::Request& request) {
  if (!request.server().empty() && request.requires_linearizable()) {
    TRY(find_file_server(query.database, request.server()));
  }
  const auto& entries = query.database.volumes.get_entries();
  pb::ListVolumes::Reply reply;
  auto position = entries.upper_bound(request.after_id());
  for (size_t scanned_count = 0; position != entries.end() && scanned_count < kMaxScannedCount &&
                                 reply.volumes_size() < kPageSize;
       ++position, ++scanned_count) {
    const pb::VolumeEntry& entry = position->second;
    reply.set_last_scanned_id(entry.id());
    if ((entry.purge_time_ns() != 0) == request.selects_removed() &&
        (request.server().empty() ||
         std::ranges::count(list_named_servers(entry), request.server()) > 0)) {
      *reply.add_volumes() = copy_for_caller(query, entry);
    }
  }
  reply.set_is_complete(position == entries.end());
  return reply;
}

Reply<pb::ListServers> answer(const Query& query, const pb::ListServers::Request& /*request*/) {
  pb::ListServers::Reply reply;
  list_servers(query.database, *reply.mutable_servers());
  for (pb::ServerEntry& server : *reply.mutable_servers()) {
    server.set_volume_count(query.database.volumes.get_feed(server.name()).get_volume_count());
    if (!query.caller.has_role(pb::ROLE_USER)) server.clear_stores();
  }
  reply.set_adds_standbys(query.database.counters.adds_standbys());
  reply.set_enforces_standbys(query.database.counters.enforces_standbys());
  *reply.mutable_removed_servers() = query.database.counters.removed_servers();
  if (query.caller.has_role(pb::ROLE_SERVER))
    *reply.mutable_retired_store_ids() = query.database.counters.retired_store_ids();
  return reply;
}

Reply<pb::ListJobs> answer(const Query& query, const pb::ListJobs::Request& request) {
  const auto& entries = query.database.volumes.get_entries_by_job_id();
  const auto& progress = query.database.job_progress;
  pb::ListJobs::Reply reply;
  auto position = entries.upper_bound(request.after_job_id());
  for (; position != entries.end() && reply.volumes_size() < kPageSize; ++position) {
    const auto [job_id, entry] = *position;
    *reply.add_volumes() = copy_for_caller(query, *entry);
    *reply.add_progress() = progress.contains(job_id) ? progress.at(job_id) : pb::JobProgress();
  }
  reply.set_is_complete(position == entries.end());
  return reply;
}

bool has_event(const Database& database, const pb::WatchJobs::Request& request) {
  return !check_batch_size(request.job_ids_size()) ||
         std::all_of(request.job_ids().rbegin(), request.job_ids().rend(),
                     [&](uint64_t id) { return has_ended(database, id); });
}

Reply<pb::WatchJobs> answer(const Query& query, const pb::WatchJobs::Request& request) {
  TRY(check_batch_size(request.job_ids_size()));
  pb::WatchJobs::Reply reply;
  for (const uint64_t id : request.job_ids()) {
    if (const pb::JobCompletion* completion = query.database.ended_jobs.find(id)) {
      *reply.add_completions() = *completion;
    } else if (has_ended(query.database, id)) {
      pb::JobCompletion& expired = *reply.add_completions();
      expired.set_job_id(id);
      *expired.mutable_error() = to_proto(
          make_error(ErrorCode::kOutcomeUnknown, "the result of job {} is no longer retained", id)
              .error());
    }
  }
  return reply;
}

Result<uint64_t> get_follow_start(const Database& database, uint64_t cell_incarnation,
                                  uint64_t after_index) {
  const pb::DatabaseCounters& counters = database.counters;
  if (after_index > counters.generation() || cell_incarnation > counters.cell_incarnation()) {
    return make_error(ErrorCode::kUnavailable, "this member is at index {}, before {}",
                      counters.generation(), after_index);
  }
  return cell_incarnation == counters.cell_incarnation() ? after_index : 0;
}

bool has_event(const Database& database, const pb::FollowVolumes::Request& request) {
  const auto start = get_follow_start(database, request.cell_incarnation(), request.after_index());
  const auto& ids = database.volumes.get_feed(request.server()).ids_by_generation;
  return start &&
         (*start == 0 || database.counters.servers_generation() > *start ||
          database.counters.vouch_generation() > *start || ids.upper_bound(*start) != ids.end());
}

Reply<pb::FollowVolumes> answer(const Query& query, const pb::FollowVolumes::Request& request) {
  const Database& database = query.database;
  TRY_ASSIGN(const uint64_t start,
             get_follow_start(database, request.cell_incarnation(), request.after_index()));
  pb::FollowVolumes::Reply reply;
  reply.set_is_full(start == 0);
  reply.set_is_import_complete(database.counters.is_import_complete());
  reply.set_vouch_generation(database.counters.vouch_generation());
  if (start == 0 || database.counters.servers_generation() > start) {
    list_servers(database, *reply.mutable_servers());
  }
  const VolumeEntryTable::ServerFeed& feed = database.volumes.get_feed(request.server());
  auto position = feed.ids_by_generation.upper_bound(start);
  for (size_t count = 0; position != feed.ids_by_generation.end(); ++position, ++count) {
    const auto [generation, id] = *position;
    if (count == kMaxScannedCount) {
      reply.set_has_more(true);
      reply.mutable_freshness()->set_applied_index(generation - 1);
      break;
    }
    if (feed.drop_generations_by_id.contains(id)) {
      reply.add_dropped_volume_ids(id);
    } else {
      *reply.add_volumes() = *database.volumes.find_by_id(id);
    }
  }
  return reply;
}

Reply<pb::ConfirmMajority> answer(const Query& /*query*/,
                                  const pb::ConfirmMajority::Request& /*request*/) {
  return {};
}

}  // namespace cellfs::location
