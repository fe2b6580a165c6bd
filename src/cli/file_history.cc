#include "cli/file_history.h"

#include <ranges>
#include <set>

#include "auth/acl.h"
#include "base/snapshot_labels.h"
#include "tree_copy/transfer.h"

namespace cellfs::cli {
namespace {

using client::Status;

constexpr size_t kConcurrentSnapshots = 32;
constexpr int kMaxStatusCount = 256;  // In one call.

// A snapshot that has just expired is stale too.
bool is_absent(const Error& error) {
  return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kNotDirectory ||
         error.code == ErrorCode::kStale;
}

// Prefers a name that no later snapshot takes over.
std::optional<std::string> choose_name(const pb::Snapshot& snapshot) {
  std::optional<std::string> chosen;
  for (const std::string& label : snapshot.labels()) {
    const auto name = find_visible_name(label);
    if (name && (!chosen || chosen == kBackupLabel || chosen->starts_with(kHourlyLabelPrefix)) &&
        !(chosen && label == kBackupLabel)) {
      chosen = *name;
    }
  }
  return chosen;
}

// A trailing slash names the link's target.
Task<bool> is_symlink(FileContext& context, const std::string& argument) {
  if (argument.ends_with('/')) co_return false;
  const auto entry = co_await context.resolve_entry(argument);
  if (!entry) co_return false;
  const auto status = co_await get_entry_status(context.client, *entry, context.options);
  co_return status && status->attributes.type() == pb::FILE_TYPE_SYMLINK;
}

// Whether one of `inodes` is `top` or below it. `visited` has the directories that are not.
Task<Result<bool>> is_any_within(FileContext& context, const Status& top,
                                 std::vector<uint64_t> inodes, std::set<uint64_t>& visited) {
  while (!inodes.empty()) {
    pb::GetManyAttributes::Request request;
    for (; !inodes.empty() && request.inodes_size() < kMaxStatusCount; inodes.pop_back()) {
      if (inodes.back() == top.attributes.inode()) co_return true;
      request.add_inodes(inodes.back());
    }
    CO_TRY_ASSIGN(const auto reply, co_await context.client.read<pb::GetManyAttributes>(
                                        top.view, request, context.options));
    for (const pb::FileStatus& status : reply.statuses()) {
      // A removed file keeps its parent until the server has collected it.
      if (status.attributes().type() == pb::FILE_TYPE_REGULAR &&
          status.attributes().link_count() == 0) {
        continue;
      }
      const uint64_t parent = status.attributes().parent();
      if (parent != 0 && visited.insert(parent).second) inodes.push_back(parent);
    }
  }
  co_return false;
}

// Its cost follows the volume's changes, not the tree's size. A deletion changes its directory.
Task<Result<bool>> is_tree_unchanged(FileContext& context, const Status& top,
                                     uint64_t other_snapshot) {
  pb::ListChanges::Request request;
  request.set_base_number(other_snapshot);
  for (std::set<uint64_t> visited;;) {
    const auto reply =
        co_await context.client.read<pb::ListChanges>(top.view, request, context.options);
    if (!reply && reply.error().code == ErrorCode::kStale) co_return false;
    CO_TRY(reply);
    CO_TRY_ASSIGN(const bool is_changed,
                  co_await is_any_within(
                      context, top, {reply->inodes().begin(), reply->inodes().end()}, visited));
    if (is_changed || reply->is_complete()) co_return !is_changed;
    request.set_after_inode(*reply->inodes().rbegin());
  }
}

Task<Result<>> compare_chunk(FileContext& context, const Status& first, const Status& second,
                             uint64_t offset) {
  const auto read_chunk = [&](const Status& file) {
    return context.client.read_file(file.view, file.get_inode(), offset, kMaxIoBytes,
                                    context.options);
  };
  CO_TRY_ASSIGN(const client::ReadResult first_chunk, co_await read_chunk(first));
  CO_TRY_ASSIGN(const client::ReadResult second_chunk, co_await read_chunk(second));
  if (first_chunk.data == second_chunk.data) co_return {};
  co_return make_error(ErrorCode::kConflict, "the files differ at offset {}", offset);
}

}  // namespace

bool is_readable(const Status& status) {
  const pb::FileType type = status.attributes.type();
  if (type == pb::FILE_TYPE_DIRECTORY) return (status.rights & auth::kLookupRight) != 0;
  return (status.rights & (type == pb::FILE_TYPE_REGULAR ? auth::kReadRight : auth::kAllRights)) !=
         0;
}

Task<Result<bool>> have_same_contents(FileContext& context, Status first, Status second) {
  const pb::Attributes& left = first.attributes;
  const pb::Attributes& right = second.attributes;
  if (left.type() != right.type() || left.size() != right.size()) co_return false;
  if (left.type() == pb::FILE_TYPE_DIRECTORY) {
    if (left.inode() != right.inode()) co_return false;
    co_return co_await is_tree_unchanged(context, first, second.view.number);
  }
  if (left.type() != pb::FILE_TYPE_REGULAR) co_return left.target() == right.target();
  // After the restore of a volume, inode numbers and versions can repeat.
  if (left.inode() == right.inode() && left.data_version() == right.data_version() &&
      left.change_time_ns() == right.change_time_ns()) {
    co_return true;
  }
  if ((first.rights & second.rights & auth::kReadRight) == 0) co_return false;
  const Result<> compared = co_await client::run_until_error(
      (left.size() + kMaxIoBytes - 1) / kMaxIoBytes, client::kConcurrentLargeFiles,
      [&](size_t index) { return compare_chunk(context, first, second, index * kMaxIoBytes); });
  if (!compared && compared.error().code != ErrorCode::kConflict && !is_absent(compared.error()))
    co_return std::unexpected(compared.error());
  co_return compared.has_value();
}

Task<Result<FileHistory>> FileHistory::open(FileContext& context, std::string argument) {
  FileHistory history(context, argument);
  CO_TRY(co_await history.resolve_argument());
  const client::View view = history.directory_.view;
  if (view.kind != pb::VIEW_KIND_READ_WRITE) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "{} is in a snapshot or release: name the path that it has in the "
                         "read-write volume",
                         argument);
  }
  CO_TRY_ASSIGN(history.steps_,
                name_argument(co_await list_path_steps(context, history.directory_), argument));
  CO_TRY_ASSIGN(history.info_,
                name_argument(co_await context.client.read<pb::GetVolumeInfo>(
                                  {view.volume, pb::VIEW_KIND_SNAPSHOT}, {}, context.options),
                              argument));
  co_return history;
}

