#include "client/write_behind/cached_state.h"

#include "client/reads.h"

namespace cellfs::client {

std::optional<LocalStatus> CachedState::find_status(InodeId inode) {
  const CachedInode* cached = find_valid_inode(client_, volume_, inode);
  if (cached == nullptr) return std::nullopt;
  return LocalStatus{.attributes = cached->attributes, .rights = cached->rights};
}

std::optional<InodeId> CachedState::find_name(InodeId directory, std::string_view name) {
  const CachedInode* cached = find_valid_inode(client_, volume_, directory);
  return cached == nullptr ? std::nullopt : cached->entries.find_name(name);
}

std::shared_ptr<const std::vector<DirectoryEntry>> CachedState::find_listing(InodeId directory) {
  CachedInode* cached = find_valid_inode(client_, volume_, directory);
  return cached == nullptr ? nullptr : cached->entries.find_listing();
}

// The cache ignores contents unless it has the inode's version after the batch.
void CachedState::store_contents(const ChangeLog& log, const ChangeLog::Batch& batch,
                                 const pb::ApplyChanges::Reply& reply) {
  std::unordered_map<InodeId, const pb::Attributes*> attributes_by_inode;
  for (const pb::FileStatus& status : reply.statuses())
    attributes_by_inode[InodeId{status.attributes().inode()}] = &status.attributes();
  const auto get_attributes = [&](InodeId inode) -> const pb::Attributes& {
    const auto entry = attributes_by_inode.find(inode);
    return entry == attributes_by_inode.end() ? pb::Attributes::default_instance() : *entry->second;
  };
  const uint64_t end_index = batch.first_index + batch.request.changes_size();
  // The cache has only the final size, so it loses what precedes a file's last change of size.
  std::unordered_map<InodeId, uint64_t> resize_indexes;
  for (uint64_t index = batch.first_index; index < end_index; ++index) {
    const Change& change = log.get_change(index);
    if (change.data_file == InodeId{} || change.message.has_write()) continue;
    resize_indexes[change.data_file] = index;
    if (CachedInode* file = volume_.cache.peek_inode(change.data_file))
      client_.cache.evict_data(*file, 0, UINT64_MAX);
  }
  for (uint64_t index = batch.first_index; index < end_index; ++index) {
    const Change& change = log.get_change(index);
    if (change.message.create().type() == pb::FILE_TYPE_DIRECTORY) {
      client_.cache.store_entries(
          volume_.cache, get_attributes(InodeId{change.message.new_inode()}),
          [](CachedEntries& entries) {
            entries = {};
            entries.set_listing(std::make_shared<std::vector<DirectoryEntry>>());
          });
    }
    for (const EntryChange& changed : change.entries) {
      client_.cache.store_entries(
          volume_.cache, get_attributes(changed.directory),
          [&](CachedEntries& entries) { entries.set_entry(changed.entry); });
    }
    if (change.message.has_write() && index >= resize_indexes[change.data_file]) {
      const pb::WriteFile::Request& write = change.message.write();
      client_.cache.store_written_data(volume_.cache, get_attributes(change.data_file),
                                       write.offset(), write.data());
    }
  }
}

}  // namespace cellfs::client
