// Creates users with their groups and homes. Every step accepts what an earlier run has created, so
// it can be run again.
#pragma once

#include "cli/file_context.h"
#include "cli/roster.h"

namespace cellfs::cli {

struct HomeDirectory {
  client::InodeAddress address;
  bool is_new = false;  // It was missing or empty.
};

// Creates the directory for the homes' mount points, unless it exists.
Task<Result<HomeDirectory>> prepare_home_directory(FileContext& context, std::string argument);

struct ImportReport {
  std::vector<std::optional<Error>> errors;  // One for each account.
  size_t created_user_count = 0;
  size_t created_volume_count = 0;
  size_t removed_membership_count = 0;
  bool has_changed_groups = false;  // The database does not say which members are new.
};

// Of `changes`, it applies the removals.
Task<Result<ImportReport>> import_accounts(FileContext& context,
                                           const std::vector<Account>& accounts,
                                           client::InodeAddress home_directory,
                                           const RosterChanges& changes);

}  // namespace cellfs::cli
