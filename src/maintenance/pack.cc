#include "maintenance/pack.h"

#include <unistd.h>
#include <zstd.h>

#include <boost/endian/arithmetic.hpp>

#include "base/checksum.h"
#include "base/limits.h"
#include "base/random.h"
#include "maintenance/file_owner.h"

namespace cellfs::maintenance {
namespace {

using boost::endian::little_uint32_t;
using boost::endian::little_uint64_t;

constexpr uint32_t kFormatVersion = 1;
constexpr uint64_t kMagic = 0x4b4341504c4c4543;  // "CELLPACK"
constexpr int kCompressionLevel = 1;
constexpr uint64_t kWritebackBytes = 256 * kKiB;

struct BlockHeader {
  little_uint32_t compressed_size;
  little_uint32_t size;
  little_uint64_t checksum;  // Of the compressed bytes, seeded with `size`.
};

struct Footer {
  little_uint64_t index_offset;
  little_uint32_t version;
  little_uint64_t magic;
};

template <typename T>
std::span<char> get_bytes(T& value) {
  return {reinterpret_cast<char*>(&value), sizeof(value)};
}

std::unexpected<Error> make_damage_error(const File& file, uint64_t offset) {
  return make_error(ErrorCode::kCorrupt, "{} is damaged at offset {}", file.get_path().string(),
                    offset);
}

// A bad sector is damage too, although it gives an error and no wrong bytes.
Result<> read_pack_bytes(const File& file, uint64_t offset, std::span<char> buffer) {
  const Result<size_t> size = file.read_at(offset, buffer);
  if (!size) return make_error(ErrorCode::kCorrupt, "{}", size.error().message);
  return *size == buffer.size() ? Result<>() : make_damage_error(file, offset);
}

// Reads the block at `offset`, which must end by `end`, and advances `offset`.
Result<std::string> read_block(const File& file, uint64_t& offset, uint64_t end) {
  BlockHeader header{};
  TRY(read_pack_bytes(file, offset, get_bytes(header)));
  const uint64_t block_end = offset + sizeof(header) + header.compressed_size;
  if (block_end > end) return make_damage_error(file, offset);
  std::string compressed(header.compressed_size, '\0');
  TRY(read_pack_bytes(file, offset + sizeof(header), compressed));
  if (compute_checksum(compressed, header.size) != header.checksum) {
    return make_damage_error(file, offset);
  }
  std::string chunk(header.size, '\0');
  if (ZSTD_decompress(chunk.data(), chunk.size(), compressed.data(), compressed.size()) !=
      chunk.size()) {
    return make_damage_error(file, offset);
  }
  offset = block_end;
  return chunk;
}

std::string encode_tail(const pb::PackIndex& index, uint64_t index_offset) {
  Footer footer{index_offset, kFormatVersion, kMagic};
  return compress_block(index.SerializeAsString()).append(get_bytes(footer).data(), sizeof(footer));
}

}  // namespace

Path get_pack_path(const Path& directory, uint64_t pack_id, const char* extension) {
  return directory / fmt::format("{:016x}{}", pack_id, extension);
}

std::optional<Path> find_spilled_path(const Path& pack_path) {
  std::error_code ignored;
  Path target = std::filesystem::read_symlink(pack_path, ignored);
  if (target.extension() != kSpilledPackExtension) return std::nullopt;
  return target;
}

std::string compress_block(std::string_view chunk) {
  thread_local const std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> context(ZSTD_createCCtx(),
                                                                                ZSTD_freeCCtx);
  const size_t capacity = ZSTD_compressBound(chunk.size());
  std::string block(sizeof(BlockHeader) + capacity, '\0');
  char* compressed = block.data() + sizeof(BlockHeader);
  const size_t size = ZSTD_compressCCtx(context.get(), compressed, capacity, chunk.data(),
                                        chunk.size(), kCompressionLevel);
  CHECK(!ZSTD_isError(size));
  BlockHeader header{static_cast<uint32_t>(size), static_cast<uint32_t>(chunk.size()),
                     compute_checksum({compressed, size}, chunk.size())};
  std::ranges::copy(get_bytes(header), block.begin());
  block.resize(sizeof(header) + size);
  return block;
}

Result<std::unique_ptr<PackWriter>> PackWriter::create(const Path& directory) {
  const uint64_t pack_id = generate_random_id();
  TRY_ASSIGN(File file, File::open(get_pack_path(directory, pack_id, kPartialPackExtension),
                                   O_WRONLY | O_CREAT | O_EXCL));
  TRY(file.try_lock());
  TRY(inherit_owner(file));
  return std::make_unique<PackWriter>(std::move(file), pack_id);
}

PackWriter::~PackWriter() { ::unlink(file_.get_path().c_str()); }

Result<> PackWriter::append_blocks(std::string_view blocks) {
  const std::lock_guard lock(mutex_);
  return write_blocks(blocks);
}

// Starting the writeback early overlaps it with the transfer. It also keeps the final sync short,
// which would otherwise delay the commits of a file server on the same disk.
Result<> PackWriter::write_blocks(std::string_view blocks) {
  TRY(file_.write_at(size_, blocks));
  const uint64_t begin = size_ / kWritebackBytes * kWritebackBytes;
  size_ += blocks.size();
  const uint64_t end = size_ / kWritebackBytes * kWritebackBytes;
  if (end > begin)
    sync_file_range(file_.get_descriptor(), begin, end - begin, SYNC_FILE_RANGE_WRITE);
  return {};
}

Result<> PackWriter::add_dump(pb::DumpEntry entry, std::string_view blocks) {
  const std::lock_guard lock(mutex_);
  TRY(write_blocks(blocks));
  entry.clear_is_unreadable();
  entry.set_pack_id(pack_id_);
  entry.set_offset(dump_offset_);
  entry.set_length(size_ - dump_offset_);
  dump_offset_ = size_;
  *index_.add_dumps() = std::move(entry);
  return {};
}

Result<pb::PackIndex> PackWriter::seal() {
  const std::lock_guard lock(mutex_);
  const std::string tail = encode_tail(index_, size_);
  TRY(file_.write_at(size_, tail));
  size_ += tail.size();
  // A failed add_dump may have left bytes beyond the footer.
  if (ftruncate(file_.get_descriptor(), size_) != 0) return make_system_error(errno, "ftruncate");
  TRY(file_.sync_data());

  const Path directory = file_.get_path().parent_path();
  if (::rename(file_.get_path().c_str(), get_pack_path(directory, pack_id_).c_str()) != 0) {
    return make_system_error(errno, "cannot rename " + file_.get_path().string());
  }
  TRY(sync_directory(directory));
  return index_;
}

uint64_t PackWriter::get_size() const {
  const std::lock_guard lock(mutex_);
  return size_;
}

Result<pb::PackIndex> read_pack_index(const Path& path) {
  TRY_ASSIGN(const File file, File::open(path, O_RDONLY));
  TRY_ASSIGN(const uint64_t size, file.get_size());
  if (size < sizeof(Footer)) return make_damage_error(file, 0);
  Footer footer{};
  const uint64_t footer_offset = size - sizeof(footer);
  TRY(read_pack_bytes(file, footer_offset, get_bytes(footer)));
  if (footer.magic != kMagic || footer.index_offset > footer_offset)
    return make_damage_error(file, footer_offset);
  if (footer.version != kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "{} has format version {}; this release reads version {}", path.string(),
                      footer.version.value(), kFormatVersion);
  }
  uint64_t offset = footer.index_offset;
  TRY_ASSIGN(const std::string bytes, read_block(file, offset, footer_offset));
  pb::PackIndex index;
  if (!index.ParseFromString(bytes)) return make_damage_error(file, footer.index_offset);
  // Release 0.1.0 copied the catalog's marks into the packs that it compacted.
  for (pb::DumpEntry& dump : *index.mutable_dumps()) dump.clear_is_unreadable();
  return index;
}

Result<> append_pack_index(const Path& path, const pb::PackIndex& index) {
  TRY_ASSIGN(const File file, File::open(path, O_WRONLY | O_NOFOLLOW));
  TRY_ASSIGN(const uint64_t size, file.get_size());
  TRY(file.write_at(size, encode_tail(index, size)));
  return file.sync_data();
}

Result<DumpReader> DumpReader::open(const Path& directory, const pb::DumpEntry& entry) {
  TRY_ASSIGN(File file, File::open(get_pack_path(directory, entry.pack_id()), O_RDONLY));
  return DumpReader(std::move(file), entry);
}

Result<std::optional<std::string>> DumpReader::read_chunk() {
  if (offset_ == end_) return std::nullopt;
  return read_block(file_, offset_, end_);
}

}  // namespace cellfs::maintenance
