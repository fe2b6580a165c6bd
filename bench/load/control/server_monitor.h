// Probes every server's control channel ten times a second, and each file server's claims.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "load/run_plan.h"
#include "proto/control.pb.h"
#include "proto/location.pb.h"

namespace cellfs::load {

// Has its own thread, so that nothing else in this process adds to the measured times. Thread-safe.
class ServerMonitor {
 public:
  ServerMonitor(const RunPlan& plan, std::vector<pb::ServerEntry> servers, bool is_cell_local);

  // While a node is faulted on purpose, its silence and its exit are not counted.
  void set_faulted(const std::string& node, bool is_faulted);
  // The one node that reports being the sync site now.
  std::optional<std::string> find_sync_site();
  // Whether every node that is not lost answers now, even if it is faulted from outside.
  bool are_all_responsive();
  // Stops probing. A node that is not responsive has exited unexpectedly.
  pb::RunReport finish();

 private:
  struct Node {
    bool is_faulted = false;
    TimePoint fault_change_time;
    std::optional<pb::ServerStatus> status;  // The latest since the last fault.
    bool has_answered_last_probe = false;
    bool is_responsive = false;
    TimePoint wait_start_time;  // When the oldest unanswered probe was sent.
  };

  struct Sample {
    double time_s = 0;
    std::map<std::string, double> counters;  // By key of the result.
  };

  void run_probes(const std::stop_token& stop);
  Task<> probe_control_channel(EventLoop& loop, const pb::ServerEntry& server,
                               std::stop_token stop);
  Task<> probe_claims(EventLoop& loop, const pb::ServerEntry& server, VolumeId volume,
                      std::stop_token stop);
  void record_probe(const std::string& name, TimePoint send_time, const pb::ServerStatus* status);
  void record_metrics(const std::string& name, const pb::ServerStatus& status, TimePoint time);
  void record_counters(const std::string& name, const Sample& sample);

  const RunPlan& plan_;
  const std::vector<pb::ServerEntry> servers_;
  const bool is_cell_local_;
  pb::RunReport report_;                        // Belongs to thread_ until finish.
  std::map<std::string, Sample> last_samples_;  // By node. Belongs to thread_.
  std::mutex mutex_;
  std::map<std::string, Node> nodes_;
  std::jthread thread_;
};

}  // namespace cellfs::load
