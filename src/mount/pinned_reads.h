// Direct READs whose buffer is a shared mapping of one of this mount's files.
//
// The kernel pins the buffer's pages before it sends the READ. It also drops pinned pages, at a
// purge and at each mmap of their file, and the data then goes to a page that no file has. A pinned
// page is dirty, so its write-back comes first, and afterwards it is unmapped or filled again. Such
// a READ gets EINTR, and is repeated.
#pragma once

#include <sys/types.h>

#include <deque>
#include <unordered_map>

#include "base/result.h"
#include "base/task.h"
#include "mount/byte_range.h"
#include "mount/elastic_thread_pool.h"

namespace cellfs::mount {

class Request;

class PinnedReads {
 public:
  struct FileRange {
    uint64_t inode_number = 0;
    ByteRange bytes;
  };

  // Call these when the request arrives. An mmap drops a clean page unseen, even between the check
  // and the reply, so a write-back counts as a drop if the file `has_several_handles`.
  void record_write_back(FileRange range, bool has_several_handles);
  void record_fill(FileRange range);
  // The thread is in a call that has pinned nothing.
  void record_other_call(pid_t thread_id);
  // The reply must follow without a suspension. Reads /proc only after a write-back.
  Task<Result<>> check_buffers(Request& request, int descriptor_flags);

 private:
  struct Event {
    FileRange range;
    bool is_fill = false;
    bool counts_as_drop = false;
  };

  void add_event(Event event);
  // Of the events after the first `count`: whether one wrote back a part of `range`, and with
  // `requires_fill`, whether a later one filled that part.
  bool has_write_back_since(uint64_t count, const FileRange& range, bool requires_fill) const;

  uint64_t event_count_ = 0;
  uint64_t count_at_write_back_ = 0;  // After the last one.
  std::deque<Event> recent_events_;
  // event_count_ at a time before the thread's current call. A missing entry counts as 0.
  std::unordered_map<pid_t, uint64_t> counts_by_thread_;
  // A process's mappings cannot be read while its mmap waits for this mount.
  ElasticThreadPool threads_{"read-mappings"};
};

}  // namespace cellfs::mount
