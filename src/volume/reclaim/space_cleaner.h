#pragma once

#include <deque>
#include <map>
#include <optional>
#include <unordered_set>

#include "volume/reclaim/reclaim_thread.h"
#include "volume/reclaim/segment_cleaner.h"

namespace cellfs::volume {

// Frees the garbage in a partition's segments, the emptiest first. Thread-safe.
class SpaceCleaner {
 public:
  SpaceCleaner(PartitionContext& context, const Catalog& catalog)
      : context_(context), store_(*context.store), catalog_(catalog) {}

  void start();
  // Blocks until no segment is worth cleaning.
  Result<> clean_all_segments();

 private:
  struct EmptiedSegment {
    store::SegmentId id = 0;
    uint64_t size = 0;
    uint64_t position = 0;  // From this position of the log on, nothing refers to it.
  };
  struct Deferral {
    TimePoint retry_time;
    Duration delay = 5s;
    bool has_error = false;  // Otherwise the deferral ends when the segment has no live bytes.
  };
  struct Cleaning {
    store::SegmentUsage segment;
    bool has_complete_list = false;
    SegmentCleaner cleaner;
  };

  Result<bool> run_background_step();
  // Cleans or closes segments. Returns false if neither is worthwhile.
  Result<bool> run_cleaning_step();
  // Whether the garbage exceeds `slack_bytes` and the live data divided by `divisor`.
  bool exceeds_garbage(uint64_t divisor, uint64_t slack_bytes) const;
  bool exceeds_garbage_bound() const;
  void update_debt(bool is_cleaning);
  bool should_close_segments();
  // Also tells the store how much garbage cannot be freed.
  void select_segments();
  bool is_deferred(const store::SegmentUsage& segment) const;
  // Continues with the current segment, or starts with the best candidate.
  Result<> relocate_blobs();
  void defer_segment(store::SegmentId segment, bool has_error);
  // Damage to the log returns the store to its checkpoint, so a segment stays while that refers to
  // it.
  Result<> remove_emptied_segments(bool forces_checkpoint);

  PartitionContext& context_;
  store::Store& store_;
  const Catalog& catalog_;

  // Used only in the steps of thread_.
  TimePoint next_pass_time_;
  TimePoint next_selection_time_;
  TimePoint next_closing_time_;
  // The position in Store::get_logged_bytes up to which the cleaner has emptied as many bytes.
  uint64_t matched_log_bytes_ = 0;
  uint64_t removed_bytes_ = 0;
  uint64_t written_bytes_ = 0;  // With the removed ones, when closing was last considered.
  std::vector<store::SegmentUsage> candidates_;  // The emptiest is last.
  int64_t open_garbage_bytes_ = 0;               // In segments that were not cleanable yet.
  std::optional<Cleaning> cleaning_;
  std::map<store::SegmentId, Deferral> deferred_segments_;  // Some frame or blob was unreadable.
  std::deque<EmptiedSegment> emptied_segments_;             // Ascending by position.
  std::unordered_set<store::SegmentId> emptied_ids_;
  uint64_t emptied_bytes_ = 0;

  ReclaimThread thread_{store_};
};

}  // namespace cellfs::volume
