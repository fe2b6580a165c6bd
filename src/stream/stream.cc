#include "stream/stream.h"

#include <boost/endian/conversion.hpp>

#include "base/checksum.h"
#include "base/limits.h"

namespace cellfs::stream {
namespace {

// docs/internals/formats/stream.md describes the layout.
constexpr std::string_view kMagic = "CELLSTRM";
constexpr uint32_t kFormatVersion = 1;
constexpr size_t kPreambleBytes = 12;
constexpr size_t kFrameHeaderBytes = 12;
constexpr size_t kMaxRecordBytes = 4 * kMiB;

template <typename T>
T load_integer(const char* bytes) {
  return boost::endian::endian_load<T, sizeof(T), boost::endian::order::little>(
      reinterpret_cast<const unsigned char*>(bytes));
}

template <typename T>
void store_integer(char* bytes, T value) {
  boost::endian::endian_store<T, sizeof(T), boost::endian::order::little>(
      reinterpret_cast<unsigned char*>(bytes), value);
}

class DecodingSource : public RecordSource {
 public:
  explicit DecodingSource(ChunkReader read_chunk) : read_chunk_(std::move(read_chunk)) {}

  Result<std::optional<pb::StreamRecord>> read_record() override {
    while (true) {
      TRY_ASSIGN(auto record, decoder_.read_record());
      if (record) return record;
      TRY_ASSIGN(const auto chunk, read_chunk_());
      if (!chunk) break;
      decoder_.add_bytes(*chunk);
    }
    TRY(decoder_.check_complete());
    return std::nullopt;
  }

 private:
  ChunkReader read_chunk_;
  Decoder decoder_;
};

Result<> visit_available_records(auto& reader, const RecordVisitor& visit) {
  while (true) {
    TRY_ASSIGN(auto record, reader.read_record());
    if (!record) return {};
    TRY(visit(*record));
  }
}

}  // namespace

Result<> visit_records(RecordSource& source, const RecordVisitor& visit) {
  return visit_available_records(source, visit);
}

std::unique_ptr<RecordSource> decode_chunks(ChunkReader read_chunk) {
  return std::make_unique<DecodingSource>(std::move(read_chunk));
}

ChunkReader make_file_reader(const File& file) {
  return [&]() -> Result<std::optional<std::string>> {
    std::string chunk(kMiB, '\0');
    TRY_ASSIGN(const size_t size, file.read(chunk));
    if (size == 0) return std::nullopt;
    chunk.resize(size);
    return chunk;
  };
}

Encoder::Encoder() : buffer_(kMagic) {
  buffer_.resize(kPreambleBytes);
  store_integer(&buffer_[kMagic.size()], kFormatVersion);
}

void Encoder::add_record(const pb::StreamRecord& record) {
  const size_t start = buffer_.size();
  buffer_.resize(start + kFrameHeaderBytes);
  record.AppendToString(&buffer_);
  const std::string_view payload = std::string_view(buffer_).substr(start + kFrameHeaderBytes);
  store_integer<uint32_t>(&buffer_[start], payload.size());
  // Seeding with the index detects dropped, repeated and reordered records.
  store_integer(&buffer_[start + 4], compute_checksum(payload, record_count_++));
}

void Encoder::add_trailer() {
  pb::StreamRecord record;
  record.mutable_trailer()->set_record_count(record_count_);
  add_record(record);
}

Result<Chunk> encode_next_chunk(RecordSource& source, Encoder& encoder,
                                const std::function<bool()>& should_stop) {
  encoder.reserve_bytes(2 * kMiB);  // Growing would copy the chunk once more.
  while (encoder.get_buffered_size() < kMiB) {
    TRY_ASSIGN(const auto record, source.read_record());
    if (!record) {
      encoder.add_trailer();
      return Chunk{encoder.take_bytes(), true};
    }
    encoder.add_record(*record);
    if (should_stop && should_stop()) break;
  }
  return Chunk{encoder.take_bytes(), false};
}

Result<> encode_stream(RecordSource& source,
                       const std::function<Result<>(std::string_view)>& on_chunk) {
  Encoder encoder;
  while (true) {
    TRY_ASSIGN(const Chunk chunk, encode_next_chunk(source, encoder));
    TRY(on_chunk(chunk.bytes));
    if (chunk.is_last) return {};
  }
}

Result<> Decoder::visit_chunk(std::string_view bytes, const RecordVisitor& visit) {
  add_bytes(bytes);
  return visit_available_records(*this, visit);
}

void Decoder::add_bytes(std::string_view bytes) {
  buffer_.erase(0, std::exchange(consumed_size_, 0));
  buffer_.append(bytes);
}

Result<std::optional<pb::StreamRecord>> Decoder::read_record() {
  if (stream_offset_ == 0) {
    if (buffer_.size() < kPreambleBytes) return std::nullopt;
    TRY(read_preamble());
  }
  const std::string_view input = std::string_view(buffer_).substr(consumed_size_);
  if (is_complete_) TRY(check_complete());
  if (input.size() < kFrameHeaderBytes) return std::nullopt;
  const size_t payload_size = load_integer<uint32_t>(input.data());
  if (payload_size > kMaxRecordBytes) return make_format_error("the record exceeds 4 MiB");
  if (input.size() < kFrameHeaderBytes + payload_size) return std::nullopt;

  const std::string_view payload = input.substr(kFrameHeaderBytes, payload_size);
  if (compute_checksum(payload, record_count_) != load_integer<uint64_t>(input.data() + 4)) {
    return make_format_error("checksum mismatch");
  }
  pb::StreamRecord record;
  if (!record.ParseFromArray(payload.data(), payload.size())) {
    return make_format_error("malformed record");
  }
  TRY(validate_record(record));
  ++record_count_;
  consumed_size_ += kFrameHeaderBytes + payload_size;
  stream_offset_ += kFrameHeaderBytes + payload_size;
  is_complete_ = record.has_trailer();
  if (is_complete_) return std::nullopt;
  return record;
}

Result<> Decoder::check_complete() const {
  if (!is_complete_) return make_format_error("the stream is truncated");
  if (consumed_size_ != buffer_.size()) return make_format_error("bytes follow the trailer");
  return {};
}

Result<> Decoder::read_preamble() {
  if (!buffer_.starts_with(kMagic)) return make_format_error("not a cellfs dump");
  const auto version = load_integer<uint32_t>(&buffer_[kMagic.size()]);
  if (version != kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the change stream has format version {}; this release reads version {}",
                      version, kFormatVersion);
  }
  stream_offset_ = consumed_size_ = kPreambleBytes;
  return {};
}

