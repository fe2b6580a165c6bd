#include "maintenance/afs/dump_reader.h"

#include "base/limits.h"

namespace cellfs::maintenance::afs {
namespace {

using namespace std::string_view_literals;

constexpr char kDumpHeaderTag = 1;
constexpr char kVolumeHeaderTag = 2;
constexpr char kVnodeTag = 3;
constexpr char kEndTag = 4;
// The tag of an unknown field gives the form of its value.
constexpr char kLastSectionTag = 0x14;
constexpr char kLastSizedTag = 0x60;
constexpr char kLastIntegerTag = 0x7A;
constexpr char kMandatoryTag = 0x7E;

}  // namespace

Result<std::optional<VolumeHeader>> DumpReader::read_volume_header() {
  if (offset_ == 0) {
    TRY(read_dump_header());
    if (section_tag_ != kVolumeHeaderTag) return make_format_error("expected a volume header");
  }
  for (bool has_vnode = true; has_vnode;) {
    TRY_ASSIGN(const auto vnode, read_vnode());
    has_vnode = vnode.has_value();
  }
  if (has_ended_) return std::nullopt;
  if (times_.size() < 2) return make_format_error("a volume header has no time range");
  VolumeHeader header{.from_time_s = times_[0], .to_time_s = times_[1]};
  times_.erase(times_.begin(), times_.begin() + 2);

  section_tag_ = 0;
  while (true) {
    TRY_ASSIGN(const char tag, read_field_tag());
    if (tag == 0) return header;
    if ("ivupcqmdfaoCAUEBDZ"sv.contains(tag)) {
      TRY_ASSIGN(const uint32_t value, read_integer(4));
      if (tag == 'p') header.read_write_id = value;
      if (tag == 'o') header.owner = static_cast<int32_t>(value);
      if (tag == 'q') header.quota_kib = value;
    } else if ("sbt"sv.contains(tag)) {
      TRY(skip_bytes(1));
    } else if ("nOM"sv.contains(tag)) {
      TRY(skip_string());
    } else if (tag == 'W') {
      TRY_ASSIGN(const uint64_t count, read_integer(2));
      TRY(skip_bytes(4 * count));
    } else {
      TRY(skip_unknown_field(tag));
    }
  }
}

Result<std::optional<Vnode>> DumpReader::read_vnode() {
  TRY(finish_section());
  if (section_tag_ != kVnodeTag) return std::nullopt;
  section_tag_ = 0;
  Vnode vnode;
  TRY_ASSIGN(vnode.number, read_integer(4));
  // The uniquifier. A number that is reused always comes with its new contents.
  TRY(skip_bytes(4));
  while (true) {
    TRY_ASSIGN(const char tag, read_field_tag());
    if (tag != 0) TRY(read_vnode_field(tag, vnode));
    const bool has_data = tag == 'f' || tag == 'h';
    if (tag != 0 && !has_data) continue;
    if (has_data == (vnode.type == VnodeType::kUnchanged) || vnode.number == 0 ||
        (has_data && (vnode.type == VnodeType::kDirectory) != (vnode.number % 2 == 1))) {
      return make_format_error(fmt::format("vnode {} has a wrong type or no data", vnode.number));
    }
    remaining_data_size_ = vnode.size;
    return vnode;
  }
}

Result<std::string> DumpReader::read_data(size_t max_size) {
  const size_t size = std::min(max_size, remaining_data_size_);
  remaining_data_size_ -= size;
  return read_bytes(size);
}

std::unexpected<Error> DumpReader::make_format_error(std::string_view reason) const {
  return make_error(ErrorCode::kCorrupt, "invalid OpenAFS dump at offset {}: {}", offset_, reason);
}

Result<> DumpReader::read_dump_header() {
  TRY_ASSIGN(const uint64_t first_tag, read_integer(1));
  if (first_tag != kDumpHeaderTag) return make_format_error("expected a dump header");
  TRY(expect_magic(0xB3A11322, "a dump header"));
  TRY(expect_magic(1, "dump version 1"));
  while (true) {
    TRY_ASSIGN(const char tag, read_field_tag());
    if (tag == 0) return {};
    if (tag == 't') {
      TRY_ASSIGN(const uint64_t count, read_integer(2));
      times_.resize(count);
      for (uint32_t& time : times_) {
        TRY_ASSIGN(time, read_integer(4));
      }
    } else {
      TRY(tag == 'n' ? skip_string() : tag == 'v' ? skip_bytes(4) : skip_unknown_field(tag));
    }
  }
}

Result<> DumpReader::read_vnode_field(char tag, Vnode& vnode) {
  const auto read_into = [this]<typename T>(T& target, size_t size) -> Result<> {
    TRY_ASSIGN(const uint64_t value, read_integer(size));
    target = static_cast<T>(value);
    return {};
  };
  switch (tag) {
    case 't':
      TRY(read_into(vnode.type, 1));
      return vnode.type <= VnodeType::kSymlink ? Result<>()
                                               : make_format_error("unknown vnode type");
    case 'b':
      return read_into(vnode.mode, 2);
    case 'o':
      return read_into(vnode.owner, 4);
    case 'g':
      return read_into(vnode.group, 4);
    case 'm':
      return read_into(vnode.modification_time_s, 4);
    case 's':
      return read_into(vnode.change_time_s, 4);
    case 'f':
      return read_into(vnode.size, 4);
    case 'h':
      return read_into(vnode.size, 8);
    case 'A': {
      TRY_ASSIGN(vnode.acl, read_bytes(192));
      return {};
    }
    case 'l':  // Link counts and parents are derived from the directories.
      return skip_bytes(2);
    case 'p':
    case 'v':
    case 'a':
      return skip_bytes(4);
    default:
      return skip_unknown_field(tag);
  }
}

// Leaves the next section's tag in section_tag_, and verifies the end of the dump.
Result<> DumpReader::finish_section() {
  if (has_ended_) return {};
  TRY(skip_bytes(std::exchange(remaining_data_size_, 0)));
  if (section_tag_ == 0) TRY(read_field_tag());
  if (section_tag_ == kVolumeHeaderTag || section_tag_ == kVnodeTag) return {};
  if (section_tag_ != kEndTag) return make_format_error("expected a vnode or the end marker");
  TRY(expect_magic(0x3A214B6E, "the end marker"));
  TRY_ASSIGN(const bool has_more, has_input());
  if (has_more) return make_format_error("bytes follow the end marker");
  has_ended_ = true;
  return {};
}

Result<char> DumpReader::read_field_tag() {
  TRY_ASSIGN(uint64_t tag, read_integer(1));
  is_field_mandatory_ = tag == kMandatoryTag;
  if (is_field_mandatory_) {
    TRY_ASSIGN(tag, read_integer(1));
  }
  if (tag == 0 || tag > 0x7F) return make_format_error(fmt::format("invalid tag {:#x}", tag));
  if (tag > kLastSectionTag) return static_cast<char>(tag);
  section_tag_ = static_cast<char>(tag);
  return 0;
}

Result<> DumpReader::skip_unknown_field(char tag) {
  if (is_field_mandatory_)
    return make_format_error(fmt::format("unknown mandatory tag {:#x}", tag));
  if (tag > kLastSizedTag) return skip_bytes(tag <= kLastIntegerTag ? 4 : 0);
  TRY_ASSIGN(uint64_t size, read_integer(1));
  if (size == 0x80 || size > 0x88) return make_format_error("invalid field length");
  if (size > 0x80) {
    TRY_ASSIGN(size, read_integer(size - 0x80));
  }
  return skip_bytes(size);
}

Result<> DumpReader::skip_string() {
  while (true) {
    TRY_ASSIGN(const uint64_t character, read_integer(1));
    if (character == 0) return {};
  }
}

Result<> DumpReader::expect_magic(uint32_t magic, std::string_view description) {
  TRY_ASSIGN(const uint64_t value, read_integer(4));
  return value == magic ? Result<>() : make_format_error(fmt::format("expected {}", description));
}

Result<uint64_t> DumpReader::read_integer(size_t size) {
  TRY_ASSIGN(const std::string bytes, read_bytes(size));
  uint64_t value = 0;
  for (const unsigned char byte : bytes) value = value << 8 | byte;
  return value;
}

Result<> DumpReader::skip_bytes(uint64_t size) {
  for (; size > 0; size -= std::min(size, kMiB)) TRY(read_bytes(std::min(size, kMiB)));
  return {};
}

Result<std::string> DumpReader::read_bytes(size_t size) {
  std::string bytes;
  bytes.reserve(size);
  while (bytes.size() < size) {
    TRY_ASSIGN(const bool has_more, has_input());
    if (!has_more) return make_format_error("the dump is truncated");
    const size_t count = std::min(size - bytes.size(), chunk_.size() - chunk_offset_);
    bytes.append(chunk_, chunk_offset_, count);
    chunk_offset_ += count;
    offset_ += count;
  }
  return bytes;
}

Result<bool> DumpReader::has_input() {
  while (chunk_offset_ == chunk_.size()) {
    TRY_ASSIGN(auto chunk, read_chunk_());
    if (!chunk) return false;
    chunk_ = *std::move(chunk);
    chunk_offset_ = 0;
  }
  return true;
}

}  // namespace cellfs::maintenance::afs
