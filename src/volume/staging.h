// A stream is staged in the live nodes of its volume, while readers see the base snapshot. So
// publishing it takes constant time, and discarding it restores the nodes of the base.
#pragma once

#include "proto/stream.pb.h"
#include "volume/change_set.h"

namespace cellfs::volume {

// Applies one record. `inode` is that of the last inode record.
Result<> stage_record(ChangeSet& changes, InodeId inode, const pb::StreamRecord& record,
                      store::Stream stream);
// The same outside a staged stream, for any record but a header.
Result<> apply_record(ChangeSet& changes, InodeId inode, const pb::StreamRecord& record,
                      store::Stream stream);

// Makes the unsealed stream end in the snapshot of `header`.
Result<> set_staging_target(ChangeSet& changes, const pb::StreamHeader& header);

// Erases a bounded part of a large file's data beyond `size`, ahead of the record that drops it.
// Returns whether that record can erase the rest.
Result<bool> stage_truncation_step(ChangeSet& changes, InodeId file, uint64_t size);

// Makes a sealed stream visible.
Result<SnapshotPin> publish_staging(ChangeSet& changes);

// Discards the staged stream, if there is one, in bounded steps.
class StagingRollback {
 public:
  StagingRollback(Volume volume, TransactionHook guard)
      : volume_(std::move(volume)), guard_(std::move(guard)) {}

  // Blocks. Returns whether more steps follow.
  Result<bool> run_step();

 private:
  Result<> mutate(const std::function<Result<>(ChangeSet&)>& body) const;

  Volume volume_;
  TransactionHook guard_;
  std::optional<pb::Staging> staging_;
  store::KeyRange range_;  // Of the remaining changes, or nodes if the stream has no base.
};

// Blocks for all of those steps.
Result<> roll_back_staging(const Volume& volume, const TransactionHook& guard);

// Extends `guard` to fail once the volume's staging generation is no longer `generation`.
TransactionHook make_staging_guard(uint64_t generation, TransactionHook guard);

}  // namespace cellfs::volume
