#include "load/control/fill.h"

#include <atomic>

#include "auth/acl.h"
#include "base/log.h"
#include "load/check/history.h"
#include "load/control/parallel_clients.h"
#include "tree_copy/transfer.h"

namespace cellfs::load {
namespace {

constexpr Duration kStepTimeout = 10min;
constexpr Duration kTokenLifetime = 72h;
constexpr size_t kVolumesPerThread = 6;
constexpr size_t kCallsPerVolume = 16;
constexpr size_t kConcurrentReleases = 32;

pb::NewVolume place_volume(const Workload& workload, uint32_t volume,
                           const std::vector<std::string>& servers) {
  const std::vector<size_t> indexes = list_volume_servers(workload, volume);
  pb::NewVolume request;
  request.set_name(workload.get_volume_name(volume));
  request.set_server(servers[indexes.front()]);
  request.set_wants_standby(workload.get_volume_group(volume).has_standby);
  for (const size_t index : std::span(indexes).subspan(1))
    request.add_replica_servers(servers[index]);
  return request;
}

Task<Result<>> create_volumes(client::LocationClient& locations, RunPlan& plan) {
  const Workload& workload = plan.workload;
  CO_TRY_ASSIGN(const auto servers, co_await list_file_servers(locations, workload));
  std::vector<pb::NewVolume> requests(workload.get_volume_count());
  for (uint32_t volume = 0; volume < requests.size(); ++volume) {
    requests[volume] = place_volume(workload, volume, servers);
  }
  for (const std::string& server : servers) {
    requests.emplace_back().set_name(get_service_volume_name(workload, server));
    requests.back().set_server(server);
    requests.back().set_wants_standby(false);
  }
  auto entries =
      co_await locations.create_volumes(std::move(requests), Clock::now() + kStepTimeout);
  for (uint32_t volume = 0; volume < entries.size(); ++volume) {
    CO_TRY_ASSIGN(const pb::VolumeEntry entry, std::move(entries[volume]));
    if (volume < workload.get_volume_count()) {
      plan.dataset.volumes.emplace_back(plan_volume(workload, volume)).id = VolumeId{entry.id()};
    } else {
      plan.dataset.service_volumes[entry.server()] = VolumeId{entry.id()};
    }
  }
  co_return Result<>{};
}

pb::AttributeChanges make_initial_attributes(uint32_t mode) {
  pb::AttributeChanges attributes;
  attributes.set_mode(mode);
  attributes.set_owner(kInitialOwner);
  attributes.set_group(kInitialGroup);
  return attributes;
}

Task<Result<>> create_directory(client::Client& client, InitialVolume& volume, size_t index) {
  pb::CreateFile::Request request;
  request.set_directory(std::to_underlying(kRootInode));
  request.set_name(get_directory_name(index));
  request.set_type(pb::FILE_TYPE_DIRECTORY);
  *request.mutable_attributes() = make_initial_attributes(kDirectoryMode);
  CO_TRY_ASSIGN(const auto reply,
                co_await client.mutate<pb::CreateFile>({volume.id}, std::move(request)));
  volume.directories[index] = InodeId{reply.child().attributes().inode()};
  co_return Result<>{};
}

Task<Result<>> create_file(client::Client& client, InitialVolume& volume, size_t index,
                           uint64_t content_seed) {
  InitialFile& file = volume.files[index];
  const auto generate_chunk = [&](uint64_t offset) {
    return generate_content(content_seed, std::min(kMaxIoBytes, file.size - offset), offset);
  };
  pb::CreateFile::Request request;
  request.set_directory(std::to_underlying(volume.directories[file.directory_index]));
  request.set_name(get_file_name(index));
  request.set_type(pb::FILE_TYPE_REGULAR);
  *request.mutable_attributes() = make_initial_attributes(kFileMode);
  request.mutable_attributes()->set_access_time_ns(kInitialAccessTimeNs);
  request.set_data(generate_chunk(0));
  CO_TRY_ASSIGN(const auto reply,
                co_await client.mutate<pb::CreateFile>({volume.id}, std::move(request)));
  file.inode = InodeId{reply.child().attributes().inode()};
  for (uint64_t offset = kMaxIoBytes; offset < file.size; offset += kMaxIoBytes) {
    pb::WriteFile::Request write;
    write.set_inode(std::to_underlying(file.inode));
    write.set_offset(offset);
    write.set_data(generate_chunk(offset));
    CO_TRY(co_await client.mutate<pb::WriteFile>({volume.id}, std::move(write)));
  }
  co_return Result<>{};
}

Task<Result<>> fill_volumes(client::Client& client, RunPlan& plan,
                            std::atomic<uint32_t>& next_volume) {
  pb::SetAcl::Request acl_request;
  acl_request.set_directory(std::to_underlying(kRootInode));
  pb::AclEntry& entry = *acl_request.mutable_changes()->add_entries();
  entry.set_principal(std::to_underlying(auth::kAuthenticatedUsersGroup));
  entry.set_rights(auth::kAllRights & ~auth::kAdministerRight);

  while (true) {
    const uint32_t index = next_volume.fetch_add(plan.shard_count);
    if (index >= plan.dataset.volumes.size()) break;
    InitialVolume& volume = plan.dataset.volumes[index];
    CO_TRY(co_await client.mutate<pb::SetAcl>({volume.id}, acl_request));
    CO_TRY(co_await client::run_until_error(
        volume.directories.size(), kCallsPerVolume,
        [&](size_t child) { return create_directory(client, volume, child); }));
    const size_t concurrency = std::clamp<size_t>(volume.files.size() / 16, kCallsPerVolume, 128);
    CO_TRY(co_await client::run_until_error(volume.files.size(), concurrency, [&](size_t child) {
      return create_file(client, volume, child, get_content_seed(plan.workload, index, child));
    }));
  }
  co_return Result<>{};
}

Task<Result<>> wait_for_standby(client::LocationClient& locations, VolumeId id) {
  const TimePoint deadline = Clock::now() + kStepTimeout;
  while (true) {
    CO_TRY_ASSIGN(const auto reply,
                  co_await locations.lookup_volume(id, client::Consistency::kAnyMember, deadline));
    if (reply.volume().standby().is_in_sync()) co_return Result<>{};
    co_await locations.get_loop().sleep_for(20ms);
  }
}

Task<Result<>> release_volume(client::LocationClient& locations, const RunPlan& plan,
                              uint32_t volume) {
  const VolumeGroup& group = plan.workload.get_volume_group(volume);
  const VolumeId id = plan.dataset.volumes[volume].id;
  if (group.has_standby) CO_TRY(co_await wait_for_standby(locations, id));
  if (group.replica_count == 0) co_return Result<>{};
  const TimePoint deadline = Clock::now() + kStepTimeout;
  CO_TRY_ASSIGN(const pb::VolumeEntry entry,
                co_await locations.start_job(id, pb::JOB_KIND_RELEASE, "", deadline));
  CO_TRY(co_await locations.wait_for_job(entry.job().id(), deadline));
  while (true) {
    CO_TRY_ASSIGN(const auto reply,
                  co_await locations.lookup_volume(id, client::Consistency::kAnyMember, deadline));
    if (std::ranges::count(reply.volume().replicas(), 0U, &pb::ReplicaEntry::release) == 0) break;
    co_await locations.get_loop().sleep_for(20ms);
  }
  co_return Result<>{};
}

std::vector<std::string> issue_tokens(const Workload& workload, const auth::TokenSigner& signer) {
  std::vector<std::string> tokens;
  for (const ClientGroup& group : workload.client_groups) {
    for (uint32_t index = 0; index < group.count; ++index) {
      pb::TokenClaims claims;
      claims.set_user(group.get_user_id(index));
      claims.set_name(fmt::format("{}-{}", group.name, index % group.user_count));
      tokens.push_back(signer.issue_token(std::move(claims), kTokenLifetime));
    }
  }
  return tokens;
}

}  // namespace

Result<> create_dataset(RunPlan& plan, const auth::TokenSigner& signer) {
  log_info("creating {} volumes", plan.workload.get_volume_count());
  EventLoop loop;
  client::LocationClient locations(loop, plan.credentials, plan.cell.location_servers);
  auto tokens = std::async(std::launch::async, [&] { return issue_tokens(plan.workload, signer); });
  TRY(run_to_completion(loop, create_volumes(locations, plan)));
  plan.dataset.tokens = tokens.get();
  return {};
}

Result<> fill_shard_volumes(RunPlan& plan) {
  log_info("filling the volumes");
  std::atomic<uint32_t> next_volume = plan.shard_index;
  return run_on_parallel_clients(plan, [&](client::Client& client) {
    return client::run_until_error(kVolumesPerThread, kVolumesPerThread,
                                   [&](size_t) { return fill_volumes(client, plan, next_volume); });
  });
}

Result<> release_dataset(const RunPlan& plan) {
  log_info("releasing the replicated volumes");
  EventLoop loop;
  client::LocationClient locations(loop, plan.credentials, plan.cell.location_servers);
  TRY(run_to_completion(loop, client::run_until_error(plan.dataset.volumes.size(),
                                                      kConcurrentReleases, [&](size_t volume) {
                                                        return release_volume(locations, plan,
                                                                              volume);
                                                      })));
  return save_manifest(plan.workload, plan.dataset, plan.get_manifest_path());
}

Task<Result<std::vector<pb::ServerEntry>>> list_servers(client::LocationClient& locations) {
  CO_TRY_ASSIGN(const auto reply,
                co_await locations.list_servers(client::Consistency::kLinearizable,
                                                Clock::now() + kStepTimeout));
  co_return std::vector(reply.servers().begin(), reply.servers().end());
}

Task<Result<std::vector<std::string>>> list_file_servers(client::LocationClient& locations,
                                                         const Workload& workload) {
  CO_TRY_ASSIGN(const auto servers, co_await list_servers(locations));
  std::vector<std::string> names;
  for (const pb::ServerEntry& server : servers) {
    if (server.kind() == pb::SERVER_KIND_FILE) names.push_back(server.name());
  }
  if (names.size() < workload.file_server_count) {
    co_return make_error(ErrorCode::kInvalidArgument, "file_servers is {}, but the cell has {}",
                         workload.file_server_count, names.size());
  }
  std::ranges::sort(names, {}, get_server_sort_key);
  names.resize(workload.file_server_count);
  co_return names;
}

}  // namespace cellfs::load
