#pragma once

#include "volume/partition.h"
#include "volume/reclaim/space_cleaner.h"
#include "volume/reclaim/volume_task_queue.h"

namespace cellfs::volume {

// The background work that gives a partition's space back. Each kind has its own thread, so none
// waits for another's backlog. Thread-safe.
class Reclaimer {
 public:
  Reclaimer(PartitionContext& context, Catalog& catalog) : context_(context), catalog_(catalog) {}

  void start(DescriptorPredicate requires_mirror);  // See Partition::open.
  // These block until nothing more can be reclaimed, and until the volume has no deleted snapshot.
  Result<> reclaim_all();
  Result<> delete_snapshots(const VolumePtr& volume);
  void collect_status(pb::ServerStatus& status) const;

 private:
  void add_tasks();
  // Returns false if the volume needs no task until its metadata changes.
  bool add_volume_tasks(const VolumePtr& volume);
  VolumeTask make_erasure_task(VolumePtr volume) const;
  Result<> expire_requests();

  PartitionContext& context_;
  Catalog& catalog_;
  DescriptorPredicate requires_mirror_;
  std::mutex search_mutex_;  // Held in add_tasks.
  TimePoint next_expiry_time_;

  SpaceCleaner cleaner_{context_, catalog_};
  VolumeTaskQueue erasures_{*context_.store};
  VolumeTaskQueue snapshot_deletions_{*context_.store, &context_.history_mutex};
  VolumeTaskQueue purges_{*context_.store};  // Of removed volumes and abandoned streams.
  std::jthread search_thread_;
};

}  // namespace cellfs::volume
