#include "maintenance/afs/import.h"

#include <fmt/chrono.h>

#include "base/snapshot_labels.h"
#include "maintenance/afs/id_guard.h"
#include "maintenance/restore.h"
#include "proto/file.pb.h"

namespace cellfs::maintenance::afs {
namespace {

constexpr size_t kListingConcurrency = 16;
constexpr char kBaseLabel[] =
    "import";  // Keeps the base of an incremental dump while it is applied.

// What a volume holds now. Everything is 0 if it does not exist.
struct CurrentVolume {
  pb::VolumeEntry entry;
  pb::LocalVolume local;
  uint32_t afs_volume_id = 0;
  uint32_t dump_time_s = 0;
  LocalSettings local_settings;
};

template <typename Method>
Method::Request make_read_request(const CurrentVolume& volume) {
  typename Method::Request request;
  request.mutable_header()->mutable_view()->set_volume_id(volume.local.id());
  request.mutable_header()->mutable_view()->set_incarnation(volume.local.incarnation());
  return request;
}

Task<Result<CurrentVolume>> read_current_volume(Tool& tool, std::string name) {
  const auto lookup = co_await tool.get_location().lookup_volume(
      name, client::Consistency::kLinearizable, tool.get_deadline());
  if (!lookup && lookup.error().code == ErrorCode::kNoSuchVolume) co_return CurrentVolume();
  CO_TRY(lookup);
  CurrentVolume volume{.entry = lookup->volume()};
  CO_TRY_ASSIGN(auto locals,
                co_await list_read_write_volumes(tool, volume.entry.server(), {volume.entry.id()}));
  volume.local = locals[volume.entry.id()];

  auto request = make_read_request<pb::GetExtendedAttributes>(volume);
  request.set_inode(std::to_underlying(kRootInode));
  CO_TRY_ASSIGN(const auto reply,
                co_await tool.call<pb::GetExtendedAttributes>(volume.entry.server(), request));
  std::map<std::string, std::string> values;
  for (const pb::ExtendedAttribute& attribute : reply.attributes()) {
    values[attribute.name()] = attribute.value();
    const uint32_t value = std::strtoul(attribute.value().c_str(), nullptr, 10);
    if (attribute.name() == kVolumeIdAttribute) volume.afs_volume_id = value;
    if (attribute.name() == kDumpTimeAttribute) volume.dump_time_s = value;
  }
  if (volume.afs_volume_id == 0) co_return volume;
  // Release 0.1.0 did not record what it imported, so all of its settings count as local.
  const pb::VolumeSettings& settings = volume.entry.settings();
  if (values[kOwnerAttribute] != std::to_string(settings.owner()))
    volume.local_settings.owner = settings.owner();
  if (values[kQuotaAttribute] != std::to_string(settings.quota_bytes()))
    volume.local_settings.quota_bytes = settings.quota_bytes();
  co_return volume;
}

// OpenAFS has whole seconds, whereas a file server stamps each change in nanoseconds, and no call
// sets a change time. Unlike labels and versions, that evidence outlasts moves and restores.
bool has_local_changes(const BaseVolume& contents) {
  return std::ranges::any_of(contents.inodes, [](const auto& item) {
    return Duration(item.second.change_time_ns()) % 1s != 0s;
  });
}

bool has_user_snapshots(const pb::LocalVolume& volume) {
  for (const pb::Snapshot& snapshot : volume.snapshots()) {
    for (const std::string& label : snapshot.labels()) {
      if (label.starts_with(kUserLabelPrefix) || label.starts_with(kOwnerLabelPrefix)) return true;
    }
  }
  return false;
}

std::string format_dump_time(uint32_t time_s) {
  return time_s == 0 ? "0" : fmt::format("{:%m/%d/%Y %H:%M}", fmt::localtime(time_s));
}

Result<> check_applicable(const CurrentVolume& volume, const VolumeHeader& header,
                          const std::string& name, bool is_changed) {
  if (volume.afs_volume_id != header.read_write_id &&
      (volume.afs_volume_id != 0 || volume.local.file_count() > 1)) {
    return make_error(ErrorCode::kExists,
                      "volume {} exists, and was not imported from OpenAFS volume {}", name,
                      header.read_write_id);
  }
  if (is_changed) {
    return make_error(ErrorCode::kConflict, "volume {} has changed since its last import", name);
  }
  if (header.from_time_s > volume.dump_time_s) {
    return make_error(
        ErrorCode::kConflict, "the dump starts at {}, but volume {} needs one made with -time '{}'",
        format_dump_time(header.from_time_s), name, format_dump_time(volume.dump_time_s));
  }
  return {};
}

// Reads the names and attributes of a volume, and none of its data.
class BaseReader {
 public:
  BaseReader(Tool& tool, const CurrentVolume& volume) : tool_(tool), volume_(volume) {}

