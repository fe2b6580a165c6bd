#include "client/cached_contents.h"

#include <algorithm>

namespace cellfs::client {
namespace {

constexpr size_t kMapNodeBytes = 96;
constexpr size_t kExtentOverheadBytes = 144;

uint64_t get_block_offset(uint64_t offset) { return offset - offset % kBlockBytes; }

}  // namespace

CachedData::Extents::const_iterator CachedData::find_extent(uint64_t offset) const {
  auto extent = extents_.upper_bound(offset);
  if (extent == extents_.begin()) return extents_.end();
  --extent;
  return offset < extent->first + extent->second->size() ? extent : extents_.end();
}

bool CachedData::visit_range(uint64_t offset, size_t length, auto visit) const {
  for (const uint64_t end = std::min(offset + length, file_size_); offset < end;) {
    const auto extent = find_extent(offset);
    if (extent == extents_.end()) return false;
    const auto bytes =
        std::string_view(*extent->second).substr(offset - extent->first, end - offset);
    visit(extent->second, bytes);
    offset += bytes.size();
  }
  return true;
}

bool CachedData::has_range(uint64_t offset, size_t length) const {
  return visit_range(offset, length, [](const auto&, std::string_view) {});
}

std::optional<std::string> CachedData::read_range(uint64_t offset, size_t length) const {
  if (!has_range(offset, length)) return std::nullopt;
  std::string data;
  if (offset < file_size_) data.reserve(std::min(length, file_size_ - offset));
  visit_range(offset, length, [&](const auto&, std::string_view bytes) { data.append(bytes); });
  return data;
}

std::optional<std::vector<SharedSlice>> CachedData::share_range(uint64_t offset,
                                                                size_t length) const {
  std::vector<SharedSlice> slices;
  const auto add_slice = [&](const auto& buffer, std::string_view bytes) {
    slices.push_back({buffer, bytes});
  };
  if (!visit_range(offset, length, add_slice)) return std::nullopt;
  return slices;
}

void CachedData::write_range(uint64_t offset, std::string_view data, bool adds_blocks) {
  while (!data.empty() && offset < file_size_) {
    const uint64_t block_offset = get_block_offset(offset);
    const size_t block_size = std::min<uint64_t>(kBlockBytes, file_size_ - block_offset);
    const std::string_view part = data.substr(0, block_offset + block_size - offset);
    if (std::optional<std::string> block = take_block(block_offset)) {
      block->replace(offset - block_offset, part.size(), part);
      insert_block(block_offset, *std::move(block));
    } else if (adds_blocks && part.size() == block_size) {
      insert_block(block_offset, std::string(part));
    }
    offset += part.size();
    data.remove_prefix(part.size());
  }
}

void CachedData::add_buffer(uint64_t offset, SharedBuffer buffer) {
  const uint64_t end = offset + buffer->size();
  const bool has_whole_blocks = offset % kBlockBytes == 0 && offset < end && end <= file_size_ &&
                                (end % kBlockBytes == 0 || end == file_size_);
  if (has_whole_blocks && find_extent(offset) == extents_.end() &&
      extents_.lower_bound(offset) == extents_.lower_bound(end)) {
    insert_extent(offset, std::move(buffer));
  } else {
    write_range(offset, *buffer);
  }
}

void CachedData::resize_file(uint64_t file_size) {
  const uint64_t old_size = std::exchange(file_size_, file_size);
  if (file_size == old_size) return;
  const uint64_t block_offset = get_block_offset(std::min(old_size, file_size));
  std::optional<std::string> block = take_block(block_offset);
  evict_range(block_offset, UINT64_MAX);
  if (block && block_offset < file_size) {
    block->resize(std::min<uint64_t>(kBlockBytes, file_size - block_offset));
    insert_block(block_offset, *std::move(block));
  }
  // A new, short last block is known to be zeros. Adding it keeps appended data cached.
  if (const uint64_t last_offset = get_block_offset(file_size); last_offset >= old_size) {
    write_range(last_offset, std::string(file_size - last_offset, '\0'));
  }
}

void CachedData::evict_range(uint64_t start_offset, uint64_t end_offset) {
  auto extent = extents_.lower_bound(start_offset);
  while (extent != extents_.end() && extent->first < end_offset) erase_extent(extent++);
}

void CachedData::shrink_to(size_t max_bytes, uint64_t offset) {
  while (byte_count_ > max_bytes) {
    const auto last = std::prev(extents_.end());
    erase_extent(extents_.begin()->first + last->first < 2 * offset ? extents_.begin() : last);
  }
}

void CachedData::insert_extent(uint64_t offset, SharedBuffer buffer) {
  byte_count_ += kExtentOverheadBytes + buffer->size();
  extents_.emplace(offset, std::move(buffer));
}

void CachedData::insert_block(uint64_t offset, std::string data) {
  insert_extent(offset, std::make_shared<const std::string>(std::move(data)));
}

void CachedData::erase_extent(Extents::const_iterator extent) {
  byte_count_ -= kExtentOverheadBytes + extent->second->size();
  extents_.erase(extent);
}

std::optional<std::string> CachedData::take_block(uint64_t block_offset) {
  const auto extent = find_extent(block_offset);
  if (extent == extents_.end()) return std::nullopt;
  const auto [offset, buffer] = *extent;
  erase_extent(extent);
  for (size_t start = 0; start < buffer->size(); start += kBlockBytes) {
    if (offset + start != block_offset)
      insert_block(offset + start, buffer->substr(start, kBlockBytes));
  }
  return buffer->substr(block_offset - offset, kBlockBytes);
}

std::optional<InodeId> CachedEntries::find_name(std::string_view name) const {
  if (const auto change = changes_.find(name); change != changes_.end()) {
    return change->second.first;
  }
  if (!listing_) return std::nullopt;
  const auto entry = std::ranges::lower_bound(*listing_, name, {}, &DirectoryEntry::name);
  return entry != listing_->end() && entry->name == name ? entry->inode : InodeId{};
}

std::shared_ptr<const std::vector<DirectoryEntry>> CachedEntries::find_listing() {
  if (!listing_ || changes_.empty()) return listing_;
  auto merged = std::make_shared<std::vector<DirectoryEntry>>();
  merged->reserve(listing_->size() + changes_.size());
  auto next = listing_->begin();
  for (const auto& [name, child] : changes_) {
    for (; next != listing_->end() && next->name <= name; ++next) {
      if (next->name != name) merged->push_back(*next);
    }
    if (child.first != InodeId{}) merged->push_back({name, child.first, child.second});
  }
  merged->insert(merged->end(), next, listing_->end());
  set_listing(std::move(merged));
  return listing_;
}

void CachedEntries::set_entry(const DirectoryEntry& entry) {
  if (find_name(entry.name) == entry.inode) return;
  if (changes_.insert_or_assign(entry.name, std::pair(entry.inode, entry.type)).second) {
    byte_count_ += kMapNodeBytes + entry.name.size();
  }
}

void CachedEntries::set_listing(std::shared_ptr<const std::vector<DirectoryEntry>> listing) {
  listing_ = std::move(listing);
  changes_.clear();
  byte_count_ = 0;
  for (const DirectoryEntry& entry : *listing_) byte_count_ += sizeof(entry) + entry.name.size();
}

}  // namespace cellfs::client
