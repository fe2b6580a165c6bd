// An LD_PRELOAD library that adds $CELLFS_CLOCK_OFFSET_S seconds to the wall clock.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const int result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  const char* offset_s = clock == CLOCK_REALTIME ? getenv("CELLFS_CLOCK_OFFSET_S") : nullptr;
  if (offset_s != nullptr) time->tv_sec += std::strtol(offset_s, nullptr, 10);
  return result;
}
