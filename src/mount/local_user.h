// Lets root, as at login, start a mount that belongs to another local user and runs as that user.
#pragma once

#include "base/file.h"
#include "mount/options.h"

namespace cellfs::mount {

// Makes `name` the effective user, so that files are accessed with that user's permissions.
Result<> assume_local_user(const std::string& name);
bool has_assumed_local_user();

// Whether local users other than root and the effective user may be able to reach `directory`.
bool is_reachable_by_others(const Path& directory);

// Mounts a FUSE connection for the assumed user, and then gives up root for good. The kernel admits
// every process, because it would otherwise refuse sshd and set-ID programs that act as the user.
// So the daemon must check its callers. See journal/homes.md.
Result<FileDescriptor> mount_for_assumed_user(const MountOptions& options,
                                              const std::string& source);

}  // namespace cellfs::mount
