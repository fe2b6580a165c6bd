// A workload file (docs/internals/load.md).
#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/file.h"
#include "load/workload/sampling.h"

namespace cellfs::load {

enum class Operation {
  kStat,
  kLookup,
  kLookupMissing,
  kList,
  kRead,
  kWrite,
  kAppend,
  kCreate,
  kRemove,
  kRename,
  kSetAttributes,
};
inline constexpr auto kOperationNames =
    std::to_array<std::string_view>({"stat", "lookup", "lookup_missing", "list", "read", "write",
                                     "append", "create", "remove", "rename", "set_attributes"});

constexpr bool is_mutation(Operation operation) { return operation >= Operation::kWrite; }

enum class Action {
  kBackup,
  kCheck,
  kRelease,
  kMove,
  kCorrupt,
  kKill,
  kStop,
  kPause,
  kResume,
  kStart,
  kWipe,
  kKillTool,
  kPauseClients,
  kResumeClients,
  kReconnectClients,
};
inline constexpr auto kActionNames = std::to_array<std::string_view>(
    {"backup", "check", "release", "move", "corrupt", "kill", "stop", "pause", "resume", "start",
     "wipe", "kill_tool", "pause_clients", "resume_clients", "reconnect_clients"});

constexpr bool is_node_action(Action action) {
  return action >= Action::kKill && action <= Action::kWipe;
}
constexpr bool is_recovery_action(Action action) {
  return action == Action::kResume || action == Action::kStart;
}
constexpr bool is_client_action(Action action) { return action >= Action::kPauseClients; }
constexpr bool is_batch_action(Action action) {
  return action == Action::kBackup || action == Action::kCheck;
}

inline constexpr size_t kMaxStormConnections = 20;  // Besides a client's own.
inline constexpr std::string_view kSyncSiteNode = "sync-site";

constexpr bool is_location_node(std::string_view node) {
  return node == kSyncSiteNode || node.starts_with("location-");
}

// Of read-write volumes: on all file servers, on file-0, or on all but file-0.
enum class Placement { kSpread, kSingle, kOthers };

struct VolumeGroup {
  std::string name;
  uint32_t count = 0;
  uint32_t first_volume = 0;  // Volumes are indexed across groups, and by popularity within one.
  uint32_t replica_count = 0;
  bool has_standby = false;
  Placement placement = Placement::kSpread;
  bool is_for_mounts = false;  // Its users are real mounts, which check their own results.
  Distribution files_per_volume;
  Distribution files_per_directory;
  Distribution file_size_bytes;
};

struct ClientGroup {
  std::string name;
  uint32_t count = 0;
  uint32_t first_client = 0;  // Clients are indexed across groups.
  uint32_t user_count = 0;
  size_t volume_group = 0;
  uint32_t host_group = 0;  // An index into Workload::host_groups.
  bool is_read_only = false;
  bool uses_cache = true;
  bool is_storm = false;
  bool is_heavy = false;  // It overloads on purpose, so its operations may time out.
  bool uses_own_volume = false;
  double volume_exponent = 0;  // Of the Zipf distribution.
  double file_exponent = 0;
  Distribution io_size_bytes;
  std::vector<RatePoint> rate;
  std::vector<double> cumulative_mix;  // Indexed by Operation.

  // The share of the operations from `first`, which is not kStat, to `last`.
  double get_mix_share(Operation first, Operation last) const;
  int32_t get_user_id(uint32_t client_index) const;
};

struct Event {
  double at_s = 0;
  Action action = Action::kBackup;
  size_t group = 0;    // The index of the volume group or client group.
  uint32_t count = 0;  // Of its volumes or clients.
  bool repeats = false;
  std::string node;
  Action tool = Action::kBackup;
};

struct Workload {
  Path path;
  std::string name;
  uint64_t seed = 0;
  double warmup_s = 0;
  double duration_s = 0;
  uint32_t file_server_count = 0;
  uint32_t location_server_count = 0;
  std::vector<VolumeGroup> volume_groups;
  std::vector<ClientGroup> client_groups;
  std::vector<Event> events;
  std::vector<std::string> host_groups;
  // From the command line.
  std::string volume_prefix;  // Separates the runs in an existing cell.
  int window_s = 10;          // The length of the entries of the result's by_window.

  uint32_t get_volume_count() const;
  uint32_t get_client_count() const;
  const VolumeGroup& get_volume_group(uint32_t volume) const;
  std::string get_volume_name(uint32_t volume) const;
  bool is_event_target(const Event& event, uint32_t volume) const;
  bool is_event_target(Action action, uint32_t volume) const;
  // The resolution of each server's statistics: 1, or window_s in a large run, to bound memory.
  int get_server_step_s() const;
};

// Errors name the file, line and key.
Result<Workload> load_workload(const Path& path);
// Adds the client group and the volume group of --mounts, unless `mount_count` is 0.
[[nodiscard]] Result<> add_mount_groups(Workload& workload, uint32_t mount_count);

}  // namespace cellfs::load
