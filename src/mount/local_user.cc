#include "mount/local_user.h"

#include <grp.h>
#include <pwd.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include "mount/mount_table.h"

namespace cellfs::mount {

Result<> assume_local_user(const std::string& name) {
  const passwd* account = getpwnam(name.c_str());
  if (account == nullptr) return make_error(ErrorCode::kNotFound, "no local user '{}'", name);
  if (initgroups(name.c_str(), account->pw_gid) != 0 || setgid(account->pw_gid) != 0 ||
      seteuid(account->pw_uid) != 0) {
    return make_system_error(errno, fmt::format("cannot act as the local user '{}'", name));
  }
  // The default token file and cache directory are the user's.
  setenv("HOME", account->pw_dir, 1);
  unsetenv("XDG_CACHE_HOME");
  unsetenv("XDG_STATE_HOME");
  return {};
}

bool has_assumed_local_user() { return getuid() != geteuid(); }

bool is_reachable_by_others(const Path& directory) {
  for (Path path = directory; path.has_relative_path();) {
    path = path.parent_path();
    struct stat status = {};
    if (stat(path.c_str(), &status) != 0) return true;
    const mode_t search_bits = status.st_gid == 0 ? S_IXOTH : S_IXOTH | S_IXGRP;
    const bool is_owner_trusted = status.st_uid == 0 || status.st_uid == geteuid();
    if (is_owner_trusted && (status.st_mode & search_bits) == 0) return false;
  }
  return true;
}

Result<FileDescriptor> mount_for_assumed_user(const MountOptions& options,
                                              const std::string& source) {
  const Path& directory = options.directory;
  const uid_t user = geteuid();
  const std::string type = std::string("fuse.") + kFileSystemSubtype;
  CHECK(seteuid(0) == 0);
  FileDescriptor device(open("/dev/fuse", O_RDWR | O_CLOEXEC));
  const std::string fuse_options =
      fmt::format("fd={},rootmode={:o},user_id={},group_id={},allow_other", device.get(), S_IFDIR,
                  user, getgid());
  const bool is_mounted =
      device.is_open() && ::mount(source.c_str(), directory.c_str(), type.c_str(),
                                  MS_NOSUID | MS_NODEV | MS_NOATIME, fuse_options.c_str()) == 0;
  const int error_number = errno;
  if (is_mounted) set_read_ahead(directory, options.read_ahead_bytes);
  CHECK(setuid(user) == 0);
  if (is_mounted) return device;
  return make_system_error(error_number, fmt::format("cannot mount on {}", directory.string()));
}

}  // namespace cellfs::mount
