// A blob is an immutable run of bytes in a segment file.
#pragma once

#include <array>
#include <boost/container_hash/hash.hpp>
#include <cstdint>
#include <memory>
#include <span>

namespace cellfs::store {

// Even IDs belong to the log and odd IDs to the bulk stream. 0 is no segment.
using SegmentId = uint64_t;

// Keeps the cleaner away from a segment whose new blobs may still become referenced.
using SegmentPin = std::shared_ptr<const SegmentId>;

enum class Stream : uint8_t {
  kLog = 0,   // Shares the write and the sync of its commit.
  kBulk = 1,  // Synced separately, so that it delays no unrelated commit.
};

inline Stream get_stream(SegmentId segment) { return static_cast<Stream>(segment % 2); }

struct BlobPointer {
  SegmentId segment = 0;
  uint32_t offset = 0;
  uint32_t size = 0;
  uint64_t checksum = 0;

  auto operator<=>(const BlobPointer&) const = default;
  // Not the checksum, which a user can choose.
  friend size_t hash_value(const BlobPointer& blob) {
    return boost::hash_value(std::pair(blob.segment, blob.offset));
  }
};

// Tells the cleaner where to look for references to a blob. Opaque to the store.
using BlobOwner = std::array<uint64_t, 3>;

struct BlobDescription {
  BlobOwner owner{};
  BlobPointer pointer;
};

// Copies a part of a blob, from `offset` on.
struct BlobRead {
  BlobPointer pointer;
  uint32_t offset = 0;
  std::span<char> destination;
};

enum class CachePolicy {
  kMemoryOnly,  // A miss is kWouldBlock.
  kFill,
  kNoFill,
  kTentative,  // Like kNoFill, for blobs that may not be written yet. A mismatch is no damage.
  kBypass,
};

}  // namespace cellfs::store
