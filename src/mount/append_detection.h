// The kernel sends a write with RWF_APPEND as a plain write at its own size of the file, so only
// the caller's system call arguments show the flag. See journal/append-flag.md.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "base/file.h"
#include "base/task.h"
#include "client/types.h"
#include "runtime/event_loop.h"

namespace cellfs::mount {

class AppendDetector {
 public:
  explicit AppendDetector(EventLoop& loop) : loop_(loop) {}

  // The RWF_ flags of the write for which `thread` has queued a WRITE. Empty for io_uring, AIO, a
  // thread that the daemon may not trace, and one that does not sleep before `options.deadline`.
  Task<std::optional<int>> read_write_flags(pid_t thread, client::CallOptions options);

 private:
  // Empty if /proc refuses.
  std::string read_system_call(pid_t thread);

  EventLoop& loop_;
  // Opening the file costs more than reading it, so that of the last writer stays open.
  pid_t thread_ = 0;
  std::optional<File> file_;
};

}  // namespace cellfs::mount
