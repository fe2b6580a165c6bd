#include "maintenance/tool.h"

#include <unistd.h>

#include <climits>

#include "base/random.h"

namespace cellfs::maintenance {
namespace {

std::string make_holder_name(std::string_view tool_name) {
  char host[HOST_NAME_MAX + 1] = {};
  gethostname(host, HOST_NAME_MAX);
  return fmt::format("{}@{}:{}/{:08x}", tool_name, host, getpid(), generate_random_id() >> 32);
}

}  // namespace

Tool::Tool(std::string_view name, client::LocationClient& location, rpc::Credentials credentials,
           TimePoint deadline)
    : location_(location),
      credentials_(std::move(credentials)),
      deadline_(deadline),
      holder_name_(make_holder_name(name)),
      workers_("tool", std::clamp<size_t>(get_cpu_count(), 4, 16)) {}

Task<Result<>> Tool::load_servers() {
  CO_TRY_ASSIGN(const auto reply,
                co_await location_.list_servers(client::Consistency::kAnyMember, get_deadline()));
  for (const pb::ServerEntry& server : reply.servers()) {
    if (server.kind() == pb::SERVER_KIND_FILE) servers_[server.name()] = server;
  }
  co_return {};
}

Result<const pb::ServerEntry*> Tool::find_server(const std::string& name) const {
  if (const auto entry = servers_.find(name); entry != servers_.end()) return &entry->second;
  return make_error(ErrorCode::kNotFound, "the cell has no file server '{}'", name);
}

Result<rpc::Channel*> Tool::find_channel(const std::string& server) {
  TRY_ASSIGN(const pb::ServerEntry* entry, find_server(server));
  return &channels_
              .try_emplace(server, get_loop(), credentials_, Endpoint{server, entry->address()},
                           SessionId{generate_random_id()})
              .first->second;
}

Task<Result<std::vector<pb::LocalVolume>>> Tool::list_volumes(std::string server,
                                                              std::vector<uint64_t> ids,
                                                              Duration call_timeout) {
  pb::ListLocalVolumes::Request request;
  request.mutable_volume_ids()->Assign(ids.begin(), ids.end());
  request.set_includes_snapshots(true);
  std::vector<pb::LocalVolume> volumes;
  while (true) {
    CO_TRY_ASSIGN(auto reply, co_await call<pb::ListLocalVolumes>(server, request, call_timeout));
    std::ranges::move(*reply.mutable_volumes(), std::back_inserter(volumes));
    if (reply.is_complete() || volumes.empty()) co_return volumes;
    request.set_after_id(volumes.back().id());
  }
}

Task<Result<>> Tool::release_volume(VolumeId id, uint64_t expected_release,
                                    uint64_t source_release) {
  pb::StartJob::Request request;
  request.set_volume_id(std::to_underlying(id));
  request.set_kind(pb::JOB_KIND_RELEASE);
  request.set_source_release(source_release);
  request.set_expected_release(expected_release);
  CO_TRY_ASSIGN(const auto reply, co_await location_.write<pb::StartJob>(request, get_deadline()));
  CO_TRY(co_await location_.wait_for_job(reply.volume().job().id(), get_deadline(24h)));
  co_return {};
}

Task<Result<>> Tool::fetch_dump(std::string server, pb::OpenDump::Request request,
                                std::function<Task<Result<>>(std::string)> on_chunk) {
  constexpr Duration kRenewalInterval = 3s;
  constexpr Duration kRenewalTimeout = 10s;
  pb::RenewDump::Request renewal;
  renewal.set_renewal_id(generate_random_id());
  request.set_renewal_id(renewal.renewal_id());
  // On a slow link their replies queue behind chunks, so a renewal does not wait for the last one.
  std::vector<Completion<Result<pb::RenewDump::Reply>>> renewals;
  std::optional<Timer> timer(get_loop());
  std::function<void()> renew_dump = [&] {
    std::erase_if(renewals, [](const auto& reply) { return reply.is_set(); });
    renewals.push_back(start_task(call<pb::RenewDump>(server, renewal, kRenewalTimeout)));
    timer->start_at(Clock::now() + kRenewalInterval, renew_dump);
  };
  timer->start_at(Clock::now() + kRenewalInterval, renew_dump);
  const Result<> result = co_await fetch_chunks(server, std::move(request), std::move(on_chunk));
  timer.reset();
  for (const auto& reply : renewals) (void)co_await reply;
  co_return result;
}

Task<Result<>> Tool::fetch_chunks(std::string server, pb::OpenDump::Request request,
                                  std::function<Task<Result<>>(std::string)> on_chunk) {
  CO_TRY_ASSIGN(auto opened, co_await call<pb::OpenDump>(server, std::move(request)));
  std::string chunk = std::move(*opened.mutable_chunk());
  pb::ReadDump::Request read_request;
  read_request.set_dump_id(opened.dump_id());
  for (bool is_complete = opened.is_complete(); !is_complete;) {
    read_request.set_chunk_index(read_request.chunk_index() + 1);
    const auto next_reply = start_task(call<pb::ReadDump>(server, read_request));
    const Result<> consumed = co_await on_chunk(std::move(chunk));
    auto reply = co_await next_reply;
    CO_TRY(consumed);
    if (!reply) co_return std::unexpected(reply.error());
    chunk = std::move(*reply->mutable_chunk());
    is_complete = reply->is_complete();
  }
  co_return co_await on_chunk(std::move(chunk));
}

Task<Result<>> Tool::read_dump(std::string server, pb::OpenDump::Request request,
                               std::function<Result<>(std::string_view)> on_chunk) {
  co_return co_await fetch_dump(std::move(server), std::move(request), [&](std::string chunk) {
    return run_on_worker([&on_chunk, chunk = std::move(chunk)] { return on_chunk(chunk); });
  });
}

}  // namespace cellfs::maintenance