  Task<Result<BaseVolume>> read_volume() {
    auto root_request = make_read_request<pb::GetAttributes>(volume_);
    root_request.set_inode(std::to_underlying(kRootInode));
    CO_TRY_ASSIGN(const auto root,
                  co_await tool_.call<pb::GetAttributes>(volume_.entry.server(), root_request));
    base_.inodes[root_request.inode()] = root.status().attributes();
    while (!next_level_.empty() && status_) {
      const std::vector<uint64_t> level = std::exchange(next_level_, {});
      co_await run_concurrently(level.size(), kListingConcurrency,
                                [&](size_t index) { return read_directory(level[index]); });
    }
    CO_TRY(status_);
    co_return std::move(base_);
  }

 private:
  Task<> read_directory(uint64_t inode) {
    auto request = make_read_request<pb::ListDirectory>(volume_);
    request.set_directory(inode);
    request.set_max_entries(UINT32_MAX);
    request.set_includes_status(true);
    while (status_) {
      const auto reply = co_await tool_.call<pb::ListDirectory>(volume_.entry.server(), request);
      if (!reply) {
        status_ = std::unexpected(reply.error());
        break;
      }
      for (const pb::DirectoryEntry& entry : reply->entries()) {
        base_.directories[inode][entry.name()] = entry.inode();
        base_.inodes[entry.inode()] = entry.status().attributes();
        if (entry.type() == pb::FILE_TYPE_DIRECTORY) next_level_.push_back(entry.inode());
        request.set_after_name(entry.name());
      }
      if (reply->is_complete()) break;
    }
  }

