#include "location_client/location_client.h"

#include <map>
#include <set>
#include <span>

#include "base/repeated_field.h"

namespace cellfs::client {
namespace {

constexpr size_t kCreateConcurrency = 4;

using VolumeResults = std::span<Result<pb::VolumeEntry>>;

Task<Result<>> wait_for_create_jobs(LocationClient& client, VolumeResults results,
                                    TimePoint deadline) {
  std::vector<uint64_t> job_ids;
  std::vector<Result<pb::VolumeEntry>*> waiting_results;
  for (Result<pb::VolumeEntry>& result : results) {
    if (!result || result->job().kind() != pb::JOB_KIND_CREATE) continue;
    job_ids.push_back(result->job().id());
    waiting_results.push_back(&result);
  }
  const auto completions = co_await client.wait_for_jobs(job_ids, deadline);
  for (size_t index = 0; index < job_ids.size(); ++index) {
    Result<pb::VolumeEntry>& result = *waiting_results[index];
    if (!completions) {
      result = std::unexpected(completions.error());
    } else if (const pb::JobCompletion& completion = (*completions)[index];
               completion.has_error()) {
      result = std::unexpected(from_proto(completion.error()));
    } else {
      result->clear_job();
      result->set_store_id(completion.store_id());
    }
  }
  CO_TRY(completions);
  co_return {};
}

// After a batch has set `failure`, later batches are not sent.
Task<> create_batch(LocationClient& client, std::span<pb::NewVolume> volumes, VolumeResults results,
                    std::optional<Error>& failure, TimePoint deadline) {
  if (failure) {
    std::ranges::fill(results,
                      make_error(ErrorCode::kCancelled, "not attempted: {}", failure->message));
    co_return;
  }
  pb::CreateVolumes::Request request;
  for (pb::NewVolume& volume : volumes) *request.add_volumes() = std::move(volume);
  auto reply = co_await client.write<pb::CreateVolumes>(std::move(request), deadline);
  if (!reply) {
    failure = reply.error();
    std::ranges::fill(results, std::unexpected(reply.error()));
    co_return;
  }
  std::ranges::transform(*reply->mutable_results(), results.begin(),
                         [](pb::VolumeResult& result) -> Result<pb::VolumeEntry> {
                           if (result.has_error())
                             return std::unexpected(from_proto(result.error()));
                           return std::move(*result.mutable_volume());
                         });
  const Result<> waited = co_await wait_for_create_jobs(client, results, deadline);
  if (!waited) failure = waited.error();
}

// Appends `page` to `merged`. The later record of a volume replaces the earlier one.
void merge_page(pb::FollowVolumes::Reply& merged, const pb::FollowVolumes::Reply& page) {
  std::set<uint64_t> ids(page.dropped_volume_ids().begin(), page.dropped_volume_ids().end());
  for (const pb::VolumeEntry& volume : page.volumes()) ids.insert(volume.id());
  erase_elements(*merged.mutable_volumes(),
                 [&](const auto& volume) { return ids.contains(volume.id()); });
  erase_elements(*merged.mutable_dropped_volume_ids(),
                 [&](uint64_t id) { return ids.contains(id); });
  if (!page.servers().empty()) merged.clear_servers();
  merged.clear_freshness();
  merged.clear_has_more();
  merged.MergeFrom(page);
}

}  // namespace

LocationClient::LocationClient(EventLoop& loop, rpc::Credentials credentials,
                               const std::vector<Endpoint>& members)
    : members_(std::make_shared<LocationMembers>(loop, std::move(credentials), members)) {}

LocationClient::~LocationClient() { members_->close(); }

Task<Result<pb::LookupVolume::Reply>> LocationClient::lookup_volume(std::string name,
                                                                    Consistency consistency,
                                                                    TimePoint deadline) {
  pb::LookupVolume::Request request;
  request.set_name(std::move(name));
  request.set_requires_linearizable(consistency == Consistency::kLinearizable);
  return send_lookup(std::move(request), deadline);
}

Task<Result<pb::LookupVolume::Reply>> LocationClient::lookup_volume(VolumeId id,
                                                                    Consistency consistency,
                                                                    TimePoint deadline) {
  pb::LookupVolume::Request request;
  request.set_id(std::to_underlying(id));
  request.set_requires_linearizable(consistency == Consistency::kLinearizable);
  return send_lookup(std::move(request), deadline);
}

Task<Result<pb::LookupVolume::Reply>> LocationClient::send_lookup(pb::LookupVolume::Request request,
                                                                  TimePoint deadline) {
  CO_TRY_ASSIGN(auto reply, co_await read<pb::LookupVolume>(request, deadline));
  if (!reply.has_volume() && !reply.freshness().is_linearizable()) {
    request.set_requires_linearizable(true);
    CO_TRY_ASSIGN(reply, co_await read<pb::LookupVolume>(request, deadline));
  }
  if (reply.has_volume()) co_return reply;
  co_return make_error(ErrorCode::kNoSuchVolume, "no such volume: {}",
                       request.name().empty() ? std::to_string(request.id()) : request.name());
}

Task<Result<std::vector<pb::VolumeEntry>>> LocationClient::list_volumes(std::string server,
                                                                        Consistency consistency,
                                                                        TimePoint deadline) {
  pb::ListVolumes::Request request;
  request.set_server(std::move(server));
  request.set_requires_linearizable(consistency == Consistency::kLinearizable);
  return list_volumes(std::move(request), deadline);
}

Task<Result<std::vector<pb::VolumeEntry>>> LocationClient::list_volumes(
    pb::ListVolumes::Request request, TimePoint deadline) {
  std::vector<pb::VolumeEntry> volumes;
  while (true) {
    CO_TRY_ASSIGN(auto page, co_await read<pb::ListVolumes>(request, deadline));
    std::ranges::move(*page.mutable_volumes(), std::back_inserter(volumes));
    if (page.is_complete()) co_return volumes;
    request.set_after_id(page.last_scanned_id());
  }
}

Task<Result<pb::ListServers::Reply>> LocationClient::list_servers(Consistency consistency,
                                                                  TimePoint deadline) {
  pb::ListServers::Request request;
  request.set_requires_linearizable(consistency == Consistency::kLinearizable);
  return read<pb::ListServers>(std::move(request), deadline);
}

Task<Result<pb::FollowVolumes::Reply>> LocationClient::follow_volumes(
    pb::FollowVolumes::Request request, TimePoint deadline) {
  CO_TRY_ASSIGN(auto merged, co_await read<pb::FollowVolumes>(request, deadline));
  while (merged.has_more()) {
    request.set_after_index(merged.freshness().applied_index());
    request.set_cell_incarnation(merged.freshness().cell_incarnation());
    request.set_max_wait_ms(0);
    CO_TRY_ASSIGN(const auto page, co_await read<pb::FollowVolumes>(request, deadline));
    if (page.is_full()) merged.Clear();
    merge_page(merged, page);
  }
  co_return merged;
}

Task<std::vector<Result<pb::VolumeEntry>>> LocationClient::create_volumes(
    std::vector<pb::NewVolume> volumes, TimePoint deadline) {
  std::vector<Result<pb::VolumeEntry>> results(volumes.size());
  std::optional<Error> failure;
  const size_t batch_count = (volumes.size() + kLocationBatchSize - 1) / kLocationBatchSize;
  co_await run_concurrently(batch_count, kCreateConcurrency, [&](size_t batch_index) {
    const size_t offset = batch_index * kLocationBatchSize;
    const size_t count = std::min(kLocationBatchSize, volumes.size() - offset);
    return create_batch(*this, std::span(volumes).subspan(offset, count),
                        std::span(results).subspan(offset, count), failure, deadline);
  });
  co_return results;
}

Task<Result<pb::VolumeEntry>> LocationClient::start_job(VolumeId id, pb::JobKind kind,
                                                        std::string target_server,
                                                        TimePoint deadline) {
  pb::StartJob::Request request;
  request.set_volume_id(std::to_underlying(id));
  request.set_kind(kind);
  request.set_target_server(std::move(target_server));
  CO_TRY_ASSIGN(auto reply, co_await write<pb::StartJob>(std::move(request), deadline));
  co_return std::move(*reply.mutable_volume());
}

Task<Result<std::vector<pb::JobCompletion>>> LocationClient::wait_for_jobs(
    std::vector<uint64_t> job_ids, TimePoint deadline) {
  std::set<uint64_t> running_ids(job_ids.begin(), job_ids.end());
  std::map<uint64_t, pb::JobCompletion> completions_by_id;
  while (!running_ids.empty()) {
    pb::WatchJobs::Request request;
    request.set_max_wait_ms(kMaxPollMilliseconds);
    std::copy_n(running_ids.begin(), std::min(running_ids.size(), kLocationBatchSize),
                RepeatedFieldBackInserter(request.mutable_job_ids()));
    const auto reply = co_await read<pb::WatchJobs>(std::move(request), deadline);
    if (reply) {
      for (const pb::JobCompletion& completion : reply->completions()) {
        running_ids.erase(completion.job_id());
        completions_by_id[completion.job_id()] = completion;
      }
    } else if (Clock::now() >= deadline) {
      co_return make_error(ErrorCode::kOutcomeUnknown,
                           "job {0} has not ended within the timeout; see `cellfs job show {0}`",
                           *running_ids.begin());
    } else if (reply.error().code != ErrorCode::kNoMajority &&
               reply.error().code != ErrorCode::kUnavailable) {
      co_return make_error(ErrorCode::kOutcomeUnknown, "cannot watch job {}: {}",
                           *running_ids.begin(), reply.error().message);
    }
  }
  std::vector<pb::JobCompletion> completions;
  completions.reserve(job_ids.size());
  for (const uint64_t id : job_ids) completions.push_back(completions_by_id[id]);
  co_return completions;
}

Task<Result<pb::JobCompletion>> LocationClient::wait_for_job(uint64_t job_id, TimePoint deadline) {
  CO_TRY_ASSIGN(auto completions, co_await wait_for_jobs({job_id}, deadline));
  if (completions[0].has_error()) co_return std::unexpected(from_proto(completions[0].error()));
  co_return std::move(completions[0]);
}

}  // namespace cellfs::client
