#include "store/frame.h"

#include "base/checksum.h"
#include "store/background_work.h"
#include "store/encoding.h"
#include "store/read_retry.h"

namespace cellfs::store {
namespace {

struct FrameHeader {
  uint64_t header_checksum = 0;
  uint64_t trailer_checksum = 0;
  uint64_t position = 0;
  uint64_t data_size = 0;
  uint64_t descriptions_size = 0;
  uint64_t operations_size = 0;
};

// Precedes the copy of the previous frame's operations.
struct CopyHeader {
  uint64_t header_checksum = 0;
  uint64_t operations_checksum = 0;
  uint64_t operations_size = 0;
};

// Covers the salt and the location, so that file data which resembles a header is never taken for
// one.
uint64_t compute_header_checksum(const auto& header, uint64_t salt, SegmentId segment,
                                 uint64_t offset) {
  const uint64_t seed = compute_checksum(as_bytes(std::array{salt, segment, offset}));
  return compute_checksum(as_bytes(header).substr(sizeof(header.header_checksum)), seed);
}

size_t round_up_to_block(size_t size) {
  return (size + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
}

Frame parse_trailer(const FrameHeader& header, uint64_t offset, std::string_view trailer) {
  Frame frame{.position = header.position, .offset = offset};
  std::string_view descriptions = take_bytes(trailer, header.descriptions_size);
  while (!descriptions.empty()) frame.blobs.push_back(take_fixed<BlobDescription>(descriptions));
  frame.operations = trailer;
  return frame;
}

}  // namespace

void FrameBuilder::reset(const FrameAddress& address) {
  address_ = address;
  buffer_.assign(sizeof(FrameHeader), '\0');
  copy_bytes_ = 0;
  blob_bytes_ = 0;
  descriptions_.clear();
  operations_.clear();
}

void FrameBuilder::add_previous_operations(std::string_view operations, uint64_t salt) {
  CopyHeader header{.operations_checksum = compute_checksum(operations),
                    .operations_size = operations.size()};
  header.header_checksum = compute_header_checksum(header, salt, address_.segment, address_.offset);
  buffer_.append(as_bytes(header)).append(operations);
  copy_bytes_ = sizeof(header) + operations.size();
}

BlobPointer FrameBuilder::add_blob(const BlobOwner& owner, std::string_view data,
                                   uint64_t checksum) {
  const BlobPointer pointer{.segment = address_.segment,
                            .offset = static_cast<uint32_t>(address_.offset + buffer_.size()),
                            .size = static_cast<uint32_t>(data.size()),
                            .checksum = checksum};
  buffer_.append(data);
  blob_bytes_ += data.size();
  descriptions_.append(as_bytes(BlobDescription{owner, pointer}));
  return pointer;
}

size_t FrameBuilder::get_size() const {
  return round_up_to_block(sizeof(FrameHeader) + copy_bytes_ + blob_bytes_ + descriptions_.size() +
                           operations_.size());
}

std::string_view FrameBuilder::finish(uint64_t salt) {
  const size_t trailer_offset = buffer_.size();
  buffer_.append(descriptions_).append(operations_);
  FrameHeader header{
      .trailer_checksum = compute_checksum(std::string_view(buffer_).substr(trailer_offset)),
      .position = address_.position,
      .data_size = trailer_offset - sizeof(FrameHeader),
      .descriptions_size = descriptions_.size(),
      .operations_size = operations_.size()};
  header.header_checksum = compute_header_checksum(header, salt, address_.segment, address_.offset);
  std::memcpy(buffer_.data(), &header, sizeof(header));
  buffer_.resize(get_size());
  return buffer_;
}

Result<std::optional<Frame>> FrameReader::read_frame() {
  for (const uint64_t expected_offset = offset_;; skip_block()) {
    TRY_ASSIGN(Candidate candidate,
               offset_ == expected_offset ? read_expected_frame() : read_candidate());
    if (candidate.frame) offset_ = candidate.end_offset;
    if (candidate.frame || candidate.is_end_of_file) return std::move(candidate.frame);
  }
}

void FrameReader::skip_block() {
  offset_ += kBlockBytes;
  has_skipped_bytes_ = true;
}

Result<FrameReader::Candidate> FrameReader::read_expected_frame() const {
  for (int count = 1;; ++count) {
    TRY_ASSIGN(Candidate candidate, read_candidate());
    if (candidate.frame || candidate.is_end_of_file || count == kMaxMismatchCount) return candidate;
    TRY_ASSIGN(const uint64_t file_size, file_->get_size());
    evict_cached_range(*file_, offset_, file_size);
  }
}

Result<std::optional<std::string>> FrameReader::read_previous_operations(const Frame& frame) const {
  const uint64_t offset = frame.offset + sizeof(FrameHeader);
  for (int count = 0; count < kMaxMismatchCount; ++count) {
    CopyHeader header;
    std::string operations;
    TRY(read_at(offset, {reinterpret_cast<char*>(&header), sizeof(header)}));
    if (header.header_checksum == compute_header_checksum(header, salt_, segment_, frame.offset)) {
      operations.resize(header.operations_size);
      TRY(read_at(offset + sizeof(header), operations));
      if (compute_checksum(operations) == header.operations_checksum) return operations;
    }
    evict_cached_range(*file_, offset, operations.size());
  }
  return std::nullopt;
}

Result<size_t> FrameReader::read_at(uint64_t offset, std::span<char> buffer) const {
  return retry_read([&] { return read_in_turn(*file_, offset, buffer); });
}

Result<FrameReader::Candidate> FrameReader::read_candidate() const {
  FrameHeader header;
  TRY_ASSIGN(const size_t header_size,
             read_at(offset_, {reinterpret_cast<char*>(&header), sizeof(header)}));
  if (header_size == 0) return Candidate{.is_end_of_file = true};
  if (header.header_checksum != compute_header_checksum(header, salt_, segment_, offset_))
    return Candidate{};

  const uint64_t trailer_offset = offset_ + sizeof(header) + header.data_size;
  std::string trailer(header.descriptions_size + header.operations_size, '\0');
  TRY_ASSIGN(const size_t trailer_size, read_at(trailer_offset, trailer));
  if (trailer_size < trailer.size() || compute_checksum(trailer) != header.trailer_checksum)
    return Candidate{};
  return Candidate{.frame = parse_trailer(header, offset_, trailer),
                   .end_offset = round_up_to_block(trailer_offset + trailer_size)};
}

}  // namespace cellfs::store
