// Parses the stream that OpenAFS's `vos dump` writes. Blocking, for one thread at a time.
#pragma once

#include <deque>
#include <optional>

#include "stream/stream.h"

namespace cellfs::maintenance::afs {

struct VolumeHeader {
  uint32_t read_write_id = 0;
  int32_t owner = 0;
  uint32_t quota_kib = 0;
  uint32_t from_time_s = 0;  // 0: a full dump.
  uint32_t to_time_s = 0;
};

enum class VnodeType { kUnchanged = 0, kFile = 1, kDirectory = 2, kSymlink = 3 };

struct Vnode {
  uint32_t number = 0;  // Odd for directories. The root is 1.
  VnodeType type = VnodeType::kUnchanged;
  uint32_t mode = 0;
  int32_t owner = 0;
  int32_t group = 0;
  uint32_t modification_time_s = 0;
  uint32_t change_time_s = 0;
  std::string acl;
  uint64_t size = 0;
};

// Errors are kCorrupt and name the offset. After one the reader is unusable.
class DumpReader {
 public:
  explicit DumpReader(stream::ChunkReader read_chunk) : read_chunk_(std::move(read_chunk)) {}

  // Skips to the next volume header; a merged dump has several. Returns nothing at the end.
  Result<std::optional<VolumeHeader>> read_volume_header();
  // Skips to the next vnode. Returns nothing at the next volume header or a valid end.
  Result<std::optional<Vnode>> read_vnode();
  // The next part of the vnode's data. Empty at its end.
  Result<std::string> read_data(size_t max_size);

  std::unexpected<Error> make_format_error(std::string_view reason) const;

 private:
  Result<bool> has_input();
  Result<std::string> read_bytes(size_t size);
  Result<> skip_bytes(uint64_t size);
  Result<uint64_t> read_integer(size_t size);
  Result<> expect_magic(uint32_t magic, std::string_view description);
  // Returns 0 at the tag of a section, which it keeps in section_tag_.
  Result<char> read_field_tag();
  Result<> skip_string();
  Result<> skip_unknown_field(char tag);
  Result<> read_dump_header();
  Result<> read_vnode_field(char tag, Vnode& vnode);
  Result<> finish_section();

  stream::ChunkReader read_chunk_;
  std::string chunk_;
  size_t chunk_offset_ = 0;
  uint64_t offset_ = 0;
  uint64_t remaining_data_size_ = 0;
  char section_tag_ = 0;
  bool is_field_mandatory_ = false;
  bool has_ended_ = false;
  std::deque<uint32_t> times_;  // "From" and "to" of each remaining volume header.
};

}  // namespace cellfs::maintenance::afs
