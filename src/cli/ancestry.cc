#include "cli/ancestry.h"

#include "auth/acl_operations.h"
#include "auth/shares.h"

namespace cellfs::cli {
namespace {

Task<Result<InodeId>> fetch_parent(FileContext& context, client::InodeAddress directory) {
  CO_TRY_ASSIGN(const client::Status status, co_await context.client.get_status(
                                                 directory.view, directory.inode, context.options));
  co_return InodeId{status.attributes.parent()};
}

}  // namespace

Task<Result<std::vector<PathStep>>> list_path_steps(FileContext& context,
                                                    client::InodeAddress directory) {
  std::vector<PathStep> steps;
  while (directory.inode != kRootInode) {
    CO_TRY_ASSIGN(const InodeId parent, co_await fetch_parent(context, directory));
    const auto listing =
        co_await context.client.list_directory(directory.view, parent, context.options);
    if (!listing && listing.error().code == ErrorCode::kAccessDenied) break;
    CO_TRY(listing);
    const auto entry =
        std::ranges::find(*listing->entries, directory.inode, &client::DirectoryEntry::inode);
    if (entry == listing->entries->end()) continue;  // It has just been moved.
    steps.insert(steps.begin(), {parent, entry->name});
    directory.inode = parent;
  }
  co_return steps;
}

Task<Result<std::vector<AncestorAcl>>> list_ancestor_acls(FileContext& context,
                                                          Directory directory) {
  std::vector<AncestorAcl> ancestors;
  while (directory.address.inode != kRootInode) {
    const InodeId child = directory.address.inode;
    const Result<InodeId> parent = co_await fetch_parent(context, directory.address);
    if (!parent && parent.error().code == ErrorCode::kAccessDenied) break;
    CO_TRY(parent);
    directory = {{directory.address.view, *parent}, directory.path / ".."};
    const Result<pb::Acl> acl = co_await read_acl(context, directory);
    if (!acl && acl.error().code == ErrorCode::kAccessDenied) break;
    CO_TRY(acl);
    ancestors.insert(ancestors.begin(), {directory, auth::get_acl_entries(*acl), child});
  }
  co_return ancestors;
}

auth::AclEntries list_inherited_entries(const std::vector<AncestorAcl>& ancestors) {
  auth::AclEntries entries;
  for (const AncestorAcl& ancestor : ancestors) {
    auth::AclEntries acl = ancestor.acl;
    auth::apply_shares(acl, entries);
    entries = auth::list_passed_entries(acl);
  }
  return entries;
}

Task<Result<>> exclude_shares(FileContext& context, Directory directory, pb::Acl limit,
                              std::optional<PrincipalId> principal) {
  CO_TRY_ASSIGN(const auto ancestors, co_await list_ancestor_acls(context, directory));
  auth::AclEntries shares;
  std::ranges::copy_if(
      list_inherited_entries(ancestors), std::back_inserter(shares),
      [&](const auth::AclEntry& entry) { return !principal || entry.principal == principal; });
  if (shares.empty()) co_return {};
  const Result<pb::Acl> acl = co_await read_acl(context, directory);
  // No share reaches into another user's private directory.
  if (!acl && acl.error().code == ErrorCode::kAccessDenied) co_return {};
  CO_TRY(acl);
  const auth::AclEntries barriers = auth::list_missing_barriers(auth::get_acl_entries(*acl), shares,
                                                                auth::get_acl_entries(limit));
  if (barriers.empty()) co_return {};
  co_return co_await write_acl(context, directory, auth::make_acl(barriers));
}

}  // namespace cellfs::cli
