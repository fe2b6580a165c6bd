#include "mount/mount_table.h"

#include <mntent.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/limits.h"
#include "base/log.h"
#include "base/process.h"

namespace cellfs::mount {
namespace {

constexpr Duration kHelperTimeout = 30s;
constexpr int kMaxSymlinkCount = 40;

Result<> remove_mount(const Path& directory, bool is_forced, bool is_quiet = false) {
  if (geteuid() == 0) {
    if (umount2(directory.c_str(), is_forced ? MNT_FORCE | MNT_DETACH : 0) == 0) return {};
    return make_system_error(errno, fmt::format("cannot unmount {}", directory.string()));
  }
  const std::string flags = fmt::format("-u{}{}", is_forced ? "z" : "", is_quiet ? "q" : "");
  TRY_ASSIGN(Process helper, Process::start({.arguments = {"fusermount3", flags, directory}}));
  if (helper.wait_for_exit(kHelperTimeout) == 0) return {};
  return make_error(ErrorCode::kIo, "fusermount3 cannot unmount {}", directory.string());
}

// In `path_pattern`, {} stands for the minor device number of the mount on `directory`.
Result<> write_control_file(const Path& directory, std::string_view path_pattern,
                            std::string_view value) {
  struct statx status = {};
  if (statx(AT_FDCWD, directory.c_str(), AT_STATX_DONT_SYNC, 0, &status) != 0) {
    return make_system_error(errno, directory.string());
  }
  const Path path = fmt::format(fmt::runtime(path_pattern), status.stx_dev_minor);
  TRY_ASSIGN(const File file, File::open(path, O_WRONLY));
  return file.write(value);
}

// This is how a user other than root aborts a connection.
Result<> abort_connection(const Path& directory) {
  return write_control_file(directory, "/sys/fs/fuse/connections/{}/abort", "1");
}

}  // namespace

Result<Path> resolve_mount_directory(const Path& directory) {
  Path path = std::filesystem::absolute(directory);
  for (int count = 0; count < kMaxSymlinkCount; ++count) {
    path = path.lexically_normal();
    if (!path.has_filename()) path = path.parent_path();
    std::error_code error;
    path = std::filesystem::canonical(path.parent_path(), error) / path.filename();
    if (error) return make_system_error(error.value(), directory.string());
    if (find_mount_daemon(path) || !std::filesystem::is_symlink(path, error)) return path;
    path = path.parent_path() / std::filesystem::read_symlink(path);
  }
  return make_system_error(ELOOP, directory.string());
}

std::string make_mount_source(std::string_view name) {
  return fmt::format("{}:{}", name, getpid());
}

std::optional<pid_t> find_mount_daemon(const Path& directory) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/proc/self/mounts", "re"),
                                                    endmntent);
  std::optional<pid_t> pid;
  while (const mntent* entry = table ? getmntent(table.get()) : nullptr) {
    if (directory != entry->mnt_dir) continue;
    const std::string source = entry->mnt_fsname;
    pid.reset();  // A later mount covers an earlier one.
    if (entry->mnt_type == std::string("fuse.") + kFileSystemSubtype) {
      pid = std::atoi(source.c_str() + (source.rfind(':') + 1));
    }
  }
  return pid;
}

// The link disappears when the main thread exits, even if other threads remain.
bool is_daemon_running(pid_t pid) {
  std::error_code error;
  std::ignore = std::filesystem::read_symlink(fmt::format("/proc/{}/exe", pid), error);
  return error != std::errc::no_such_file_or_directory;
}

void set_read_ahead(const Path& directory, uint64_t byte_count) {
  std::ignore = write_control_file(directory, "/sys/class/bdi/0:{}/read_ahead_kb",
                                   std::to_string(byte_count / kKiB));
}

Result<> unmount(const Path& directory, bool is_quiet) {
  return remove_mount(directory, false, is_quiet);
}

Result<> force_unmount(const Path& directory) {
  const std::optional<pid_t> daemon_pid = find_mount_daemon(directory);
  if (!daemon_pid) return {};
  if (geteuid() != 0) {
    if (const Result<> result = abort_connection(directory); !result) {
      log_warning("cannot abort the connection: {}", result.error().message);
    }
  }
  const Result<> result = remove_mount(directory, true);
  // The abort also makes the daemon or its watchdog unmount, and either may be first.
  return find_mount_daemon(directory) == daemon_pid ? result : Result<>{};
}

}  // namespace cellfs::mount
