#include "mount/append_detection.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "client/waiter.h"
#include "mount/thread_state.h"

namespace cellfs::mount {
namespace {

// A synchronous writer sleeps right after it has queued its request, unless it is preempted.
constexpr Duration kSpinDuration = 200us;
constexpr std::array<uint64_t, 8> kWriteCalls = {SYS_write,   SYS_pwrite64,       SYS_writev,
                                                 SYS_pwritev, SYS_pwritev2,       SYS_sendfile,
                                                 SYS_splice,  SYS_copy_file_range};

}  // namespace

std::string AppendDetector::read_system_call(pid_t thread) {
  std::array<char, 256> buffer{};
  const auto read_text = [&] {
    return pread(file_->get_descriptor(), buffer.data(), buffer.size() - 1, 0) > 0;
  };
  if (!file_ || thread != thread_ ||
      !read_text()) {  // The ID may also have passed to a new thread.
    Result<File> file = File::open(fmt::format("/proc/{}/syscall", thread), O_RDONLY);
    if (!file) return {};
    thread_ = thread;
    file_.emplace(*std::move(file));
    read_text();
  }
  return buffer.data();
}

Task<std::optional<int>> AppendDetector::read_write_flags(pid_t thread,
                                                          client::CallOptions options) {
  const TimePoint spin_end_time = Clock::now() + kSpinDuration;
  std::string text = read_system_call(thread);
  while (text.starts_with("running") && Clock::now() < options.deadline && !is_cancelled(options)) {
    if (Clock::now() < spin_end_time) {
      sched_yield();
    } else {
      co_await loop_.sleep_for(kSpinDuration);
    }
    text = read_system_call(thread);
  }
  const std::optional<SystemCall> call = parse_system_call(std::move(text));
  if (!call || std::ranges::count(kWriteCalls, call->number) == 0) co_return std::nullopt;
  co_return call->number == SYS_pwritev2 ? call->arguments[5] : 0;
}

}  // namespace cellfs::mount
