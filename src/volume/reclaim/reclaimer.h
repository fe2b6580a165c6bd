#pragma once

#include <set>
#include <thread>

#include "volume/catalog.h"

namespace cellfs::volume {

// The background work that gives a partition's space back. While users are busy and space is
// plentiful, it pauses between steps. Thread-safe.
class Reclaimer {
 public:
  Reclaimer(PartitionContext& context, Catalog& catalog) : context_(context), catalog_(catalog) {}

  void start();
  // Blocks until nothing more can be reclaimed, without pausing.
  Result<> reclaim_all();

 private:
  Result<> run_background_pass();
  // Called between steps. kCancelled once the partition is closing.
  Result<> pause();

  Result<> expire_requests();
  // Returns whether it changed anything.
  Result<bool> collect_volumes();
  Result<> purge_volume(const Volume& volume);
  Result<> collect_history(const std::vector<VolumePtr>& volumes);

  bool has_excess_garbage() const;
  // Returns false if no segment is worth cleaning.
  Result<bool> clean_best_segment();
  Result<> clean_segment(const store::SegmentUsage& segment);
  // Makes the open segments cleanable if they hold enough garbage.
  Result<> close_segments_with_garbage() const;

  PartitionContext& context_;
  Catalog& catalog_;
  std::atomic<int> waiting_caller_count_ = 0;

  std::mutex pass_mutex_;  // Guards the rest.
  std::stop_token stop_token_;
  TimePoint step_start_time_;
  uint64_t step_start_request_count_ = 0;
  TimePoint next_expiry_time_;
  // Their frames are damaged, so not all of their live blobs can be found.
  std::set<store::SegmentId> damaged_segments_;
  std::set<store::SegmentId> unreadable_segments_;  // Skipped until the next start.

  std::jthread thread_;
};

}  // namespace cellfs::volume
