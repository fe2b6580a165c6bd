// The cached part of one version of a file's data or of a directory's entries. No I/O.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/limits.h"
#include "client/types.h"

namespace cellfs::client {

inline constexpr size_t kBlockBytes = 64 * kKiB;

// Aligned blocks of a file. Every block is complete: only the file's last one is short. They are
// stored in immutable extents of one or more blocks.
class CachedData {
 public:
  explicit CachedData(uint64_t file_size = 0) : file_size_(file_size) {}

  // These clamp the range to the end of the file.
  bool has_range(uint64_t offset, size_t length) const;
  std::optional<std::string> read_range(uint64_t offset, size_t length) const;
  std::optional<std::vector<SharedSlice>> share_range(uint64_t offset, size_t length) const;
  // The file has `data` at `offset`. Updates the cached blocks, and can add those that it covers.
  void write_range(uint64_t offset, std::string_view data, bool adds_blocks = true);
  // The same, but keeps `buffer` itself if it consists of missing blocks.
  void add_buffer(uint64_t offset, SharedBuffer buffer);
  // Truncates the file, or extends it with zeros.
  void resize_file(uint64_t file_size);
  // Evicts the extents that start in the range.
  void evict_range(uint64_t start_offset, uint64_t end_offset);
  // Evicts the extents that are farthest from `offset`.
  void shrink_to(size_t max_bytes, uint64_t offset);

  size_t get_byte_count() const { return byte_count_; }

 private:
  using Extents = std::map<uint64_t, SharedBuffer>;  // By offset.

  Extents::const_iterator find_extent(uint64_t offset) const;
  // Calls visit(buffer, bytes) with each part of the range. Returns false at the first missing one.
  bool visit_range(uint64_t offset, size_t length, auto visit) const;
  void insert_extent(uint64_t offset, SharedBuffer buffer);
  void insert_block(uint64_t offset, std::string data);
  void erase_extent(Extents::const_iterator extent);
  // Removes a block, and gives each other block of its extent an extent of its own.
  std::optional<std::string> take_block(uint64_t block_offset);

  uint64_t file_size_;
  Extents extents_;
  size_t byte_count_ = 0;
};

class CachedEntries {
 public:
  // InodeId{} for a name that is known to be missing.
  std::optional<InodeId> find_name(std::string_view name) const;
  // Null unless every entry is known.
  std::shared_ptr<const std::vector<DirectoryEntry>> find_listing();
  // The same without the latest changes, which take time to merge.
  const std::vector<DirectoryEntry>* find_unmerged_listing() const { return listing_.get(); }

  // An entry with InodeId{} records a missing name.
  void set_entry(const DirectoryEntry& entry);
  void set_listing(std::shared_ptr<const std::vector<DirectoryEntry>> listing);

  bool is_complete() const { return listing_ != nullptr; }
  size_t get_byte_count() const { return byte_count_; }

 private:
  // `changes_` overrides `listing_`, which readers share, and is merged into it on demand.
  std::shared_ptr<const std::vector<DirectoryEntry>> listing_;
  std::map<std::string, std::pair<InodeId, pb::FileType>, std::less<>> changes_;
  size_t byte_count_ = 0;
};

}  // namespace cellfs::client
