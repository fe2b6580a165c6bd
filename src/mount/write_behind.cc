#include "mount/write_behind.h"

#include <climits>
#include <ranges>

#include "base/log.h"
#include "client/write_behind/change.h"
#include "client/write_behind/write_behind.h"
#include "mount/state.h"

namespace cellfs::mount {
namespace {

// Paths from the volume's root, as they were after the changes that it has seen.
class PathTable {
 public:
  // The node table already shows some of the lost changes, so the log's names replace its own.
  PathTable(const NodeTable& nodes, VolumeId volume) {
    const std::vector<NodePointer> volume_nodes =
        nodes.list_nodes(volume, pb::VIEW_KIND_READ_WRITE);
    std::unordered_map<uint64_t, InodeId> inodes_by_number;
    for (const NodePointer& node : volume_nodes) inodes_by_number[node->inode_number] = node->inode;
    for (const NodePointer& node : volume_nodes) {
      const bool is_linked = node->link && node->link->parent;
      names_[node->inode] = {
          is_linked ? node->link->parent->inode : inodes_by_number[node->parent_inode_number],
          is_linked ? node->link->name : node->name};
    }
  }

  void apply_change(const client::Change& change) {
    for (const auto& [directory, entry] : change.entries) {
      if (entry.inode != InodeId{}) names_[entry.inode] = {directory, entry.name};
    }
  }

  std::string get_path(uint64_t inode, std::string_view last_name = {}) const {
    std::string path(last_name);
    const auto prepend = [&](const std::string& name) {
      path = path.empty() ? name : name + "/" + path;
    };
    for (InodeId id{inode}; id != kRootInode;) {
      const auto entry = names_.find(id);
      if (entry == names_.end() || path.size() > PATH_MAX) {
        prepend(fmt::format("(inode {})", std::to_underlying(id)));
        break;
      }
      prepend(entry->second.second);
      id = entry->second.first;
    }
    return path.empty() ? "." : path;
  }

