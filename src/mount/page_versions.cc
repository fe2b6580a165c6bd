#include "mount/page_versions.h"

#include <algorithm>
#include <iterator>

namespace cellfs::mount {

void PageVersions::raise_min_version(uint64_t data_version) {
  if (data_version <= min_version_) return;
  min_version_ = data_version;
  for (const auto& [offset, version] : std::exchange(versions_, {})) {
    const uint64_t raised_version = std::max(version, min_version_);
    if (versions_.empty() || versions_.rbegin()->second != raised_version)
      versions_.emplace_hint(versions_.end(), offset, raised_version);
  }
}

void PageVersions::record_fill(ByteRange range, uint64_t data_version, uint64_t cache_version) {
  const uint64_t start = round_to_pages({0, range.start}).end;
  const uint64_t end = round_to_pages({range.end}).start;
  data_version = std::max(data_version, cache_version);
  if (start >= end || data_version <= min_version_) return;
  versions_.try_emplace(end, get_version(end));
  versions_.erase(versions_.lower_bound(start), versions_.find(end));
  versions_.emplace(start, data_version);
  if (++fill_count_ < kRetainedFillCount) return;
  fill_count_ = 0;
  raise_min_version(std::exchange(next_min_version_, cache_version));
}

void PageVersions::record_truncation(uint64_t size, uint64_t data_version) {
  truncation_size_ = size;
  truncation_version_ = data_version;
}

std::vector<std::pair<ByteRange, uint64_t>> PageVersions::split_by_version(ByteRange range) const {
  std::vector<std::pair<ByteRange, uint64_t>> parts;
  for (auto next = versions_.upper_bound(range.start); range.start < range.end;) {
    const uint64_t version = std::prev(next)->second;
    while (next != versions_.end() && next->first < range.end && next->second == version) ++next;
    ByteRange part = range;
    if (next != versions_.end()) part.end = std::min(range.end, (next++)->first);
    range.start = part.end;
    if (version < truncation_version_) part.end = std::min(part.end, truncation_size_);
    if (part.start < part.end) parts.emplace_back(part, version);
  }
  return parts;
}

uint64_t PageVersions::get_version(uint64_t offset) const {
  return std::prev(versions_.upper_bound(offset))->second;
}

}  // namespace cellfs::mount
