// Finding, tuning and removing this machine's cellfs mounts. Nothing here sends a request to a
// mount's daemon, so it also works if that is frozen or dead.
#pragma once

#include <optional>

#include "base/file.h"

namespace cellfs::mount {

inline constexpr char kFileSystemSubtype[] = "cellfs";

// The canonical form of `directory`, found without entering it.
Result<Path> resolve_mount_directory(const Path& directory);

// The mount's source as df shows it. It ends with the ID of the calling process.
std::string make_mount_source(std::string_view name);
// The process that serves or served the cellfs mount on the canonical path `directory`.
std::optional<pid_t> find_mount_daemon(const Path& directory);
bool is_daemon_running(pid_t pid);

// Without root or a writable /sys, the kernel's default of 128 KiB remains.
void set_read_ahead(const Path& directory, uint64_t byte_count);

// Fails if the mount is in use.
Result<> unmount(const Path& directory, bool is_quiet = false);
// Aborts the connection, so that open files fail with ENOTCONN, and detaches the mount.
Result<> force_unmount(const Path& directory);

}  // namespace cellfs::mount
