// A pack is an immutable file of compressed dumps and their index
// (docs/internals/formats/repository.md).
// Everything here blocks.
#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "base/file.h"
#include "proto/repository.pb.h"

namespace cellfs::maintenance {

inline constexpr char kPackExtension[] = ".pack";
inline constexpr char kPartialPackExtension[] = ".partial";  // Locked while it is being written.
inline constexpr char kSpilledPackExtension[] = ".spilled";  // See pack_spill.h.

Path get_pack_path(const Path& directory, uint64_t pack_id, const char* extension = kPackExtension);
// The file on another disk that `pack_path` links to, if the pack is spilled.
std::optional<Path> find_spilled_path(const Path& pack_path);

// The stored form of one chunk of a dump.
std::string compress_block(std::string_view chunk);

// Builds one pack. Thread-safe. Destroying it unsealed removes the file.
class PackWriter {
 public:
  static Result<std::unique_ptr<PackWriter>> create(const Path& directory);
  PackWriter(File file, uint64_t pack_id) : file_(std::move(file)), pack_id_(pack_id) {}
  ~PackWriter();

  // Appends blocks of a dump that add_dump completes. Until then nobody else may use the pack.
  [[nodiscard]] Result<> append_blocks(std::string_view blocks);
  // Appends a dump's last blocks and records it. A failure leaves the earlier dumps intact.
  [[nodiscard]] Result<> add_dump(pb::DumpEntry entry, std::string_view blocks);
  // Makes the pack durable under its final name.
  Result<pb::PackIndex> seal();

  uint64_t get_size() const;

 private:
  Result<> write_blocks(std::string_view blocks);  // Needs mutex_.

  const File file_;
  const uint64_t pack_id_;
  mutable std::mutex mutex_;
  uint64_t size_ = 0;
  uint64_t dump_offset_ = 0;
  pb::PackIndex index_;
};

// kCorrupt if the index is damaged, and kUnsupportedVersion for another format.
Result<pb::PackIndex> read_pack_index(const Path& path);
// Supersedes a damaged index. The dumps keep their offsets, so readers may be active.
[[nodiscard]] Result<> append_pack_index(const Path& path, const pb::PackIndex& index);

// Reads one dump's chunks in order, verifying them. For one thread at a time.
class DumpReader {
 public:
  static Result<DumpReader> open(const Path& directory, const pb::DumpEntry& entry);

  // Returns nothing at the end.
  Result<std::optional<std::string>> read_chunk();

 private:
  DumpReader(File file, const pb::DumpEntry& entry)
      : file_(std::move(file)), offset_(entry.offset()), end_(entry.offset() + entry.length()) {}

  File file_;
  uint64_t offset_;
  uint64_t end_;
};

}  // namespace cellfs::maintenance
