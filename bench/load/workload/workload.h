// A workload file (docs/load.md).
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
    {"backup", "check", "release", "move", "corrupt", "kill", "pause", "resume", "start", "wipe",
     "kill_tool", "pause_clients", "resume_clients", "reconnect_clients"});

constexpr bool is_node_action(Action action) {
  return action >= Action::kKill && action <= Action::kWipe;
}
constexpr bool is_client_action(Action action) { return action >= Action::kPauseClients; }
constexpr bool is_batch_action(Action action) {
  return action == Action::kBackup || action == Action::kCheck;
}

inline constexpr size_t kMaxStormConnections = 20;  // Besides a client's own.
inline constexpr std::string_view kSyncSiteNode = "sync-site";

struct VolumeGroup {
  std::string name;
  uint32_t count = 0;
  uint32_t first_volume = 0;  // Volumes are indexed across groups, and by popularity within one.
  uint32_t replica_count = 0;
  bool is_spread = true;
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
  bool is_read_only = false;
  bool uses_cache = true;
  bool is_storm = false;
  bool uses_own_volume = false;
  double volume_exponent = 0;  // Of the Zipf distribution.
  double file_exponent = 0;
  Distribution io_size_bytes;
  std::vector<RatePoint> rate;
  std::vector<double> cumulative_mix;  // Indexed by Operation.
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
  std::string volume_prefix;  // Not from the file: it separates the runs in an existing cell.

  uint32_t get_volume_count() const;
  uint32_t get_client_count() const;
  const VolumeGroup& get_volume_group(uint32_t volume) const;
  std::string get_volume_name(uint32_t volume) const;
  bool is_target_of_corruption(uint32_t volume) const;
};

// Errors name the file, line and key.
Result<Workload> load_workload(const Path& path);

}  // namespace cellfs::load
