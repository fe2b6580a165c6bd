#include "load/testbed/slow_disk.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <boost/algorithm/string/trim.hpp>

#include "base/limits.h"
#include "base/random.h"
#include "load/testbed/kernel_files.h"

namespace cellfs::load {
namespace {

constexpr char kCgroupRoot[] = "/sys/fs/cgroup";
constexpr uint64_t kBytesPerS = 250 * kMiB;
constexpr uint64_t kOperationsPerS = 20'000;
constexpr uint64_t kDataToMemoryRatio = 10;
constexpr uint64_t kMinCacheBytes = 16 * kMiB;
// More than the heap grows in one interval.
constexpr uint64_t kMinPageCacheBytes = 32 * kMiB;
constexpr Duration kMemoryLimitInterval = 10ms;

Result<> write_setting(const Path& path, std::string_view value) {
  TRY_ASSIGN(const File file, File::open(path, O_WRONLY));
  return file.write(value);
}

// Limits apply to whole disks, not to their partitions.
Result<std::string> find_disk(const Path& directory) {
  struct stat status{};
  if (stat(directory.c_str(), &status) != 0) return make_system_error(errno, directory.string());
  const Path device =
      fmt::format("/sys/dev/block/{}:{}", major(status.st_dev), minor(status.st_dev));
  const auto numbers =
      read_file(device / (std::filesystem::exists(device / "partition") ? "../dev" : "dev"));
  if (numbers) return boost::trim_copy(*numbers);
  return make_error(ErrorCode::kUnsupported,
                    "--disk slow requires a --directory on a block device, which {} is not",
                    directory.string());
}

// This process's cgroup in a version 1 hierarchy. Its limits also bind its children.
Result<Path> find_own_cgroup(const std::string& controller) {
  TRY_ASSIGN(const std::string path, read_field("/proc/self/cgroup", ":" + controller + ":/"));
  return Path(kCgroupRoot) / controller / path;
}

}  // namespace

Result<std::unique_ptr<SlowDisk>> SlowDisk::create(const Path& directory, uint64_t data_bytes) {
  auto disk = std::make_unique<SlowDisk>();
  disk->memory_bytes_ = data_bytes / kDataToMemoryRatio;
  TRY_ASSIGN(disk->device_, find_disk(directory));
  // In version 2, only the root can have both processes and children with controllers.
  disk->io_cgroup_ = disk->memory_cgroup_ = kCgroupRoot;
  disk->is_version_2_ = std::filesystem::exists(Path(kCgroupRoot) / "cgroup.controllers");
  if (!disk->is_version_2_) {
    TRY_ASSIGN(disk->io_cgroup_, find_own_cgroup("blkio"));
    TRY_ASSIGN(disk->memory_cgroup_, find_own_cgroup("memory"));
  }
  const std::string name = fmt::format("cellfs-load-{:x}", generate_random_id());
  const std::vector<std::string> cgroups = {disk->io_cgroup_ /= name, disk->memory_cgroup_ /= name};
  TRY_ASSIGN(
      disk->cleanup_,
      CleanupScript::create(
          directory / (name + ".lock"),
          R"(for path; do while [ -d "$path" ] && ! rmdir "$path"; do sleep 0.1; done; done)",
          cgroups));
  for (const std::string& cgroup : cgroups) {
    if (mkdir(cgroup.c_str(), 0755) != 0 && errno != EEXIST) {
      return make_system_error(errno, "--disk slow requires root: cannot create " + cgroup);
    }
  }
  return disk;
}

Launcher SlowDisk::get_launcher() const {
  return {"sh", "-ec", R"(echo $$ > "$0"; echo $$ > "$1"; shift; exec "$@")",
          io_cgroup_ / "cgroup.procs", memory_cgroup_ / "cgroup.procs"};
}

uint64_t SlowDisk::get_cache_bytes() const { return std::max(memory_bytes_ / 3, kMinCacheBytes); }

Result<> SlowDisk::apply_limits() {
  if (!is_version_2_) TRY(write_setting(memory_cgroup_ / "memory.oom_control", "1"));
  TRY(limit_memory());
  memory_thread_ = std::jthread([this](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      std::ignore = limit_memory();  // EBUSY while pages are dirty. The previous limit remains.
      std::this_thread::sleep_for(kMemoryLimitInterval);
    }
  });
  return limit_io(true);
}

Result<> SlowDisk::remove_limits() {
  memory_thread_ = {};
  TRY(write_setting(get_memory_limit_path(), is_version_2_ ? "max" : "-1"));
  return limit_io(false);
}

Result<> SlowDisk::limit_io(bool is_limited) const {
  for (const auto& [unit, limit] : {std::pair("bps", kBytesPerS), {"iops", kOperationsPerS}}) {
    const std::string value = is_limited ? std::to_string(limit) : is_version_2_ ? "max" : "0";
    for (const std::string_view direction : {"read", "write"}) {
      TRY(is_version_2_
              ? write_setting(io_cgroup_ / "io.max",
                              fmt::format("{} {}{}={}", device_, direction.front(), unit, value))
              : write_setting(
                    io_cgroup_ / fmt::format("blkio.throttle.{}_{}_device", direction, unit),
                    fmt::format("{} {}", device_, value)));
    }
  }
  return {};
}

// A limit below the server's heap would stop the server instead of shrinking its page cache.
Result<> SlowDisk::limit_memory() const {
  TRY_ASSIGN(const uint64_t page_cache_bytes,
             read_number(memory_cgroup_ / "memory.stat", is_version_2_ ? "\nfile " : "cache "));
  TRY_ASSIGN(
      const uint64_t used_bytes,
      read_number(memory_cgroup_ / (is_version_2_ ? "memory.current" : "memory.usage_in_bytes"),
                  ""));
  const uint64_t heap_bytes = used_bytes - std::min(used_bytes, page_cache_bytes);
  return write_setting(get_memory_limit_path(),
                       std::to_string(std::max(memory_bytes_, heap_bytes + kMinPageCacheBytes)));
}

Path SlowDisk::get_memory_limit_path() const {
  return memory_cgroup_ / (is_version_2_ ? "memory.high" : "memory.limit_in_bytes");
}

}  // namespace cellfs::load
