#include "base/process.h"

#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <csignal>
#include <cstring>

namespace cellfs {
namespace {

bool redirect_descriptor(int descriptor, const char* path, int flags) {
  if (*path == '\0') return true;
  // O_CREAT blocks on a frozen file system even if the file exists, and vfork blocks the parent.
  int file = open(path, flags & ~O_CREAT);
  if (file < 0) file = open(path, flags, 0600);
  return dup2(file, descriptor) >= 0;
}

// Runs between vfork and exec, so it makes only system calls. Returns only on failure.
void execute_child(const ProcessOptions& options, char* const* arguments, char* const* environment,
                   pid_t parent_pid) {
  for (int signal_number = 1; signal_number < NSIG; ++signal_number) {
    (void)signal(signal_number, SIG_DFL);
  }
  sigset_t signals;
  sigemptyset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  for (const int cpu : options.cpus) CPU_SET(cpu, &cpus);

  constexpr int kAppendFlags = O_WRONLY | O_CREAT | O_APPEND;
  if (redirect_descriptor(STDIN_FILENO, options.input_file.c_str(), O_RDONLY) &&
      redirect_descriptor(STDOUT_FILENO, options.output_file.c_str(), kAppendFlags) &&
      redirect_descriptor(STDERR_FILENO, options.error_file.c_str(), kAppendFlags) &&
      close_range(STDERR_FILENO + 1, UINT_MAX, 0) == 0 &&
      (!options.starts_session || setsid() >= 0) &&
      (options.cpus.empty() || sched_setaffinity(0, sizeof(cpus), &cpus) == 0) &&
      (!options.dies_with_parent ||
       (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_pid))) {
    execvpe(arguments[0], arguments, environment);
  }
}

// Ends with a null pointer.
std::vector<char*> list_pointers(const std::vector<std::string>& texts) {
  std::vector<char*> pointers(texts.size() + 1);
  std::ranges::transform(texts, pointers.begin(),
                         [](const std::string& text) { return const_cast<char*>(text.c_str()); });
  return pointers;
}

}  // namespace

Result<Process> Process::start(const ProcessOptions& options) {
  const std::vector<char*> arguments = list_pointers(options.arguments);
  std::vector<char*> environment = list_pointers(options.environment);
  for (char* const* variable = environ; *variable != nullptr; ++variable) {
    const std::string_view prefix(*variable, std::strcspn(*variable, "=") + 1);
    const auto replaces = [&](const std::string& added) { return added.starts_with(prefix); };
    if (std::ranges::none_of(options.environment, replaces))
      environment.insert(environment.end() - 1, *variable);
  }

  // posix_spawn can set neither the affinity nor the parent-death signal. Signals are blocked so
  // that no handler runs in the child while it shares this memory.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const pid_t parent_pid = getpid();
  volatile int error_number = 0;
  const pid_t pid = vfork();  // NOLINT(bugprone-unsafe-functions)
  if (pid == 0) {
    execute_child(options, arguments.data(), environment.data(), parent_pid);
    error_number = errno;
    _exit(127);
  }
  if (pid < 0) error_number = errno;
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);

  if (error_number == 0) return open(pid);
  if (pid > 0) TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
  return make_system_error(error_number, "cannot start " + options.arguments[0]);
}

Result<Process> Process::open(pid_t pid) {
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
  CHECK(TEMP_FAILURE_RETRY(waitpid(pid_, &status, 0)) == pid_ || errno == ECHILD);
  exit_status_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  return exit_status_;
}

Path get_program_path(std::string_view name) {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path() / name;
}

}  // namespace cellfs
