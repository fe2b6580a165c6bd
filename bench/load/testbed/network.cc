#include "load/testbed/network.h"

#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <future>

#include "base/limits.h"

namespace cellfs::load {
namespace {

constexpr char kThreadNamespacePath[] = "/proc/thread-self/ns/net";
constexpr uint64_t kUnlimitedBytesPerS = 100'000'000'000;
constexpr uint64_t kSharedHostSpeedFactor = 4;
// The token bucket must cover the lateness of its timer, and hold a segmentation offload packet.
constexpr Duration kBurstDuration = 1ms;
constexpr uint64_t kMinBurstBytes = 128 * kKiB;

Result<File> create_namespace() {
  return std::async(std::launch::async,
                    []() -> Result<File> {
                      if (unshare(CLONE_NEWNET) != 0) {
                        return make_system_error(
                            errno, "--network requires root: cannot create a network namespace");
                      }
                      return File::open(kThreadNamespacePath, O_RDONLY);
                    })
      .get();
}

std::string get_descriptor_path(const File& file) {
  return fmt::format("/proc/{}/fd/{}", getpid(), file.get_descriptor());
}

Launcher make_launcher(const File& network_namespace) {
  return {"nsenter", "--net=" + get_descriptor_path(network_namespace)};
}

// Without receive packet steering, the CPU that drains a queue also runs TCP for every receiver.
// That work gathers on one or two CPUs, which become the bottleneck instead of the link.
std::string make_steering_command(const std::string& device, const std::vector<int>& cpus) {
  std::vector<uint32_t> mask(std::ranges::max(cpus) / 32 + 1);
  for (const int cpu : cpus) mask[mask.size() - 1 - cpu / 32] |= 1U << (cpu % 32);
  return fmt::format(
      "unshare --mount sh -ec 'mount -t sysfs sysfs /sys; "
      "echo {:x} > /sys/class/net/{}/queues/rx-0/rps_cpus'",
      fmt::join(mask, ","), device);
}

void enter_namespace(const File& network_namespace) {
  CHECK(setns(network_namespace.get_descriptor(), CLONE_NEWNET) == 0);
}

}  // namespace

Result<std::unique_ptr<Network>> Network::create(const LinkType& link, std::vector<int> router_cpus,
                                                 const HostOptions& first_host,
                                                 const Path& log_file) {
  TRY_ASSIGN(File original, File::open(kThreadNamespacePath, O_RDONLY));
  TRY_ASSIGN(File router, create_namespace());
  TRY(run_script(make_launcher(router), "echo 1 > /proc/sys/net/ipv4/ip_forward", log_file));
  auto network = std::make_unique<Network>(link, std::move(router_cpus), log_file,
                                           std::move(original), std::move(router));
  TRY_ASSIGN(const Host* host, network->get_host("", first_host));
  enter_namespace(host->network_namespace);
  return network;
}

Network::Network(const LinkType& link, std::vector<int> router_cpus, Path log_file,
                 File original_namespace, File router_namespace)
    : link_(link),
      router_cpus_(std::move(router_cpus)),
      log_file_(std::move(log_file)),
      original_namespace_(std::move(original_namespace)),
      router_namespace_(std::move(router_namespace)) {}

Network::~Network() { enter_namespace(original_namespace_); }

Result<const Network::Host*> Network::get_host(const std::string& name,
                                               const HostOptions& options) {
  if (hosts_by_name_.contains(name)) return hosts_by_name_[name];
  const size_t index = hosts_.size();
  const std::string subnet = fmt::format("10.{}.{}", index / 256, index % 256);
  const std::string port = fmt::format("port{}", index);
  TRY_ASSIGN(File host_namespace, create_namespace());
  TRY(run_script(make_launcher(router_namespace_),
                 fmt::format("ip link add {0} up type veth peer name uplink netns {1}\n"
                             "ip address add {2}.1/24 dev {0}\n{3}",
                             port, get_descriptor_path(host_namespace), subnet,
                             make_steering_command(port, router_cpus_)),
                 log_file_));
  // Linux's default congestion control, whatever this machine uses.
  Launcher launcher = make_launcher(host_namespace);
  TRY(run_script(launcher,
                 fmt::format("ip link set lo up\n"
                             "ip link set uplink up\n"
                             "ip address add {0}.2/24 dev uplink\n"
                             "ip route add default via {0}.1 congctl cubic\n{1}",
                             subnet, make_steering_command("uplink", options.cpus)),
                 log_file_));
  hosts_.push_back(
      {subnet + ".2", std::move(launcher), std::move(host_namespace), options.is_file_server});
  return hosts_by_name_[name] = &hosts_.back();
}

// A file server's queues are in the router: one in its own namespace would push back on its
// sockets. Only a device's output can be queued, so its port's input is redirected through the
// device inputN.
Result<> Network::apply_limits() const {
  for (size_t index = 0; index < hosts_.size(); ++index) {
    if (!hosts_[index].is_file_server) continue;
    TRY(run_script(make_launcher(router_namespace_),
                   fmt::format("ip link add input{0} up txqueuelen 64 type ifb\n"
                               "tc qdisc add dev port{0} clsact\n"
                               "for direction in ingress {1}; do\n"
                               "  tc filter add dev port{0} $direction protocol ip u32"
                               " match u32 0 0 action mirred egress redirect dev input{0}\n"
                               "done",
                               index, link_.limits_packets ? "egress" : ""),
                   log_file_));
  }
  return configure_queues(/*is_limited=*/true);
}

// Deleting the queues would drop their packets.
Result<> Network::remove_limits() const { return configure_queues(/*is_limited=*/false); }

Result<> Network::configure_queues(bool is_limited) const {
  for (size_t index = 0; index < hosts_.size(); ++index) {
    const Host& host = hosts_[index];
    const uint64_t link_rate =
        link_.bytes_per_s * (host.is_file_server ? 1 : kSharedHostSpeedFactor);
    const uint64_t rate = is_limited ? link_rate : kUnlimitedBytesPerS;
    const bool limits_packets = host.is_file_server && link_.limits_packets;
    // The size table makes a small packet count as a full frame, for the rate and for the limit.
    const std::string queue = fmt::format(
        "root handle 1: {} tbf rate {}bps burst {:.0f} limit {:.0f}",
        limits_packets ? fmt::format("stab mtu 2047 tsize 512 mpu {}", kFrameBytes) : "", rate,
        std::max<double>(kMinBurstBytes, rate * to_seconds(kBurstDuration)),
        link_rate * to_seconds(link_.queue_duration));
    const auto set_queue = [&](const Launcher& launcher, const std::string& device) {
      return run_script(launcher, fmt::format("tc qdisc replace dev {} {}", device, queue),
                        log_file_);
    };
    const Launcher router = make_launcher(router_namespace_);
    TRY(host.is_file_server ? set_queue(router, fmt::format("input{}", index))
                            : set_queue(host.launcher, "uplink"));
    if (!limits_packets) TRY(set_queue(router, fmt::format("port{}", index)));
  }
  return {};
}

}  // namespace cellfs::load
