// Erasing many pages in one commit would stall the partition's other commits. So a removal or
// truncation only hides them, and lists the file in VolumeMetadata.erasing_inodes. The reclaimer
// then erases them in steps.
//
// A deleted file is an orphan that no call can reach. A truncated one has a range of hidden pages,
// which reads as a hole and is not counted in the usage. No snapshot has hidden pages.
#pragma once

#include <cstddef>
#include <cstdint>

#include "volume/change_set.h"

namespace cellfs::volume {

inline constexpr size_t kErasureStepPageCount = 512;

// Whether the inode is a file that may have too many pages for one commit.
bool is_large_file(const Inode& inode);

// Fails with kStale if `inode` is a deleted file, and otherwise returns it.
Result<InodePtr> reject_deleted_file(Result<InodePtr> inode);
// kBusy if [begin, end) overlaps the hidden pages of `file`.
Result<> check_no_hidden_pages(const Inode& file, uint64_t begin, uint64_t end);

// Like erase_inode and erase_data, with a bounded number of changes.
Result<> delete_inode(ChangeSet& changes, InodeId inode);
Result<> delete_data(ChangeSet& changes, InodeId file, uint64_t begin, uint64_t end);

// Erases a part of the last of erasing_inodes, if there is one.
Result<> run_erasure_step(ChangeSet& changes);
// Precedes a snapshot. Unless the transaction has already changed nodes, it erases nothing, and
// fails while the volume has hidden pages. VolumeState then runs erase_some_hidden_pages in a
// commit of its own, and repeats the transaction.
Result<> require_no_hidden_pages(ChangeSet& changes);
bool is_hidden_pages_error(const Error& error);
Result<> erase_some_hidden_pages(ChangeSet& changes);

}  // namespace cellfs::volume
