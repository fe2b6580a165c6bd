// The data of regular files. These functions maintain extents, allocated_bytes and the volume's
// used_bytes; sizes, times and versions are the caller's.
#pragma once

#include "store/blob_reader.h"
#include "volume/extent.h"
#include "volume/node_source.h"

namespace cellfs::volume {

class ChangeSet;

// The entry under which a file lists a page other than page 0.
Entry make_page_entry(uint64_t page);

using BlobReads = boost::container::small_vector<store::BlobRead, 8>;

// Adds the reads that copy `extents` to `data`, which starts at `data_offset` in their page.
Result<> plan_extent_reads(const Extents& extents, uint32_t data_offset, std::span<char> data,
                           BlobReads& reads);
// The reads that copy the file's bytes at `offset` to `data`. Holes have none.
Result<BlobReads> plan_file_read(NodeSource& source, const InodePtr& file, uint64_t offset,
                                 std::span<char> data);
Result<> execute_reads(store::BlobReader& reader, const BlobReads& reads,
                       store::CachePolicy policy);

// Both need an offset below the file's size, and return the size if they find nothing.
Result<uint64_t> find_data(NodeSource& source, const InodePtr& file, uint64_t offset);
Result<uint64_t> find_hole(NodeSource& source, const InodePtr& file, uint64_t offset);

// The bytes of [begin, end) that are not in holes.
Result<uint64_t> count_data_bytes(NodeSource& source, const InodePtr& file, uint64_t begin,
                                  uint64_t end);

Result<> write_data(ChangeSet& changes, InodeId file, uint64_t offset, std::string_view data,
                    store::Stream stream);
// Makes [begin, end) unreadable.
Result<> mark_data_lost(ChangeSet& changes, InodeId file, uint64_t begin, uint64_t end);
// Makes [begin, end) a hole, in time proportional to the data in it.
Result<> erase_data(ChangeSet& changes, InodeId file, uint64_t begin, uint64_t end);
// Like erase_data, but stops after `max_page_count` pages. Returns the next page, if one remains.
Result<std::optional<uint64_t>> erase_pages(ChangeSet& changes, InodeId file, uint64_t begin,
                                            uint64_t end, size_t max_page_count);

}  // namespace cellfs::volume
