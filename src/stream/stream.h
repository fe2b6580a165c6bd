// The byte format of a change stream, whose records are in proto/stream.proto. No I/O; an object is
// used by one thread at a time.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/file.h"
#include "proto/stream.pb.h"

namespace cellfs::stream {

// Produces the records of one stream, from the header on, without the trailer.
class RecordSource {
 public:
  virtual ~RecordSource() = default;

  // Returns nothing at the end. May block. After an error the source is unusable.
  virtual Result<std::optional<pb::StreamRecord>> read_record() = 0;
};

// May move from the record. An error ends the visit.
using RecordVisitor = std::function<Result<>(pb::StreamRecord&)>;
[[nodiscard]] Result<> visit_records(RecordSource& source, const RecordVisitor& visit);

class Encoder {
 public:
  Encoder();

  void add_record(const pb::StreamRecord& record);
  void add_trailer();

  void reserve_bytes(size_t size) { buffer_.reserve(size); }
  size_t get_buffered_size() const { return buffer_.size(); }
  std::string take_bytes() { return std::exchange(buffer_, {}); }

 private:
  std::string buffer_;
  uint64_t record_count_ = 0;
};

struct Chunk {
  std::string bytes;
  bool is_last = false;
};

// Encodes records of `source` until the chunk has at least 1 MiB or the stream has ended, or until
// it has a record and `should_stop` returns true.
Result<Chunk> encode_next_chunk(RecordSource& source, Encoder& encoder,
                                const std::function<bool()>& should_stop = {});

[[nodiscard]] Result<> encode_stream(RecordSource& source,
                                     const std::function<Result<>(std::string_view)>& on_chunk);

// Decodes the chunks that `read_chunk` returns, until it returns nothing.
using ChunkReader = std::move_only_function<Result<std::optional<std::string>>()>;
std::unique_ptr<RecordSource> decode_chunks(ChunkReader read_chunk);
// `file` must outlive the result.
ChunkReader make_file_reader(const File& file);

// Verifies the version, the checksums, the order of the records and their limits. Errors name the
// byte offset, and are kUnsupportedVersion or kCorrupt.
class Decoder {
 public:
  // Chunks may split the stream anywhere.
  void add_bytes(std::string_view bytes);

  // Returns nothing when it needs more bytes or the stream has ended. Never returns the trailer.
  Result<std::optional<pb::StreamRecord>> read_record();

  // Adds `bytes`, and visits every record that they complete.
  [[nodiscard]] Result<> visit_chunk(std::string_view bytes, const RecordVisitor& visit);

  // Call after the last record was read. Fails if the stream is truncated.
  [[nodiscard]] Result<> check_complete() const;

 private:
  Result<> read_preamble();
  Result<> validate_record(const pb::StreamRecord& record);
  Result<> validate_inode(uint64_t inode, const pb::Attributes& attributes);
  Result<> validate_entry(const pb::StreamEntry& entry);
  Result<> validate_range(const pb::StreamRange& range);
  std::unexpected<Error> make_format_error(std::string_view reason) const;

  std::string buffer_;
  size_t consumed_size_ = 0;    // Of buffer_.
  uint64_t stream_offset_ = 0;  // Of the first byte that is not consumed.
  uint64_t record_count_ = 0;
  bool is_complete_ = false;
  bool is_unordered_ = false;

  uint64_t inode_ = 0;
  pb::FileType inode_type_ = pb::FILE_TYPE_UNSPECIFIED;
  uint64_t inode_size_ = 0;
  std::string previous_name_;
  uint64_t previous_range_end_ = 0;
};

uint64_t get_range_length(const pb::StreamRange& range);

}  // namespace cellfs::stream
