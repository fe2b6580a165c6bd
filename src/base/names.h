// The syntax of the names in the location database: up to 128 ASCII letters, digits and "._-", with
// a few more characters for each kind. A name is not a number, and starts with neither '-' nor '.'.
#pragma once

#include "base/result.h"

namespace cellfs {

Result<> validate_volume_name(std::string_view name);
Result<> validate_user_name(std::string_view name);
Result<> validate_group_name(std::string_view name);
Result<> validate_job_name(std::string_view name);
// Up to 64 letters, digits and "._-", not starting with '.'.
Result<> validate_snapshot_name(std::string_view name);

// For a volume, user or group whose name is taken when a lost database is recovered.
std::string make_recovered_name(int64_t id);

}  // namespace cellfs
