#include "maintenance/afs/access_changes.h"

#include <sys/stat.h>

#include "auth/acl_entry.h"

namespace cellfs::maintenance::afs {
namespace {

bool grants_rights(const pb::AclEntry& entry, auth::Rights rights) {
  return !entry.is_negative() && (entry.rights() & rights) != 0 &&
         PrincipalId{entry.principal()} != auth::kAdministratorsGroup;
}

}  // namespace

std::vector<std::string> describe_acl_changes(const pb::Acl& acl,
                                              std::span<const pb::Acl* const> ancestor_acls) {
  std::vector<std::string> changes;
  for (const pb::AclEntry& entry : acl.entries()) {
    if ((entry.rights() & ~auth::kAllRights) != 0) {
      changes.push_back(fmt::format("the rights A to H of ID {} are dropped", entry.principal()));
    }
    const auth::Identity identity{.user = PrincipalId{entry.principal()},
                                  .groups = {auth::kAuthenticatedUsersGroup, auth::kAnyUserGroup}};
    const auto denies_lookup = [&](const pb::Acl* ancestor) {
      return (auth::evaluate_acl(auth::get_acl_entries(*ancestor), identity) &
              auth::kLookupRight) == 0;
    };
    if (grants_rights(entry, auth::kAllRights) &&
        std::ranges::any_of(ancestor_acls, denies_lookup)) {
      changes.push_back(fmt::format(
          "the entry of ID {} works only for users who also have 'l' on every parent directory",
          entry.principal()));
    }
  }
  return changes;
}

std::vector<std::string> describe_file_changes(const pb::Attributes& file,
                                               const pb::Acl& directory_acl) {
  if (file.type() == pb::FILE_TYPE_MOUNT_POINT) {
    if (file.target().contains(':'))
      return {"the mount point names another cell, and cannot be entered"};
    if (file.target().find_first_not_of("0123456789", 1) == std::string::npos) {
      return {"the mount point names its volume by number, and cannot be entered"};
    }
  }
  std::vector<std::string> changes;
  if (file.type() == pb::FILE_TYPE_REGULAR && (file.mode() & (S_ISUID | S_ISGID)) != 0)
    changes.emplace_back("the set-ID bits have no effect");
  const bool is_private_directory = auth::is_private_directory(file);
  const auto grants_others_data = [&](const pb::AclEntry& entry) {
    return entry.principal() != file.owner() &&
           grants_rights(entry, is_private_directory ? auth::kAllRights
                                                     : auth::kReadRight | auth::kWriteRight);
  };
  if ((is_private_directory || auth::is_private_file(file)) &&
      std::ranges::any_of(directory_acl.entries(), grants_others_data)) {
    changes.push_back(fmt::format("mode {:04o} makes the {} private to ID {}", file.mode(),
                                  is_private_directory ? "directory" : "file", file.owner()));
  }
  return changes;
}

}  // namespace cellfs::maintenance::afs
