// Lets root, as at login, start a mount that belongs to another local user and runs as that user.
#pragma once

#include "base/file.h"
#include "mount/options.h"

namespace cellfs::mount {

// Makes `name` the effective user, so that files are accessed with that user's permissions.
Result<> assume_local_user(const std::string& name);
bool has_assumed_local_user();

// Mounts a FUSE connection for the assumed user, and then gives up root for good.
Result<FileDescriptor> mount_for_assumed_user(const MountOptions& options,
                                              const std::string& source);

}  // namespace cellfs::mount
