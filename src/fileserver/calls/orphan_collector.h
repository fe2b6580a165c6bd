#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <mutex>
#include <vector>

#include "fileserver/calls/hold_table.h"
#include "fileserver/volume_table.h"

namespace cellfs::fileserver {

// Deletes files that have no name and that no client holds open. Thread-safe.
class OrphanCollector {
 public:
  OrphanCollector(VolumeTable& volumes, HoldTable& holds) : volumes_(volumes), holds_(holds) {}

  // The first call for a volume queues a search for orphans from before a restart or a move.
  void track_volume(VolumeId volume);
  void forget_volume(VolumeId volume);

  // Blocks. Call it periodically.
  void collect_orphans();

 private:
  Result<ResolvedView> resolve_volume(VolumeId volume) const;
  Result<> find_stored_orphans(VolumeId volume);
  Result<> delete_orphans(std::span<const ObjectKey> orphans);

  VolumeTable& volumes_;
  HoldTable& holds_;
  std::mutex mutex_;
  boost::unordered_flat_set<VolumeId> tracked_volumes_;
  std::vector<VolumeId> unsearched_volumes_;
};

}  // namespace cellfs::fileserver
