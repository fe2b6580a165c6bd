// The memory cache: rules 3, 5 and 7 of proto/file.proto, and eviction. No I/O.
//
// A reply can be overtaken by an invalidation, which can only have arrived after the call started.
// So each inode and volume records when it was last invalidated, and a reply to a call that started
// no later than that brings no callback. Contents need no such care, because they are tied to a
// data_version and are served only under a status that has a callback.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "client/cached_contents.h"

namespace cellfs::client {

struct CachedVolume;

struct CachedInode
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  bool has_callback() const;
  // True also if the callback ended only because all in the volume did.
  bool is_probably_current() const { return callback_time > invalidation_time; }

  CachedVolume* volume = nullptr;
  pb::Attributes attributes;
  uint32_t rights = 0;
  TimePoint callback_time;  // The start of the call that brought the callback.
  TimePoint invalidation_time;
  TimePoint update_time;
  // Both belong to attributes.data_version.
  CachedData data;
  CachedEntries entries;
  size_t charged_bytes = 0;

  // Access patterns, for prefetching.
  bool has_unread_prefetch = false;  // Its data was requested together with a sibling's.
  bool has_unread_rest = false;      // Its data was requested after a read of its start.
  bool needs_new_listing = false;    // A release has changed it since it was listed.
  bool was_used = false;
  TimePoint listing_time;   // When a caller last listed it.
  TimePoint prefetch_time;  // When its listing was last requested for a scan.
  uint32_t lookup_miss_count = 0;
  uint32_t child_read_miss_count = 0;
  size_t next_child_index = 0;  // In the listing: where the last prefetch ended.
  uint64_t sequential_bytes = 0;
  uint64_t next_read_offset = 0;
  uint64_t read_ahead_offset = 0;
};

struct CachedVolume {
  void invalidate_inode(InodeId inode, TimePoint now);
  void invalidate_all(TimePoint now) { invalidation_time = now; }
  // Does not count as a use.
  CachedInode* peek_inode(InodeId inode) const;

  bool is_immutable = false;  // A release or snapshot: each status counts as having a callback.
  boost::unordered_flat_map<InodeId, std::unique_ptr<CachedInode>> inodes;
  TimePoint invalidation_time;
  // The latest invalidation or update of any inode that is not in `inodes`.
  TimePoint absent_invalidation_time;
};

inline bool CachedInode::has_callback() const {
  return callback_time > std::max(invalidation_time, volume->invalidation_time);
}

// When a call was first sent, and when its reply arrived.
struct CallInterval {
  TimePoint start_time;
  TimePoint end_time;
};

// Keeps the inodes of all volumes within a byte budget, evicting the least recently used. A pointer
// to a CachedInode is valid until the next call of a store_ or apply_ function.
class InodeCache {
 public:
  explicit InodeCache(size_t max_bytes) : max_bytes_(max_bytes) {}

  // Null if the inode is absent. It may lack a callback.
  CachedInode* find_inode(const CachedVolume& volume, InodeId inode);

  // Stores a status from a read, with any data in it.
  void store_status(CachedVolume& volume, const pb::FileStatus& status, CallInterval call);
  // These do nothing unless the inode is cached at the data_version of `attributes`.
  void store_data(const CachedVolume& volume, const pb::Attributes& attributes, uint64_t offset,
                  std::string_view data, SharedBuffer buffer = nullptr);
  // Adds no blocks to a large file, which saves its writer a copy into new memory.
  void store_written_data(const CachedVolume& volume, const pb::Attributes& attributes,
                          uint64_t offset, std::string_view data);
  template <typename Change>
  void store_entries(const CachedVolume& volume, const pb::Attributes& attributes, Change change) {
    if (CachedInode* inode = find_version(volume, attributes)) {
      change(inode->entries);
      charge_inode(*inode);
    }
  }

  // Stores a status from this client's own mutation. Contents that were current before it are kept,
  // so the caller must store everything that the mutation wrote before it suspends.
  void apply_mutation(CachedVolume& volume, const pb::FileStatus& status, CallInterval call);

  // Does nothing if `source` lacks the inode, or `target` has it. The data is shared.
  void copy_inode(const CachedVolume& source, InodeId inode, CachedVolume& target);
  void evict_data(CachedInode& inode, uint64_t start_offset, uint64_t end_offset);
  void erase_volume(CachedVolume& volume, TimePoint now);

  size_t get_byte_count() const { return byte_count_; }
  // One large file must not evict everything else.
  size_t get_max_file_bytes() const { return max_bytes_ / 4; }

 private:
  CachedInode* find_version(const CachedVolume& volume, const pb::Attributes& attributes);
  void update_inode(CachedVolume& volume, const pb::FileStatus& status, CallInterval call,
                    bool is_mutation);
  void charge_inode(CachedInode& inode);
  void evict_inode(CachedInode& inode);

  size_t max_bytes_;
  size_t byte_count_ = 0;
  boost::intrusive::list<CachedInode, boost::intrusive::constant_time_size<false>> use_order_;
};

}  // namespace cellfs::client
