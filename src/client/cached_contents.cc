#include "client/cached_contents.h"

#include <algorithm>

namespace cellfs::client {
namespace {

constexpr size_t kMapNodeBytes = 96;

uint64_t get_block_offset(uint64_t offset) { return offset - offset % kBlockBytes; }

}  // namespace

bool CachedData::has_range(uint64_t offset, size_t length) const {
  const uint64_t end = std::min(offset + length, file_size_);
  for (; offset < end; offset = get_block_offset(offset) + kBlockBytes) {
    if (!blocks_.contains(get_block_offset(offset))) return false;
  }
  return true;
}

std::optional<std::string> CachedData::read_range(uint64_t offset, size_t length) const {
  if (!has_range(offset, length)) return std::nullopt;
  const uint64_t end = std::min(offset + length, file_size_);
  std::string data;
  if (offset < end) data.reserve(end - offset);
  for (; offset < end; offset = get_block_offset(offset) + kBlockBytes) {
    data.append(blocks_.at(get_block_offset(offset)), offset % kBlockBytes, end - offset);
  }
  return data;
}

void CachedData::write_range(uint64_t offset, std::string_view data, bool adds_blocks) {
  while (!data.empty() && offset < file_size_) {
    const uint64_t block_offset = get_block_offset(offset);
    const size_t block_size = std::min<uint64_t>(kBlockBytes, file_size_ - block_offset);
    const std::string_view part = data.substr(0, block_offset + block_size - offset);
    if (const auto block = blocks_.find(block_offset); block != blocks_.end()) {
      block->second.replace(offset - block_offset, part.size(), part);
    } else if (adds_blocks && part.size() == block_size) {
      blocks_.emplace(block_offset, part);
      byte_count_ += kMapNodeBytes + block_size;
    }
    offset += part.size();
    data.remove_prefix(part.size());
  }
}

void CachedData::resize_file(uint64_t file_size) {
  const uint64_t old_size = std::exchange(file_size_, file_size);
  while (!blocks_.empty() && blocks_.rbegin()->first >= file_size) {
    erase_block(std::prev(blocks_.end()));
  }
  if (!blocks_.empty()) {
    auto& [block_offset, block] = *blocks_.rbegin();
    byte_count_ -= block.size();
    block.resize(std::min<uint64_t>(kBlockBytes, file_size - block_offset));
    byte_count_ += block.size();
  }
  // A new, short last block is known to be zeros. Adding it keeps appended data cached.
  if (const uint64_t last_offset = get_block_offset(file_size); last_offset >= old_size) {
    write_range(last_offset, std::string(file_size - last_offset, '\0'));
  }
}

void CachedData::evict_range(uint64_t start_offset, uint64_t end_offset) {
  auto block = blocks_.lower_bound(start_offset);
  while (block != blocks_.end() && block->first < end_offset) erase_block(block++);
}

void CachedData::shrink_to(size_t max_bytes, uint64_t offset) {
  while (byte_count_ > max_bytes) {
    const auto last = std::prev(blocks_.end());
    erase_block(blocks_.begin()->first + last->first < 2 * offset ? blocks_.begin() : last);
  }
}

void CachedData::erase_block(Blocks::iterator block) {
  byte_count_ -= kMapNodeBytes + block->second.size();
  blocks_.erase(block);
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
