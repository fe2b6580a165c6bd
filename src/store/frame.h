// A segment file is a sequence of frames. A frame is one write and one sync: a header, in the log a
// copy of the previous frame's operations, blobs, their descriptions, the operations of its
// batches, and padding to a block boundary.
#pragma once

#include <boost/align/aligned_allocator.hpp>
#include <optional>
#include <vector>

#include "base/file.h"
#include "store/blob.h"

namespace cellfs::store {

inline constexpr size_t kBlockBytes = 4096;

// Suitable for O_DIRECT.
using AlignedBuffer = std::basic_string<char, std::char_traits<char>,
                                        boost::alignment::aligned_allocator<char, kBlockBytes>>;

struct FrameAddress {
  SegmentId segment = 0;
  uint64_t offset = 0;
  uint64_t position = 0;  // Consecutive within a stream.
};

class FrameBuilder {
 public:
  // Starts a frame, and keeps the allocated memory.
  void reset(const FrameAddress& address);
  // Call it directly after reset. Recovery uses the copy if the previous frame is damaged.
  void add_previous_operations(std::string_view operations, uint64_t salt);
  BlobPointer add_blob(const BlobOwner& owner, std::string_view data, uint64_t checksum);
  void add_operations(std::string_view operations) { operations_.append(operations); }
  // Returns the bytes to write. Call once.
  std::string_view finish(uint64_t salt);

  const FrameAddress& get_address() const { return address_; }
  std::string_view get_operations() const { return operations_; }
  std::string_view get_descriptions() const { return descriptions_; }
  size_t get_blob_bytes() const { return blob_bytes_; }
  size_t get_size() const;  // With padding.

 private:
  FrameAddress address_;
  AlignedBuffer buffer_;
  size_t copy_bytes_ = 0;
  size_t blob_bytes_ = 0;
  std::string descriptions_;
  std::string operations_;
};

struct Frame {
  uint64_t position = 0;
  uint64_t offset = 0;
  std::vector<BlobDescription> blobs;
  std::string operations;
};

// Reads the frames of one segment, without their blob data, which it does not verify.
class FrameReader {
 public:
  FrameReader(std::shared_ptr<const File> file, uint64_t salt, SegmentId segment, uint64_t offset)
      : file_(std::move(file)), salt_(salt), segment_(segment), offset_(offset) {}

  // Returns the next valid frame, or nothing at the end of the file. After an error, the reader is
  // at the block or frame that it cannot read.
  Result<std::optional<Frame>> read_frame();
  // The copy that `frame` has of its predecessor's operations, if it has an intact one.
  Result<std::optional<std::string>> read_previous_operations(const Frame& frame) const;
  bool is_readable() const { return read_candidate().has_value(); }
  void skip_block();
  bool has_skipped_bytes() const { return has_skipped_bytes_; }

 private:
  struct Candidate {
    bool is_end_of_file = false;
    std::optional<Frame> frame;  // If a valid one starts at offset_.
    uint64_t end_offset = 0;     // Of that frame.
  };

  Result<size_t> read_at(uint64_t offset, std::span<char> buffer) const;
  Result<Candidate> read_candidate() const;
  Result<Candidate> read_expected_frame() const;  // Reads again after a checksum mismatch.

  std::shared_ptr<const File> file_;
  uint64_t salt_;
  SegmentId segment_;
  uint64_t offset_;
  bool has_skipped_bytes_ = false;
};

}  // namespace cellfs::store
