// The volume that `cellfs user import` creates for a user by default, and its quota warning.
#pragma once

#include "cli/file_context.h"

namespace cellfs::cli {

// "user.NAME" for the user of the context's token.
Result<std::string> get_home_volume_name(const Context& context);

// Nothing unless 90% of the limit on bytes or on files is used.
std::optional<std::string> make_quota_warning(std::string_view volume_name,
                                              const pb::GetVolumeInfo::Reply& info);

// Prints the warning for the home of the user who has just logged in, on standard error. It gives
// up silently after 2 s, because a login must not depend on a file server.
Task<> warn_of_home_quota(const Context& context);

}  // namespace cellfs::cli
