#include "load/workload/dataset.h"

#include <algorithm>

#include "load/load.pb.h"

namespace cellfs::load {
namespace {

constexpr uint32_t kManifestVersion = 1;

}  // namespace

InitialVolume plan_volume(const Workload& workload, uint32_t volume) {
  const VolumeGroup& group = workload.get_volume_group(volume);
  Random random(derive_seed(workload.seed, volume));
  InitialVolume plan;
  plan.files.resize(std::max<uint64_t>(1, group.files_per_volume.draw_value(random)));
  uint64_t free_entry_count = 0;
  for (InitialFile& file : plan.files) {
    if (free_entry_count == 0) {
      free_entry_count = std::max<uint64_t>(1, group.files_per_directory.draw_value(random));
      plan.directories.emplace_back();
    }
    --free_entry_count;
    file.directory_index = plan.directories.size() - 1;
    file.size = group.file_size_bytes.draw_value(random);
  }
  // Otherwise all the popular files would share the first directory.
  std::ranges::shuffle(plan.files, random);
  return plan;
}

std::vector<size_t> list_volume_servers(const Workload& workload, uint32_t volume) {
  const VolumeGroup& group = workload.get_volume_group(volume);
  const uint32_t rank = volume - group.first_volume;
  const bool is_spread = group.placement != Placement::kSingle;
  const size_t first_server = group.placement == Placement::kOthers ? 1 : 0;
  std::vector<size_t> servers = {
      is_spread ? first_server + rank % (workload.file_server_count - first_server) : 0};
  // The read-write volume's server gets a copy only if every server needs one.
  const size_t other_count = workload.file_server_count - 1;
  for (size_t copy = 0; copy < group.replica_count; ++copy) {
    const size_t distance =
        copy < other_count ? 1 + (copy + (is_spread ? 0 : rank)) % other_count : 0;
    servers.push_back((servers.front() + distance) % workload.file_server_count);
  }
  return servers;
}

std::string get_service_volume_name(const Workload& workload, std::string_view server) {
  return fmt::format("{}load.{}", workload.volume_prefix, server);
}

std::string get_directory_name(uint64_t directory_index) {
  return "directory-" + std::to_string(directory_index);
}

std::string get_file_name(uint64_t file_index) { return "file-" + std::to_string(file_index); }

bool is_initial_name(std::string_view name) {
  return name.starts_with("file-") || name.starts_with("directory-");
}

uint64_t get_content_seed(const Workload& workload, uint32_t volume, uint64_t file_index) {
  return derive_seed(derive_seed(workload.seed, volume), file_index);
}

Result<> save_manifest(const Workload& workload, const Dataset& dataset, const Path& path) {
  pb::DatasetManifest manifest;
  manifest.set_format_version(kManifestVersion);
  manifest.set_seed(workload.seed);
  manifest.mutable_tokens()->Add(dataset.tokens.begin(), dataset.tokens.end());
  for (const auto& [server, id] : dataset.service_volumes) {
    (*manifest.mutable_service_volumes())[server] = std::to_underlying(id);
  }
  for (const InitialVolume& volume : dataset.volumes) {
    pb::DatasetManifest::Volume entry;
    entry.set_id(std::to_underlying(volume.id));
    for (const InodeId inode : volume.directories) entry.add_directories(std::to_underlying(inode));
    for (const InitialFile& file : volume.files) {
      entry.add_file_inodes(std::to_underlying(file.inode));
      entry.add_file_sizes(file.size);
      entry.add_file_directory_indexes(file.directory_index);
    }
    manifest.add_volumes(entry.SerializeAsString());
  }
  return write_file_atomically(path, manifest.SerializeAsString());
}

Result<Dataset> load_manifest(const Workload& workload, const Path& path,
                              const VolumeGroup* group) {
  TRY_ASSIGN(const std::string bytes, read_file(path));
  const auto mismatch =
      make_error(ErrorCode::kInvalidArgument, "{} is not a version {} manifest of {}",
                 path.string(), kManifestVersion, workload.path.string());
  pb::DatasetManifest manifest;
  if (!manifest.ParseFromString(bytes) || manifest.format_version() != kManifestVersion ||
      manifest.seed() != workload.seed ||
      std::cmp_not_equal(manifest.tokens_size(), workload.get_client_count()) ||
      std::cmp_not_equal(manifest.volumes_size(), workload.get_volume_count())) {
    return mismatch;
  }
  Dataset dataset;
  dataset.tokens.assign(manifest.tokens().begin(), manifest.tokens().end());
  for (const auto& [server, id] : manifest.service_volumes()) {
    dataset.service_volumes[server] = VolumeId{id};
  }
  dataset.volumes.resize(workload.get_volume_count());
  for (uint32_t index = 0; index < dataset.volumes.size(); ++index) {
    if (group && &workload.get_volume_group(index) != group) continue;
    pb::DatasetManifest::Volume entry;
    if (!entry.ParseFromString(manifest.volumes(index))) return mismatch;
    InitialVolume& volume = dataset.volumes[index];
    volume.id = VolumeId{entry.id()};
    for (const uint64_t inode : entry.directories()) volume.directories.push_back(InodeId{inode});
    for (int file = 0; file < entry.file_inodes_size(); ++file) {
      volume.files.push_back({.size = entry.file_sizes().at(file),
                              .inode = InodeId{entry.file_inodes(file)},
                              .directory_index = entry.file_directory_indexes().at(file)});
    }
  }
  return dataset;
}

}  // namespace cellfs::load
