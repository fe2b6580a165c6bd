#pragma once

#include <functional>
#include "store/segment_set.h"

namespace cellfs::store {

enum class BlobState { kIntact, kMismatched, kUnreadable };

struct InspectedBlob {
  BlobState state = BlobState::kMismatched;
  std::string data;  // With zeros for unreadable blocks and beyond the end of the segment.
};

// Reads and caches blobs. Thread-safe.
class BlobReader {
 public:
  // After a failed read, an error of `probe_disk` replaces that of the read.
  using DiskProbe = std::function<Result<>()>;
  BlobReader(SegmentSet& segments, size_t cache_bytes, DiskProbe probe_disk);

  // Verifies what it reads from disk, and reads adjacent blobs with one system call. Damage and a
  // missing segment are kIo.
  Result<> read_blobs(std::span<const BlobRead> reads, CachePolicy policy);
  // On a background thread, reads those of `blobs` into the page cache that read_blobs would
  // otherwise read from disk one at a time.
  void prefetch_blobs(std::vector<BlobPointer> blobs, CachePolicy policy);
  // Reads from disk, and repeats a read that fails or mismatches. Required before any lasting
  // decision about a blob. An error says nothing about the blob.
  Result<InspectedBlob> inspect_blob(const BlobPointer& blob);
  // The same, unless the cache has data with the right checksum.
  Result<InspectedBlob> read_for_copy(const BlobPointer& blob);

  void add_to_cache(const BlobPointer& blob, std::string_view data);
  void share_cached_data(const BlobPointer& blob, const BlobPointer& copy);  // If `blob` is cached.
  void remove_from_cache(std::span<const BlobPointer> blobs);

  size_t get_cached_bytes() const { return cache_.get_charge(); }
  void set_cache_bytes(size_t cache_bytes) { cache_.set_capacity(cache_bytes); }
  uint64_t get_checksum_failure_count() const { return checksum_failure_count_; }

 private:
  Result<std::shared_ptr<const File>> open_segment(SegmentId segment);  // kIo if it is missing.
  bool read_from_cache(const BlobRead& read);
  Result<> read_adjacent_blobs(std::span<const BlobRead> reads, CachePolicy policy);

  SegmentSet& segments_;
  const DiskProbe probe_disk_;
  Cache<BlobPointer, std::shared_ptr<const char[]>> cache_;
  std::atomic<uint64_t> checksum_failure_count_ = 0;
};

}  // namespace cellfs::store
