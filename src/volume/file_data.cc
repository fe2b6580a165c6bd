#include "volume/file_data.h"

#include "volume/entry_tree.h"
#include "volume/page_editor.h"

namespace cellfs::volume {
namespace {

bool is_hidden_page(const Inode& file, uint64_t page) {
  return file.hidden_page_begin() <= page && page < file.hidden_page_end();
}

Result<Extents> get_page_extents(NodeSource& source, const InodePtr& file, uint64_t page) {
  if (page == 0) return get_extents(file.get());
  if (is_hidden_page(*file, page)) return {};
  TRY_ASSIGN(const NodePtr node, source.get_node(NodeKey::for_page(get_inode_id(*file), page)));
  if (node) return get_extents(node.get());
  // A lost page must not read as a hole.
  TRY_ASSIGN(const auto entry, find_entry(source, file, make_page_entry(page).name));
  if (entry)
    return make_error(ErrorCode::kCorrupt, "page {} of inode {} is missing", page,
                      file->attributes().inode());
  return {};
}

// The first page of `file` at or after `page`.
Result<std::optional<uint64_t>> find_page(NodeSource& source, const InodePtr& file, uint64_t page) {
  if (page == 0) return 0;
  TRY_ASSIGN(const std::vector<Entry> entries,
             list_entries(source, file, make_page_entry(page - 1).name, 1));
  if (entries.empty()) return std::nullopt;
  return std::to_underlying(entries.front().inode);
}

// Calls edit(editor, offset, length) with each part of [begin, end) that lies within one chunk.
Result<> edit_chunks(ChangeSet& changes, InodeId file, uint64_t begin, uint64_t end, auto edit) {
  while (begin < end) {
    const uint64_t page = begin / kPageBytes;
    TRY_ASSIGN(PageEditor editor, PageEditor::open(changes, file, page));
    while (begin < end && begin / kPageBytes == page) {
      const uint32_t length = std::min(end - begin, kChunkBytes - begin % kChunkBytes);
      TRY(edit(editor, clamp_to_page(begin, page), length));
      begin += length;
    }
    TRY(editor.save());
  }
  return {};
}

}  // namespace

Entry make_page_entry(uint64_t page) {
  Entry entry{.inode = InodeId{page}};
  store::append_ordered(entry.name, page);
  return entry;
}

Result<> plan_extent_reads(const Extents& extents, uint32_t data_offset, std::span<char> data,
                           BlobReads& reads) {
  for (const Extent& extent : extents) {
    if (extent.is_lost())
      return make_error(ErrorCode::kIo, "{} bytes of the file are lost", extent.length);
    reads.push_back({extent.blob, extent.blob_offset,
                     data.subspan(extent.offset - data_offset, extent.length)});
  }
  return {};
}

Result<BlobReads> plan_file_read(NodeSource& source, const InodePtr& file, uint64_t offset,
                                 std::span<char> data) {
  BlobReads reads;
  const uint64_t end_offset = offset + data.size();
  for (uint64_t page = offset / kPageBytes; !data.empty(); ++page) {
    TRY_ASSIGN(const Extents extents, get_page_extents(source, file, page));
    const uint32_t begin = clamp_to_page(offset, page);
    const uint32_t end = clamp_to_page(end_offset, page);
    TRY(plan_extent_reads(slice_extents(extents, begin, end), begin, data, reads));
    data = data.subspan(end - begin);
  }
  return reads;
}

Result<> execute_reads(store::BlobReader& reader, const BlobReads& reads,
                       store::CachePolicy policy) {
  return reader.read_blobs({reads.data(), reads.size()}, policy);
}

Result<uint64_t> find_data(NodeSource& source, const InodePtr& file, uint64_t offset) {
  for (uint64_t first_page = offset / kPageBytes;;) {
    TRY_ASSIGN(const std::optional<uint64_t> page, find_page(source, file, first_page));
    if (!page) return file->attributes().size();
    TRY_ASSIGN(const Extents extents, get_page_extents(source, file, *page));
    const Extents rest = slice_extents(extents, clamp_to_page(offset, *page), kPageBytes);
    if (!rest.empty()) return *page * kPageBytes + rest.front().offset;
    first_page = is_hidden_page(*file, *page) ? file->hidden_page_end() : *page + 1;
  }
}

Result<uint64_t> find_hole(NodeSource& source, const InodePtr& file, uint64_t offset) {
  for (uint64_t page = offset / kPageBytes;; ++page) {
    TRY_ASSIGN(const Extents extents, get_page_extents(source, file, page));
    uint32_t data_end = clamp_to_page(offset, page);
    for (const Extent& extent : slice_extents(extents, data_end, kPageBytes)) {
      if (extent.offset == data_end) data_end = extent.get_end();
    }
    if (data_end < kPageBytes) return page * kPageBytes + data_end;
  }
}

Result<uint64_t> count_data_bytes(NodeSource& source, const InodePtr& file, uint64_t begin,
                                  uint64_t end) {
  uint64_t byte_count = 0;
  while (begin < end) {
    TRY_ASSIGN(const std::optional<uint64_t> page, find_page(source, file, begin / kPageBytes));
    if (!page || *page * kPageBytes >= end) break;
    TRY_ASSIGN(const Extents extents, get_page_extents(source, file, *page));
    byte_count += get_total_length(
        slice_extents(extents, clamp_to_page(begin, *page), clamp_to_page(end, *page)));
    begin = (*page + 1) * kPageBytes;
  }
  return byte_count;
}

Result<> write_data(ChangeSet& changes, InodeId file, uint64_t offset, std::string_view data,
                    store::Stream stream) {
  return edit_chunks(changes, file, offset, offset + data.size(),
                     [&](PageEditor& editor, uint32_t begin, uint32_t length) {
                       return editor.write(begin, store::take_bytes(data, length), stream);
                     });
}

Result<> mark_data_lost(ChangeSet& changes, InodeId file, uint64_t begin, uint64_t end) {
  return edit_chunks(changes, file, begin, end,
                     [](PageEditor& editor, uint32_t offset, uint32_t length) -> Result<> {
                       editor.mark_lost(offset, length);
                       return {};
                     });
}

Result<> erase_data(ChangeSet& changes, InodeId file, uint64_t begin, uint64_t end) {
  TRY(erase_pages(changes, file, begin, end, SIZE_MAX));
  return {};
}

Result<std::optional<uint64_t>> erase_pages(ChangeSet& changes, InodeId file, uint64_t begin,
                                            uint64_t end, size_t max_page_count) {
  for (size_t page_count = 0; begin < end; ++page_count) {
    TRY_ASSIGN(const InodePtr inode, changes.get_inode(file));
    TRY_ASSIGN(const std::optional<uint64_t> page, find_page(changes, inode, begin / kPageBytes));
    if (!page || *page * kPageBytes >= end) break;
    if (page_count == max_page_count) return page;
    TRY_ASSIGN(PageEditor editor, PageEditor::open(changes, file, *page));
    TRY(editor.erase(clamp_to_page(begin, *page), clamp_to_page(end, *page)));
    TRY(editor.save());
    begin = (*page + 1) * kPageBytes;
  }
  return std::nullopt;
}

}  // namespace cellfs::volume