Result<> Decoder::validate_record(const pb::StreamRecord& record) {
  if (record.has_header() != (record_count_ == 0)) {
    return make_format_error("the first record, and no other, must be the header");
  }
  switch (record.record_case()) {
    case pb::StreamRecord::kHeader:
      is_unordered_ = record.header().is_unordered();
      return {};
    case pb::StreamRecord::kInode:
      return validate_inode(record.inode().attributes().inode(), record.inode().attributes());
    case pb::StreamRecord::kRemovedInode:
      return validate_inode(record.removed_inode(), pb::Attributes::default_instance());
    case pb::StreamRecord::kEntry:
      return validate_entry(record.entry());
    case pb::StreamRecord::kRange:
      return validate_range(record.range());
    case pb::StreamRecord::kTrailer:
      if (record.trailer().record_count() == record_count_) return {};
      return make_format_error("the trailer has a wrong record count");
    default:
      return make_format_error("unknown record type");
  }
}

Result<> Decoder::validate_inode(uint64_t inode, const pb::Attributes& attributes) {
  if (inode <= (is_unordered_ ? 0 : inode_))
    return make_format_error("inodes are not in ascending order");
  if (attributes.size() > kMaxFileBytes || attributes.target().size() > kMaxSymlinkBytes) {
    return make_format_error("the file size or the symlink target exceeds its limit");
  }
  inode_ = inode;
  inode_type_ = attributes.type();
  inode_size_ = attributes.size();
  previous_name_.clear();
  previous_range_end_ = 0;
  return {};
}

Result<> Decoder::validate_entry(const pb::StreamEntry& entry) {
  if (inode_type_ != pb::FILE_TYPE_DIRECTORY) return make_format_error("entry outside a directory");
  const std::string& name = entry.name();
  if (name <= previous_name_) return make_format_error("entries are not in ascending order");
  if (name.size() > kMaxNameBytes || name == "." || name == ".." || name.contains('/') ||
      name.contains('\0')) {
    return make_format_error("invalid entry name");
  }
  previous_name_ = name;
  return {};
}

Result<> Decoder::validate_range(const pb::StreamRange& range) {
  if (inode_type_ != pb::FILE_TYPE_REGULAR) return make_format_error("range outside a file");
  const uint64_t length = get_range_length(range);
  if (range.offset() < previous_range_end_ || range.offset() > inode_size_ || length == 0 ||
      length > inode_size_ - range.offset() || range.data().size() > kMaxIoBytes) {
    return make_format_error("the range is empty, too long, out of order or beyond the file size");
  }
  previous_range_end_ = range.offset() + length;
  return {};
}

std::unexpected<Error> Decoder::make_format_error(std::string_view reason) const {
  return make_error(ErrorCode::kCorrupt, "invalid change stream at offset {}: {}", stream_offset_,
                    reason);
}

uint64_t get_range_length(const pb::StreamRange& range) {
  return range.data().size() + range.hole_length() + range.damaged_length();
}

}  // namespace cellfs::stream
