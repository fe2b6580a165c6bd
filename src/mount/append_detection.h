// The kernel sends a write with RWF_APPEND as a plain write at its own size of the file, so only
// the caller's system call arguments show the flag. They also show whether a WRITE is only a part
// of that call. See journal/append-flag.md.
#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/task.h"
#include "client/types.h"
#include "mount/byte_range.h"
#include "mount/elastic_thread_pool.h"
#include "mount/thread_state.h"
#include "runtime/event_loop.h"

namespace cellfs::mount {

struct WriteCall {
  int flags = 0;                       // RWF_APPEND and the like.
  std::optional<uint64_t> byte_count;  // Of write and pwrite.
  uint64_t address = 0;                // Of their buffer, or of the iovec array of writev.
  uint64_t buffer_count = 0;           // 0 for a call without buffers, such as splice.
  SystemCall system_call{};
};

class AppendDetector {
 public:
  explicit AppendDetector(EventLoop& loop) : loop_(loop) {}

  // The system call for which `thread` has queued a request. Empty for io_uring, AIO, a
  // thread that the daemon may not trace, and one that does not sleep before `options.deadline`.
  Task<std::optional<SystemCall>> await_system_call(pid_t thread, client::CallOptions options);
  // The same for a WRITE.
  Task<std::optional<WriteCall>> read_write_call(pid_t thread, client::CallOptions options);
  // The file offsets at which the kernel ends a direct WRITE of this call, which starts at
  // `offset`, and is certain to send another. Empty if the call is too long to be atomic, or if the
  // thread's memory cannot be read in time.
  Task<std::vector<uint64_t>> list_split_offsets(pid_t thread, WriteCall call, uint64_t offset,
                                                 client::CallOptions options);
  // The addresses of the call's buffers. Empty if the thread's memory cannot be read in time.
  Task<std::vector<ByteRange>> list_buffers(pid_t thread, WriteCall call,
                                            client::CallOptions options);
  // Reads `part` of the concatenation of `buffers`. Empty in the same case.
  Task<std::optional<std::string>> read_buffers(pid_t thread, std::vector<ByteRange> buffers,
                                                ByteRange part, client::CallOptions options);
  // Whether no buffer lies in a mapping of that file. False in the same case.
  Task<bool> are_outside_file(pid_t thread, std::vector<ByteRange> buffers, uint64_t inode_number,
                              client::CallOptions options);

 private:
  // Calls `read` on another thread. The result is a default value if `options` end the wait.
  template <typename Value>
  Task<Value> run_memory_read(std::function<Value()> read, client::CallOptions options);
  // Empty if /proc refuses.
  std::string read_system_call(pid_t thread);

  EventLoop& loop_;
  // Opening the file costs more than reading it, so that of the last writer stays open.
  pid_t thread_ = 0;
  std::optional<File> file_;
  // Reading another process's memory can wait for a page fault in this mount.
  ElasticThreadPool threads_{"read-iovecs"};
};

}  // namespace cellfs::mount
