#include "load/testbed/testbed.h"

namespace cellfs::load {
namespace {

constexpr size_t kMinHostsPerGroup = 5;
constexpr size_t kCpusPerRouterCpu = 7;

std::vector<int> take_router_cpus(std::vector<int>& cpus) {
  const size_t count = cpus.size() / kCpusPerRouterCpu;
  if (count < 2) return cpus;
  std::vector<int> router_cpus(cpus.end() - count, cpus.end());
  cpus.resize(cpus.size() - count);
  return router_cpus;
}

// The router's interrupts would starve a server on its CPUs.
void move_servers_off_cpus(supervisor::LocalCellOptions& cell, const std::vector<int>& router_cpus,
                           const std::vector<int>& shared_cpus) {
  if (router_cpus == shared_cpus) return;
  for (auto& [node, cpus] : cell.cpus_by_node) {
    for (size_t index = 0; index < router_cpus.size(); ++index)
      std::ranges::replace(cpus, router_cpus[index], shared_cpus.rbegin()[index]);
  }
}

std::vector<uint64_t> sum_bytes_by_server(const Workload& workload) {
  std::vector<uint64_t> totals(workload.file_server_count);
  for (uint32_t volume = 0; volume < workload.get_volume_count(); ++volume) {
    uint64_t bytes = 0;
    const InitialVolume plan = plan_volume(workload, volume);
    for (const InitialFile& file : plan.files) bytes += file.size;
    for (const size_t server : list_volume_servers(workload, volume)) totals[server] += bytes;
  }
  return totals;
}

}  // namespace

Result<Testbed> Testbed::create(const RunPlan& plan, const RunOptions& options,
                                supervisor::LocalCellOptions& cell, std::vector<int>& shared_cpus) {
  Testbed testbed;
  testbed.hosts_per_group_ = std::max(kMinHostsPerGroup, cell.file_server_count);
  const auto get_node = [&](std::string_view kind, size_t index) -> supervisor::LocalNodeOptions& {
    return cell.options_by_node[fmt::format("{}-{}", kind, index)];
  };
  if (const auto* link = std::ranges::find(kLinkTypes, options.network, &LinkType::name);
      link != kLinkTypes.end()) {
    const std::vector<int> router_cpus = take_router_cpus(shared_cpus);
    move_servers_off_cpus(cell, router_cpus, shared_cpus);
    testbed.client_host_ = {.cpus = shared_cpus};
    TRY_ASSIGN(testbed.network_, Network::create(*link, router_cpus, testbed.client_host_,
                                                 plan.directory / "network.log"));
    for (size_t index = 0; index < cell.location_server_count; ++index) {
      get_node("location", index).host = testbed.network_->get_first_host().address;
    }
    for (size_t index = 0; index < cell.file_server_count; ++index) {
      const std::string name = fmt::format("file-{}", index);
      const HostOptions host_options{
          .is_file_server = true,
          .cpus = cell.cpus_by_node.contains(name) ? cell.cpus_by_node.at(name) : shared_cpus};
      TRY_ASSIGN(const auto* host, testbed.network_->get_host(name, host_options));
      get_node("file", index) = {.host = host->address, .launcher = host->launcher};
    }
  }
  if (options.disk == "slow") {
    for (const uint64_t data_bytes : sum_bytes_by_server(plan.workload)) {
      supervisor::LocalNodeOptions& node = get_node("file", testbed.disks_.size());
      TRY_ASSIGN(auto disk, SlowDisk::create(plan.directory, data_bytes));
      std::ranges::copy(disk->get_launcher(), std::back_inserter(node.launcher));
      node.server_settings = fmt::format("cache_size = \"{}B\"", disk->get_cache_bytes());
      testbed.disks_.push_back(std::move(disk));
    }
  }
  return testbed;
}

Result<Launcher> Testbed::assign_client_host(uint32_t host_group) {
  if (!network_) return Launcher();
  const size_t index = worker_counts_[host_group]++ % hosts_per_group_;
  TRY_ASSIGN(const auto* host,
             network_->get_host(fmt::format("clients-{}-{}", host_group, index), client_host_));
  return host->launcher;
}

Result<> Testbed::apply_limits() {
  for (const auto& disk : disks_) TRY(disk->apply_limits());
  return network_ ? network_->apply_limits() : Result<>();
}

Result<> Testbed::remove_limits() {
  for (const auto& disk : disks_) TRY(disk->remove_limits());
  return network_ ? network_->remove_limits() : Result<>();
}

}  // namespace cellfs::load
