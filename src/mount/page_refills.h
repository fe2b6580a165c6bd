// Finds cached writes whose pages may have been replaced before their data was queued. No I/O.
//
// The kernel copies a write into a valid page and unlocks it before it sends the WRITE. A purge and
// another thread's READ can follow, and the new page then lacks the write.
#pragma once

#include <sys/types.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "mount/byte_range.h"

namespace cellfs::mount {

class PageRefills {
 public:
  void record_read(ByteRange pages, pid_t thread) {
    if (reads_.size() == kMaxReadCount) reads_.erase(reads_.begin());
    reads_.emplace_back(pages, thread);
  }

  // Call it once the write is queued. Writes hold the inode's lock, so the next one's copy follows
  // all READs until now. So does this one's copy follow the READs of its own thread.
  bool may_have_missed_write(ByteRange range, pid_t thread) {
    const bool has_overlap = std::ranges::any_of(reads_, [&](const auto& read) {
      return read.first.overlaps(range) && (read.second != thread || thread == 0);
    });
    reads_.clear();
    return has_overlap;
  }

 private:
  static constexpr size_t kMaxReadCount = 256;

  std::vector<std::pair<ByteRange, pid_t>> reads_;
};

}  // namespace cellfs::mount
