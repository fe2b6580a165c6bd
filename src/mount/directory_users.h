// What /proc shows of the directories that threads use. All functions are thread-safe.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/file.h"

namespace cellfs::mount {

struct DirectoryUser {
  std::string directory_name;
  uint64_t inode_number = 0;
  std::optional<pid_t> thread_id;
};

struct DirectoryReference {
  pid_t process_id = 0;
  uint64_t inode_number = 0;
};

// The directories on `device` that the threads' processes have open with O_PATH, and their working
// directories if `includes_working_directory`. This process is omitted.
std::vector<DirectoryReference> list_unreported_references(std::span<const pid_t> thread_ids,
                                                           dev_t device,
                                                           bool includes_working_directory);

// Replaces each `thread_id` that has certainly left its working directory by a process that is in
// it, or resets it.
void update_directory_users(std::span<DirectoryUser> users);

// The path components of the thread's working directory and descriptors. It sends no request
// to a file system. Empty if the thread cannot be inspected.
std::optional<std::set<std::string>> list_open_names(pid_t thread_id);

// Opens the root of the mount with `device` at `path`. After a lazy unmount, only ".." leads there,
// from the working directory or a descriptor of one of `thread_ids`. The result is closed if
// neither works.
FileDescriptor open_mount_root(const Path& path, std::optional<dev_t> device,
                               const std::set<pid_t>& thread_ids);

bool is_own_thread(pid_t thread_id);

}  // namespace cellfs::mount
