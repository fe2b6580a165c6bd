#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <thread>
#include <utility>

#include "base/checksum.h"
#include "cli/context.h"
#include "client/disk_cache.h"
#include "mount/local_user.h"
#include "mount/mount_table.h"
#include "mount/session.h"

namespace cellfs::cli {
namespace {

constexpr Duration kDefaultTimeout = 30s;
constexpr Duration kExitPollInterval = 2ms;
// By then the watchdog of a frozen daemon has revoked the pages of the open files.
constexpr Duration kForceDelay = 5s;
constexpr Duration kBusyTimeout = 2s;
constexpr Duration kBusyPollInterval = 50ms;
// The default caches that no mount uses may together take this many times disk_cache_size.
constexpr uint64_t kUnusedCacheSizeFactor = 4;

Path get_default_cache_root() { return get_user_directory("XDG_CACHE_HOME", ".cache"); }

// A cache serves one mount at a time, so each mount directory has its own.
Path get_default_cache_directory(const Path& mount_directory) {
  return get_default_cache_root() /
         fmt::format("{:016x}", compute_checksum(mount_directory.native()));
}

Result<> prepare_mount_directory(const Path& directory) {
  if (const std::optional<pid_t> pid = mount::find_mount_daemon(directory)) {
    if (mount::is_daemon_running(*pid)) {
      return make_error(ErrorCode::kExists, "{} is already mounted by process {}",
                        directory.string(), *pid);
    }
    TRY(mount::force_unmount(directory));
  }
  if (std::filesystem::is_directory(directory)) return {};
  return make_error(ErrorCode::kNotDirectory, "{} is not a directory", directory.string());
}

// Returns a pipe in a child process. The parent exits with status 0 when the child writes to the
// pipe, and otherwise with the child's status.
Result<FileDescriptor> fork_daemon() {
  std::array<int, 2> ends{};
  const pid_t pid = pipe2(ends.data(), O_CLOEXEC) == 0 ? fork() : -1;
  if (pid < 0) return make_system_error(errno, "cannot start the mount's daemon");
  close(ends[pid == 0 ? 0 : 1]);
  if (pid == 0) return FileDescriptor(ends[1]);
  char byte = 0;
  int status = 0;
  if (read(ends[0], &byte, 1) != 1) waitpid(pid, &status, 0);
  _exit(WIFEXITED(status) ? WEXITSTATUS(status) : 1);
}

void detach_daemon(const File& null_device, const File& log_file) {
  setsid();
  std::filesystem::current_path("/");
  dup2(null_device.get_descriptor(), STDIN_FILENO);
  dup2(null_device.get_descriptor(), STDOUT_FILENO);
  dup2(log_file.get_descriptor(), STDERR_FILENO);
}

// The daemon keeps the mount busy until it has handled the last close.
Result<> unmount_when_idle(const Path& directory) {
  for (const TimePoint deadline = Clock::now() + kBusyTimeout; Clock::now() < deadline;) {
    if (mount::unmount(directory, /*is_quiet=*/true)) return {};
    std::this_thread::sleep_for(kBusyPollInterval);
  }
  return mount::unmount(directory);
}

// Zero if the process has ended.
Duration read_cpu_time(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) == 0) clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// After SIGTERM, the daemon unmounts once it has the dirty pages of the open files. An abort would
// lose them, so this succeeds earlier only if the daemon has ended or does not run.
Result<> await_own_unmount(const Path& directory, pid_t pid, TimePoint deadline) {
  Duration cpu_time = read_cpu_time(pid);
  TimePoint progress_time = Clock::now();
  while (mount::is_daemon_running(pid) && mount::find_mount_daemon(directory) == pid &&
         Clock::now() < progress_time + kForceDelay) {
    std::this_thread::sleep_for(kExitPollInterval);
    if (const Duration time = read_cpu_time(pid); std::exchange(cpu_time, time) == time) continue;
    progress_time = Clock::now();
    if (progress_time >= deadline) {
      return make_error(ErrorCode::kOutcomeUnknown,
                        "process {} still collects the dirty pages of open files, and will then "
                        "unmount {}",
                        pid, directory.string());
    }
  }
  return {};
}

class Mount : public Command {
 public:
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("MOUNT_DIRECTORY", directory_, "An existing directory");
    arguments.add_optional("--volume", volume_,
                           "NAME, NAME.readonly or NAME.backup (default: the cell root)");
    arguments.add_optional("--cache-directory", cache_directory_,
                           "For the disk cache and the log (default: below ~/.cache/cellfs)");
    arguments.add_optional(
        "--outage-timeout", outage_timeout_,
        "How long a call waits for a server before it fails (default: no limit)");
    arguments.add_optional("--local-user", local_user_,
                           "As root: mount for this account, and run as it");
    arguments.add_flag("--foreground", is_foreground_, "Serve until unmounted, and log to stderr");
    arguments.add_flag("--no-wait", skips_wait_, "Mount without contacting the cell first");
    arguments.add_flag("--shared", is_shared_,
                       "Let every local user act with this token, limited only by mode bits");
    arguments.add_flag("--samba", serves_samba_, "For `cellfs gateway connect`");
    arguments.add_flag("--write-behind", writes_behind_,
                       "Send changes after they return; a crash loses those since the last fsync");
  }

