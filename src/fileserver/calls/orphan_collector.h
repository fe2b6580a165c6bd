#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <mutex>

#include "base/thread_pool.h"
#include "fileserver/calls/open_file_table.h"
#include "fileserver/volume_table.h"
#include "volume/transaction.h"

namespace cellfs::fileserver {

// Deletes files that have no name and that no client holds open. Thread-safe.
class OrphanCollector {
 public:
  OrphanCollector(VolumeTable& volumes, OpenFileTable& open_files)
      : volumes_(volumes), open_files_(open_files) {}

  // The first call for a volume queues a search for its stored orphans.
  void track_volume(VolumeId volume);
  // Queues another search, after a start, a move or a restore.
  void request_search(VolumeId volume);
  // Queues the erasure of unused records, after a commit. See removed_directories.h.
  void request_record_pruning(VolumeId volume);

  // Until then, the orphans from before a restart or a move count against the quota.
  bool is_searched(VolumeId volume);

  // Starts the work that is due, on a thread for each partition. Call it periodically.
  void collect_orphans();

 private:
  using Work = std::move_only_function<Result<>()>;

  void forget_volume(VolumeId volume);  // Needs mutex_.
  Result<ResolvedView> resolve_volume(VolumeId volume) const;
  // Needs mutex_. The volume is forgotten if `work` fails.
  void start_work(VolumeId volume, const ResolvedView& view, Work work);
  void start_searches();
  void start_record_pruning();
  Result<> prune_records(VolumeId volume);
  Result<> find_stored_orphans(VolumeId volume);
  Result<> delete_orphans(VolumeId volume, std::span<const InodeId> inodes);

  VolumeTable& volumes_;
  OpenFileTable& open_files_;
  std::mutex mutex_;
  boost::unordered_flat_set<VolumeId> tracked_volumes_;
  boost::unordered_flat_set<VolumeId> searched_volumes_;
  // With the time until which a search waits for the volume to be served.
  boost::unordered_flat_map<VolumeId, TimePoint> unsearched_volumes_;
  boost::unordered_flat_map<VolumeId, TimePoint> pruning_times_;
  boost::unordered_flat_set<VolumeId> busy_volumes_;  // Their work is queued or running.
  std::map<const ServedPartition*, ThreadPool> threads_;
};

}  // namespace cellfs::fileserver
