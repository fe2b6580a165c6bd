#include "cli/acl_passage.h"

#include <ranges>
#include <set>

#include "auth/acl_operations.h"
#include "auth/shares.h"
#include "location_client/identity_calls.h"
#include "tree_copy/transfer.h"

namespace cellfs::cli {
namespace {

struct Ancestor {
  Directory directory;
  auth::AclEntries acl;
  InodeId child;                         // On the path to the shared directory.
  bool is_administered;                  // By the caller.
  auth::AclEntries effective_acl = acl;  // With the shares that reach it.
};

using Ancestors = std::span<const Ancestor>;  // From the root down.

bool allows_passage(const auth::AclEntries& acl, PrincipalId principal) {
  return (auth::get_granted_rights(acl, principal) & auth::kTraverseRight) != 0;
}

// Whether `principal` passes without the share or the right t of a group that includes it, which
// `cellfs unshare` of that group would remove.
bool has_independent_passage(auth::AclEntries acl, PrincipalId principal) {
  for (auth::AclEntry& entry : acl) {
    if (entry.principal != principal &&
        (auth::is_share(entry) || entry.rights == auth::kTraverseRight))
      entry.rights = 0;
  }
  return allows_passage(acl, principal);
}

// Finds the entries that have no effect only because an ancestor stops a user, who would pass it
// with `principal`'s new right. A group whose members the caller may not list could have any user.
class ReopeningCheck {
 public:
  ReopeningCheck(FileContext& context, PrincipalId principal)
      : context_(context), principal_(principal) {}

  // Checks the last of `ancestors`, and its other subdirectories.
  Task<Result<>> check_ancestor(Ancestors ancestors) {
    const Ancestor& parent = ancestors.back();
    CO_TRY_ASSIGN(const bool passes_already, co_await can_pass(principal_, ancestors));
    if (passes_already) co_return {};
    CO_TRY(co_await check_entries(parent.directory, parent.acl, auth::kLookupRight,
                                  ancestors.first(ancestors.size() - 1)));
    const auto [view, inode] = parent.directory.address;
    CO_TRY_ASSIGN(
        const client::Listing listing,
        name_argument(co_await context_.client.list_directory(view, inode, context_.options),
                      parent.directory.path.native()));
    std::vector<Directory> siblings;
    for (const client::DirectoryEntry& entry : *listing.entries) {
      if (entry.type == pb::FILE_TYPE_DIRECTORY && entry.inode != parent.child)
        siblings.push_back({{view, entry.inode}, parent.directory.path / entry.name});
    }
    co_return co_await client::run_until_error(
        siblings.size(), client::kConcurrentSmallFiles,
        [&](size_t index) { return check_sibling(siblings[index], ancestors); });
  }

  const std::set<Path>& get_reopened_paths() const { return reopened_paths_; }

 private:
  using Users = std::optional<std::set<PrincipalId>>;  // Nothing: unknown.

  Task<Result<>> check_sibling(const Directory& directory, Ancestors ancestors) {
    const auto [view, inode] = directory.address;
    const auto status = co_await context_.client.get_status(view, inode, context_.options);
    if (!status && status.error().code == ErrorCode::kStale) co_return {};
    CO_TRY(status);
    // An ACL that the caller cannot read may admit anyone.
    auth::AclEntries entries = {{principal_, auth::kLookupRight}};
    if (auth::is_private_directory(status->attributes)) {
      entries.front().principal = PrincipalId{status->attributes.owner()};
    } else if (const Result<pb::Acl> acl = co_await read_acl(context_, directory)) {
      entries = auth::get_acl_entries(*acl);
    } else if (acl.error().code != ErrorCode::kAccessDenied) {
      co_return acl.error().code == ErrorCode::kStale ? Result<>() : std::unexpected(acl.error());
    }
    co_return co_await check_entries(directory, std::move(entries),
                                     auth::kLookupOrTraverse | auth::kAdministerRight, ancestors);
  }

  // Considers the entries that give one of `rights`.
  Task<Result<>> check_entries(const Directory& directory, auth::AclEntries acl,
                               auth::Rights rights, Ancestors ancestors) {
    const auto denies_principal = [this](const auth::AclEntry& entry) {
      return entry.is_negative && entry.principal == principal_ &&
             (entry.rights & auth::kLookupOrTraverse) != 0;
    };
    if (std::ranges::any_of(acl, denies_principal)) co_return {};
    for (const auth::AclEntry& entry : acl) {
      if (entry.is_negative || (entry.rights & rights) == 0) continue;
      CO_TRY_ASSIGN(const bool is_reopened, co_await gains_access(entry.principal, ancestors));
      if (is_reopened) reopened_paths_.insert(directory.path.lexically_normal());
    }
    co_return {};
  }

  // Whether some user may match both `holder` and principal_, and not pass `ancestors` yet.
  Task<Result<bool>> gains_access(PrincipalId holder, Ancestors ancestors) {
    for (const PrincipalId principal : {holder, principal_}) {
      CO_TRY_ASSIGN(const bool passes_already, co_await can_pass(principal, ancestors));
      if (passes_already) co_return false;
    }
    if (holder == auth::kAdministratorsGroup) co_return false;  // They need no entry.
    if (holder == principal_) co_return true;
    CO_TRY_ASSIGN(const Users holders, co_await get_users(holder));
    CO_TRY_ASSIGN(const Users grantees, co_await get_users(principal_));
    if (!holders && !grantees) co_return true;
    for (const PrincipalId user : holders ? *holders : *grantees) {
      if (grantees && !grantees->contains(user)) continue;
      CO_TRY_ASSIGN(const bool passes_already, co_await can_pass(user, ancestors));
      if (!passes_already) co_return true;
    }
    co_return false;
  }

