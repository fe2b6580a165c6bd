#include "store/blob_reader.h"

#include "base/checksum.h"
#include "base/thread_priority.h"
#include "store/read_mode.h"

namespace cellfs::store {
namespace {

constexpr size_t kCacheEntryBytes = 192;
constexpr size_t kMaxPrefetchBytes = 1024;  // The CPU continues by itself.

bool is_same_or_next(const BlobPointer& first, const BlobPointer& second) {
  return first == second ||
         (first.segment == second.segment && first.offset + first.size == second.offset);
}

}  // namespace

BlobReader::BlobReader(SegmentSet& segments, size_t cache_bytes)
    : segments_(segments), cache_(cache_bytes, kCacheEntryBytes) {}

Result<> BlobReader::read_blobs(std::span<const BlobRead> reads, CachePolicy policy) {
  yield_if_low_priority();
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

Result<std::string> BlobReader::read_unverified(const BlobPointer& blob) {
  yield_if_low_priority();
  std::string data(blob.size, '\0');
  const auto file = segments_.open_file(blob.segment);
  if (!file && file.error().code == ErrorCode::kNotFound) return data;
  TRY(file);
  TRY((*file)->read_at(blob.offset, data));
  return data;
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
  thread_local std::string buffer;
  if (buffer.size() < size) buffer.resize(size);
  const auto file = segments_.open_file(first.segment);
  if (!file) {
    // A lack of descriptors must not pass for damage.
    const bool is_missing = file.error().code == ErrorCode::kNotFound;
    return make_error(is_missing ? ErrorCode::kIo : ErrorCode::kUnavailable, "{}",
                      file.error().message);
  }
  TRY_ASSIGN(const size_t read_size, (*file)->read_at(first.offset, {buffer.data(), size}));

  for (const BlobRead& read : reads) {
    const size_t offset = read.pointer.offset - first.offset;
    const std::string_view data(&buffer[offset], read.pointer.size);
    if (offset + data.size() > read_size || compute_checksum(data) != read.pointer.checksum) {
      ++checksum_failure_count_;
      return make_error(ErrorCode::kIo, "the {} bytes at offset {} of segment {} are damaged",
                        data.size(), read.pointer.offset, first.segment);
    }
    data.copy(read.destination.data(), read.destination.size(), read.offset);
    if (policy == CachePolicy::kFill) add_to_cache(read.pointer, data);
  }
  return {};
}

}  // namespace cellfs::store
