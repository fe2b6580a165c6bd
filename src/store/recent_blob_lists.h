#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "base/limits.h"
#include "store/blob.h"
#include "store/encoding.h"

namespace cellfs::store {

// The blobs of the newest segments of the log. Without them, the cleaner would read back all that
// the log writes, although it may be nearly all metadata. Thread-safe.
class RecentBlobLists {
 public:
  // Call it for every frame, in order. `descriptions` is an array of BlobDescription.
  void add_frame(SegmentId segment, std::string_view descriptions) {
    const std::lock_guard lock(mutex_);
    lists_[segment].append(descriptions);
    byte_count_ += descriptions.size();
    while (lists_.size() > 1 && (byte_count_ > kMaxBytes || lists_.size() > kMaxSegmentCount))
      byte_count_ -= lists_.extract(lists_.begin()).mapped().size();
  }

  // Returns a segment's list at most once. No frame of it may follow.
  std::optional<std::vector<BlobDescription>> take_list(SegmentId segment) {
    std::unique_lock lock(mutex_);
    const auto list = lists_.extract(segment);
    if (list.empty()) return std::nullopt;
    byte_count_ -= list.mapped().size();
    lock.unlock();
    std::vector<BlobDescription> blobs;
    for (std::string_view rest = list.mapped(); !rest.empty();)
      blobs.push_back(take_fixed<BlobDescription>(rest));
    return blobs;
  }

 private:
  static constexpr size_t kMaxBytes = 16 * kMiB;
  static constexpr size_t kMaxSegmentCount = 1024;

  std::mutex mutex_;
  std::map<SegmentId, std::string> lists_;
  size_t byte_count_ = 0;
};

}  // namespace cellfs::store
