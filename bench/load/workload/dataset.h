// The initial volumes, directories and files of a workload.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "load/workload/workload.h"

namespace cellfs::load {

inline constexpr uint32_t kFileMode = 0666;
inline constexpr uint32_t kDirectoryMode = 0777;
// Of the initial files and directories. Created files inherit the group.
inline constexpr int32_t kInitialOwner = 999'999'999;
inline constexpr int32_t kInitialGroup = 999'999'998;

// Files are in order of popularity.
struct InitialFile {
  uint64_t size = 0;
  InodeId inode{};
  uint64_t directory_index = 0;
};

struct InitialVolume {
  VolumeId id{};
  std::vector<InodeId> directories;  // Children of the root.
  std::vector<InitialFile> files;
};

struct Dataset {
  std::vector<InitialVolume> volumes;  // A volume that was not loaded is empty.
  // By file server: a volume that no client uses, for claim probes and the shards' exchange.
  std::map<std::string, VolumeId> service_volumes;
  std::vector<std::string> tokens;  // For each client.
};

// The shape of one volume, with at least one file. Filling the cell assigns the IDs.
InitialVolume plan_volume(const Workload& workload, uint32_t volume);

// The indexes of the file servers of the read-write volume and then of each copy.
std::vector<size_t> list_volume_servers(const Workload& workload, uint32_t volume);

// Orders a cell's file servers as the workload's file-0, file-1...
inline auto get_server_sort_key(std::string_view name) { return std::pair(name.size(), name); }

std::string get_service_volume_name(const Workload& workload, std::string_view server);
std::string get_directory_name(uint64_t directory_index);
std::string get_file_name(uint64_t file_index);
bool is_initial_name(std::string_view name);
uint64_t get_content_seed(const Workload& workload, uint32_t volume, uint64_t file_index);

// The manifest gives other processes the IDs. It is valid only with the same groups and seed.
[[nodiscard]] Result<> save_manifest(const Workload& workload, const Dataset& dataset,
                                     const Path& path);
// Loads the volumes of `group`, or all if it is null.
Result<Dataset> load_manifest(const Workload& workload, const Path& path,
                              const VolumeGroup* group = nullptr);

}  // namespace cellfs::load
