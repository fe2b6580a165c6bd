// The real database, planner and volume controllers, with modelled disks and links. It checks each
// committed plan. fileserver/standby_simulation_test.cc checks the contents of the copies.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "fileserver/controller/volume_controller.h"
#include "location/planner/health_tracker.h"
#include "location/planner/planner.h"
#include "proto/standby.pb.h"

namespace cellfs::location {

class SimulatedCell {
 public:
  static constexpr Duration kTick = 500ms;
  static constexpr uint64_t kVolumeBytes = 1'000'000;  // The mean.

  struct Options {
    size_t server_count = 8;  // In the zones a and b, alternately.
    size_t volume_count = 120;
    uint64_t capacity_bytes = 200 * kVolumeBytes;
    bool fills_next_standby = true;
    unsigned seed = 0;
  };

  struct Server {
    std::string name;
    uint64_t store_id = 0;
    bool is_up = true;
    bool is_stopping = false;
    bool fails_handovers = false;
    bool is_saturated = false;
    Duration write_latency = 1ms;
    Duration link_latency = 100us;
    uint64_t foreign_bytes = 0;  // On its disk, and not of volumes.
    std::set<std::string> unreachable_peers;
    std::set<uint64_t> copies;  // Read-write copies and standbys, current or not.
    TimePoint change_time{};    // Of is_up or is_stopping.
  };

  explicit SimulatedCell(Options options);

  void run_for(Duration duration);
  // Returns whether every volume has met the policy within `timeout`.
  bool run_until_protected(Duration timeout);

  void kill_server(size_t index);
  void stop_server(size_t index);
  // With `has_empty_disk`, it loses its copies unless it has a volume's only current one.
  void start_server(size_t index, bool has_empty_disk = false);
  void set_draining(size_t index, bool is_draining);
  void change_sync_site();
  // The next plans are lost, or committed after other changes.
  void set_commit_faults(bool has_faults) { has_commit_faults_ = has_faults; }

  Server& get_server(size_t index) { return servers_.at(index); }
  const Database& get_database() const { return database_; }
  // The number of volumes for which `predicate(entry)` holds.
  size_t count_volumes(auto predicate) const {
    return std::ranges::count_if(database_.volumes.get_entries(),
                                 [&](const auto& item) { return predicate(item.second); });
  }
  size_t count_primaries(size_t index) const;
  size_t count_standbys(size_t index) const;
  uint64_t compute_used_bytes(const Server& server) const;
  size_t get_step_count() const { return step_count_; }
  size_t get_commit_count() const { return commit_count_; }
  size_t get_full_copy_count() const { return full_copy_count_; }
  const std::set<std::string>& get_violations() const { return violations_; }

 private:
  // One server's part of one volume.
  struct Host {
    // What a restart loses.
    struct Process {
      explicit Process(std::string_view server) : controller(server) {}

      fileserver::VolumeController controller;
      // The other end of the mirror. It expires when that server restarts.
      std::weak_ptr<const Process> peer = {};
      std::string mirror_server = {};  // Empty without a mirror.
      std::optional<fileserver::Action> transfer = {};
      Duration transfer_progress{};
    };

    std::shared_ptr<Process> process;
    bool is_read_write = false;  // The copy, if Server::copies has one.
    uint64_t paired_term = 0;
  };

  struct Member {
    HealthTracker health;
    DeviationIndex deviations;
    AttemptHistory history;
  };

  template <typename Method>
  void write(const Method::Request& request, const std::string& caller = "admin");
  Server& get_server(const std::string& name) { return servers_.at(std::stoul(name.substr(1))); }
  bool is_silent(const Server& server) const;
  void register_server(const Server& server);
  void run_tick();
  void run_replicas(const pb::VolumeEntry& entry);
  void send_report(const Server& server);
  void run_planner();
  void commit_plan(const pb::ApplyPlan::Request& request);
  void check_step(const pb::VolumeEntry& before, const pb::VolumeEntry& after);
  void check_planned_stop(const pb::PlanStep& step);
  void check_rebuild_delay(const pb::VolumeEntry& entry);

  // simulated_controllers.cc.
  Host& get_host(const Server& server, uint64_t id);
  void restart_controllers(const Server& server);
  void run_volume(uint64_t id);
  bool can_reach(const Server& server, const std::string& peer);
  fileserver::Observation observe_volume(const Server& server, const pb::VolumeEntry& entry);
  bool deliver_event(Server& server, uint64_t id, const fileserver::Event& event);
  Result<fileserver::PeerReply> run_action(Server& server, uint64_t id,
                                           const fileserver::Action& action);
  void advance_transfer(Server& server, uint64_t id);
  void report_fill(const Server& server, const pb::VolumeEntry& entry);
  void propose_change(const Server& caller, pb::StandbyProposal proposal);
  void fail_handover(const pb::VolumeEntry& entry);
  pb::StoreEntry make_store_entry(const Server& server) const;

  Options options_;
  std::mt19937 random_;
  TimePoint now_ = TimePoint() + 1h;
  Database database_ = create_database({});
  uint64_t request_count_ = 0;
  std::vector<Server> servers_;
  std::map<uint64_t, uint64_t> sizes_;
  std::map<std::pair<uint64_t, const Server*>, Host> hosts_;  // By volume ID.
  std::map<std::string, int> copying_counts_;                 // In this tick, by primary.
  std::map<std::string, pb::ReportLoad::Request> reports_;
  std::map<uint64_t, Duration> rebuild_delays_;
  LoadTable loads_;
  std::array<Member, 2> members_;  // The first is the sync site.
  std::optional<pb::ApplyPlan::Request> delayed_plan_;
  bool has_commit_faults_ = false;
  bool is_protected_ = false;
  size_t step_count_ = 0;
  size_t commit_count_ = 0;
  size_t full_copy_count_ = 0;
  std::set<std::string> violations_;
};

}  // namespace cellfs::location
