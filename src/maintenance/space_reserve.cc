#include "maintenance/space_reserve.h"

#include <algorithm>

#include "base/limits.h"
#include "maintenance/dump_writer.h"
#include "maintenance/file_owner.h"

namespace cellfs::maintenance {
namespace {

constexpr uint64_t kCapacityDivisor = 3;  // The reserve takes at most this fraction of the disk.
constexpr uint64_t kCatalogBytes = kMiB;  // Also for tombstones and the nightly report.

std::filesystem::space_info get_space(const Path& path) {
  std::error_code error;
  const auto space = std::filesystem::space(path.parent_path(), error);
  return error ? std::filesystem::space_info{} : space;
}

}  // namespace

void SpaceReserve::add_volume(const History& history, uint64_t used_bytes) {
  const std::lock_guard lock(mutex_);
  uint64_t volume_bytes = used_bytes;
  shared_pack_bytes_ += std::min(used_bytes, kMaxSharedDumpBytes);
  for (const pb::DumpEntry& dump : history) {
    volume_bytes = std::max(volume_bytes, dump.length());
    if (dump.length() <= kMaxSharedDumpBytes) shared_pack_bytes_ += dump.length();
  }
  // A reserve that is too small for the volume would only take space from its dumps.
  if (volume_bytes > largest_volume_bytes_ &&
      volume_bytes < get_space(path_).capacity / kCapacityDivisor)
    largest_volume_bytes_ = volume_bytes;
}

void SpaceReserve::allocate_space() {
  const std::lock_guard lock(mutex_);
  const auto space = get_space(path_);
  // One shared pack of merged dumps, and one that is being compacted.
  const uint64_t needed_bytes =
      largest_volume_bytes_ + std::min(shared_pack_bytes_, 2 * kSharedPackBytes) + kCatalogBytes;
  const uint64_t target_bytes = std::min<uint64_t>(std::max(needed_bytes, released_bytes_),
                                                   space.capacity / kCapacityDivisor);
  if (space.available > std::max<uint64_t>(space.capacity / 10, 2 * target_bytes + kGiB)) return;
  const Result<File> file = File::open(path_, O_RDWR | O_CREAT);
  if (!file || !inherit_owner(*file) || space.available <= kCatalogBytes) return;
  const uint64_t size = file->get_size().value_or(0);
  if (size >= target_bytes) return;
  posix_fallocate(file->get_descriptor(), size,
                  std::min<uint64_t>(target_bytes - size, space.available - kCatalogBytes));
}

void SpaceReserve::release_space(uint64_t max_bytes) {
  const std::lock_guard lock(mutex_);
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path_, error);
  if (error) return;
  released_bytes_ = size;
  std::filesystem::resize_file(path_, size - std::min(size, max_bytes), error);
}

uint64_t SpaceReserve::get_available_bytes() const { return get_space(path_).available; }

}  // namespace cellfs::maintenance
