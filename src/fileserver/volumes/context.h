#pragma once

#include "fileserver/calls/file_service.h"
#include "fileserver/volumes/local_volumes.h"
#include "fileserver/volumes/workers.h"
#include "rpc/client/channel.h"

namespace cellfs::fileserver {

class StandbyControl;

// Each kind has its own connection, so that no lease and no step of a job waits behind a transfer.
enum class PeerTraffic { kJobs, kPulls, kStandbyLease };

// Connections to the other file servers.
class Peers {
 public:
  Peers(EventLoop& loop, rpc::Credentials credentials)
      : loop_(loop), credentials_(std::move(credentials)) {}

  void set_address(const std::string& server, const std::string& address) {
    addresses_[server] = address;
  }

  void add_file_server(const std::string& server) { file_servers_.insert(server); }
  const std::set<std::string>& get_file_servers() const { return file_servers_; }  // With this one.

  void mark_retired(uint64_t store_id) { retired_store_ids_.insert(store_id); }
  bool is_retired(uint64_t store_id) const { return retired_store_ids_.contains(store_id); }
  size_t get_retired_count() const { return retired_store_ids_.size(); }

  void set_stopping(const std::string& server, bool is_stopping) {
    if (is_stopping) stopping_servers_.insert(server);
    if (!is_stopping) stopping_servers_.erase(server);
  }
  // Those that have begun a planned stop, and have not started again.
  const std::set<std::string>& get_stopping_servers() const { return stopping_servers_; }

  Result<std::string> get_address(const std::string& server) const {
    const auto found = addresses_.find(server);
    if (found == addresses_.end()) {
      return make_error(ErrorCode::kUnavailable, "the address of {} is unknown", server);
    }
    return found->second;
  }

  // The channel lives as long as this object.
  Result<rpc::Channel*> get_channel(const std::string& server,
                                    PeerTraffic traffic = PeerTraffic::kJobs) {
    TRY_ASSIGN(const std::string address, get_address(server));
    return &get_channel(Endpoint{server, address}, traffic);
  }
  rpc::Channel& get_channel(const Endpoint& endpoint, PeerTraffic traffic = PeerTraffic::kJobs) {
    return channels_
        .try_emplace({endpoint.name, endpoint.address, traffic}, loop_, credentials_, endpoint,
                     SessionId{})
        .first->second;
  }

 private:
  EventLoop& loop_;
  rpc::Credentials credentials_;
  std::map<std::string, std::string> addresses_;
  std::set<std::string> file_servers_;
  std::set<uint64_t> retired_store_ids_;
  std::set<std::string> stopping_servers_;
  std::map<std::tuple<std::string, std::string, PeerTraffic>, rpc::Channel> channels_;
};

// The reads of one partition for which dumps and measurements wait.
struct AwaitedReads {
  ScopeGuard start_read() {
    if (count++ == 0) progress_time = Clock::now();
    return make_scope_guard([this] {
      --count;
      progress_time = Clock::now();
    });
  }
  Duration get_stall_duration() const { return count == 0 ? 0s : Clock::now() - progress_time; }

  size_t count = 0;
  TimePoint progress_time;
};

// Each partition has its own, so that the transfers from a slow disk delay none from another.
struct SourcePermits {
  TaskSemaphore releases{16};
  TaskSemaphore moves{8};
};

// Everything that job steps and maintenance calls can reach, on the manager's loop. Only they take
// claims, and nothing here leads to the location database, so no claim holder can wait for it.
struct Context {
  Endpoint self;
  EventLoop& loop;
  VolumeTable& table;
  LocalVolumes& volumes;
  ClaimService& claims;
  Workers& workers;
  Peers& peers;
  FileService& files;
  StandbyControl* standbys = nullptr;  // Set before the loop runs any task.
  // The last entry that named this server, also before a restart. Null if there is none.
  std::function<std::shared_ptr<const pb::VolumeEntry>(VolumeId)> find_cached_entry = nullptr;
  // These bound the transfers in progress, and so their buffers.
  std::map<const ServedPartition*, SourcePermits> source_permits = {};
  TaskSemaphore catch_up_permits{16};
  TaskSemaphore stalled_catch_up_permits{16};  // For those that only a stalled disk can serve.
  std::map<const ServedPartition*, AwaitedReads> awaited_reads = {};
  // By server: pb::RenewStandbyLease::Reply::short_stores.
  std::map<std::string, std::map<uint64_t, bool>> short_standby_stores = {};
  size_t opening_partition_count = 0;  // Their volumes are not known yet.
  size_t closed_partition_count = 0;   // Those, and the ones that failed to open.
  uint64_t dumped_bytes = 0;           // Sent to tools, not to other file servers.
  uint64_t scrubbed_bytes = 0;
};

// Registers a coroutine, handler(context, call, request), that runs on the manager's loop.
template <typename Method>
void add_task_handler(rpc::Server& server, Context& context, auto handler) {
  server.add_handler<Method>([&context, handler](rpc::Call call, Method::Request request) {
    auto shared_call = std::make_shared<rpc::Call>(std::move(call));
    context.loop.post([&context, handler, shared_call, request = std::move(request)]() mutable {
      spawn_task(handler(context, *shared_call, std::move(request)),
                 [shared_call](const auto& reply) { shared_call->send_result(reply); });
    });
  });
}

template <typename Method>
using ReplyTask = Task<Result<typename Method::Reply>>;

// Calls start(on_done), and resumes on `loop` once any thread has run on_done.
Task<> wait_for_callback(EventLoop& loop, auto start) {
  const Completion<> done;
  start([&loop, done] { loop.post([done] { done.set_value(); }); });
  co_await done;
}

// Makes later claims exceed a number that the previous server of `copy` may have granted.
inline Task<Result<>> inherit_fencing_number(Context& context, StoredCopy copy,
                                             uint64_t fencing_number) {
  if (fencing_number <= context.claims.get_last_fencing_number()) co_return {};
  CO_TRY(co_await context.workers.run_work(*copy.partition, WorkKind::kUrgent, [&] {
    return copy.partition->reserve_fencing_numbers(fencing_number);
  }));
  context.claims.skip_fencing_numbers(fencing_number);
  co_return {};
}

// Returns when no client uses what it cached of the read-write volume.
inline Task<> break_callbacks(Context& context, VolumeId volume) {
  return wait_for_callback(context.loop, [&context, volume](auto on_done) {
    context.files.break_volume_callbacks(volume, on_done);
  });
}

}  // namespace cellfs::fileserver