Task<Result<>> FileHistory::resolve_argument() {
  const Result<Status> existing = co_await context_.resolve_path(argument_);
  if (existing && existing->attributes.type() == pb::FILE_TYPE_DIRECTORY) {
    const bool names_symlink = co_await is_symlink(context_, argument_);
    if (!names_symlink) {
      directory_ = get_address(*existing);
      co_return {};
    }
  }
  CO_TRY_ASSIGN(CellPath path, co_await context_.parse_path(argument_));
  if (existing && path.path.empty()) {  // Only the mount could resolve it.
    directory_ = get_address(*existing);
    co_return {};
  }
  if (!path.path.has_filename()) path.path = path.path.parent_path();
  while (true) {
    const std::string name = path.path.filename();
    if (name.empty() || name == "..") {
      co_return std::unexpected(
          existing
              ? make_error(ErrorCode::kNotDirectory, "{} is not a directory", argument_).error()
              : existing.error());
    }
    if (name != ".") names_.insert(names_.begin(), name);
    path.path = path.path.parent_path();
    const auto parent =
        co_await resolve_path(context_.client, path.root, path.path, context_.options);
    if (!parent && parent.error().code == ErrorCode::kNotFound) continue;
    CO_TRY(name_argument(parent, argument_));
    if (parent->attributes.type() != pb::FILE_TYPE_DIRECTORY)
      co_return make_error(ErrorCode::kNotDirectory, "a parent of {} is not a directory",
                           argument_);
    directory_ = get_address(*parent);
    co_return {};
  }
}

