#include "store/checkpoint_file.h"

#include <fcntl.h>

#include "base/checksum.h"
#include "store/encoding.h"

namespace cellfs::store {
namespace {

constexpr std::array kFileNames = {"checkpoint", "checkpoint.copy"};

Result<pb::StoreCheckpoint> read_copy(const Path& path) {
  TRY_ASSIGN(const std::string contents, read_file(path));
  std::string_view input = contents;
  pb::StoreCheckpoint checkpoint;
  const uint64_t checksum = input.size() < sizeof(uint64_t) ? 0 : take_fixed<uint64_t>(input);
  if (checksum != compute_checksum(input) ||
      !checkpoint.ParseFromArray(input.data(), input.size())) {
    return make_error(ErrorCode::kCorrupt, "{} is damaged", path.string());
  }
  if (checkpoint.format_version() == 0 || checkpoint.format_version() > kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "{} has format version {}; this release reads versions up to {}",
                      path.string(), checkpoint.format_version(), kFormatVersion);
  }
  return checkpoint;
}

}  // namespace

Result<std::optional<pb::StoreCheckpoint>> read_checkpoint_file(const Path& directory) {
  Result<std::optional<pb::StoreCheckpoint>> result;
  for (const char* name : kFileNames) {
    Result<pb::StoreCheckpoint> copy = read_copy(directory / name);
    if (copy) return *std::move(copy);
    if (copy.error().code == ErrorCode::kUnsupportedVersion) return std::unexpected(copy.error());
    if (copy.error().code != ErrorCode::kNotFound) result = std::unexpected(copy.error());
  }
  return result;
}

Result<> write_checkpoint_file(const Path& directory, const pb::StoreCheckpoint& checkpoint) {
  const std::string message = checkpoint.SerializeAsString();
  const std::string contents = std::string(as_bytes(compute_checksum(message))) + message;
  for (const char* name : kFileNames) TRY(write_file_atomically(directory / name, contents));
  return {};
}

std::vector<std::pair<SegmentId, int64_t>> list_live_bytes(const pb::StoreCheckpoint& checkpoint) {
  std::vector<std::pair<SegmentId, int64_t>> entries(checkpoint.live_bytes().begin(),
                                                     checkpoint.live_bytes().end());
  const int count =
      std::min(checkpoint.segment_id_increments_size(), checkpoint.segment_live_bytes_size());
  SegmentId segment = 0;
  for (int index = 0; index < count; ++index) {
    segment += checkpoint.segment_id_increments(index);
    entries.emplace_back(segment, checkpoint.segment_live_bytes(index));
  }
  return entries;
}

void set_live_bytes(pb::StoreCheckpoint& checkpoint, const std::vector<SegmentUsage>& segments) {
  checkpoint.clear_live_bytes();
  checkpoint.clear_segment_id_increments();
  checkpoint.clear_segment_live_bytes();
  SegmentId previous_id = 0;
  for (const SegmentUsage& segment : segments) {
    checkpoint.add_segment_id_increments(segment.id - std::exchange(previous_id, segment.id));
    checkpoint.add_segment_live_bytes(segment.live_bytes);
  }
}

Result<> check_disk_is_readable(const Path& directory) {
  for (const char* name : kFileNames) {
    if (const Result<File> file = File::open(directory / name, O_RDONLY))
      posix_fadvise(file->get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  }
  TRY(read_checkpoint_file(directory));
  return {};
}

}  // namespace cellfs::store
