#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <thread>

#include "store/commit_completer.h"
#include "store/disk_queue.h"
#include "store/disk_space.h"
#include "store/frame.h"
#include "store/segment_set.h"

namespace cellfs::store {

struct AppendedBlob {
  BlobPointer pointer;
  SegmentPin pin;
  uint64_t position = 0;  // Of its frame.
};

// Appends to one stream of segments by group commit: its thread writes and syncs one frame while
// callers fill the next. Thread-safe. No call waits for the disk, so callers bound what they
// submit. After a failed write or sync, every later frame fails too.
class SegmentWriter {
 public:
  struct Options {
    std::string thread_name;
    uint64_t salt = 0;
    size_t segment_bytes = 0;
    FrameAddress first_frame;
    // Runs on the writer's thread after each sync, before the frame's commit callbacks.
    std::function<void(const FrameBuilder&, const Result<>&)> on_frame_done;
  };

  SegmentWriter(SegmentSet& segments, DiskSpace& disk_space, DiskQueue& disk_queue,
                Options options);
  ~SegmentWriter();  // Writes what was submitted.

  // The blob is written with the next commit or flush.
  AppendedBlob append_blob(const BlobOwner& owner, std::string_view data, uint64_t checksum);
  // CommitCompleter describes the order of the callbacks.
  void append_commit(std::string_view operations, PendingCommit commit);
  void request_flush();
  // Continues in a new segment, so that the current one can be cleaned.
  void rotate_segment();
  // Blocks until the callbacks of every frame that was passed to on_frame_done have run.
  void wait_for_callbacks();

  // For how long the current frame has been waiting for the disk. Zero if there is none.
  Duration get_write_wait() const;

 private:
  struct PendingFrame {
    FrameBuilder builder;
    SegmentPin pin;
    std::vector<PendingCommit> commits;
  };

  // These need mutex_.
  PendingFrame& get_open_frame();
  void close_frame();
  void advance_segment();

  void run();
  std::unique_ptr<PendingFrame> wait_for_frame(bool needs_confirmation);
  Result<> write_frame(FrameBuilder& builder);
  Result<> write_bytes(const FrameAddress& address, std::string_view bytes);
  size_t write_zeros(uint64_t offset);  // Returns how many it wrote.

  SegmentSet& segments_;
  DiskSpace& disk_space_;
  DiskQueue& disk_queue_;
  const Options options_;

  std::mutex completion_mutex_;  // Held from on_frame_done until completer_ has the commits.
  std::mutex mutex_;
  std::condition_variable has_work_;
  std::optional<std::string> previous_operations_;  // Of the last closed frame of the log.
  FrameAddress next_frame_;
  SegmentPin segment_pin_;  // Of next_frame_.segment, once it is in use.
  std::unique_ptr<PendingFrame> open_frame_;
  std::deque<std::unique_ptr<PendingFrame>> closed_frames_;
  std::vector<std::unique_ptr<PendingFrame>> free_frames_;
  std::atomic<bool> is_flush_requested_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<TimePoint> write_start_time_ = TimePoint::max();

  // Used only by thread_.
  std::optional<File> file_;
  SegmentId file_segment_ = 0;
  uint64_t file_size_ = 0;
  size_t mean_frame_bytes_ = 0;  // A moving mean.

  CommitCompleter completer_;
  std::thread thread_;
};

}  // namespace cellfs::store
