#include "mount/watchdog.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstring>
#include <map>
#include <memory>

#include "mount/elastic_thread_pool.h"
#include "mount/inode_locks.h"
#include "mount/mount_table.h"
#include "mount/notifications.h"
#include "mount/size_probes.h"

namespace cellfs::mount {
namespace {

constexpr Duration kScanInterval = 125ms;
// A running daemon has started earlier, at KernelFile::kRevocationLeadTime.
constexpr Duration kPurgeLeadTime = 625ms;
// Three scans later, for the reason given at KernelFile::kSizeRevocationDelay.
constexpr Duration kSizeRevocationDelay = 350ms;
constexpr Duration kExitGracePeriod = 1s;
constexpr int kDaemonExitSignal = SIGUSR1;

// One byte with one descriptor.
class DescriptorMessage {
 public:
  explicit DescriptorMessage(int descriptor = -1) {
    *CMSG_FIRSTHDR(&header_) = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
    std::memcpy(&control_[CMSG_LEN(0)], &descriptor, sizeof(int));
  }
  DescriptorMessage(const DescriptorMessage&) = delete;

  msghdr* get_header() { return &header_; }
  int get_descriptor() const {
    int descriptor = -1;
    std::memcpy(&descriptor, &control_[CMSG_LEN(0)], sizeof(int));
    return descriptor;
  }

 private:
  char byte_ = 0;
  iovec payload_{&byte_, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control_{};
  msghdr header_{.msg_iov = &payload_,
                 .msg_iovlen = 1,
                 .msg_control = control_.data(),
                 .msg_controllen = control_.size()};
};

sigset_t make_exit_signal_set() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, kDaemonExitSignal);
  return signals;
}

void detach_process() {
  const sigset_t signals = make_exit_signal_set();
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  // A caller that captures the mount command's output waits until these are closed.
  close_range(STDIN_FILENO, STDERR_FILENO, 0);
  setsid();
  std::ignore = chdir("/");
  // A daemon that gives up root could not signal a watchdog that kept it.
  CHECK(setresuid(geteuid(), geteuid(), geteuid()) == 0);
  prctl(PR_SET_NAME, "cellfs-watchdog");
  prctl(PR_SET_PDEATHSIG, kDaemonExitSignal);
}

bool wait_for_daemon_exit(Duration timeout) {
  const sigset_t signals = make_exit_signal_set();
  const timespec duration{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  return sigtimedwait(&signals, nullptr, &duration) == kDaemonExitSignal;
}

// Revokes the files whose leases are about to end.
class FileRevoker {
 public:
  FileRevoker(Path directory, const PageExpiries& expiries, int device)
      : directory_(std::move(directory)), expiries_(expiries), device_(device) {}

  void scan_files() {
    const auto old_files = std::exchange(files_, {});
    for (const auto& entry : expiries_.list_entries_before(Clock::now() + kPurgeLeadTime)) {
      const std::pair key(entry.node, entry.expiry);
      const auto old_file = old_files.find(key);
      const bool is_new = old_file == old_files.end();
      const auto time =
          is_new ? std::make_shared<SizeRevocationTime>(TimePoint::max()) : old_file->second;
      files_.emplace(key, time);
      if (is_new) {
        if (entry.needs_inode_lock)
          holder_threads_.post([this, entry] { hold_inode_lock(directory_, entry.node); });
        start_purge(entry, time);
      } else if (entry.needs_size_revocation && Clock::now() >= time->load()) {
        *time = TimePoint::max();
        start_size_revocation(entry.node);
      }
    }
  }

  bool has_pending_notifications() const { return pending_count_ > 0; }

 private:
  using SizeRevocationTime = std::atomic<TimePoint>;

  void start_purge(const PageExpiries::Entry& entry,
                   const std::shared_ptr<SizeRevocationTime>& time) {
    ++pending_count_;
    threads_.post([this, entry, time] {
      if (entry.needs_purge) send_purge(device_, entry.node, {});
      send_attribute_invalidation(device_, entry.node);
      *time = Clock::now() + kSizeRevocationDelay;
      --pending_count_;
    });
  }

  void start_size_revocation(NodeId node) {
    ++pending_count_;
    expiries_.count_size_revocation();
    threads_.post([this, node] {
      send_size_revocation(device_, node);
      expiries_.count_size_revocation();
      --pending_count_;
    });
  }

  const Path directory_;
  const PageExpiries& expiries_;
  const int device_;
  std::map<std::pair<NodeId, TimePoint>, std::shared_ptr<SizeRevocationTime>> files_;
  std::atomic<size_t> pending_count_ = 0;
  ElasticThreadPool threads_{"revoke-files"};
  ElasticThreadPool holder_threads_{"hold-inode"};
};

[[noreturn]] void watch_daemon(const Path& directory, const PageExpiries& page_expiries,
                               pid_t daemon_pid, int daemon_handle, int device) {
  FileRevoker revoker(directory, page_expiries, device);
  while (getppid() == daemon_pid && !wait_for_daemon_exit(kScanInterval)) revoker.scan_files();
  close(device);  // Ends the connection, unless a notification of either process is blocked.
  pollfd exit_event{.fd = daemon_handle, .events = POLLIN};
  const bool has_exited = poll(&exit_event, 1, to_milliseconds(kExitGracePeriod)) != 0;
  if ((!has_exited || revoker.has_pending_notifications()) && !is_daemon_running(daemon_pid) &&
      find_mount_daemon(directory) == daemon_pid) {
    std::ignore = force_unmount(directory);
  }
  _exit(0);
}

}  // namespace

Result<Watchdog> Watchdog::start(const Path& directory, const PageExpiries& page_expiries) {
  get_probe_directory_name();  // Before the fork.
  const pid_t daemon_pid = getpid();
  const FileDescriptor daemon_handle(syscall(SYS_pidfd_open, daemon_pid, 0));
  std::array<int, 2> sockets{-1, -1};
  const bool can_fork = daemon_handle.is_open() &&
                        socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) == 0;
  FileDescriptor daemon_socket(sockets[0]);
  const FileDescriptor watchdog_socket(sockets[1]);
  const pid_t pid = can_fork ? fork() : -1;
  if (pid < 0) return make_system_error(errno, "cannot start the watchdog");
  if (pid > 0) return Watchdog(std::move(daemon_socket));
  daemon_socket = {};
  detach_process();
  DescriptorMessage message;
  if (recvmsg(watchdog_socket.get(), message.get_header(), MSG_CMSG_CLOEXEC) != 1) _exit(0);
  watch_daemon(directory, page_expiries, daemon_pid, daemon_handle.get(), message.get_descriptor());
}

Result<> Watchdog::attach_device(int device) const {
  if (sendmsg(socket_.get(), DescriptorMessage(device).get_header(), 0) == 1) return {};
  return make_system_error(errno, "cannot pass the FUSE device to the watchdog");
}

}  // namespace cellfs::mount
