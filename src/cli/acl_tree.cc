#include "cli/acl_tree.h"

#include <set>

#include "auth/acl_operations.h"
#include "proto/access.pb.h"
#include "tree_copy/transfer.h"

namespace cellfs::cli {
namespace {

constexpr Duration kReleaseCheckTimeout = 2s;

bool may_deny_reading(const auth::AclEntry& change) {
  const auth::Rights rights = auth::get_affected_rights(change) & auth::kReadingRights;
  return rights != (change.is_negative ? 0 : auth::kReadingRights);
}

// kConflict if `change` would take a right to read from `directory` in the release.
Task<Result<>> compare_with_release(FileContext& context, const Directory& directory,
                                    const std::function<pb::Acl(const pb::Acl&)>& change) {
  pb::GetAcl::Request request;
  request.set_directory(std::to_underlying(directory.address.inode));
  const auto reply = co_await context.client.read<pb::GetAcl>(
      {directory.address.view.volume, pb::VIEW_KIND_RELEASE}, request,
      {.deadline = Clock::now() + kReleaseCheckTimeout});
  if (!reply && reply.error().code == ErrorCode::kStale) co_return {};
  CO_TRY(reply);
  if (auth::is_acl_subset(reply->acl(), change(reply->acl()), auth::kReadingRights)) co_return {};
  co_return make_error(ErrorCode::kConflict, "{}", directory.path.native());
}

}  // namespace

Task<Result<pb::Acl>> read_acl(FileContext& context, const Directory& directory) {
  pb::GetAcl::Request request;
  request.set_directory(std::to_underlying(directory.address.inode));
  auto reply =
      co_await context.client.read<pb::GetAcl>(directory.address.view, request, context.options);
  if (!reply) co_return add_context(std::move(reply).error(), directory.path.native());
  co_return reply->acl();
}

Task<Result<>> write_acl(FileContext& context, const Directory& directory, pb::Acl changes,
                         bool replaces_all) {
  pb::SetAcl::Request request;
  request.set_directory(std::to_underlying(directory.address.inode));
  *request.mutable_changes() = std::move(changes);
  request.set_replaces_all(replaces_all);
  CO_TRY(name_argument(
      co_await context.client.mutate<pb::SetAcl>(directory.address.view, request, context.options),
      directory.path.native()));
  co_return {};
}

Task<Result<std::vector<Directory>>> AclTree::list_directories(bool includes_hidden) {
  std::vector<Directory> directories = {top_};
  for (size_t first = 0; is_recursive_ && first < directories.size();) {
    const size_t count = directories.size() - first;
    CO_TRY(
        co_await client::run_until_error(count, client::kConcurrentSmallFiles, [&](size_t index) {
          return add_subdirectories(directories[first + index], includes_hidden, directories);
        }));
    first += count;
  }
  co_return directories;
}

// Lists first and starts with the deepest level, because the change may take away the caller's
// right to list or to look up. A directory that is created meanwhile inherits the former ACL.
Task<Result<>> AclTree::change_acls(const pb::Acl& changes, bool replaces_all) {
  for (std::set<InodeId> visited;; is_first_pass_ = false) {
    auto listed = co_await list_directories(/*includes_hidden=*/true);
    if (!listed) co_return client::mark_partly_done(std::move(listed).error(), changed_.size());
    std::vector<Directory>& directories = *listed;
    std::erase_if(directories, [&](const Directory& directory) {
      return !visited.insert(directory.address.inode).second;
    });
    const size_t previous_count = changed_.size();
    for (auto end = directories.end(); end != directories.begin();) {
      const auto first =
          std::ranges::lower_bound(directories.begin(), end, end[-1].depth, {}, &Directory::depth);
      const std::span level(first, std::exchange(end, first));
      Result<> result = co_await client::run_until_error(
          level.size(), client::kConcurrentSmallFiles,
          [&](size_t index) { return change_acl(level[index], changes, replaces_all); });
      if (!result) co_return client::mark_partly_done(std::move(result).error(), changed_.size());
    }
    if (changed_.size() == previous_count) co_return {};
  }
}

Task<> AclTree::warn_of_release(pb::Acl changes, bool replaces_all) const {
  const client::VolumeLocation location =
      *context_.client.get_locations().find_location(top_.address.view.volume);
  if (location.release == 0 ||
      (!replaces_all && std::ranges::none_of(auth::get_acl_entries(changes), may_deny_reading))) {
    co_return;
  }
  const std::function change = [&](const pb::Acl& acl) {
    return auth::merge_acl(replaces_all ? pb::Acl() : acl, changes);
  };
  const Result<> result = co_await client::run_until_error(
      changed_.size(), client::kConcurrentSmallFiles,
      [&](size_t index) { return compare_with_release(context_, changed_[index], change); });
  if (result) co_return;
  const bool is_certain = result.error().code == ErrorCode::kConflict;
  fmt::print(stderr, "{}.readonly {} the former access until `cellfs volume release {}` ({})\n",
             location.name, is_certain ? "still gives" : "may still give", location.name,
             escape_text(result.error().message));
}

Result<> AclTree::report_denials() const {
  if (denials_.empty()) return {};
  for (const auto& [path, error] : denials_) fmt::print(stderr, "{}\n", escape_text(error.message));
  return make_error(ErrorCode::kOutcomeUnknown,
                    "{} directories were left out, with what is below them", denials_.size());
}

Task<Result<>> AclTree::add_subdirectories(Directory parent, bool includes_hidden,
                                           std::vector<Directory>& directories) {
  const auto [view, inode] = parent.address;
  auto listing = co_await context_.client.list_directory(view, inode, context_.options);
  if (listing) {
    for (const client::DirectoryEntry& entry : *listing->entries) {
      if (entry.type != pb::FILE_TYPE_DIRECTORY) continue;
      directories.push_back({{view, entry.inode}, parent.path / entry.name, parent.depth + 1});
    }
    co_return {};
  }
  Error error = std::move(listing).error();
  if (error.code == ErrorCode::kAccessDenied && includes_hidden) {
    const Result<> added = co_await add_hidden_subdirectories(parent, directories);
    if (added) co_return {};
    const ErrorCode code = added.error().code;
    if (code != ErrorCode::kAccessDenied && code != ErrorCode::kUnsupported) error = added.error();
  }
  // The first pass may have taken away the caller's own rights.
  if (error.code == ErrorCode::kAccessDenied && !is_first_pass_) co_return {};
  co_return record_failure(parent, add_context(std::move(error), parent.path.native()).error());
}

Task<Result<>> AclTree::add_hidden_subdirectories(const Directory& parent,
                                                  std::vector<Directory>& directories) {
  const client::View view = parent.address.view;
  pb::ListSubdirectories::Request request;
  request.set_directory(std::to_underlying(parent.address.inode));
  do {
    CO_TRY_ASSIGN(const auto reply, co_await context_.client.read<pb::ListSubdirectories>(
                                        view, request, context_.options));
    for (const uint64_t inode : reply.inodes())
      directories.push_back({{view, InodeId{inode}}, parent.path, parent.depth + 1});
    request.set_cursor(reply.cursor());
  } while (!request.cursor().empty());
  co_return {};
}

Task<Result<>> AclTree::change_acl(const Directory& directory, const pb::Acl& changes,
                                   bool replaces_all) {
  // One that has inherited the change needs no further pass, so a running build cannot prolong
  // this.
  if (!is_first_pass_ || (skips_unchanged_acls_ && directory.depth > 0)) {
    auto acl = co_await read_acl(context_, directory);
    if (!acl) co_return record_failure(directory, std::move(acl).error());
    const pb::Acl changed_acl = auth::merge_acl(replaces_all ? pb::Acl() : *acl, changes);
    if (auth::get_acl_entries(is_first_pass_ ? changed_acl : auth::inherit_acl(changed_acl)) ==
        auth::get_acl_entries(auth::merge_acl(*acl, {}))) {
      co_return {};
    }
  }
  Result<> result = co_await write_acl(context_, directory, changes, replaces_all);
  if (!result) co_return record_failure(directory, std::move(result).error());
  changed_.push_back(directory);
  co_return {};
}

// A stale directory was removed meanwhile. A restore makes the top directory stale too.
Result<> AclTree::record_failure(const Directory& directory, Error error) {
  if (directory.depth == 0) return std::unexpected(std::move(error));
  if (error.code == ErrorCode::kStale) return {};
  if (error.code != ErrorCode::kAccessDenied) return std::unexpected(std::move(error));
  denials_.try_emplace(directory.path, std::move(error));
  return {};
}

}  // namespace cellfs::cli
