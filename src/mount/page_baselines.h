#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "mount/byte_range.h"

namespace cellfs::mount {

// A mapping writes whole pages, but two clients can lock different bytes of one page. For each page
// in which a lock of this mount begins or ends, this keeps what the kernel was last given, so that
// only the bytes that a program changed are sent. No I/O.
class PageBaselines {
 public:
  // From this count on, the pages of ended locks should be forgotten.
  static constexpr size_t kMaxPageCount = 16384;

  // Returns the lock's pages that have no baseline. The caller must purge them.
  std::vector<ByteRange> track_lock(ByteRange lock);
  bool is_full() const { return pages_.size() >= kMaxPageCount; }
  // Forgets all pages but those of `locks`.
  void retain_locks(const std::vector<ByteRange>& locks);
  bool has_page_without_baseline() const;
  // The kernel pads `data` with zeros to fill `pages`.
  void record_read(ByteRange pages, std::string_view data);
  void record_write(uint64_t offset, std::string_view data);
  void record_zeros(ByteRange range);
  // Removes from `ranges` the bytes of `data`, which is at `offset`, that equal their baseline.
  void subtract_unchanged(std::vector<ByteRange>& ranges, uint64_t offset,
                          std::string_view data) const;

 private:
  std::map<uint64_t, std::string> pages_;  // By offset. Empty until the kernel has the page.
};

}  // namespace cellfs::mount
