#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <mutex>
#include <vector>

#include "fileserver/calls/open_file_table.h"
#include "fileserver/volume_table.h"
#include "volume/transaction.h"

namespace cellfs::fileserver {

// Deletes files that have no name and that no client holds open. Thread-safe.
class OrphanCollector {
 public:
  OrphanCollector(VolumeTable& volumes, OpenFileTable& open_files)
      : volumes_(volumes), open_files_(open_files) {}

  // The first call for a volume queues a search for orphans from before a restart or a move.
  void track_volume(VolumeId volume);
  void forget_volume(VolumeId volume);

  // Until then, the orphans from before a restart or a move count against the quota.
  bool is_searched(VolumeId volume);

  // Blocks. Call it periodically.
  void collect_orphans();

 private:
  Result<ResolvedView> resolve_volume(VolumeId volume) const;
  Result<> find_stored_orphans(VolumeId volume);
  Result<> delete_orphans(VolumeId volume, std::span<const InodeId> inodes);

  VolumeTable& volumes_;
  OpenFileTable& open_files_;
  std::mutex mutex_;
  boost::unordered_flat_set<VolumeId> tracked_volumes_;
  boost::unordered_flat_set<VolumeId> searched_volumes_;
  std::vector<VolumeId> unsearched_volumes_;
};

}  // namespace cellfs::fileserver
