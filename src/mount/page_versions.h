// The data_version at which the kernel got each page of a file, for pb::WriteFile's
// base_data_version. A version that is too low would make the server skip a program's stores, so
// the results are upper bounds. No I/O.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "mount/byte_range.h"

namespace cellfs::mount {

class PageVersions {
 public:
  // No page is older than `data_version`.
  void raise_min_version(uint64_t data_version) {
    if (data_version <= min_version_) return;
    min_version_ = data_version;
    std::erase_if(newer_reads_, [&](const auto& read) { return read.second <= data_version; });
  }

  void record_read(ByteRange pages, uint64_t data_version) {
    if (data_version > min_version_) newer_reads_.emplace_back(pages, data_version);
  }

  // Splits `range` into parts that have one version each. 0: unknown.
  std::vector<std::pair<ByteRange, uint64_t>> split_by_version(ByteRange range) const {
    std::vector<std::pair<ByteRange, uint64_t>> parts;
    for (uint64_t start = range.start; start < range.end; start = parts.back().first.end) {
      const ByteRange part{start, std::min(round_to_pages({start, start + 1}).end, range.end)};
      uint64_t version = min_version_;
      for (const auto& [pages, read_version] : newer_reads_) {
        if (pages.overlaps(part)) version = std::max(version, read_version);
      }
      if (!parts.empty() && parts.back().second == version) {
        parts.back().first.end = part.end;
      } else {
        parts.emplace_back(part, version);
      }
    }
    return parts;
  }

 private:
  uint64_t min_version_ = 0;
  std::vector<std::pair<ByteRange, uint64_t>> newer_reads_;
};

}  // namespace cellfs::mount
