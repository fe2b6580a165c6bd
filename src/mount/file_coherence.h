// Performs the steps that KernelFile plans for the open files of read-write volumes.
#pragma once

#include <memory>

#include "base/result.h"
#include "base/task.h"
#include "client/types.h"
#include "mount/elastic_thread_pool.h"
#include "mount/node_table.h"
#include "runtime/event_loop.h"

struct fuse_session;

namespace cellfs::mount {

struct MountState;

// Callers own `file` until the task ends. A READ may await these tasks once it is parked. A cached
// WRITE must not.
class FileCoherence {
 public:
  enum class Caller {
    kRequest,
    // Fails if the kernel keeps ignoring the size: a truncation or write may wait for its page.
    // Newer kernels wait for that page before any extension, so it gives up if a probe blocks.
    kRead,
    // Fails likewise. It ends once the kernel's size is not too large, and not earlier.
    kShortRead,
    // Fails if it needs a callback or the end of a resize: both may wait for its confirmation.
    kInvalidation,
  };

  FileCoherence(MountState& mount, fuse_session* session);

  // The file's status. If the file has readers, it waits until a callback covers them.
  Task<Result<client::Status>> fetch_status(OpenState& file, client::CallOptions options);
  // The same, once the kernel's pages and size are current too.
  Task<Result<client::Status>> revalidate_file(OpenState& file, client::CallOptions options);
  // Brings the pages and size up to the newest known version.
  Task<Result<>> update_file(OpenState& file, client::CallOptions options,
                             Caller caller = Caller::kRequest);
  // Writes back the dirty pages in `range`, and drops all pages there. With `is_revocation`,
  // it waits for no READ: those fetch their data again.
  Task<Result<>> purge_pages(OpenState& file, ByteRange range, client::CallOptions options,
                             bool is_revocation = false);

  // Ends when the file is current or revoked, with or without a server.
  Task<> protect_file(std::shared_ptr<OpenState> file);
  // Starts protect_file if the file needs it. Call it after a reply that did not wait for coverage.
  void check_file(OpenState& file);
  void check_all_files();
  // Adopts the client's cached status, and schedules the file's revocation. False if there is none.
  bool refresh_coverage(OpenState& file);
  // Tells the watchdog what it must do for the file if the daemon stops running.
  void publish_expiry(OpenState& file);
  // Call it before answering a request.
  void observe_watchdog();

 private:
  Task<Result<>> run_purge(ElasticThreadPool& threads, OpenState& file, ByteRange range,
                           client::CallOptions options, bool is_revocation);
  // Waits for another update's purge instead, if there is one. The pages may then still be stale.
  Task<Result<>> purge_stale_pages(OpenState& file, client::CallOptions options);
  Task<bool> try_update(OpenState& file, TimePoint coverage_end);
  Task<bool> try_revocation(OpenState& file, TimePoint coverage_end);

  MountState& mount_;
  fuse_session* session_;
  Timer check_timer_;
  TimePoint check_time_ = TimePoint::max();
  uint64_t watchdog_revocation_count_ = 0;
  ElasticThreadPool threads_{"notify-pages"};
  // For the notifications that a READ may wait for, as all of `threads_` may wait for its page.
  ElasticThreadPool read_threads_{"notify-for-read"};
};

}  // namespace cellfs::mount