Task<Result<std::vector<Status>>> FileHistory::follow_steps(client::View view,
                                                            size_t first_index) const {
  const InodeId start =
      first_index < steps_.size() ? steps_[first_index].directory : directory_.inode;
  CO_TRY_ASSIGN(Status status, co_await context_.client.get_status(view, start, context_.options));
  for (const PathStep& step : std::span(steps_).subspan(first_index)) {
    CO_TRY_ASSIGN(status, co_await get_entry_status(
                              context_.client, {get_address(status), step.name}, context_.options));
  }
  std::vector<Status> statuses;
  for (const std::string& name : names_) {
    CO_TRY_ASSIGN(status, co_await get_entry_status(context_.client, {get_address(status), name},
                                                    context_.options));
    statuses.push_back(status);
  }
  if (statuses.empty()) statuses.push_back(status);
  co_return statuses;
}

// The whole path comes first. A start at an ancestor's inode then finds it under a former name.
Task<Result<FileVersion>> FileHistory::read_version(const pb::Snapshot& snapshot,
                                                    std::string name) const {
  const client::View view{directory_.view.volume, pb::VIEW_KIND_SNAPSHOT, snapshot.id()};
  for (size_t index = 0; index <= steps_.size(); ++index) {
    auto statuses = co_await follow_steps(view, index);
    if (statuses) co_return FileVersion{name, snapshot.creation_time_ns(), *std::move(statuses)};
    if (!is_absent(statuses.error())) co_return add_context(std::move(statuses).error(), argument_);
  }
  co_return make_error(ErrorCode::kNotFound, "snapshot '{}' does not have {}", name, argument_);
}

Task<Result<FileVersion>> FileHistory::find_version(std::string snapshot_name) const {
  for (const pb::Snapshot& snapshot : info_.snapshots()) {
    for (const std::string& label : snapshot.labels()) {
      if (find_visible_name(label) == snapshot_name)
        co_return co_await read_version(snapshot, snapshot_name);
    }
  }
  co_return make_error(ErrorCode::kNotFound,
                       "snapshot '{}' does not exist; `cellfs file versions` lists them",
                       snapshot_name);
}

Task<Result<>> FileHistory::read_visible_version(const pb::Snapshot& snapshot,
                                                 std::optional<FileVersion>& result) const {
  const std::optional<std::string> name = choose_name(snapshot);
  if (!name) co_return {};
  Result<FileVersion> version = co_await read_version(snapshot, *name);
  if (!version && (is_absent(version.error()) || version.error().code == ErrorCode::kAccessDenied))
    co_return {};
  CO_TRY(version);
  if (is_readable(version->get_status())) result = *std::move(version);
  co_return {};
}

Task<Result<std::vector<FileVersion>>> FileHistory::list_versions(size_t max_count) const {
  std::vector<std::optional<FileVersion>> found(info_.snapshots_size());
  CO_TRY(co_await client::run_until_error(found.size(), kConcurrentSnapshots, [&](size_t index) {
    return read_visible_version(info_.snapshots(static_cast<int>(index)), found[index]);
  }));

  std::vector<FileVersion> versions;
  std::optional<Status> newer;
  for (std::optional<FileVersion>& version : std::views::reverse(found)) {
    if (!version || versions.size() == max_count) continue;
    const Status status = version->get_status();
    const bool is_directory = status.attributes.type() == pb::FILE_TYPE_DIRECTORY;
    // The neighbor usually decides without a read. A file can also return to earlier contents.
    bool is_repeated = false;
    if (newer) {
      CO_TRY_ASSIGN(is_repeated, co_await have_same_contents(context_, status, *newer));
    }
    for (size_t index = 0; !is_directory && !is_repeated && index < versions.size(); ++index) {
      if (versions[index].get_status().view == newer->view) continue;
      CO_TRY_ASSIGN(is_repeated,
                    co_await have_same_contents(context_, status, versions[index].get_status()));
    }
    newer = status;
    if (!is_repeated) versions.push_back(*std::move(version));
  }
  co_return versions;
}

}  // namespace cellfs::cli
