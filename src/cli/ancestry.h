// What lies above a directory in its volume, as far as the caller can see it.
#pragma once

#include "auth/acl_entry.h"
#include "cli/acl_tree.h"

namespace cellfs::cli {

struct PathStep {
  InodeId directory{};
  std::string name;  // Leads from `directory` to the next step.
};

// The steps to `directory` from the volume's root, or from below the nearest ancestor that the
// caller cannot list.
Task<Result<std::vector<PathStep>>> list_path_steps(FileContext& context,
                                                    client::InodeAddress directory);

struct AncestorAcl {
  Directory directory;
  auth::AclEntries acl;
  InodeId child{};  // On the path to the directory.
};

// From the top down. It ends below the nearest ACL that the caller cannot read.
Task<Result<std::vector<AncestorAcl>>> list_ancestor_acls(FileContext& context,
                                                          Directory directory);

// What the last of `ancestors` passes to its subdirectories. See auth/shares.h.
auth::AclEntries list_inherited_entries(const std::vector<AncestorAcl>& ancestors);

// Gives `directory` a barrier against each share from above that gives more than `limit`. With
// `principal`, only against that one's.
Task<Result<>> exclude_shares(FileContext& context, Directory directory, pb::Acl limit,
                              std::optional<PrincipalId> principal);

}  // namespace cellfs::cli
