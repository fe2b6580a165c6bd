// Gives each linked user the volume user.NAME and its mount point. It deletes no volume.
#pragma once

#include "auth/directory.h"
#include "base/ldap_config.h"
#include "cli/file_context.h"

namespace cellfs::cli {

struct HomeSyncReport {
  std::vector<pb::SyncPrincipals::Change> changes;  // Record the homes that are complete.
  size_t created_volume_count = 0;
  std::vector<std::string> problems;
};

// `rename` is about to replace the name under which an incomplete sync may have left the user's
// home, so this adds that name to it. Afterwards an earlier sync cannot rename that home. It calls
// no file server.
Task<Result<>> record_partial_home(Context context, const pb::Principal& user,
                                   pb::SyncPrincipals::Change& rename);

// Every step accepts what an interrupted run has done. An adopted user who has an entry in the
// home directory keeps it, whatever it leads to.
Task<Result<HomeSyncReport>> sync_homes(FileContext& context, const LdapConfig& config,
                                        const auth::Directory& cell,
                                        const std::set<int32_t>& adopted_ids, uint64_t sync_id);

}  // namespace cellfs::cli
