#include "mount/watchdog.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <span>
#include <vector>

#include "mount/file_revoker.h"
#include "mount/mount_table.h"
#include "mount/size_probes.h"
#include "mount/thread_state.h"

namespace cellfs::mount {
namespace {

constexpr Duration kScanInterval = 125ms;
// A running daemon has started earlier, at KernelFile::kRevocationLeadTime.
constexpr Duration kPurgeLeadTime = 625ms;
constexpr Duration kRequestPollInterval = 10ms;
constexpr Duration kFinalRevocationTimeout = 3s;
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

// Replaces `device` by a clone. That ends the requests that the daemon had read, but not the
// connection.
bool replace_device(int device) {
  const FileDescriptor clone(open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  uint32_t original = device;
  return clone.is_open() && ioctl(clone.get(), FUSE_DEV_IOC_CLONE, &original) == 0 &&
         dup2(clone.get(), device) == device;
}

// False once the connection has ended. The kernel ignores a reply that it does not expect.
bool refuse_next_request(int device, std::span<char> buffer) {
  pollfd request_event{.fd = device, .events = POLLIN};
  poll(&request_event, 1, to_milliseconds(kRequestPollInterval));
  if (read(device, buffer.data(), buffer.size()) < 0) return errno != ENODEV;
  fuse_in_header request{};
  std::memcpy(&request, buffer.data(), sizeof(request));
  const fuse_out_header reply{.len = sizeof(reply), .error = -ENOTCONN, .unique = request.unique};
  std::ignore = write(device, &reply, sizeof(reply));
  return true;
}

// The kernel would go on serving the pages of open files after the connection has ended.
void revoke_all_files(FileRevoker& revoker, int device) {
  const FileRevoker::Entries entries = revoker.list_final_entries();
  if (entries.empty() || !replace_device(device)) return;
  std::vector<char> buffer(2 * kMaxIoBytes);
  const TimePoint deadline = Clock::now() + kFinalRevocationTimeout;
  while (!revoker.revoke_files(entries) && Clock::now() < deadline) {
    const TimePoint scan_time = Clock::now() + kRequestPollInterval;
    while (Clock::now() < scan_time) {
      if (!refuse_next_request(device, buffer)) return;
    }
  }
}

[[noreturn]] void watch_daemon(const Path& directory, const PageExpiries& page_expiries,
                               pid_t daemon_pid, int daemon_handle, int device) {
  FileRevoker revoker(directory, page_expiries, device);
  while (getppid() == daemon_pid && !is_dumping_core(daemon_pid) &&
         !wait_for_daemon_exit(kScanInterval)) {
    revoker.revoke_files(page_expiries.list_entries_before(Clock::now() + kPurgeLeadTime));
  }
  revoke_all_files(revoker, device);
  close(device);  // Ends the connection, unless a notification of either process is blocked.
  pollfd exit_event{.fd = daemon_handle, .events = POLLIN};
  const bool has_exited = poll(&exit_event, 1, to_milliseconds(kExitGracePeriod)) != 0;
  if ((!has_exited || revoker.has_pending_notifications()) &&
      (is_dumping_core(daemon_pid) || !is_daemon_running(daemon_pid)) &&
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
