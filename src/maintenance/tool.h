// What the backup, restore and check tools share.
#pragma once

#include <functional>
#include <map>

#include "location_client/location_client.h"
#include "proto/maintenance.pb.h"

namespace cellfs::maintenance {

// One run of a tool: its connections, worker threads and deadline. Used only on the loop's thread.
class Tool {
 public:
  Tool(std::string_view name, client::LocationClient& location, rpc::Credentials credentials,
       TimePoint deadline);

  // Reads the file servers from any location member. Call it before `call`.
  Task<Result<>> load_servers();
  const std::map<std::string, pb::ServerEntry>& get_servers() const { return servers_; }
  Result<const pb::ServerEntry*> find_server(const std::string& name) const;

  // Calls a file server, waiting out busy replies for at most `timeout`.
  template <typename Method>
  Task<Result<typename Method::Reply>> call(std::string server, Method::Request request,
                                            Duration timeout = 2min) {
    CO_TRY_ASSIGN(rpc::Channel * channel, find_channel(server));
    auto reply = co_await channel->call_until_admitted<Method>(request, get_deadline(timeout));
    if (!reply) co_return add_context(std::move(reply).error(), server);
    co_return reply;
  }

  // The volumes and read-only copies that `server` has. `ids` may be empty for all.
  Task<Result<std::vector<pb::LocalVolume>>> list_volumes(std::string server,
                                                          std::vector<uint64_t> ids,
                                                          Duration call_timeout = 2min);

  // The last two parameters are those of pb::StartJob.
  Task<Result<>> release_volume(VolumeId id, uint64_t expected_release = 0,
                                uint64_t source_release = 0);

  // Passes each chunk of a dump to `on_chunk`, while the next one is in transit.
  Task<Result<>> fetch_dump(std::string server, pb::OpenDump::Request request,
                            std::function<Task<Result<>>(std::string)> on_chunk);
  // The same, with a consumer that runs on a worker thread.
  Task<Result<>> read_dump(std::string server, pb::OpenDump::Request request,
                           std::function<Result<>(std::string_view)> on_chunk);

  template <typename Work>
  auto run_on_worker(Work work) {
    return run_on_pool(get_loop(), workers_, std::move(work));
  }

  TimePoint get_deadline(Duration timeout = 2min) const {
    return std::min(deadline_, Clock::now() + timeout);
  }
  // Unique to this run, because two runs of one tool are two claim holders.
  const std::string& get_holder_name() const { return holder_name_; }
  client::LocationClient& get_location() const { return location_; }
  const rpc::Credentials& get_credentials() const { return credentials_; }
  EventLoop& get_loop() const { return location_.get_loop(); }

 private:
  Result<rpc::Channel*> find_channel(const std::string& server);
  Task<Result<>> fetch_chunks(std::string server, pb::OpenDump::Request request,
                              std::function<Task<Result<>>(std::string)> on_chunk);

  client::LocationClient& location_;
  rpc::Credentials credentials_;
  TimePoint deadline_;
  std::string holder_name_;
  std::map<std::string, pb::ServerEntry> servers_;
  std::map<std::string, rpc::Channel> channels_;
  ThreadPool workers_;
};

struct VolumeFailure {
  std::string volume_name;
  std::string reason;
};

using ProgressCallback = std::function<void(uint64_t done_count, uint64_t total_count)>;

}  // namespace cellfs::maintenance
