#include "store/disk_space.h"

#include <unistd.h>

#include "base/limits.h"

namespace cellfs::store {
namespace {

constexpr uint64_t kMaxDefaultReservedBytes = kGiB;
constexpr uint64_t kMaxBallastBytes = 16 * kMiB;

}  // namespace

Result<> DiskSpace::refresh() {
  const Path directory = ballast_path_.parent_path();
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(directory, error);
  if (error) return make_system_error(error.value(), "get the free space of " + directory.string());
  const uint64_t reserved_bytes =
      reserved_bytes_.value_or(std::min(kMaxDefaultReservedBytes, space.capacity / 8));
  capacity_bytes_ = space.capacity;
  available_bytes_ = static_cast<int64_t>(space.available - reserved_bytes);

  if (!has_ballast_ && available_bytes_ > 0) {
    TRY_ASSIGN(const File file, File::open(ballast_path_, O_WRONLY | O_CREAT));
    const uint64_t size = std::min(kMaxBallastBytes, space.capacity / 16);
    has_ballast_ = posix_fallocate(file.get_descriptor(), 0, static_cast<off_t>(size)) == 0;
  }
  return {};
}

void DiskSpace::release_ballast() {
  available_bytes_ = 0;
  unlink(ballast_path_.c_str());
  has_ballast_ = false;
}

}  // namespace cellfs::store
