// Keeps data that write accepted but that the server will never store, for its owner to recover.
// See docs/user/mount.md.
#pragma once

#include <string>

#include "base/file.h"
#include "base/thread_pool.h"
#include "mount/write_queue.h"
#include "runtime/event_loop.h"

namespace cellfs::mount {

// Used on its loop's thread, which never waits for the disk.
class FailedWrites {
 public:
  FailedWrites(EventLoop& loop, const Path& cache_directory);

  // A path of its own for the writes of one open file.
  Path make_directory_path(const std::string& file_name) const;
  // Durably adds `writes` to `directory`, and `description` to its log.
  Task<Result<>> save_writes(Path directory, std::string description, WriteRequests writes);

 private:
  EventLoop& loop_;
  const Path root_;
  ThreadPool writer_{"failed-writes", 1};
};

}  // namespace cellfs::mount
