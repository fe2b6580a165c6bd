#include "base/daemon.h"

#include <google/protobuf/stubs/logging.h>
#include <malloc.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>

#include "base/limits.h"
#include "base/log.h"
#include "base/log_output.h"
#include "base/openssl_setup.h"
#include "base/thread_priority.h"

namespace cellfs {

sigset_t get_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  return signals;
}

void prepare_daemon() {
  const sigset_t signals = get_stop_signals();
  CHECK(pthread_sigmask(SIG_BLOCK, &signals, nullptr) == 0);
  CHECK(std::signal(SIGPIPE, SIG_IGN) != SIG_ERR);
  umask(0077);
  initialize_openssl();
  set_time_slice(300us);  // A call passes through several threads that compete for the CPUs.
  // Otherwise any caller could fill the log, by sending invalid UTF-8.
  google::protobuf::SetLogHandler(nullptr);
  raise_descriptor_limit();
}

size_t raise_descriptor_limit() {
  rlimit limit{};
  CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  limit.rlim_cur = limit.rlim_max;
  CHECK(setrlimit(RLIMIT_NOFILE, &limit) == 0);
  return limit.rlim_cur;
}

void retain_freed_buffers() {
  mallopt(M_MMAP_THRESHOLD, 2 * kMaxFrameBytes);
  mallopt(M_TRIM_THRESHOLD, 128 * kMiB);
}

void wait_for_stop_signal() {
  const sigset_t signals = get_stop_signals();
  int signal_number = 0;
  CHECK(sigwait(&signals, &signal_number) == 0);
}

int report_exit(const Result<>& result) {
  if (!result) log_error("{}", result.error().message);
  flush_log();
  return result ? 0 : 1;
}

}  // namespace cellfs
