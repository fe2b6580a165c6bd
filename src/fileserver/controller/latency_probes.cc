#include "fileserver/controller/latency_probes.h"

#include <unistd.h>

#include <vector>

#include "fileserver/partition_set.h"
#include "proto/standby.pb.h"
#include "store/disk_queue.h"

namespace cellfs::fileserver {
namespace {

constexpr char kProbeFile[] = "latency-probe";
constexpr size_t kProbeBytes = 4 * kKiB;
// An idle disk that answers sooner is left alone until it is written again.
constexpr Duration kMaxFastWriteLatency = 20ms;
constexpr Duration kPeerProbeTimeout = 5s;
// With the servers that probe this one, a failed peer still leaves two to compare.
constexpr size_t kProbedPeerCount = 3;

// Bypasses the store's queue, so it waits only for what is in the device.
Result<Duration> time_durable_write(const Path& directory) {
  // The mount point of a disk that has just been replaced must stay empty.
  const Path path = directory / kProbeFile;
  const bool needs_creation = ::access(path.c_str(), F_OK) != 0 && holds_store(directory);
  TRY_ASSIGN(const File file, File::open(path, O_WRONLY | (needs_creation ? O_CREAT : 0)));
  const TimePoint start_time = Clock::now();
  TRY(file.write_at(0, std::string(kProbeBytes, 'p')));
  TRY(file.sync_data());
  return Clock::now() - start_time;
}

// Those that follow this server in the order of names.
std::vector<std::string> choose_probed_peers(const Context& context) {
  const std::set<std::string>& names = context.peers.get_file_servers();
  std::vector<std::string> servers(names.begin(), names.end());
  std::erase(servers, context.self.name);
  std::ranges::rotate(servers, std::ranges::upper_bound(servers, context.self.name));
  servers.resize(std::min(servers.size(), kProbedPeerCount));
  return servers;
}

}  // namespace

void LatencyProbes::start_probes() {
  for (const ServedPartition* partition : context_.volumes.get_partitions()) {
    Probe& probe = disks_[partition];
    if (probe.is_running || !partition->check_usable()) continue;
    const uint64_t position = partition->get_storage().get_durable_position();
    if (std::exchange(probe.position, position) != position || probe.window.get_minimum() == 0s ||
        probe.window.get_last() > kMaxFastWriteLatency) {
      spawn_task(probe_disk(*partition, probe));
    }
  }
  const std::vector<std::string> servers = choose_probed_peers(context_);
  std::erase_if(peers_, [&](const auto& item) {
    return !item.second.is_running && std::ranges::count(servers, item.first) == 0;
  });
  for (const std::string& server : servers) {
    if (Probe& probe = peers_[server]; !probe.is_running) spawn_task(probe_peer(server, probe));
  }
}

Duration LatencyProbes::get_write_latency(const ServedPartition& partition) const {
  const auto probe = disks_.find(&partition);
  return probe == disks_.end() ? 0s : probe->second.window.get_minimum();
}

void LatencyProbes::add_peers(pb::ReportLoad::Request& report) const {
  for (const auto& [server, probe] : peers_) {
    pb::PeerReport& peer = *report.add_peers();
    peer.set_server(server);
    peer.set_round_trip_us(
        std::chrono::ceil<std::chrono::microseconds>(probe.window.get_minimum()).count());
  }
}

Task<> LatencyProbes::probe_disk(const ServedPartition& partition, Probe& probe) {
  probe.is_running = true;
  const store::DiskQueue& queue = partition.get_storage().get_disk_queue();
  const uint64_t initial_bytes = queue.get_statistics().written_bytes;
  const Result<Duration> latency = co_await context_.workers.run_work(
      partition, WorkKind::kUrgent, [&] { return time_durable_write(partition.get_directory()); });
  const uint64_t written_bytes = queue.get_statistics().written_bytes - initial_bytes;
  probe.window.add_sample(latency ? discount_own_writes(*latency, written_bytes) : 0s);
  probe.is_running = false;
}

Task<> LatencyProbes::probe_peer(std::string server, Probe& probe) {
  const auto channel = context_.peers.get_channel(server, PeerTraffic::kStandbyLease);
  if (!channel) co_return;
  probe.is_running = true;
  const TimePoint start_time = Clock::now();
  // No link has the ID 0, so servers of every release refuse it at once.
  const auto reply = co_await (*channel)->call<pb::ProbePrimary>(pb::ProbePrimary::Request(),
                                                                 start_time + kPeerProbeTimeout);
  const bool has_answered = reply || reply.error().code == ErrorCode::kNotFound;
  probe.window.add_sample(has_answered ? Clock::now() - start_time : 0s);
  probe.is_running = false;
}

}  // namespace cellfs::fileserver
