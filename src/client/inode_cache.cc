#include "client/inode_cache.h"

#include <algorithm>

namespace cellfs::client {
namespace {

constexpr size_t kMaxCachedWrittenBytes = 16 * kMiB;

}  // namespace

CachedInode* CachedVolume::peek_inode(InodeId inode) const {
  const auto entry = inodes.find(inode);
  return entry == inodes.end() ? nullptr : entry->second.get();
}

void CachedVolume::invalidate_inode(InodeId inode, TimePoint now) {
  CachedInode* cached = peek_inode(inode);
  (cached != nullptr ? cached->invalidation_time : absent_invalidation_time) = now;
}

CachedInode* InodeCache::find_inode(const CachedVolume& volume, InodeId inode) {
  CachedInode* cached = volume.peek_inode(inode);
  if (cached != nullptr) {
    cached->unlink();
    use_order_.push_back(*cached);
  }
  return cached;
}

CachedInode* InodeCache::find_version(const CachedVolume& volume,
                                      const pb::Attributes& attributes) {
  CachedInode* inode = find_inode(volume, InodeId{attributes.inode()});
  return inode != nullptr && inode->attributes.data_version() == attributes.data_version()
             ? inode
             : nullptr;
}

void InodeCache::store_status(CachedVolume& volume, const pb::FileStatus& status,
                              CallInterval call) {
  update_inode(volume, status, call, /*is_mutation=*/false);
  if (status.has_data()) store_data(volume, status.attributes(), 0, status.data());
}

void InodeCache::apply_mutation(CachedVolume& volume, const pb::FileStatus& status,
                                CallInterval call) {
  update_inode(volume, status, call, /*is_mutation=*/true);
}

void InodeCache::update_inode(CachedVolume& volume, const pb::FileStatus& status, CallInterval call,
                              bool is_mutation) {
  if (max_bytes_ == 0 || !status.has_attributes()) return;
  const pb::Attributes& attributes = status.attributes();
  CachedInode* inode = find_inode(volume, InodeId{attributes.inode()});
  if (inode == nullptr) {
    inode = (volume.inodes[InodeId{attributes.inode()}] = std::make_unique<CachedInode>()).get();
    inode->volume = &volume;
    inode->rights = status.rights();
    inode->invalidation_time = volume.absent_invalidation_time;
    inode->data = CachedData(attributes.size());
    use_order_.push_back(*inode);
  } else if (attributes.version() < inode->attributes.version()) {
    return;
  } else if (is_mutation && inode->attributes.data_version() == status.previous_data_version()) {
    if (attributes.type() == pb::FILE_TYPE_REGULAR) inode->data.resize_file(attributes.size());
  } else if (inode->attributes.data_version() != attributes.data_version()) {
    inode->data = CachedData(attributes.size());
    inode->entries = {};
    inode->read_ahead_offset = 0;
  }
  // Rule 5. The reply to a pipelined write has no callback if the next one is already committed.
  const bool has_callback = status.has_callback() || (is_mutation && inode->has_callback());
  inode->attributes = attributes;
  inode->update_time = call.end_time;
  // Rights change without a new version, so they come from the call that started last.
  if (call.start_time >= inode->callback_time) {
    // A release's change list names the directory whose ACL changed, but not the files in it.
    if (volume.is_immutable && attributes.type() == pb::FILE_TYPE_DIRECTORY &&
        inode->rights != status.rights()) {
      volume.invalidate_all(call.end_time);
    }
    inode->rights = status.rights();
    inode->callback_time = call.start_time;
  }
  // A call that started later can still bring one. Otherwise a stream of writes would prevent that.
  if (!has_callback && !volume.is_immutable) {
    inode->invalidation_time = std::max(inode->invalidation_time, inode->callback_time);
  }
  charge_inode(*inode);
}

void InodeCache::store_data(const CachedVolume& volume, const pb::Attributes& attributes,
                            uint64_t offset, std::string_view data, SharedBuffer buffer) {
  CachedInode* inode = find_version(volume, attributes);
  if (inode == nullptr) return;
  // An extent is evicted whole.
  const bool keeps_buffer = buffer && data.size() <= get_max_file_bytes() / 4;
  keeps_buffer ? inode->data.add_buffer(offset, std::move(buffer))
               : inode->data.write_range(offset, data);
  inode->data.shrink_to(get_max_file_bytes(), offset);
  charge_inode(*inode);
}

void InodeCache::store_written_data(const CachedVolume& volume, const pb::Attributes& attributes,
                                    uint64_t offset, std::string_view data) {
  if (attributes.size() <= std::min(get_max_file_bytes(), kMaxCachedWrittenBytes))
    return store_data(volume, attributes, offset, data);
  if (CachedInode* inode = find_version(volume, attributes)) {
    inode->data.write_range(offset, data, /*adds_blocks=*/false);
  }
}

void InodeCache::copy_inode(const CachedVolume& source, InodeId inode, CachedVolume& target) {
  const CachedInode* original = source.peek_inode(inode);
  if (original == nullptr || target.peek_inode(inode) != nullptr) return;
  CachedInode& copy = *(target.inodes[inode] = std::make_unique<CachedInode>(*original));
  copy.volume = &target;
  copy.charged_bytes = 0;
  target.invalidation_time = std::max(target.invalidation_time, source.invalidation_time);
  use_order_.push_back(copy);
  charge_inode(copy);
}

void InodeCache::evict_data(CachedInode& inode, uint64_t start_offset, uint64_t end_offset) {
  inode.data.evict_range(start_offset, end_offset);
  charge_inode(inode);
}

void InodeCache::erase_volume(CachedVolume& volume, TimePoint now) {
  for (const auto& [id, inode] : volume.inodes) byte_count_ -= inode->charged_bytes;
  volume.inodes.clear();
  volume.invalidate_all(now);
}

void InodeCache::charge_inode(CachedInode& inode) {
  byte_count_ -= inode.charged_bytes;
  inode.charged_bytes = sizeof(inode) + inode.attributes.target().size() +
                        inode.data.get_byte_count() + inode.entries.get_byte_count();
  byte_count_ += inode.charged_bytes;
  if (inode.charged_bytes > max_bytes_) return evict_inode(inode);
  while (byte_count_ > max_bytes_) evict_inode(use_order_.front());
}

void InodeCache::evict_inode(CachedInode& inode) {
  // Without the inode's version, a reply that is still in flight cannot be shown to be newer.
  CachedVolume& volume = *inode.volume;
  volume.absent_invalidation_time =
      std::max({volume.absent_invalidation_time, inode.invalidation_time, inode.update_time});
  byte_count_ -= inode.charged_bytes;
  volume.inodes.erase(InodeId{inode.attributes.inode()});
}

}  // namespace cellfs::client
