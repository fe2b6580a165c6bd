#pragma once

#include <functional>
#include <map>
#include <optional>
#include <thread>

#include "volume/catalog.h"
#include "volume/partition.h"

namespace cellfs::volume {

// The background work that gives a partition's space back. It has the share of maintenance
// while space is plentiful, and is urgent otherwise. Thread-safe.
class Reclaimer {
 public:
  Reclaimer(PartitionContext& context, Catalog& catalog) : context_(context), catalog_(catalog) {}

  void start(DescriptorPredicate requires_mirror);  // See Partition::open.
  // Blocks until nothing more can be reclaimed, without pausing.
  Result<> reclaim_all();
  // Blocks for one pass over the volumes, without pausing or cleaning segments.
  Result<> collect_once();

 private:
  struct SegmentSelection {
    std::optional<store::SegmentUsage> emptiest;  // Of those that are worth cleaning.
    int64_t open_garbage_bytes = 0;               // In segments that are not cleanable yet.
  };

  struct EmptiedSegment {
    uint64_t size = 0;
    uint64_t position = 0;  // From this position of the log on, nothing refers to it.
  };
  struct Deferral {
    TimePoint retry_time;
    Duration delay = 5s;
    bool has_error = false;  // Otherwise the deferral ends when the segment has no live bytes.
  };

  Result<> run_without_pauses(const std::function<Result<bool>()>& run_step);
  Result<> run_background_pass();
  void update_account() const;
  // Called between steps. kCancelled once the partition is closing.
  Result<> pause();

  // Collecting fills the log, so a long collection must let the cleaner run.
  Result<> finish_collection_step();
  Result<> expire_requests();
  // Returns whether it changed anything.
  Result<bool> collect_volumes();
  Result<> purge_volume(const Volume& volume);
  Result<> run_deferred_erasures(const Volume& volume);
  Result<> collect_history(const std::vector<VolumePtr>& volumes);

  bool has_excess_garbage() const;
  Result<> clean_segments();
  // Also tells the store how much garbage cannot be freed.
  SegmentSelection select_segment();
  // Cleans or closes segments. Returns false if neither is worthwhile.
  Result<bool> run_cleaning_step();
  Result<> clean_segment(const store::SegmentUsage& segment);
  // Returns whether nothing refers to the segment any longer.
  Result<bool> relocate_blobs(const store::SegmentUsage& segment);
  bool is_deferred(const store::SegmentUsage& segment) const;
  // Damage to the log returns the store to its checkpoint, so a segment stays while that refers to
  // it.
  Result<> remove_emptied_segments(bool forces_checkpoint);

  PartitionContext& context_;
  Catalog& catalog_;
  DescriptorPredicate requires_mirror_;
  std::atomic<int> waiting_caller_count_ = 0;

  std::mutex pass_mutex_;  // Guards the rest.
  std::stop_token stop_token_;
  bool is_background_pass_ = false;
  TimePoint next_expiry_time_;
  TimePoint next_pass_time_;
  TimePoint next_selection_time_;
  TimePoint next_closing_time_;
  std::map<store::SegmentId, Deferral> deferred_segments_;  // Some frame or blob was unreadable.
  std::map<store::SegmentId, EmptiedSegment> emptied_segments_;

  std::jthread thread_;
};

}  // namespace cellfs::volume
