#include "load/control/server_monitor.h"

#include "base/metrics.h"
#include "base/thread_priority.h"
#include "load/control/claim_probe.h"
#include "load/testbed/kernel_files.h"

namespace cellfs::load {
namespace {

constexpr Duration kProbeInterval = 100ms;
constexpr Duration kProbeTimeout = 3s;
constexpr int kSamplesPerContention = 5;
constexpr char kCpuKey[] = "cpu_s";

}  // namespace

ServerMonitor::ServerMonitor(const RunPlan& plan, std::vector<pb::ServerEntry> servers,
                             bool is_cell_local)
    : plan_(plan), servers_(std::move(servers)), is_cell_local_(is_cell_local) {
  for (const pb::ServerEntry& server : servers_) nodes_[server.name()] = {};
  thread_ = std::jthread([this](const std::stop_token& stop) { run_probes(stop); });
}

void ServerMonitor::set_faulted(const std::string& node, bool is_faulted) {
  const std::scoped_lock lock(mutex_);
  Node& state = nodes_[node];
  if (state.is_faulted == is_faulted) return;
  state = {.is_faulted = is_faulted, .fault_change_time = Clock::now()};
}

std::optional<std::string> ServerMonitor::find_sync_site() {
  const std::scoped_lock lock(mutex_);
  const auto is_sync_site = [](const auto& entry) {
    return entry.second.is_responsive && entry.second.status->is_sync_site();
  };
  if (std::ranges::count_if(nodes_, is_sync_site) != 1) return std::nullopt;
  return std::ranges::find_if(nodes_, is_sync_site)->first;
}

bool ServerMonitor::are_all_responsive() {
  const std::scoped_lock lock(mutex_);
  return std::ranges::all_of(nodes_, [this](const auto& entry) {
    return entry.second.has_answered_last_probe || plan_.lost_servers.contains(entry.first);
  });
}

pb::RunReport ServerMonitor::finish() {
  thread_ = {};
  for (const auto& [name, node] : nodes_) {
    if (!node.is_faulted && !node.has_answered_last_probe) {
      add_violation(report_, Violation::kUnexpectedExit, name + " does not answer after the run");
    }
  }
  return report_;
}

void ServerMonitor::run_probes(const std::stop_token& stop) {
  set_thread_priority(ThreadPriority::kHigh);  // Its own wait for a CPU would count as a server's.
  EventLoop loop;
  std::vector<Task<>> tasks;
  for (const pb::ServerEntry& server : servers_) {
    tasks.push_back(probe_control_channel(loop, server, stop));
    const auto volume = plan_.dataset.service_volumes.find(server.name());
    if (volume != plan_.dataset.service_volumes.end()) {
      tasks.push_back(probe_claims(loop, server, volume->second, stop));
    }
  }
  run_to_completion(loop, wait_for_all(std::move(tasks)));
}

Task<> ServerMonitor::probe_control_channel(EventLoop& loop, const pb::ServerEntry& server,
                                            std::stop_token stop) {
  rpc::Channel channel(loop, plan_.credentials, {server.name(), server.control_address()}, {});
  while (!stop.stop_requested()) {
    const TimePoint send_time = Clock::now();
    const auto reply = co_await channel.call<pb::GetServerStatus>({}, send_time + kProbeTimeout);
    record_probe(server.name(), send_time, reply ? &reply->status() : nullptr);
    co_await loop.sleep_for(send_time + kProbeInterval - Clock::now());
  }
}

Task<> ServerMonitor::probe_claims(EventLoop& loop, const pb::ServerEntry& server, VolumeId volume,
                                   std::stop_token stop) {
  ClaimProbe probe(loop, plan_, {server.name(), server.address()}, volume, report_);
  for (int round = 0; !stop.stop_requested() && Clock::now() < plan_.get_end_time(); ++round) {
    std::ignore = co_await probe.sample_claims();
    if (round % kSamplesPerContention == 0) std::ignore = co_await probe.contend_for_claim();
    co_await loop.sleep_for(kProbeInterval);
  }
}

void ServerMonitor::record_probe(const std::string& name, TimePoint send_time,
                                 const pb::ServerStatus* status) {
  const TimePoint now = Clock::now();
  const std::scoped_lock lock(mutex_);
  Node& node = nodes_[name];
  if (status) record_metrics(name, *status, now);
  node.has_answered_last_probe = status != nullptr;
  if (node.is_faulted || send_time < node.fault_change_time) return;

  if (node.is_responsive) node.wait_start_time = send_time;
  if (node.status && node.wait_start_time <= plan_.get_end_time()) {
    pb::RunReport::Server& server = (*report_.mutable_servers())[name];
    server.set_control_reply_max_ms(
        std::max(server.control_reply_max_ms(), to_seconds(now - node.wait_start_time) * 1e3));
  }
  node.is_responsive = status != nullptr;
  if (!status) return;
  if (node.status &&
      (status->pid() != node.status->pid() || status->uptime_s() < node.status->uptime_s())) {
    add_violation(report_, Violation::kUnexpectedExit,
                  fmt::format("{} restarted at {:.1f} s", name, plan_.to_workload_time(now)));
  }
  node.status = *status;
}

void ServerMonitor::record_metrics(const std::string& name, const pb::ServerStatus& status,
                                   TimePoint time) {
  Sample sample{
      .time_s = plan_.to_workload_time(time),
      .counters = {{kCpuKey, sum_metric(status, "process_cpu_seconds_total")},
                   {"received_call_count", sum_metric(status, "cellfs_rpc_received_calls_total")},
                   {"maintenance_bytes", sum_metric(status, "cellfs_maintenance_bytes_total")}}};
  if (is_cell_local_) {
    for (const auto& [key, count] : read_traffic_counters(status.pid()))
      sample.counters[key] = count;
  }
  record_counters(name, sample);
  if (time >= plan_.get_end_time()) return;
  pb::RunReport::Server& server = (*report_.mutable_servers())[name];
  pb::RunReport::Server::Second& second = *server.mutable_by_second(std::max(sample.time_s, 0.0));
  const uint64_t rss_bytes = sum_metric(status, "process_resident_memory_bytes");
  server.set_max_rss_bytes(std::max(server.max_rss_bytes(), rss_bytes));
  second.set_max_rss_bytes(std::max(second.max_rss_bytes(), rss_bytes));
  server.set_max_connections(
      std::max<uint64_t>(server.max_connections(), sum_metric(status, "cellfs_rpc_connections")));
}

// A congested link delays probes by seconds, so an increase is spread over the time since the
// previous sample. A restart resets the server's counters.
void ServerMonitor::record_counters(const std::string& name, const Sample& sample) {
  pb::RunReport::Server& server = (*report_.mutable_servers())[name];
  while (server.by_second_size() < plan_.workload.duration_s) server.add_by_second();
  Sample previous = std::exchange(last_samples_[name], sample);
  if (previous.counters.empty()) return;
  const double end_s = std::min(sample.time_s, plan_.workload.duration_s);
  for (int second = std::max(previous.time_s, 0.0); second < end_s; ++second) {
    const double share =
        (std::min(second + 1.0, end_s) - std::max<double>(second, previous.time_s)) /
        (sample.time_s - previous.time_s);
    for (const auto& [key, value] : sample.counters) {
      const double increase =
          share * (value < previous.counters[key] ? value : value - previous.counters[key]);
      if (key == kCpuKey) {
        server.set_cpu_s(server.cpu_s() + increase);
      } else {
        (*server.mutable_by_second(second)->mutable_counters())[key] += std::llround(increase);
      }
    }
  }
}

}  // namespace cellfs::load
