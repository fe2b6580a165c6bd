#pragma once

#include <algorithm>

#include "sched/parameters.h"

namespace cellfs::sched {

// How many reads a background thread submits as one disk request. A thread that must wait for a CPU
// after each request needs many, but on a disk that seeks, users would wait behind all of them.
// Not thread-safe.
class ReadBatchSize {
 public:
  size_t get_read_count() const { return read_count_; }

  // For a batch of which `device_read_count` reads reached the device.
  void record_batch(size_t device_read_count, Duration duration) {
    if (device_read_count == 0) return;
    if (duration > kDiskWindowDuration) {
      read_count_ = (read_count_ + 1) / 2;
    } else if (device_read_count >= read_count_) {
      read_count_ = std::min(read_count_ + 1, kMaxBatchReadCount);
    }
  }

 private:
  size_t read_count_ = 1;
};

}  // namespace cellfs::sched
