#include "volume/page_editor.h"

#include "base/checksum.h"
#include "volume/entry_tree.h"
#include "volume/file_data.h"

namespace cellfs::volume {
namespace {

// A chunk is rewritten when that saves more extents than this, and it has twice as many.
constexpr size_t kMaxExcessExtentCount = 8;
// A rewrite fills the smaller holes of a chunk with more than kMaxChunkRunCount runs of data, which
// bounds the size of a page's node.
constexpr uint32_t kMinKeptHoleBytes = kKiB;
constexpr size_t kMaxChunkRunCount = 8;
// A transaction that has stored this much leaves further rewrites to later writes. A write of many
// extents could otherwise exceed the frame in which its commit goes to a standby.
constexpr uint64_t kMaxBytesBeforeRewrite = 3 * kMiB;

uint32_t get_chunk_begin(uint32_t offset) { return offset / kChunkBytes * kChunkBytes; }

// Only the offsets and lengths of the result are meaningful.
Extents join_extents(const Extents& extents, uint32_t min_hole_bytes) {
  Extents runs;
  for (const Extent& extent : extents) {
    if (!runs.empty() && extent.offset - runs.back().get_end() < min_hole_bytes) {
      runs.back().length = extent.get_end() - runs.back().offset;
    } else {
      runs.push_back(extent);
    }
  }
  return runs;
}

// The ranges that a rewrite of `chunk` stores.
Extents plan_runs(const ChangeSet& changes, const Extents& chunk) {
  Extents runs = join_extents(chunk, 1);
  // A receiver keeps every hole, so that its copy equals the source.
  if (runs.size() <= kMaxChunkRunCount || changes.is_received()) return runs;
  return join_extents(chunk, kMinKeptHoleBytes);
}

// `new_bytes` of the chunk have no blob yet.
bool is_fragmented(const ChangeSet& changes, const Extents& chunk, uint64_t new_bytes) {
  uint64_t stored_bytes = new_bytes;
  for (const store::BlobPointer& blob : get_blobs(chunk)) stored_bytes += blob.size;
  return 2 * stored_bytes > 3 * get_total_length(chunk) ||
         (chunk.size() > 2 * kMaxExcessExtentCount &&
          chunk.size() > plan_runs(changes, chunk).size() + kMaxExcessExtentCount);
}

}  // namespace

Result<PageEditor> PageEditor::open(ChangeSet& changes, InodeId file, uint64_t page) {
  const NodeKey key = NodeKey::for_page(file, page);
  if (page > 0) {
    // The list of pages is usually in memory, so a growing file needs no read.
    TRY_ASSIGN(const InodePtr inode, changes.get_inode(file));
    TRY_ASSIGN(const auto entry, find_entry(changes, inode, make_page_entry(page).name));
    if (!entry) changes.create_node(key);
  }
  TRY_ASSIGN(pb::Node* const node, changes.edit_node(key));
  return PageEditor(changes, key, *node);
}

Result<> PageEditor::write(uint32_t offset, std::string_view data, store::Stream stream) {
  const Extent new_extent{.offset = offset, .length = static_cast<uint32_t>(data.size())};
  const uint32_t chunk_begin = get_chunk_begin(offset);
  Extents chunk = slice_extents(extents_, chunk_begin, chunk_begin + kChunkBytes);
  splice_extents(chunk, offset, new_extent.get_end(), {new_extent});
  const bool may_rewrite =
      changes_.is_received() || changes_.get_batch().get_stored_bytes() < kMaxBytesBeforeRewrite;
  if (may_rewrite && is_fragmented(changes_, chunk, data.size())) {
    TRY_ASSIGN(const bool is_rewritten, rewrite_chunk(chunk, new_extent, data, stream));
    if (is_rewritten) return {};
  }
  splice_extents(extents_, offset, new_extent.get_end(), {store_extent(offset, data, stream)});
  return {};
}

void PageEditor::mark_lost(uint32_t offset, uint32_t length) {
  splice_extents(extents_, offset, offset + length, {Extent{.offset = offset, .length = length}});
}

Result<> PageEditor::erase(uint32_t begin, uint32_t end) {
  splice_extents(extents_, begin, end, {});
  TRY(compact_chunk(get_chunk_begin(begin)));
  const bool ends_in_later_chunk = end % kChunkBytes != 0 && get_chunk_begin(end) > begin;
  return ends_in_later_chunk ? compact_chunk(get_chunk_begin(end)) : Result<>();
}

Result<> PageEditor::compact_chunk(uint32_t chunk_begin) {
  const Extents chunk = slice_extents(extents_, chunk_begin, chunk_begin + kChunkBytes);
  if (is_fragmented(changes_, chunk, 0) && changes_.check_space(store::SpaceUse::kData)) {
    TRY(rewrite_chunk(chunk, {.offset = chunk.front().offset}, {}, store::Stream::kLog));
  }
  return {};
}

Extent PageEditor::store_extent(uint32_t offset, std::string_view data, store::Stream stream) {
  const VolumeState& volume = changes_.get_state();
  const store::BlobPointer blob = volume.get_store().append_blob(
      changes_.get_batch(), stream, make_blob_owner(volume.get_id(), key_), data,
      compute_checksum(data));
  changes_.record_written_data(blob, data);
  return {.blob = blob, .offset = offset, .length = blob.size};
}

Result<bool> PageEditor::rewrite_chunk(const Extents& chunk, const Extent& new_extent,
                                       std::string_view new_data, store::Stream stream) {
  const uint32_t begin = chunk.front().offset;
  const uint32_t end = chunk.back().get_end();
  Extents old_extents = chunk;
  splice_extents(old_extents, new_extent.offset, new_extent.get_end(), {});
  std::string data(end - begin, '\0');
  new_data.copy(&data[new_extent.offset - begin], new_data.size());
  BlobReads reads;
  Result<> result = plan_extent_reads(old_extents, begin, data, reads);
  if (result) {
    const bool may_block = changes_.get_read_mode() == ReadMode::kBlocking;
    result =
        execute_reads(changes_.get_state().get_store().get_blob_reader(), reads,
                      may_block ? store::CachePolicy::kTentative : store::CachePolicy::kMemoryOnly);
  }
  // A blob is damaged, or neither cached nor written yet.
  if (!result && result.error().code == ErrorCode::kIo) return false;
  TRY(result);

  Extents runs = plan_runs(changes_, chunk);
  for (Extent& run : runs)
    run = store_extent(run.offset, std::string_view(data).substr(run.offset - begin, run.length),
                       stream);
  splice_extents(extents_, begin, end, runs);
  return true;
}

Result<> PageEditor::save() {
  set_extents(node_, extents_);
  TRY_ASSIGN(pb::Node* const inode, changes_.edit_node(NodeKey::for_inode(key_.inode)));
  const uint64_t added_bytes = get_total_length(extents_) - initial_length_;  // Modulo 2^64.
  inode->mutable_attributes()->set_allocated_bytes(inode->attributes().allocated_bytes() +
                                                   added_bytes);
  changes_.get_usage().used_bytes += added_bytes;

  if (key_.get_page() == 0) return {};
  const Entry entry = make_page_entry(key_.get_page());
  if (extents_.empty()) {
    TRY(changes_.erase_node(key_));
    return erase_entry(changes_, key_.inode, entry.name);
  }
  return initial_length_ == 0 ? put_entry(changes_, key_.inode, entry) : Result<>();
}

}  // namespace cellfs::volume
