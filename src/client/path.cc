#include "client/path.h"

#include <deque>

#include "base/reserved_names.h"
#include "client/mount_point_trust.h"

namespace cellfs::client {
namespace {

constexpr int kMaxSymlinkCount = 40;

std::deque<std::string> split_path(const Path& path) {
  std::deque<std::string> names;
  for (const Path& name : path.relative_path()) {
    if (!name.empty() && name != ".") names.push_back(name);
  }
  return names;
}

// `symlink_count` includes this symlink.
Result<> check_symlink(const std::string& name, const std::string& target, int symlink_count) {
  if (target.starts_with('/')) {
    return make_error(ErrorCode::kInvalidArgument,
                      "symlink '{}' has the absolute target {}, which needs a mount", name, target);
  }
  if (symlink_count <= kMaxSymlinkCount) return {};
  return make_error(ErrorCode::kSymlinkLoop, "over {} levels of symlinks", kMaxSymlinkCount);
}

Task<Result<Status>> enter_entry(Client& client, const EntryAddress& entry,
                                 MissingDirectories missing, uint64_t* created_count,
                                 const CallOptions& options) {
  Result<Status> status = co_await get_entry_status(client, entry, options);
  if (!status && status.error().code == ErrorCode::kNotFound &&
      missing == MissingDirectories::kCreate) {
    CO_TRY(co_await check_unreserved(client, entry, options));
    pb::CreateFile::Request request = make_create_request(entry, pb::FILE_TYPE_DIRECTORY, 0755);
    request.set_mode(pb::CREATE_MODE_OPEN);
    CO_TRY_ASSIGN(const auto reply,
                  co_await client.mutate<pb::CreateFile>(entry.directory.view, request, options));
    if (created_count != nullptr && !reply.is_existing()) ++*created_count;
    status = co_await get_entry_status(client, entry, options);
  }
  if (!status || status->attributes.type() != pb::FILE_TYPE_MOUNT_POINT) co_return status;
  if (const auto owner = get_unverified_owner(*status)) {
    CO_TRY(co_await check_mount_point_owner(client, *owner, options));
  }
  CO_TRY_ASSIGN(const View view, co_await client.resolve_mount_point(
                                     status->view, status->attributes.target(), options));
  co_return co_await client.get_status(view, kRootInode, options);
}

Task<Result<Status>> get_parent_status(Client& client, const Status& directory,
                                       const CallOptions& options) {
  if (directory.get_inode() == kRootInode) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "'..' in the path or in a symlink leaves the volume");
  }
  co_return co_await client.get_status(directory.view, InodeId{directory.attributes.parent()},
                                       options);
}

}  // namespace

Task<Result<Status>> resolve_path(Client& client, InodeAddress root, Path path, CallOptions options,
                                  MissingDirectories missing, uint64_t* created_count) {
  std::vector<Status> ancestors(1);
  CO_TRY_ASSIGN(ancestors.front(), co_await client.get_status(root.view, root.inode, options));
  int symlink_count = 0;
  for (std::deque<std::string> names = split_path(path); !names.empty();) {
    const EntryAddress entry{get_address(ancestors.back()), std::move(names.front())};
    names.pop_front();
    if (ancestors.back().attributes.type() != pb::FILE_TYPE_DIRECTORY) {
      co_return make_error(ErrorCode::kNotDirectory, "the parent of '{}' is not a directory",
                           entry.name);
    }
    if (entry.name == "..") {
      if (ancestors.size() > 1) {
        ancestors.pop_back();
      } else {
        CO_TRY_ASSIGN(ancestors.front(),
                      co_await get_parent_status(client, ancestors.front(), options));
      }
      continue;
    }
    CO_TRY_ASSIGN(Status status,
                  co_await enter_entry(client, entry, missing, created_count, options));
    const std::string& target = status.attributes.target();
    if (status.attributes.type() != pb::FILE_TYPE_SYMLINK) {
      ancestors.push_back(std::move(status));
    } else {
      CO_TRY(check_symlink(entry.name, target, ++symlink_count));
      const std::deque<std::string> target_names = split_path(target);
      names.insert(names.begin(), target_names.begin(), target_names.end());
    }
  }
  co_return std::move(ancestors.back());
}

