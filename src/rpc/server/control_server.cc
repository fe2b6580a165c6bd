#include "rpc/server/control_server.h"

#include <unistd.h>

#include <ctime>
#include <fstream>

#include "base/log.h"
#include "base/log_output.h"
#include "base/thread_pool.h"
#include "base/version.h"
#include "rpc/server/cap_file.h"

namespace cellfs::rpc {
namespace {

constexpr size_t kMaxConnectionCount = 64;
constexpr uint32_t kMaxSampleMilliseconds = 60'000;
constexpr uint32_t kMaxRowCount = 1000;
constexpr size_t kMaxCapCount = 10'000;
constexpr Duration kMinReportedLogDelay = 10s;

// These have the names that every Prometheus client library uses.
void add_process_metrics(pb::ServerStatus& status) {
  add_metric(status, "process_cpu_seconds_total",
             static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  size_t mapped_page_count = 0;
  size_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  add_metric(status, "process_resident_memory_bytes", resident_page_count * getpagesize());
}

// Used on the control server's only thread. That thread touches no disk, which may be stuck.
class ControlService {
 public:
  ControlService(const NodeConfig& node, Server& data_server, StatusCollector collector)
      : node_name_(node.name),
        caps_path_(node.runtime_directory / "user-caps"),
        data_server_(data_server),
        collector_(std::move(collector)) {
    const Result<pb::UserCaps> caps = load_user_caps(caps_path_);
    if (!caps) caps_error_ = caps.error().message;
    caps_ = caps.value_or(pb::UserCaps());
    data_server_.set_user_caps(caps_);
  }

  pb::GetServerStatus::Reply get_status() const {
    pb::GetServerStatus::Reply reply;
    pb::ServerStatus& status = *reply.mutable_status();
    status.set_name(node_name_);
    status.set_version(get_version());
    status.set_pid(getpid());
    status.set_uptime_s(to_seconds(Clock::now() - start_time_));
    add_process_metrics(status);
    data_server_.collect_status(status);
    collector_(status);
    if (const Duration delay = get_log_delay(); delay >= kMinReportedLogDelay) {
      add_problem(status, fmt::format("a write to the log has been blocked for {} s", delay / 1s),
                  "check the disk of `log_directory`");
    }
    if (!caps_error_.empty()) {
      add_problem(status, "no user is capped: " + caps_error_,
                  "set the caps again with `cellfs user cap`");
    }
    return reply;
  }

  Task<Result<pb::SampleLoad::Reply>> sample_load(EventLoop& loop,
                                                  pb::SampleLoad::Request request) {
    if (request.duration_ms() > kMaxSampleMilliseconds || request.max_row_count() > kMaxRowCount) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "a sample lasts at most {} ms and has at most {} rows",
                           kMaxSampleMilliseconds, kMaxRowCount);
    }
    pb::SampleLoad::Reply reply;
    *reply.mutable_report() = co_await data_server_.sample_load(loop, request.duration_ms() * 1ms,
                                                                request.max_row_count());
    *reply.mutable_caps() = caps_;
    co_return reply;
  }

  // The cap applies at once, and the reply waits until it is durable.
  void set_user_cap(Call call, const pb::SetUserCap::Request& request) {
    if (const Result<> result = apply_user_cap(call.get_identity(), request); !result) {
      return call.send_error(result.error());
    }
    caps_error_.clear();
    caps_writer_.post([call = std::move(call), path = caps_path_, caps = caps_]() mutable {
      const Result<> result = save_user_caps(path, caps);
      if (result) return call.send_reply(pb::SetUserCap::Reply());
      call.send_error(add_context(result.error(), "the change lasts only until a restart").error());
    });
  }

 private:
  Result<> apply_user_cap(const auth::Identity& caller, const pb::SetUserCap::Request& request) {
    const std::string& user = request.user();
    if (user.empty() || user.size() > kMaxNameBytes) {
      return make_error(ErrorCode::kInvalidArgument, "a user name has 1 to {} bytes",
                        kMaxNameBytes);
    }
    auto& caps = *caps_.mutable_by_user();
    const pb::UserCap& cap = request.cap();
    if (cap.calls_per_s() == 0 && cap.bytes_per_s() == 0) {
      caps.erase(user);
    } else if (caps.size() < kMaxCapCount || caps.contains(user)) {
      caps[user] = cap;
    } else {
      return make_error(ErrorCode::kTooLarge, "at most {} users can be capped", kMaxCapCount);
    }
    data_server_.set_user_caps(caps_);
    log_info("{} set the cap of {} to {} calls/s and {} bytes/s (0 is unlimited)", caller.name,
             user, cap.calls_per_s(), cap.bytes_per_s());
    return {};
  }

  std::string node_name_;
  Path caps_path_;
  Server& data_server_;
  StatusCollector collector_;
  TimePoint start_time_ = Clock::now();
  pb::UserCaps caps_;
  std::string caps_error_;  // Why the stored caps were not loaded.
  ThreadPool caps_writer_{"caps", 1};
};

}  // namespace

Result<std::unique_ptr<Server>> start_control_server(const Config& config, Server& data_server,
                                                     StatusCollector collector) {
  TRY_ASSIGN(ServerOptions options, load_server_options(config, config.node.control_address));
  options.authenticator = data_server.get_authenticator();
  options.thread_name = "control";
  options.max_connection_count = kMaxConnectionCount;
  options.memory_budget_bytes = 32 * kMiB;
  auto server = std::make_unique<Server>(std::move(options));

  const auto service =
      std::make_shared<ControlService>(config.node, data_server, std::move(collector));
  server->add_handler<pb::GetServerStatus>(
      [service](Call call, const auto&) { call.send_reply(service->get_status()); });
  server->add_handler<pb::SampleLoad>([service](Call call, auto request) {
    auto task = service->sample_load(call.get_loop(), std::move(request));
    spawn_task(std::move(task),
               [call = std::move(call)](const auto& reply) mutable { call.send_result(reply); });
  });
  server->add_handler<pb::SetUserCap>([service](Call call, const auto& request) {
    service->set_user_cap(std::move(call), request);
  });
  TRY(server->start());
  return server;
}

}  // namespace cellfs::rpc