 private:
  std::unordered_map<InodeId, std::pair<InodeId, std::string>> names_;
};

std::string describe_attributes(const pb::AttributeChanges& changes) {
  std::string text;
  if (changes.has_size()) text += fmt::format(" size={}", changes.size());
  if (changes.has_mode()) text += fmt::format(" mode={:o}", changes.mode());
  if (changes.has_owner()) text += fmt::format(" owner={}", changes.owner());
  if (changes.has_group()) text += fmt::format(" group={}", changes.group());
  if (changes.has_access_time_ns()) text += fmt::format(" atime_ns={}", changes.access_time_ns());
  if (changes.has_modification_time_ns())
    text += fmt::format(" mtime_ns={}", changes.modification_time_ns());
  return text;
}

std::string describe_creation(const PathTable& paths, const pb::CreateFile::Request& request) {
  const std::string path = paths.get_path(request.directory(), request.name());
  if (request.type() == pb::FILE_TYPE_SYMLINK)
    return fmt::format("symlink {:?} {:?}", request.target(), path);
  const std::string_view verb = request.type() == pb::FILE_TYPE_REGULAR     ? "create"
                                : request.type() == pb::FILE_TYPE_DIRECTORY ? "mkdir"
                                                                            : "mknod";
  return fmt::format("{} {:?}{}", verb, path, describe_attributes(request.attributes()));
}

std::string describe_change(const PathTable& paths, const pb::LoggedChange& change) {
  if (change.has_create()) return describe_creation(paths, change.create());
  if (change.has_write()) {
    return fmt::format("write {:?} offset={} length={}", paths.get_path(change.write().inode()),
                       change.write().offset(), change.write().data().size());
  }
  if (const auto& request = change.set_attributes(); change.has_set_attributes()) {
    return fmt::format("setattr {:?}{}", paths.get_path(request.inode()),
                       describe_attributes(request.changes()));
  }
  if (const auto& request = change.remove(); change.has_remove()) {
    return fmt::format("{} {:?}", request.is_directory() ? "rmdir" : "unlink",
                       paths.get_path(request.directory(), request.name()));
  }
  if (const auto& request = change.rename(); change.has_rename()) {
    return fmt::format("rename {:?} {:?}",
                       paths.get_path(request.source_directory(), request.source_name()),
                       paths.get_path(request.target_directory(), request.target_name()));
  }
  return fmt::format("link {:?} {:?}", paths.get_path(change.link().inode()),
                     paths.get_path(change.link().directory(), change.link().name()));
}

Task<> save_changes(MountState& mount, std::string summary, std::string lines,
                    WriteRequests writes) {
  const Path directory = mount.failed_writes.make_directory_path("write-behind");
  const Result<> saved =
      co_await mount.failed_writes.save_writes(directory, summary + lines, std::move(writes));
  if (saved) {
    log_warning("{}; they are in {:?}", summary, directory.string());
  } else {
    log_error("{}; they are lost: {:?}", summary, saved.error().message);
  }
}

uint64_t count_losses(const MountState& mount) {
  const client::WriteBehind* write_behind = mount.client->get_write_behind();
  return write_behind == nullptr ? 0 : write_behind->count_losses() + mount.write_failure_count;
}

std::vector<std::shared_ptr<OpenState>> list_open_files(const MountState& mount,
                                                        const auto& is_selected) {
  std::vector<std::shared_ptr<OpenState>> files;
  for (OpenState* file : mount.open_states) {
    if (is_selected(*file)) files.push_back(file->shared_from_this());
  }
  return files;
}

Result<> take_losses(const MountState& mount, uint64_t& known_loss_count) {
  const uint64_t loss_count = count_losses(mount);
  if (std::exchange(known_loss_count, loss_count) == loss_count) return {};
  return make_error(ErrorCode::kIo, "earlier changes were not stored; see failed-writes");
}

}  // namespace

KnownLosses sample_backlog_losses(const MountState& mount) {
  return {.sync_count = mount.reported_loss_count, .unlock_count = count_losses(mount)};
}

Task<Result<>> flush_backlog(MountState& mount, const Node& node, client::CallOptions options) {
  client::WriteBehind* write_behind = mount.client->get_write_behind();
  if (write_behind == nullptr) co_return {};
  const auto is_written = [](const OpenState& file) {
    return file.write_back.has_unacknowledged_writes();
  };
  for (const auto& file : list_open_files(mount, is_written))
    CO_TRY(co_await file->write_back.flush_writes(UINT64_MAX, options));
  CO_TRY(co_await write_behind->flush_changes(options));
  co_return check_backlog_losses(mount, node);
}

Task<Result<>> await_earlier_writes(MountState& mount, VolumeId volume,
                                    const OpenState* written_file, client::CallOptions options) {
  if (!mount.options.writes_behind) co_return {};
  const size_t own_byte_count =
      written_file == nullptr ? 0 : written_file->write_back.writes.get_byte_count();
  if (mount.write_budget.volumes[volume].byte_count == own_byte_count) co_return {};
  const auto has_queue = [&](const OpenState& file) {
    return &file != written_file && file.node->view.volume == volume &&
           !file.write_back.writes.is_empty();
  };
  for (const auto& file : list_open_files(mount, has_queue))
    CO_TRY(co_await file->write_back.drain_writes(options));
  co_return {};
}

Task<Result<>> sync_backlog(MountState& mount, const Node& node, KnownLosses& known_losses,
                            client::CallOptions options) {
  if (!mount.options.writes_behind) co_return {};
  const Result<> result = co_await flush_backlog(mount, node, options);
  const Result<> losses = take_losses(mount, known_losses.sync_count);
  if (!losses) mount.reported_loss_count = known_losses.sync_count;
  co_return losses ? result : losses;
}

Result<> check_unlock_losses(const MountState& mount, KnownLosses& known_losses) {
  return take_losses(mount, known_losses.unlock_count);
}

Result<> check_backlog_losses(MountState& mount, const Node& file) {
  client::WriteBehind* write_behind = mount.client->get_write_behind();
  return write_behind == nullptr ? Result<>()
                                 : write_behind->check_open_file(file.view, file.inode);
}

size_t get_backlog_size(const MountState& mount) {
  const client::WriteBehind* write_behind = mount.client->get_write_behind();
  return write_behind == nullptr ? 0 : write_behind->get_backlog_size();
}

Task<> save_lost_changes(MountState& mount, client::LostChanges loss) {
  PathTable paths(mount.nodes, loss.view.volume);
  // Until its first rename, an inode had the source name.
  for (const client::Change& change : std::views::reverse(loss.changes)) {
    if (!change.message.has_rename()) continue;
    client::EntryChange source = change.entries.front();
    source.entry.inode = change.entries.back().entry.inode;
    paths.apply_change({.entries = {source}});
  }
  std::string lines;
  WriteRequests writes;
  uint64_t sequence = 0;
  for (client::Change& change : loss.changes) {
    lines += fmt::format("\n{:012} {}", ++sequence, describe_change(paths, change.message));
    paths.apply_change(change);
    if (change.message.has_write()) writes[sequence] = std::move(*change.message.mutable_write());
  }
  std::string summary = fmt::format(
      "cannot store {} changes in volume {}: {}", sequence,
      mount.client->get_locations().find_location(loss.view.volume)->name, loss.error.message);
  return save_changes(mount, std::move(summary), std::move(lines), std::move(writes));
}

}  // namespace cellfs::mount
