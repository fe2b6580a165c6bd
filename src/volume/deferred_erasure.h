// Erasing many pages in one commit would stall the partition's other commits. So a removal or
// truncation only hides them, and lists the file in VolumeMetadata.erasing_inodes. The reclaimer
// then erases them in steps, and so does a mutation that needs them erased.
//
// A deleted file is an orphan that no call can reach. A truncated one has a range of hidden pages,
// which reads as a hole and is not counted in the usage. No snapshot has hidden pages.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "volume/change_set.h"

namespace cellfs::volume {

inline constexpr size_t kErasureStepPageCount = 512;

// Whether the inode is a file that may have too many pages for one commit.
bool is_large_file(const Inode& inode);

// Fails with kStale if `inode` is a deleted file, and otherwise returns it.
Result<InodePtr> reject_deleted_file(Result<InodePtr> inode);
// Fails if [begin, end) overlaps the hidden pages of `file`. VolumeState then erases some of them
// in a commit of its own, and repeats the transaction.
Result<> check_no_hidden_pages(const Inode& file, uint64_t begin, uint64_t end);

// Like erase_inode and erase_data, with a bounded number of changes.
Result<> delete_inode(ChangeSet& changes, InodeId inode);
Result<> delete_data(ChangeSet& changes, InodeId file, uint64_t begin, uint64_t end);

// Erases a part of the last of erasing_inodes, if there is one.
Result<> run_erasure_step(ChangeSet& changes);
// Precedes a snapshot. Unless the transaction has already changed nodes, it erases nothing, and
// fails like check_no_hidden_pages while the volume has hidden pages.
Result<> require_no_hidden_pages(ChangeSet& changes);
// The file whose hidden pages have caused `error`, if any.
std::optional<InodeId> find_blocking_file(const Error& error);
// Erases the first hidden pages of `file`, if it has any, up to `max_count` and below `end_page`.
Result<> erase_hidden_pages(ChangeSet& changes, InodeId file, size_t max_count,
                            uint64_t end_page = UINT64_MAX);

// For a standby, which hides the pages that its primary has hidden. The caller lowers the usage.
Result<> hide_pages(ChangeSet& changes, InodeId file, uint64_t begin_page, uint64_t end_page);
Result<> erase_all_hidden_pages(ChangeSet& changes);
// Like erase_data, but leaves the hidden pages.
Result<> erase_visible_data(ChangeSet& changes, InodeId file, uint64_t begin, uint64_t end);

}  // namespace cellfs::volume