Task<Result<EntryAddress>> resolve_parent(Client& client, InodeAddress root, Path path,
                                          CallOptions options, MissingDirectories missing,
                                          uint64_t* created_count) {
  if (!path.has_filename()) path = path.parent_path();
  const bool has_name = path.has_filename() && path.filename() != "." && path.filename() != "..";
  const Path parent_path = has_name ? path.parent_path() : path;
  CO_TRY_ASSIGN(const Status parent,
                co_await resolve_path(client, root, parent_path, options, missing, created_count));
  co_return EntryAddress{get_address(parent), has_name ? path.filename() : ""};
}

Task<Result<EntryAddress>> follow_symlinks(Client& client, EntryAddress entry,
                                           CallOptions options) {
  for (int symlink_count = 1;; ++symlink_count) {
    const Result<Status> status = co_await get_entry_status(client, entry, options);
    if (!status && status.error().code == ErrorCode::kNotFound) co_return entry;
    CO_TRY(status);
    if (status->attributes.type() != pb::FILE_TYPE_SYMLINK) co_return entry;
    const std::string& target = status->attributes.target();
    CO_TRY(check_symlink(entry.name, target, symlink_count));
    CO_TRY_ASSIGN(entry, co_await resolve_parent(client, entry.directory, target, options));
  }
}

Task<Result<>> check_unreserved(Client& client, EntryAddress entry, CallOptions options) {
  if (!is_reserved_name(entry.name, entry.directory.inode == kRootInode) ||
      co_await get_entry_status(client, entry, options)) {
    co_return {};
  }
  co_return make_error(ErrorCode::kInvalidArgument,
                       "creating '{}' would hide what mounts provide under that name", entry.name);
}

Task<Result<Status>> get_entry_status(Client& client, EntryAddress entry, CallOptions options) {
  const auto [view, directory] = entry.directory;
  if (entry.name.empty()) co_return co_await client.get_status(view, directory, options);
  Result<LookupResult> result = co_await client.lookup_name(view, directory, entry.name, options);
  if (!result)
    co_return add_context(result.error(), fmt::format("cannot look up '{}'", entry.name));
  if (std::optional<Status>& child = result->child) co_return *std::move(child);
  co_return make_error(ErrorCode::kNotFound, "no such file or directory: '{}'", entry.name);
}

pb::CreateFile::Request make_create_request(const EntryAddress& entry, pb::FileType type,
                                            uint32_t mode) {
  pb::CreateFile::Request request;
  request.set_directory(std::to_underlying(entry.directory.inode));
  request.set_name(entry.name);
  request.set_type(type);
  request.mutable_attributes()->set_mode(mode);
  return request;
}

Task<Result<>> remove_entry(Client& client, EntryAddress entry, pb::FileType type,
                            CallOptions options, RemovalCondition condition) {
  pb::RemoveFile::Request request;
  request.set_expected_inode(std::to_underlying(condition.inode));
  request.set_expected_ancestor(std::to_underlying(condition.ancestor));
  request.set_directory(std::to_underlying(entry.directory.inode));
  request.set_name(entry.name);
  request.set_is_directory(type == pb::FILE_TYPE_DIRECTORY);
  CO_TRY(co_await client.mutate<pb::RemoveFile>(entry.directory.view, std::move(request), options));
  co_return {};
}

Task<Result<>> rename_entry(Client& client, EntryAddress source, EntryAddress target,
                            CallOptions options) {
  if (source.directory.view != target.directory.view) {
    co_return make_error(ErrorCode::kCrossVolume, "'{}' and '{}' are in different volumes",
                         source.name, target.name);
  }
  pb::RenameFile::Request request;
  request.set_source_directory(std::to_underlying(source.directory.inode));
  request.set_source_name(source.name);
  request.set_target_directory(std::to_underlying(target.directory.inode));
  request.set_target_name(target.name);
  CO_TRY(
      co_await client.mutate<pb::RenameFile>(source.directory.view, std::move(request), options));
  co_return {};
}

}  // namespace cellfs::client