  Result<> execute(const GlobalOptions& global_options) override {
    TRY_ASSIGN(const Config config, load_config(global_options.config_file));
    TRY_ASSIGN(directory_, mount::resolve_mount_directory(directory_));
    TRY(prepare_mount_directory(directory_));
    if (local_user_ && is_shared_) {
      return make_error(ErrorCode::kInvalidArgument, "--local-user excludes --shared");
    }
    if (local_user_) TRY(mount::assume_local_user(*local_user_));
    TRY_ASSIGN(const rpc::Credentials credentials, load_credentials(global_options, config));
    TRY_ASSIGN(const mount::MountOptions options, make_options(global_options, config));
    if (!cache_directory_) {
      client::prune_unused_caches(get_default_cache_root(), options.cache_directory,
                                  kUnusedCacheSizeFactor * options.disk_cache_bytes);
    }
    const TimePoint deadline =
        skips_wait_ ? TimePoint{} : Clock::now() + global_options.timeout.value_or(kDefaultTimeout);
    if (is_foreground_)
      return mount::serve_mount(config.cell, credentials, options, deadline, [] {});

    TRY(make_directories(options.cache_directory));
    TRY_ASSIGN(const File null_device, File::open("/dev/null", O_RDWR));
    // A full cache disk must not prevent the mount.
    const Result<File> log_file =
        File::open(options.cache_directory / "mount.log", O_WRONLY | O_CREAT | O_APPEND);
    TRY_ASSIGN(const FileDescriptor ready_pipe, fork_daemon());
    return mount::serve_mount(config.cell, credentials, options, deadline, [&] {
      detach_daemon(null_device, log_file ? *log_file : null_device);
      std::ignore = write(ready_pipe.get(), "", 1);
    });
  }

 private:
  Result<mount::MountOptions> make_options(const GlobalOptions& global_options,
                                           const Config& config) const {
    TRY_ASSIGN(mount::MountOptions options, mount::read_mount_options(config, serves_samba_));
    options.directory = directory_;
    options.volume = volume_;
    options.cache_directory = std::filesystem::absolute(
        cache_directory_.value_or(get_default_cache_directory(options.directory)));
    options.token_file = std::filesystem::absolute(get_token_path(global_options, config));
    options.is_shared = is_shared_;
    options.writes_behind = writes_behind_;
    options.outage_timeout =
        std::min(outage_timeout_.value_or(options.outage_timeout), client::kNoTimeout);
    if (options.outage_timeout == 0s) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the outage timeout must be above 0; omit it to wait without a limit");
    }
    // The daemon would wait for itself.
    for (const Path& path : {options.cache_directory, options.token_file}) {
      if ((path.lexically_normal() / "").native().starts_with((options.directory / "").native())) {
        return make_error(ErrorCode::kInvalidArgument, "{} must not be inside the mount {}",
                          path.string(), options.directory.string());
      }
    }
    return options;
  }

  Path directory_;
  std::string volume_;
  std::optional<Path> cache_directory_;
  std::optional<Duration> outage_timeout_;
  std::optional<std::string> local_user_;
  bool is_foreground_ = false;
  bool skips_wait_ = false;
  bool is_shared_ = false;
  bool serves_samba_ = false;
  bool writes_behind_ = false;
};

class Unmount : public Command {
 public:
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("MOUNT_DIRECTORY", directory_, "Where the cell is mounted");
    arguments.add_flag("--force", is_forced_, "Unmount even if files are open");
  }

  Result<> execute(const GlobalOptions& options) override {
    const TimePoint deadline = Clock::now() + options.timeout.value_or(kDefaultTimeout);
    TRY_ASSIGN(const Path directory, mount::resolve_mount_directory(directory_));
    const std::optional<pid_t> pid = mount::find_mount_daemon(directory);
    if (!pid)
      return make_error(ErrorCode::kNotFound, "{} is not a cellfs mount", directory.string());
    const bool is_running = mount::is_daemon_running(*pid);
    if (is_running && !is_forced_) TRY(unmount_when_idle(directory));
    if (is_running && is_forced_) std::ignore = mount::unmount(directory, /*is_quiet=*/true);
    // A mount namespace that was created meanwhile has a copy, which keeps the connection open. The
    // name guards against a process ID that was reused after a crash.
    const bool is_signalled =
        read_file(fmt::format("/proc/{}/comm", *pid)).value_or("") == "cellfs\n" &&
        ::kill(*pid, SIGTERM) == 0;
    if (is_signalled) TRY(await_own_unmount(directory, *pid, deadline));
    if (mount::find_mount_daemon(directory) == pid) TRY(mount::force_unmount(directory));
    // The daemon still saves queued writes and releases its locks, leases and cache directory.
    while (mount::is_daemon_running(*pid)) {
      if (Clock::now() >= deadline) {
        return make_error(ErrorCode::kOutcomeUnknown,
                          "{} is unmounted, but process {} still waits for a server; writes that "
                          "it cannot send will be in failed-writes in its cache directory",
                          directory.string(), *pid);
      }
      std::this_thread::sleep_for(kExitPollInterval);
    }
    return {};
  }

 private:
  Path directory_;
  bool is_forced_ = false;
};

const Registration<Mount> kMount("mount", "Mount the cell or one volume", "cellfs mount ~/cell");
const Registration<Unmount> kUnmount("unmount", "Remove a mount", "cellfs unmount ~/cell");

}  // namespace
}  // namespace cellfs::cli
