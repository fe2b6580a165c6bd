// The disk space that the receiver of a change stream needs.
#pragma once

#include <cstdint>
#include <memory>

#include "store/key_range.h"
#include "volume/volume.h"

namespace cellfs::volume {

class NodeDifferences;

// Of the contents alone, without snapshots.
uint64_t estimate_stored_bytes(const VolumeUsage& usage);

// Measures a difference from its metadata, without reading file data. It samples one that consists
// of many small changes. Used by one thread at a time.
class DifferenceMeter {
 public:
  // `base` 0 is the empty volume.
  DifferenceMeter(VolumePtr volume, SnapshotId base, SnapshotId snapshot);
  ~DifferenceMeter();

  // Blocks for a bounded number of nodes. Returns whether get_byte_count is complete.
  Result<bool> run_step();
  uint64_t get_byte_count() const { return byte_count_; }

 private:
  Result<> open_differences();
  Result<bool> finish_pass();

  VolumePtr volume_;
  SnapshotId base_;
  SnapshotId snapshot_;
  std::unique_ptr<NodeDifferences> differences_;
  uint64_t node_count_ = 0;
  uint64_t byte_count_ = 0;
};

// Measures what the snapshots from `oldest` on have and `newest` lacks, at a cost proportional to
// the changes between the two. It samples long runs of small changes. The caller pins both
// snapshots. Used by one thread at a time.
class HistoryMeter {
 public:
  HistoryMeter(VolumePtr volume, SnapshotId oldest, SnapshotId newest);

  // As in DifferenceMeter.
  Result<bool> run_step();
  uint64_t get_byte_count() const { return byte_count_; }

 private:
  VolumePtr volume_;
  store::KeyRange changes_;  // Those that are not measured yet.
  uint64_t byte_count_ = 0;
};

}  // namespace cellfs::volume