  Tool& tool_;
  const CurrentVolume& volume_;
  BaseVolume base_;
  std::vector<uint64_t> next_level_ = {std::to_underlying(kRootInode)};
  Result<> status_;
};

// A change of the settings or a move leaves no snapshot of the current version.
Task<Result<pb::Snapshot>> create_base_snapshot(Tool& tool, const pb::VolumeEntry& entry) {
  pb::CloneVolumes::Request request;
  request.add_volume_ids(entry.id());
  request.add_labels(kBaseLabel);
  CO_TRY_ASSIGN(const auto reply, co_await tool.call<pb::CloneVolumes>(entry.server(), request));
  const pb::CloneResult& result = reply.results().at(0);
  if (result.error().code() != 0) co_return std::unexpected(from_proto(result.error()));
  co_return result.snapshot();
}

// After a failure, the next import moves the label.
Task<> remove_base_label(Tool& tool, const pb::VolumeEntry& entry) {
  pb::SetSnapshotLabels::Request request;
  pb::SnapshotLabel& label = *request.add_labels();
  label.set_volume_id(entry.id());
  label.set_label(kBaseLabel);
  (void)co_await tool.call<pb::SetSnapshotLabels>(entry.server(), request, 5s);
}

Task<Result<>> apply_section(Tool& tool, const ImportTarget& target, DumpReader& reader,
                             const VolumeHeader& header, const CurrentVolume& volume,
                             BaseVolume base, ImportReport& report) {
  IdGuard ids(tool);
  Converter converter(reader, std::bind_front(&IdGuard::claim_id, &ids), header, std::move(base),
                      target.afs_cell_name, volume.local_settings);
  const bool is_new = volume.entry.id() == 0;
  RestoreTarget restore_target{target.name, is_new ? target.server : "",
                               /*discards_current=*/!has_user_snapshots(volume.local),
                               /*must_be_new=*/is_new};
  if (!is_new) {
    restore_target.expected_entry = volume.entry;
    restore_target.expected_version = volume.local.volume_version();
  }
  restore_target.keeps_released_mount_points = false;  // The dump is newer than any release.
  CO_TRY(co_await restore_volume(tool, restore_target, converter));
  ++report.applied_count;
  report.access_changes = converter.get_access_changes();
  pb::UpdateVolume::Request request;
  request.set_volume_id(volume.entry.id());
  pb::VolumeSettings& settings = *request.mutable_settings() = volume.entry.settings();
  settings.set_owner(converter.get_settings().owner());
  settings.set_quota_bytes(converter.get_settings().quota_bytes());
  if (is_new || settings.SerializeAsString() == volume.entry.settings().SerializeAsString())
    co_return {};
  CO_TRY(co_await tool.get_location().write<pb::UpdateVolume>(request, tool.get_deadline()));
  co_return {};
}

Task<Result<>> import_section(Tool& tool, const ImportTarget& target, DumpReader& reader,
                              const VolumeHeader& header, ImportReport& report) {
  CO_TRY_ASSIGN(const CurrentVolume volume, co_await read_current_volume(tool, target.name));
  const bool is_full = header.from_time_s == 0;
  BaseVolume base;
  if (volume.afs_volume_id == header.read_write_id && volume.afs_volume_id != 0) {
    const bool is_newer = header.to_time_s > volume.dump_time_s;
    // Times have whole seconds, so an incremental dump with an equal end may still hold changes.
    const bool may_hold_changes = is_newer || (header.to_time_s == volume.dump_time_s && !is_full);
    if (may_hold_changes) {
      CO_TRY_ASSIGN(base, co_await BaseReader(tool, volume).read_volume());
    }
    if (!may_hold_changes || (!is_newer && has_local_changes(base))) {
      ++report.skipped_count;
      co_return {};
    }
  }
  CO_TRY(check_applicable(volume, header, target.name, has_local_changes(base)));
  if (is_full) co_return co_await apply_section(tool, target, reader, header, volume, {}, report);

  CO_TRY_ASSIGN(base.snapshot, co_await create_base_snapshot(tool, volume.entry));
  const Result<> applied =
      co_await apply_section(tool, target, reader, header, volume, std::move(base), report);
  co_await remove_base_label(tool, volume.entry);
  co_return applied;
}

}  // namespace

Task<Result<>> import_dump(Tool& tool, ImportTarget target, const File& dump,
                           ImportReport& report) {
  DumpReader reader(stream::make_file_reader(dump));
  while (true) {
    CO_TRY_ASSIGN(const auto header,
                  co_await tool.run_on_worker([&] { return reader.read_volume_header(); }));
    if (!header) co_return {};
    CO_TRY(co_await import_section(tool, target, reader, *header, report));
  }
}

Task<Result<std::string>> get_next_dump_time(Tool& tool, std::string name) {
  CO_TRY_ASSIGN(const CurrentVolume volume, co_await read_current_volume(tool, std::move(name)));
  co_return format_dump_time(volume.dump_time_s);
}

Task<Result<std::set<int32_t>>> list_imported_ids(Tool& tool, std::string name) {
  CO_TRY_ASSIGN(const CurrentVolume volume, co_await read_current_volume(tool, name));
  if (volume.afs_volume_id == 0) co_return std::set<int32_t>();
  CO_TRY_ASSIGN(const BaseVolume contents, co_await BaseReader(tool, volume).read_volume());
  std::set<int32_t> ids = {volume.entry.settings().owner()};
  for (const auto& [inode, attributes] : contents.inodes) {
    ids.insert(attributes.owner());
    if (attributes.type() != pb::FILE_TYPE_DIRECTORY) continue;
    auto request = make_read_request<pb::GetAcl>(volume);
    request.set_directory(inode);
    CO_TRY_ASSIGN(const auto reply, co_await tool.call<pb::GetAcl>(volume.entry.server(), request));
    for (const pb::AclEntry& entry : reply.acl().entries()) ids.insert(entry.principal());
  }
  ids.erase(0);
  co_return ids;
}

}  // namespace cellfs::maintenance::afs
