// pam_cellfs.so HOOK: runs `HOOK EVENT USER SERVICE` when a session opens or closes, and when its
// credentials are renewed.
//
// pam_exec would pass on the session's environment, which its user can write, and the dynamic
// loader and the shell obey that before the first line of a script. See journal/login-module.md.
#include <fcntl.h>
#include <security/pam_ext.h>
#include <security/pam_modules.h>
#include <security/pam_modutil.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <syslog.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <cstring>

namespace {

// Runs in the child of a process that may have threads, so it makes only system calls. `input`
// becomes the standard input.
[[noreturn]] void execute_hook(const char* const* arguments, const char* input) {
  constexpr std::array<const char*, 2> kEnvironment = {"PATH=/usr/sbin:/usr/bin:/sbin:/bin",
                                                       nullptr};
  sigset_t no_signals;
  sigemptyset(&no_signals);
  // With su, the real user and the terminal are the caller's, who could stop the hook through them.
  // A screen locker may run as its user.
  const uid_t user = geteuid() == 0 ? 0 : getuid();
  const gid_t group = geteuid() == 0 ? 0 : getgid();
  const bool is_isolated =
      setresgid(group, group, group) == 0 && setresuid(user, user, user) == 0 && setsid() >= 0 &&
      chdir("/") == 0 && sigprocmask(SIG_SETMASK, &no_signals, nullptr) == 0 &&
      dup2(memfd_create("input", 0), STDIN_FILENO) >= 0 &&
      pwrite(STDIN_FILENO, input, std::strlen(input), 0) >= 0 &&
      dup2(open("/dev/null", O_WRONLY), STDOUT_FILENO) >= 0 &&
      dup2(STDOUT_FILENO, STDERR_FILENO) >= 0 && close_range(STDERR_FILENO + 1, ~0U, 0) == 0;
  if (is_isolated) {
    execve(arguments[0], const_cast<char* const*>(arguments),
           const_cast<char* const*>(kEnvironment.data()));
  }
  _exit(127);
}

int run_hook(pam_handle_t* handle, const char* event, const char* ticket_cache, int option_count,
             const char** options) {
  const char* name = nullptr;
  const passwd* account = pam_get_user(handle, &name, nullptr) == PAM_SUCCESS
                              ? pam_modutil_getpwnam(handle, name)
                              : nullptr;
  if (account == nullptr) return PAM_USER_UNKNOWN;
  if (option_count != 1) {
    pam_syslog(handle, LOG_ERR, "expected one argument, the path of the hook");
    return PAM_SERVICE_ERR;
  }
  const void* service = nullptr;
  pam_get_item(handle, PAM_SERVICE, &service);
  const std::array<const char*, 5> arguments = {options[0], event, name,
                                                static_cast<const char*>(service), nullptr};

  // The application's handler could reap the child first.
  struct sigaction default_action{};
  struct sigaction previous_action{};
  sigaction(SIGCHLD, &default_action, &previous_action);
  const pid_t pid = fork();
  if (pid == 0) execute_hook(arguments.data(), ticket_cache != nullptr ? ticket_cache : "");
  int status = -1;
  if (pid > 0) TEMP_FAILURE_RETRY(waitpid(pid, &status, 0));
  sigaction(SIGCHLD, &previous_action, nullptr);
  if (status == 0) return PAM_SUCCESS;
  pam_syslog(handle, LOG_ERR, "%s %s failed with wait status %d", options[0], event, status);
  return PAM_SESSION_ERR;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
int pam_sm_open_session(pam_handle_t* handle, int /*flags*/, int option_count,
                        const char** options) {
  return run_hook(handle, "open_session", pam_getenv(handle, "KRB5CCNAME"), option_count, options);
}

int pam_sm_close_session(pam_handle_t* handle, int /*flags*/, int option_count,
                         const char** options) {
  return run_hook(handle, "close_session", nullptr, option_count, options);
}

// The module is in the authentication stack only to be told of renewals.
int pam_sm_authenticate(pam_handle_t* /*handle*/, int /*flags*/, int /*option_count*/,
                        const char** /*options*/) {
  return PAM_IGNORE;
}

int pam_sm_setcred(pam_handle_t* handle, int flags, int option_count, const char** options) {
  if ((flags & (PAM_REINITIALIZE_CRED | PAM_REFRESH_CRED)) != 0) {
    // pam_krb5 looks for the cache to refresh in the same order.
    const char* ticket_cache = pam_getenv(handle, "KRB5CCNAME");
    if (ticket_cache == nullptr) ticket_cache = secure_getenv("KRB5CCNAME");
    run_hook(handle, "renew_token", ticket_cache, option_count, options);
  }
  return PAM_IGNORE;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
