#include "base/process.h"

#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <csignal>

namespace cellfs {

Result<Process> Process::start(const ProcessOptions& options) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  for (const auto& [descriptor, path] : {std::pair(STDOUT_FILENO, &options.output_file),
                                         std::pair(STDERR_FILENO, &options.error_file)}) {
    if (path->empty()) continue;
    posix_spawn_file_actions_addopen(&actions, descriptor, path->c_str(),
                                     O_WRONLY | O_CREAT | O_APPEND, 0600);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF |
                                            (options.starts_session ? POSIX_SPAWN_SETSID : 0));

  std::vector<char*> arguments(options.arguments.size() + 1);
  std::ranges::transform(options.arguments, arguments.begin(),
                         [](const std::string& text) { return const_cast<char*>(text.c_str()); });
  pid_t pid = 0;
  const int error_number =
      posix_spawnp(&pid, arguments[0], &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    return make_system_error(error_number, "cannot start " + options.arguments[0]);
  }

  FileDescriptor handle(syscall(SYS_pidfd_open, pid, 0));
  if (!handle.is_open()) return make_system_error(errno, "pidfd_open");
  return Process(pid, std::move(handle));
}

void Process::send_signal(int signal_number) const {
  syscall(SYS_pidfd_send_signal, handle_.get(), signal_number, nullptr, 0);
}

std::optional<int> Process::wait_for_exit(Duration timeout) {
  if (exit_status_) return exit_status_;
  pollfd request{.fd = handle_.get(), .events = POLLIN};
  const int timeout_ms = std::clamp<int64_t>(to_milliseconds(timeout), 0, INT_MAX);
  if (TEMP_FAILURE_RETRY(poll(&request, 1, timeout_ms)) <= 0) return std::nullopt;
  int status = 0;
  CHECK(TEMP_FAILURE_RETRY(waitpid(pid_, &status, 0)) == pid_);
  exit_status_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  return exit_status_;
}

Path get_program_path(std::string_view name) {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path() / name;
}

}  // namespace cellfs
