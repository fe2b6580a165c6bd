#include "mount/directory_stream.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/random.h"

namespace cellfs::mount {
namespace {

using client::DirectoryEntry;
using client::Listing;
using Entries = std::vector<DirectoryEntry>;

// Positions in the ranges are [2^62, 2^63), since an off_t is signed.
constexpr uint64_t kFirstRangePosition = uint64_t{1} << 62;
constexpr uint64_t kRangeWidth = uint64_t{1} << 42;
constexpr size_t kMaxRangeCount = kFirstRangePosition / kRangeWidth - 1;
// A range can have gained any number of entries when it is read again.
constexpr size_t kMaxPageEntryCount = 4 * DirectoryStream::kPageEntryCount;

uint64_t get_range_start(size_t index) { return kFirstRangePosition + index * kRangeWidth; }
size_t get_range_index(uint64_t position) { return (position - kFirstRangePosition) / kRangeWidth; }

// `part` follows `listing`, whose entries are `entries`.
void append_part(Listing& listing, Entries& entries, const Listing& part) {
  entries.insert(entries.end(), part.entries->begin(), part.entries->end());
  listing.is_complete = part.is_complete;
  listing.is_atomic &= part.is_atomic && part.directory.attributes.data_version() ==
                                             listing.directory.attributes.data_version();
}

}  // namespace

DirectoryStream::DirectoryStream(Listing head, const Source& source) : head_(std::move(head)) {
  if (head_.entries->size() <= kPageEntryCount || source.has_capacity()) return;
  // A cached listing, which this stream would keep in memory after the cache has dropped it.
  const auto first = head_.entries->begin();
  head_.entries = std::make_shared<Entries>(first, first + kPageEntryCount);
  head_.is_complete = false;
}

Task<Result<size_t>> DirectoryStream::seek_position(uint64_t position, const Source& source) {
  if (position < kFirstRangePosition) {
    while (position >= head_.entries->size() && !head_.is_complete && ranges_.empty() &&
           source.has_capacity()) {
      CO_TRY(co_await extend_head(source));
    }
    if (position < head_.entries->size() || head_.is_complete) {
      is_in_head_ = true;
      co_return std::min<uint64_t>(position, head_.entries->size());
    }
  }
  if (position == head_.entries->size()) {
    position = get_range_start(0);
  } else if (position < kFirstRangePosition || get_range_index(position) >= ranges_.size()) {
    co_return make_error(ErrorCode::kInvalidArgument, "position {} is not from this open directory",
                         position);
  }
  while (true) {
    if (get_range_index(position) == ranges_.size()) {
      CO_TRY(co_await add_range(source));
    } else if (position < page_.begin || position >= page_.end) {
      CO_TRY(co_await reload_range(position, source));
    }
    const size_t index =
        std::ranges::upper_bound(page_.positions, position) - page_.positions.begin();
    if (index < page_.positions.size() ||
        (has_last_range_ && page_.end == get_range_start(ranges_.size()))) {
      is_in_head_ = false;
      co_return index;
    }
    position = page_.end;
  }
}

Task<Result<>> DirectoryStream::extend_head(const Source& source) {
  pending_entry_count_ = kGrowthEntryCount;
  const Result<Listing> part =
      co_await source.fetch_entries({.after_name = get_name_before(0),
                                     .skipped_count = head_.entries->size(),
                                     .max_count = kGrowthEntryCount});
  pending_entry_count_ = 0;
  CO_TRY(part);
  if (!grown_entries_) head_.entries = grown_entries_ = std::make_shared<Entries>(*head_.entries);
  append_part(head_, *grown_entries_, *part);
  if (head_.is_complete) source.on_complete(head_);
  co_return {};
}

Task<Result<>> DirectoryStream::add_range(const Source& source) {
  if (ranges_.size() == kMaxRangeCount) {
    co_return make_error(ErrorCode::kTooLarge, "the directory has over {} entries",
                         kMaxRangeCount * kPageEntryCount);
  }
  const size_t index = ranges_.size();
  CO_TRY_ASSIGN(const Listing part,
                co_await source.fetch_entries({.after_name = get_name_before(index),
                                               .skipped_count = SIZE_MAX,
                                               .max_count = kPageEntryCount}));
  ranges_.push_back({part.entries->empty() ? get_name_before(index) : part.entries->back().name});
  has_last_range_ = part.is_complete;
  do {
    ranges_.back().hash_seed = generate_random_id();
    page_ = make_page(part, get_range_start(index));
  } while (std::ranges::adjacent_find(page_.positions) != page_.positions.end());
  co_return {};
}

Task<Result<>> DirectoryStream::reload_range(uint64_t position, const Source& source) {
  const size_t index = get_range_index(position);
  std::optional<Page> page;
  for (std::string after_name = get_name_before(index);;) {
    CO_TRY_ASSIGN(
        const Listing part,
        co_await source.fetch_entries(
            {.after_name = after_name, .skipped_count = SIZE_MAX, .max_count = kPageEntryCount}));
    Listing listing = part;
    if (page) {
      listing = page->listing;
      const auto entries = std::make_shared<Entries>(*listing.entries);
      append_part(listing, *entries, part);
      listing.entries = entries;
    }
    const uint64_t end = page ? page->end : UINT64_MAX;
    page = make_page(std::move(listing), position);
    page->end = std::min(page->end, end);
    if (part.is_complete || part.entries->back().name >= ranges_[index].last_name) break;
    after_name = part.entries->back().name;
  }
  page_ = *std::move(page);
  co_return {};
}

const std::string& DirectoryStream::get_name_before(size_t range_index) const {
  return range_index == 0 ? head_.entries->back().name : ranges_[range_index - 1].last_name;
}

// Selects the first entries of `listing` that follow `begin` in its range.
DirectoryStream::Page DirectoryStream::make_page(Listing listing, uint64_t begin) const {
  const size_t range_index = get_range_index(begin);
  const Range& range = ranges_[range_index];
  std::vector<std::pair<uint64_t, const DirectoryEntry*>> selected;
  for (const DirectoryEntry& entry : *listing.entries) {
    const uint64_t position = get_range_start(range_index) + 1 +
                              compute_checksum(entry.name, range.hash_seed) % (kRangeWidth - 1);
    if (position > begin && entry.name <= range.last_name) selected.emplace_back(position, &entry);
  }
  std::ranges::sort(selected);
  Page page{.begin = begin, .end = get_range_start(range_index + 1)};
  if (selected.size() > kMaxPageEntryCount) {
    selected.resize(kMaxPageEntryCount);
    page.end = selected.back().first;
  }
  const auto entries = std::make_shared<Entries>();
  for (const auto& [position, entry] : selected) {
    page.positions.push_back(position);
    entries->push_back(*entry);
  }
  page.listing = std::move(listing);
  page.listing.entries = entries;
  return page;
}

}  // namespace cellfs::mount
