#include "cli/snapshot_restorer.h"

#include <sys/stat.h>

#include "auth/acl_operations.h"
#include "auth/shares.h"
#include "base/file_types.h"
#include "cli/file_history.h"
#include "proto/access.pb.h"
#include "tree_copy/transfer.h"

namespace cellfs::cli {
namespace {

using client::InodeAddress;
using client::Status;

constexpr size_t kConcurrentDirectories = 32;
constexpr size_t kConcurrentFiles = 16;  // In each of them.
constexpr size_t kConcurrentChunks = 8;  // Of each large file.
constexpr char kDifferenceReason[] = "exists with other contents";

pb::CreateFile::Request make_request(const client::EntryAddress& entry,
                                     const pb::Attributes& source) {
  // The copy belongs to the caller, so it must not run with the caller's rights.
  const uint32_t kept_bits = source.type() == pb::FILE_TYPE_DIRECTORY ? ALLPERMS : ACCESSPERMS;
  auto request = make_create_request(entry, source.type(), source.mode() & kept_bits);
  request.set_target(source.target());
  request.mutable_attributes()->set_modification_time_ns(source.modification_time_ns());
  return request;
}

bool is_large(const Status& file) { return file.attributes.size() > kMaxIoBytes; }

// Such an error concerns one entry, and the others can be restored.
bool is_omission(const Error& error) {
  return error.code == ErrorCode::kAccessDenied || error.code == ErrorCode::kExists ||
         error.code == ErrorCode::kConflict || error.code == ErrorCode::kNotPermitted;
}

// A restored directory admits only those who had access then and whom its parent admits now, and
// those who administer that parent. Nothing if the inherited ACL does that.
Task<Result<std::optional<pb::Acl>>> find_restricted_acl(FileContext& context, const Status& source,
                                                         InodeAddress parent) {
  CO_TRY_ASSIGN(const pb::Acl former, co_await read_acl(context, {get_address(source), "."}));
  CO_TRY_ASSIGN(const pb::Acl parent_acl, co_await read_acl(context, {parent, ".."}));
  const pb::Acl inherited = auth::inherit_acl(parent_acl);
  auth::AclEntries administrators;
  for (const auth::AclEntry& entry : auth::get_acl_entries(inherited)) {
    if (!entry.is_negative && (entry.rights & auth::kAdministerRight) != 0)
      administrators.push_back(entry);
  }
  pb::Acl acl =
      auth::merge_acl(auth::intersect_acls(inherited, former), auth::make_acl(administrators));
  // The intersection can drop the entry with `i` and no `r` that kept shares out of a drop box.
  if (auth::blocks_share(auth::get_acl_entries(former), auth::kAnyUserGroup)) {
    const auth::AclEntries any_share = {
        {auth::kAnyUserGroup, auth::kReadRight | auth::kShareRight}};
    acl = auth::merge_acl(acl, auth::make_acl(auth::list_missing_barriers(
                                   auth::get_acl_entries(acl), any_share, {})));
  }
  if (auth::is_acl_subset(inherited, acl, auth::kEveryRight)) co_return std::nullopt;
  co_return acl;
}

// Whether it keeps out somebody whom a share above it would admit.
Task<Result<bool>> is_closed_directory(FileContext& context, const Status& directory) {
  if (auth::is_private_directory(directory.attributes)) co_return true;
  CO_TRY_ASSIGN(const pb::Acl acl, co_await read_acl(context, {get_address(directory), "."}));
  const auth::AclEntries entries = auth::get_acl_entries(acl);
  co_return std::ranges::any_of(entries, &auth::AclEntry::is_negative) ||
      auth::blocks_share(entries, auth::kAnyUserGroup);
}

// Returns the file's size if there is no further hole or data.
Task<Result<uint64_t>> seek_file(FileContext& context, const Status& file, uint64_t start,
                                 bool seeks_hole) {
  pb::SeekFile::Request request;
  request.set_inode(file.attributes.inode());
  request.set_offset(start);
  request.set_seeks_hole(seeks_hole);
  CO_TRY_ASSIGN(const auto reply,
                co_await context.client.read<pb::SeekFile>(file.view, request, context.options));
  co_return reply.has_offset() ? reply.offset() : file.attributes.size();
}

Task<Result<>> copy_chunk(FileContext& context, const Status& source, InodeAddress target,
                          uint64_t offset, uint64_t end) {
  CO_TRY_ASSIGN(
      client::ReadResult chunk,
      co_await context.client.read_file(source.view, source.get_inode(), offset,
                                        std::min(kMaxIoBytes, end - offset), context.options));
  pb::WriteFile::Request request;
  request.set_inode(std::to_underlying(target.inode));
  request.set_offset(offset);
  request.set_data(std::move(chunk.data));
  CO_TRY(co_await context.client.mutate<pb::WriteFile>(target.view, std::move(request),
                                                       context.options));
  co_return {};
}

}  // namespace

template <typename Method>
Task<Result<>> SnapshotRestorer::send_mutation(client::View view, Method::Request request) {
  CO_TRY(co_await context_.client.mutate<Method>(view, std::move(request), context_.options));
  co_return {};
}

Task<Result<SnapshotRestorer::Parent>> SnapshotRestorer::restore_parent(Status source,
                                                                        client::EntryAddress target,
                                                                        bool is_merge) {
  std::vector<Item> items = {{std::move(source), std::move(target), {}, is_merge}};
  CO_TRY(co_await keep_private_modes(items));
  co_return co_await create_directory(items.front());
}

Task<Result<>> SnapshotRestorer::restore_tree(Status source, client::EntryAddress target, Path path,
                                              bool is_merge) {
  CO_TRY(
      co_await restore_items({{std::move(source), std::move(target), std::move(path), is_merge}}));
  while (!pending_directories_.empty()) {
    const std::vector<Item> level = std::exchange(pending_directories_, {});
    CO_TRY(co_await client::run_until_error(
        level.size(), kConcurrentDirectories,
        [&](size_t index) { return restore_entries(level[index]); }));
  }
  co_return {};
}

Task<Result<>> SnapshotRestorer::restore_entries(Item directory) {
  const auto restore_page = [&](const ListingPage& page) {
    std::vector<Item> items;
    for (const pb::DirectoryEntry& entry : page) {
      const Status source{
          directory.source.view, entry.status().attributes(), entry.status().rights(), {}};
      items.push_back({source,
                       {directory.target.directory, entry.name()},
                       directory.path / entry.name(),
                       directory.is_merge,
                       directory.is_in_new_directory,
                       directory.needs_private_mode});
    }
    return restore_items(std::move(items));
  };
  CO_TRY(co_await visit_listing(context_, get_address(directory.source), restore_page));
  if (!directory.is_in_new_directory) co_return {};
  co_return co_await set_modification_time(directory.source, directory.target.directory);
}

Task<Result<>> SnapshotRestorer::restore_items(std::vector<Item> items) {
  if (items.empty()) co_return {};
  CO_TRY(co_await keep_private_modes(items));
  const size_t small_count =
      std::ranges::partition(items, std::not_fn(is_large), &Item::source).begin() - items.begin();
  CO_TRY(co_await client::run_until_error(
      small_count, kConcurrentFiles, [&](size_t index) { return restore_item(items[index]); }));
  for (const Item& item : std::span(items).subspan(small_count))
    CO_TRY(co_await restore_item(item));
  co_return {};
}

Task<Result<>> SnapshotRestorer::keep_private_modes(std::vector<Item>& items) {
  const client::View view = items.front().source.view;
  const InodeAddress& target = items.front().target.directory;
  pb::SelectPrivateInodes::Request request;
  if (target.view.volume == view.volume)
    request.set_target_directory(std::to_underlying(target.inode));
  request.set_is_merge(items.front().is_merge);
  for (const Item& item : items) {
    if (item.source.attributes.inode() != 0) request.add_inodes(item.source.attributes.inode());
  }
  const auto reply =
      co_await context_.client.read<pb::SelectPrivateInodes>(view, request, context_.options);
  if (!reply && reply.error().code == ErrorCode::kUnsupported) co_return {};  // Release 0.6.0.
  CO_TRY(reply);
  const std::set<uint64_t> private_inodes(reply->inodes().begin(), reply->inodes().end());
  for (Item& item : items) {
    pb::Attributes& attributes = item.source.attributes;
    if (item.needs_private_mode || private_inodes.contains(attributes.inode()))
      attributes.set_mode(attributes.mode() & S_IRWXU);
  }
  co_return {};
}

Task<Result<>> SnapshotRestorer::restore_item(Item item) {
  const pb::FileType type = item.source.attributes.type();
  Result<> result;
  if (!is_readable(item.source)) {
    result = make_error(ErrorCode::kAccessDenied, "you cannot read it in the snapshot");
  } else if (type != pb::FILE_TYPE_DIRECTORY) {
    result = co_await restore_file(item);
  } else if (const auto created = co_await create_directory(item)) {
    bool is_exposed = false;
    if (!created->is_new && !created->is_private &&
        created->address.view.volume != item.source.view.volume) {
      CO_TRY_ASSIGN(is_exposed, co_await is_closed_directory(context_, item.source));
    }
    pending_directories_.push_back({.source = item.source,
                                    .target = {created->address, ""},
                                    .path = item.path,
                                    .is_merge = !created->is_new,
                                    .is_in_new_directory = created->is_new,
                                    .needs_private_mode = is_exposed});
  } else {
    result = std::unexpected(created.error());
  }
  if (result || !is_omission(result.error())) co_return name_argument(result, item.path.native());
  outcome_.omissions[item.path] = result.error().message;
  co_return {};
}

Task<Result<SnapshotRestorer::Parent>> SnapshotRestorer::create_directory(const Item& item) {
  if (item.target.name.empty()) co_return Parent{item.target.directory};
  const client::View view = item.target.directory.view;
  CO_TRY_ASSIGN(const auto acl,
                co_await find_restricted_acl(context_, item.source, item.target.directory));
  auto request = make_request(item.target, item.source.attributes);
  request.set_mode(pb::CREATE_MODE_OPEN);
  // If the restore is interrupted, the next one fills this directory as it finds it.
  if (acl) request.mutable_attributes()->set_mode(S_IRWXU);
  CO_TRY_ASSIGN(const auto reply,
                co_await context_.client.mutate<pb::CreateFile>(view, request, context_.options));
  const InodeAddress directory{view, InodeId{reply.child().attributes().inode()}};
  if (reply.child().attributes().type() != pb::FILE_TYPE_DIRECTORY)
    co_return make_error(ErrorCode::kExists, "exists, and is no directory of this volume");
  if (reply.is_existing())
    co_return Parent{directory, /*is_new=*/false,
                     auth::is_private_directory(reply.child().attributes())};
  ++outcome_.file_count;
  if (acl && (reply.child().rights() & auth::kAdministerRight) != 0) {
    CO_TRY(co_await write_acl(context_, {directory, item.path}, *acl, /*replaces_all=*/true));
    pb::SetAttributes::Request opening;
    opening.set_inode(std::to_underlying(directory.inode));
    opening.mutable_changes()->set_mode(item.source.attributes.mode());
    CO_TRY(co_await send_mutation<pb::SetAttributes>(view, opening));
  }
  CO_TRY(co_await copy_extended_attributes(item.source, directory));
  co_return Parent{directory, /*is_new=*/true};
}

Task<Result<>> SnapshotRestorer::restore_file(Item item) {
  std::optional<Status> replaced;
  if (!item.is_in_new_directory) {
    const auto existing = co_await get_entry_status(context_.client, item.target, context_.options);
    if (!existing && existing.error().code != ErrorCode::kNotFound) CO_TRY(existing);
    if (existing) replaced = *existing;
  }
  if (replaced) {
    CO_TRY_ASSIGN(const bool is_same,
                  co_await have_same_contents(context_, item.source, *replaced));
    if (is_same) co_return {};
    if (is_shown_as_directory(replaced->attributes.type()))
      co_return make_error(ErrorCode::kExists, "exists as a directory");
    if (!overwrites_) co_return make_error(ErrorCode::kExists, kDifferenceReason);
    if (auth::is_private_file(replaced->attributes))
      item.source.attributes.set_mode(item.source.attributes.mode() & S_IRWXU);
  }
  const Result<> written = co_await write_file(item, replaced);
  if (!written &&
      (written.error().code == ErrorCode::kExists || written.error().code == ErrorCode::kConflict))
    co_return make_error(ErrorCode::kConflict, "was written during the restore");
  CO_TRY(written);
  ++outcome_.file_count;
  outcome_.byte_count += item.source.attributes.size();
  co_return {};
}

// A large file has no name until it is whole, so a killed restore leaves nothing of it.
Task<Result<>> SnapshotRestorer::write_file(const Item& item,
                                            const std::optional<Status>& replaced) {
  const client::View view = item.target.directory.view;
  const Status& source = item.source;
  const client::EntryAddress temporary{item.target.directory, client::make_temporary_name()};
  const client::EntryAddress& first_name = replaced ? temporary : item.target;
  auto request = make_request(is_large(source) ? temporary : first_name, source.attributes);
  if (is_large(source)) {
    request.set_mode(pb::CREATE_MODE_UNNAMED);
    request.mutable_attributes()->set_size(source.attributes.size());
  } else if (source.attributes.type() == pb::FILE_TYPE_REGULAR) {
    CO_TRY_ASSIGN(client::ReadResult contents,
                  co_await context_.client.read_file(source.view, source.get_inode(), 0,
                                                     kMaxIoBytes, context_.options));
    request.set_data(std::move(contents.data));
  }
  CO_TRY_ASSIGN(const auto reply, co_await context_.client.mutate<pb::CreateFile>(
                                      view, std::move(request), context_.options));
  const InodeAddress file{view, InodeId{reply.child().attributes().inode()}};
  client::OpenFile hold;
  Result<> result;
  if (is_large(source)) {
    hold = context_.client.open_created_file(view, reply);
    result = co_await copy_data(source, file);
  }
  if (result && source.attributes.type() == pb::FILE_TYPE_REGULAR)
    result = co_await copy_extended_attributes(source, file);
  if (result && hold) {
    pb::LinkFile::Request link;
    link.set_inode(std::to_underlying(file.inode));
    link.set_directory(std::to_underlying(first_name.directory.inode));
    link.set_name(first_name.name);
    result = co_await send_mutation<pb::LinkFile>(view, link);
  }
  hold.reset();
  if (result && replaced) result = co_await replace_entry(temporary, item, *replaced);
  if (!result && replaced) {
    std::ignore = co_await remove_entry(context_.client, temporary, source.attributes.type(),
                                        {Clock::now() + 5s});
  }
  if (!result && is_large(source)) co_await client::release_unnamed_file(context_.client, file);
  co_return result;
}

Task<Result<>> SnapshotRestorer::replace_entry(client::EntryAddress temporary, const Item& item,
                                               const Status& replaced) {
  pb::RenameFile::Request request;
  request.set_source_directory(std::to_underlying(temporary.directory.inode));
  request.set_source_name(temporary.name);
  request.set_target_directory(request.source_directory());
  request.set_target_name(item.target.name);
  request.set_expected_target_inode(replaced.attributes.inode());
  request.set_expected_target_data_version(replaced.attributes.data_version());
  return send_mutation<pb::RenameFile>(temporary.directory.view, std::move(request));
}

// Skips holes.
Task<Result<>> SnapshotRestorer::copy_data(const Status& source, InodeAddress target) {
  for (uint64_t end = 0; end < source.attributes.size();) {
    CO_TRY_ASSIGN(const uint64_t start,
                  co_await seek_file(context_, source, end, /*seeks_hole=*/false));
    if (start >= source.attributes.size()) break;
    CO_TRY_ASSIGN(end, co_await seek_file(context_, source, start, /*seeks_hole=*/true));
    CO_TRY(co_await client::run_until_error(
        (end - start + kMaxIoBytes - 1) / kMaxIoBytes, kConcurrentChunks, [&](size_t index) {
          return copy_chunk(context_, source, target, start + index * kMaxIoBytes, end);
        }));
  }
  co_return co_await set_modification_time(source, target);
}

Task<Result<>> SnapshotRestorer::copy_extended_attributes(const Status& source,
                                                          InodeAddress target) {
  pb::GetExtendedAttributes::Request query;
  query.set_inode(source.attributes.inode());
  const auto reply = co_await context_.client.read<pb::GetExtendedAttributes>(source.view, query,
                                                                              context_.options);
  CO_TRY(reply);
  for (const pb::ExtendedAttribute& attribute : reply->attributes()) {
    pb::SetExtendedAttribute::Request request;
    request.set_inode(std::to_underlying(target.inode));
    request.set_name(attribute.name());
    request.set_value(attribute.value());
    CO_TRY(co_await send_mutation<pb::SetExtendedAttribute>(target.view, std::move(request)));
  }
  co_return {};
}

Task<Result<>> SnapshotRestorer::set_modification_time(const Status& source, InodeAddress target) {
  pb::SetAttributes::Request request;
  request.set_inode(std::to_underlying(target.inode));
  request.mutable_changes()->set_modification_time_ns(source.attributes.modification_time_ns());
  return send_mutation<pb::SetAttributes>(target.view, std::move(request));
}

}  // namespace cellfs::cli
