#include "mount/page_baselines.h"

#include <algorithm>
#include <utility>

namespace cellfs::mount {

std::vector<ByteRange> PageBaselines::track_lock(ByteRange lock) {
  std::vector<ByteRange> missing_pages;
  for (const uint64_t boundary : {lock.start, lock.end}) {
    if (boundary == UINT64_MAX || boundary % get_page_size() == 0) continue;
    const ByteRange page = round_to_pages({boundary, boundary});
    if (pages_[page.start].empty()) missing_pages.push_back(page);
  }
  return missing_pages;
}

void PageBaselines::retain_locks(const std::vector<ByteRange>& locks) {
  auto old_pages = std::exchange(pages_, {});
  for (const ByteRange lock : locks) track_lock(lock);
  for (auto& [offset, baseline] : pages_) baseline = std::move(old_pages[offset]);
}

bool PageBaselines::has_page_without_baseline() const {
  return std::ranges::any_of(pages_, [](const auto& page) { return page.second.empty(); });
}

void PageBaselines::record_read(ByteRange pages, std::string_view data) {
  for (auto page = pages_.lower_bound(pages.start); page != pages_.lower_bound(pages.end); ++page) {
    page->second = data.substr(std::min(page->first - pages.start, data.size()), get_page_size());
    page->second.resize(get_page_size());
  }
}

void PageBaselines::record_write(uint64_t offset, std::string_view data) {
  for (auto page = pages_.lower_bound(round_to_pages({offset}).start);
       page != pages_.end() && page->first < offset + data.size(); ++page) {
    const uint64_t start = std::max(offset, page->first);
    const auto part = data.substr(start - offset, page->first + get_page_size() - start);
    // The kernel does not keep part of a page that it has not read.
    if (page->second.empty() && part.size() < get_page_size()) continue;
    page->second.replace(start - page->first, part.size(), part);
  }
}

void PageBaselines::record_zeros(ByteRange range) {
  for (auto page = pages_.lower_bound(round_to_pages(range).start);
       page != pages_.end() && page->first < range.end; ++page) {
    auto& [page_offset, baseline] = *page;
    const uint64_t end = std::min(range.end - page_offset, baseline.size());
    const uint64_t start = std::min(std::max(range.start, page_offset) - page_offset, end);
    baseline.replace(start, end - start, end - start, '\0');
  }
}

void PageBaselines::subtract_unchanged(std::vector<ByteRange>& ranges, uint64_t offset,
                                       std::string_view data) const {
  for (ByteRange range : std::exchange(ranges, {})) {
    for (auto page = pages_.lower_bound(round_to_pages(range).start);
         page != pages_.end() && page->first < range.end; ++page) {
      const auto& [page_offset, baseline] = *page;
      const uint64_t end = std::min(range.end, page_offset + baseline.size());
      for (uint64_t position = std::max(range.start, page_offset); position < end; ++position) {
        if (data[position - offset] != baseline[position - page_offset]) continue;
        if (range.start < position) ranges.push_back({range.start, position});
        range.start = position + 1;
      }
    }
    if (range.start < range.end) ranges.push_back(range);
  }
}

}  // namespace cellfs::mount
