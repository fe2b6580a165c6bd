#include "store/blob_reader.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "base/limits.h"
#include "store/background_work.h"
#include "store/frame.h"
#include "store/read_mode.h"
#include "store/read_retry.h"

namespace cellfs::store {
namespace {

constexpr size_t kCacheEntryBytes = 192;
constexpr size_t kMaxPrefetchBytes = 1024;  // The CPU continues by itself.
// Each holds a descriptor, possibly beyond those of the SegmentSet.
constexpr size_t kMaxPrefetchFileCount = 8;

// `blob` starts in or after `range`.
bool try_extend_range(FileRange& range, const BlobPointer& blob) {
  constexpr int64_t kMaxGapBytes = 4 * kKiB;
  constexpr int64_t kMaxRangeBytes = 128 * kKiB;  // The kernel may truncate longer advice.
  const auto begin = static_cast<int64_t>(blob.offset - range.offset);
  if (begin > range.size + kMaxGapBytes || begin + blob.size > kMaxRangeBytes) return false;
  range.size = std::max(range.size, begin + blob.size);
  return true;
}

bool is_same_or_next(const BlobPointer& first, const BlobPointer& second) {
  return first == second ||
         (first.segment == second.segment && first.offset + first.size == second.offset);
}

// Whether the destinations of `reads` form one copy of the segment's bytes.
bool can_read_in_place(std::span<const BlobRead> reads) {
  const BlobRead& first = reads.front();
  return std::ranges::all_of(reads, [&](const BlobRead& read) {
    return read.destination.size() == read.pointer.size &&
           read.destination.data() ==
               first.destination.data() + (read.pointer.offset - first.pointer.offset);
  });
}

char* get_thread_buffer(size_t size) {
  thread_local std::string buffer;
  if (buffer.size() < size) buffer.resize(size);
  return buffer.data();
}

// Fills the unreadable blocks with zeros.
void read_each_block(const File& file, uint64_t offset, std::span<char> data) {
  while (!data.empty()) {
    const auto block = data.first(std::min(data.size(), kBlockBytes - offset % kBlockBytes));
    if (!read_in_turn(file, offset, block)) std::ranges::fill(block, '\0');
    offset += block.size();
    data = data.subspan(block.size());
  }
}

}  // namespace

BlobReader::BlobReader(SegmentSet& segments, size_t cache_bytes, DiskProbe probe_disk)
    : segments_(segments),
      probe_disk_(std::move(probe_disk)),
      cache_(cache_bytes, kCacheEntryBytes) {}

Result<> BlobReader::read_blobs(std::span<const BlobRead> reads, CachePolicy policy) {
  for (const BlobRead& read : reads) cache_.prefetch(read.pointer);
  while (!reads.empty()) {
    size_t count = 1;
    if (policy == CachePolicy::kBypass || !read_from_cache(reads.front())) {
      if (policy == CachePolicy::kMemoryOnly) return make_would_block_error();
      while (count < reads.size() &&
             is_same_or_next(reads[count - 1].pointer, reads[count].pointer)) {
        ++count;
      }
      TRY(read_adjacent_blobs(reads.first(count), policy));
    }
    reads = reads.subspan(count);
  }
  return {};
}

void BlobReader::prefetch_blobs(std::vector<BlobPointer> blobs, CachePolicy policy) {
  if (policy != CachePolicy::kBypass) {
    for (const BlobPointer& blob : blobs) cache_.prefetch(blob);
    std::erase_if(blobs, [this](const BlobPointer& blob) { return cache_.find(blob).has_value(); });
  }
  std::ranges::sort(blobs);
  std::vector<FileRange> ranges;
  size_t file_count = 0;
  for (const BlobPointer& blob : blobs) {
    const auto file = segments_.open_file(blob.segment);
    if (!file) continue;
    if (ranges.empty() || ranges.back().file != *file) {
      if (file_count++ % kMaxPrefetchFileCount == 0) prefetch_ranges(std::exchange(ranges, {}));
    } else if (try_extend_range(ranges.back(), blob)) {
      continue;
    }
    ranges.push_back({*file, blob.offset, blob.size});
  }
  prefetch_ranges(ranges);
}

Result<InspectedBlob> BlobReader::inspect_blob(const BlobPointer& blob) {
  InspectedBlob result{.data = std::string(blob.size, '\0')};
  const auto file = open_segment(blob.segment);
  if (!file && file.error().code == ErrorCode::kIo) return result;
  TRY(file);
  for (int count = 0; count < kMaxMismatchCount && result.state == BlobState::kMismatched;
       ++count) {
    const auto size = retry_read([&] { return read_in_turn(**file, blob.offset, result.data); });
    if (!size) {
      read_each_block(**file, blob.offset, result.data);
      result.state = BlobState::kUnreadable;
    } else if (*size == blob.size && compute_checksum(result.data) == blob.checksum) {
      result.state = BlobState::kIntact;
    } else {
      evict_cached_range(**file, blob.offset, blob.size);
    }
  }
  return result;
}

Result<InspectedBlob> BlobReader::read_for_copy(const BlobPointer& blob) {
  if (const auto cached = cache_.find(blob)) {
    std::string data(cached->get(), blob.size);
    if (compute_checksum(data) == blob.checksum)
      return InspectedBlob{.state = BlobState::kIntact, .data = std::move(data)};
  }
  return inspect_blob(blob);
}

Result<std::shared_ptr<const File>> BlobReader::open_segment(SegmentId segment) {
  auto file = segments_.open_file(segment);
  if (file) return file;
  // A lack of descriptors must not pass for damage.
  const bool is_missing = file.error().code == ErrorCode::kNotFound;
  return make_error(is_missing ? ErrorCode::kIo : ErrorCode::kUnavailable, "{}",
                    file.error().message);
}

void BlobReader::add_to_cache(const BlobPointer& blob, std::string_view data) {
  cache_.prefetch(blob);
  auto copy = std::make_shared_for_overwrite<char[]>(data.size());
  data.copy(copy.get(), data.size());
  cache_.insert(blob, std::move(copy), data.size());
}

void BlobReader::remove_from_cache(std::span<const BlobPointer> blobs) {
  for (const BlobPointer& blob : blobs) cache_.prefetch(blob);
  for (const BlobPointer& blob : blobs) cache_.erase(blob);
}

void BlobReader::share_cached_data(const BlobPointer& blob, const BlobPointer& copy) {
  if (auto data = cache_.find(blob)) cache_.insert(copy, *std::move(data), copy.size);
}

bool BlobReader::read_from_cache(const BlobRead& read) {
  const auto data = cache_.find(read.pointer, [&](const auto& blob) {
    prefetch_memory(blob.get() + read.offset, std::min(read.destination.size(), kMaxPrefetchBytes));
  });
  if (data)
    std::memcpy(read.destination.data(), data->get() + read.offset, read.destination.size());
  return data.has_value();
}

Result<> BlobReader::read_adjacent_blobs(std::span<const BlobRead> reads, CachePolicy policy) {
  const BlobPointer& first = reads.front().pointer;
  const size_t size = reads.back().pointer.offset + reads.back().pointer.size - first.offset;
  const bool is_in_place = can_read_in_place(reads);
  char* buffer = is_in_place ? reads.front().destination.data() : get_thread_buffer(size);
  TRY_ASSIGN(const auto file, open_segment(first.segment));
  yield_to_users();  // Pays for the earlier reads that prefetch_blobs did not cover.
  const Result<size_t> read_result = file->read_at(first.offset, {buffer, size});
  if (!read_result) TRY(probe_disk_());
  TRY_ASSIGN(const size_t read_size, read_result);

  for (const BlobRead& read : reads) {
    const size_t offset = read.pointer.offset - first.offset;
    const std::string_view data(&buffer[offset], read.pointer.size);
    if (offset + data.size() > read_size || compute_checksum(data) != read.pointer.checksum) {
      if (policy != CachePolicy::kTentative) {
        ++checksum_failure_count_;
        evict_cached_range(*file, first.offset, size);
      }
      return make_error(ErrorCode::kIo, "the {} bytes at offset {} of segment {} are damaged",
                        data.size(), read.pointer.offset, first.segment);
    }
    if (!is_in_place) data.copy(read.destination.data(), read.destination.size(), read.offset);
    if (policy == CachePolicy::kFill) add_to_cache(read.pointer, data);
  }
  return {};
}

}  // namespace cellfs::store
