// The data_version at which the kernel got each page of a file, for pb::WriteFile's
// base_data_version. A version that is too low would make the server skip a program's stores, so
// the results are upper bounds. No I/O.
//
// A purge does not raise them: Linux 6.1 can withhold a write-back of the dropped page. It fills a
// page again only after that write-back, so a write-back always has the version of the last fill.
#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "mount/byte_range.h"

namespace cellfs::mount {

class PageVersions {
 public:
  // To bound the memory, a page takes the version of a purge after at least this many later fills.
  static constexpr int kRetainedFillCount = 4096;

  // No page and no write-back is older than `data_version`.
  void raise_min_version(uint64_t data_version);
  // For the whole pages in `range`. No page in the kernel's cache is older than `cache_version`.
  void record_fill(ByteRange range, uint64_t data_version, uint64_t cache_version);
  // This mount has truncated the file, and the kernel will not clip write-backs to `size`.
  void record_truncation(uint64_t size, uint64_t data_version);

  // Splits `range` into parts that have one version each, and omits truncated bytes. 0: unknown.
  std::vector<std::pair<ByteRange, uint64_t>> split_by_version(ByteRange range) const;

 private:
  uint64_t get_version(uint64_t offset) const;

  std::map<uint64_t, uint64_t> versions_ = {{0, 0}};  // By offset. Each applies until the next.
  uint64_t min_version_ = 0;
  uint64_t next_min_version_ = 0;
  int fill_count_ = 0;  // Since next_min_version_ was set.
  uint64_t truncation_size_ = 0;
  uint64_t truncation_version_ = 0;
};

}  // namespace cellfs::mount
