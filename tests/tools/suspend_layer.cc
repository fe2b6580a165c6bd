// An LD_PRELOAD library that imitates a suspend: CLOCK_BOOTTIME jumps, and the kernel's timeouts do
// not. The file $CELLFS_SUSPEND_FILE holds the total duration in seconds, as a native int64_t.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

namespace {

const std::atomic<int64_t>* suspend_duration_s = nullptr;

[[gnu::constructor]] void map_suspend_file() {
  const char* path = getenv("CELLFS_SUSPEND_FILE");
  if (path == nullptr) abort();
  const int descriptor = open(path, O_RDONLY);
  void* mapping = mmap(nullptr, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
  if (mapping == MAP_FAILED) abort();
  close(descriptor);
  suspend_duration_s = static_cast<const std::atomic<int64_t>*>(mapping);
}

int64_t get_suspend_duration_s() {
  return suspend_duration_s == nullptr ? 0 : suspend_duration_s->load();
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const int result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (clock == CLOCK_BOOTTIME) time->tv_sec += get_suspend_duration_s();
  return result;
}

// cellfs sets only absolute times of CLOCK_BOOTTIME.
int timerfd_settime(int descriptor, int flags, const itimerspec* value,
                    itimerspec* old_value) noexcept {
  itimerspec kernel_value = *value;
  kernel_value.it_value.tv_sec -= get_suspend_duration_s();
  return static_cast<int>(
      syscall(SYS_timerfd_settime, descriptor, flags, &kernel_value, old_value));
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
