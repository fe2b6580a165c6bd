// The first step of a repair of lost metadata: takes it from another copy of the same incarnation.
//
// That copy may lack changes. So an inode returns only if it has provably not changed since, and a
// name only if its inode has not. The copy's version of any other lost file becomes a new,
// unreachable inode, which repair_structure then moves to /lost+found.
#pragma once

#include <set>

#include "volume/check.h"
#include "volume/check/volume_scan.h"

namespace cellfs::volume {

// Every call blocks. The caller keeps other mutations out. Used by one thread at a time.
class CopyRepair {
 public:
  // `guard` runs in every commit.
  CopyRepair(const Volume& volume, TransactionHook guard)
      : volume_(volume), guard_(std::move(guard)) {}

  // First. With `is_prefix`, the volume has every commit of `copy`.
  Result<> find_losses(const pb::StoredCopyInfo& copy, bool is_prefix);
  // Takes the copy's full stream, from the header on.
  Result<> add_record(pb::StreamRecord& record);
  Result<> finish_stream();
  // Last, also if the stream has ended early. The result is for repair_structure.
  Result<RepairProgress> restore_names();

 private:
  Result<> load_changed_inodes(SnapshotId base);
  void begin_inode(pb::Attributes& attributes);
  Result<> commit_batch(InodeId incomplete_inode);
  Result<> commit_repair(const TransactionHook& body);
  Result<> rebuild_directory(InodeId directory, std::span<const Entry> entries);

  const Volume& volume_;
  const TransactionHook guard_;
  VolumeScan scan_;
  std::optional<PathIndex> paths_;
  RepairProgress progress_;
  bool has_committed_ = false;

  uint64_t copy_version_ = 0;
  uint64_t common_version_ = 0;  // The two histories are equal up to it.
  // An inode that the copy has at or below this version has changed only if it is listed.
  uint64_t base_version_ = 0;
  std::set<InodeId> changed_inodes_;
  std::set<InodeId> diverged_inodes_;  // The copy has them above common_version_.

  uint64_t next_inode_ = 0;
  std::map<InodeId, std::vector<Entry>> entries_by_directory_;  // Of those that may have changed.
  std::map<InodeId, InodeId> originals_by_duplicate_;

  // Of the stream's current inode.
  InodeId inode_{};
  InodeId target_{};  // Receives its records. 0: none.
  std::vector<std::pair<InodeId, pb::StreamRecord>> batch_;
  size_t batch_bytes_ = 0;
};

}  // namespace cellfs::volume
