// Giving the right t on the path to a shared directory, without opening anything else.
#pragma once

#include "cli/acl_tree.h"

namespace cellfs::cli {

// By name. Includes the members of nested groups.
Task<Result<std::map<std::string, PrincipalId>>> list_users(Context& context, int32_t group);

// The ancestors of `directory` in its volume that may not let `principal` pass, each with the
// change that would. Fails if one is private, which no ACL overrides, or if the changes could also
// give effect to an entry of a directory beside or above `directory`.
using AclChanges = std::vector<std::pair<Directory, pb::Acl>>;
Task<Result<AclChanges>> plan_passage(FileContext& context, Directory directory,
                                      PrincipalId principal);
// For the last step of a command, so a failure is kOutcomeUnknown, meaning partly done.
Task<Result<>> open_passage(FileContext& context, const AclChanges& changes);

}  // namespace cellfs::cli