  // False if unknown. A negative entry stops its users with the new right too, so none counts.
  Task<Result<bool>> can_pass(PrincipalId principal, Ancestors ancestors) {
    for (const Ancestor& ancestor : ancestors) {
      bool passes = allows_passage(ancestor.effective_acl, principal);
      for (const auth::AclEntry& entry : ancestor.effective_acl) {
        if (passes || std::to_underlying(principal) < 0) break;
        if (!allows_passage(ancestor.effective_acl, entry.principal)) continue;
        CO_TRY_ASSIGN(const Users users, co_await get_users(entry.principal));
        passes = users && users->contains(principal);
      }
      if (!passes) co_return false;
    }
    co_return true;
  }

  Task<Result<Users>> get_users(PrincipalId principal) {
    if (std::to_underlying(principal) > 0) co_return std::set{principal};
    if (principal == auth::kAnyUserGroup || principal == auth::kAuthenticatedUsersGroup)
      co_return Users();
    if (!users_by_group_.contains(principal)) {
      const auto members = co_await list_users(context_.cell, std::to_underlying(principal));
      Users users;
      if (members) {
        const auto ids = std::views::values(*members);
        users.emplace(ids.begin(), ids.end());
      } else if (members.error().code != ErrorCode::kAccessDenied &&
                 members.error().code != ErrorCode::kNotFound) {
        co_return std::unexpected(members.error());
      }
      users_by_group_[principal] = std::move(users);
    }
    co_return users_by_group_.at(principal);
  }

  FileContext& context_;
  const PrincipalId principal_;
  std::map<PrincipalId, Users> users_by_group_;
  std::set<Path> reopened_paths_;
};

Task<Result<std::vector<Ancestor>>> list_ancestors(FileContext& context, Directory directory) {
  std::vector<Ancestor> ancestors;
  const client::View view = directory.address.view;
  for (InodeId child{};;) {
    CO_TRY_ASSIGN(const client::Status status, co_await context.client.get_status(
                                                   view, directory.address.inode, context.options));
    if (auth::is_private_directory(status.attributes)) {
      co_return make_error(ErrorCode::kConflict,
                           "{} has mode {:04o}, which admits only its owner: change it to 0711",
                           directory.path.native(), status.attributes.mode());
    }
    if (child != InodeId{}) {
      CO_TRY_ASSIGN(const pb::Acl acl, co_await read_acl(context, directory));
      ancestors.insert(ancestors.begin(), {directory, auth::get_acl_entries(acl), child,
                                           (status.rights & auth::kAdministerRight) != 0});
    }
    child = status.get_inode();
    if (child == kRootInode) break;
    directory = {{view, InodeId{status.attributes.parent()}}, directory.path / ".."};
  }
  for (size_t index = 1; index < ancestors.size(); ++index) {
    auth::apply_shares(ancestors[index].effective_acl,
                       auth::list_passed_entries(ancestors[index - 1].effective_acl));
  }
  co_return ancestors;
}

}  // namespace

Task<Result<std::map<std::string, PrincipalId>>> list_users(Context& context, int32_t group) {
  std::map<std::string, PrincipalId> users;
  std::set visited = {group};
  for (std::vector pending = {group}; !pending.empty();) {
    CO_TRY_ASSIGN(const auto members,
                  co_await client::list_principals(context.location, pending.back(),
                                                   client::Consistency::kLinearizable,
                                                   context.get_deadline()));
    pending.pop_back();
    for (const pb::Principal& member : members) {
      if (member.is_removed() || !visited.insert(member.id()).second) continue;
      member.id() < 0 ? pending.push_back(member.id())
                      : void(users.emplace(member.name(), PrincipalId{member.id()}));
    }
  }
  co_return users;
}

Task<Result<AclChanges>> plan_passage(FileContext& context, Directory directory,
                                      PrincipalId principal) {
  CO_TRY_ASSIGN(const std::vector<Ancestor> ancestors,
                co_await list_ancestors(context, std::move(directory)));
  AclChanges changes;
  ReopeningCheck check(context, principal);
  for (size_t count = ancestors.size(); count > 0; --count) {
    CO_TRY(co_await check.check_ancestor(Ancestors(ancestors).first(count)));
    const Ancestor& ancestor = ancestors[count - 1];
    if (ancestor.is_administered ? has_independent_passage(ancestor.acl, principal)
                                 : allows_passage(ancestor.acl, principal))
      continue;
    auth::AclEntry passage{principal, auth::kTraverseRight};
    for (const auth::AclEntry& entry : ancestor.acl) {
      // Without l, the entry's other rights stay without effect.
      if (entry.principal == principal && !entry.is_negative) passage.rights |= entry.rights;
    }
    changes.emplace_back(ancestor.directory, auth::make_acl({passage}));
  }
  const std::set<Path>& paths = check.get_reopened_paths();
  if (paths.empty()) co_return changes;
  for (const Path& path : paths) fmt::print(stderr, "{}\n", escape_text(path.native()));
  co_return make_error(
      ErrorCode::kConflict,
      "the right t on the directories above could also open these {} directories. Remove their "
      "entries with `cellfs acl set --recursive`, or open them too by giving t yourself",
      paths.size());
}

Task<Result<>> open_passage(FileContext& context, const AclChanges& changes) {
  for (const auto& [directory, acl] : changes) {
    Result<> result = co_await write_acl(context, directory, acl);
    if (!result) co_return client::mark_partly_done(std::move(result).error(), 1);
  }
  co_return {};
}

}  // namespace cellfs::cli
