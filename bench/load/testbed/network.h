// Hosts in network namespaces, each with a limited link to one router (--network).
#pragma once

#include <array>
#include <deque>
#include <map>

#include "load/testbed/shell.h"

namespace cellfs::load {

struct LinkType {
  std::string_view name;
  uint64_t bytes_per_s = 0;
  Duration queue_duration{};
  // Both directions share one queue, in which every packet costs as much as a full frame.
  bool limits_packets = false;
};

inline constexpr uint64_t kFrameBytes = 1514;
inline constexpr auto kLinkTypes =
    std::to_array<LinkType>({{"ten_gigabit", 1'250'000'000, 20ms},
                             {"gigabit", 125'000'000, 200ms},
                             {"packet_limited", 150'000 * kFrameBytes, 3s, true}});

struct HostOptions {
  // A file server has a link of the given type. Any other host stands for several machines, and has
  // four times the rate in each direction.
  bool is_file_server = false;
  std::vector<int> cpus;  // They process the packets that it receives.
};

// The namespaces have no names and no route to the machine's network, and end with their last
// process. Requires root. Blocking, and used only by the creating thread, which is on the first
// host until the destructor runs. So are the threads and processes that it starts meanwhile.
class Network {
 public:
  struct Host {
    std::string address;
    Launcher launcher;
    File network_namespace;
    bool is_file_server = false;
  };

  static Result<std::unique_ptr<Network>> create(const LinkType& link, std::vector<int> router_cpus,
                                                 const HostOptions& first_host,
                                                 const Path& log_file);
  Network(const LinkType& link, std::vector<int> router_cpus, Path log_file,
          File original_namespace, File router_namespace);
  ~Network();

  // Creates the host when `name` is first used.
  Result<const Host*> get_host(const std::string& name, const HostOptions& options);
  const Host& get_first_host() const { return hosts_.front(); }

  // Links are unlimited outside these two calls, between which no host may be created.
  [[nodiscard]] Result<> apply_limits() const;
  [[nodiscard]] Result<> remove_limits() const;

 private:
  Result<> configure_queues(bool is_limited) const;

  LinkType link_;
  std::vector<int> router_cpus_;
  Path log_file_;
  File original_namespace_;
  File router_namespace_;
  std::deque<Host> hosts_;  // Host N is behind the router's device portN.
  std::map<std::string, const Host*> hosts_by_name_;
};

}  // namespace cellfs::load
