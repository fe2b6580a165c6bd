#include "mount/options.h"

#include <sys/utsname.h>

#include <algorithm>

#include "base/limits.h"
#include "base/thread_pool.h"
#include "client/types.h"

namespace cellfs::mount {
namespace {

constexpr size_t kMaxPlatformNames = 32;
constexpr size_t kMaxReadAheadBytes = 2 * kMiB;
constexpr Duration kSambaOutageTimeout = 50s;  // Windows drops the connection after 60 s.

// The second name is the one that AFS uses, for imported software trees.
std::vector<std::string> get_default_platform_names() {
  utsname system{};
  CHECK(uname(&system) == 0);
  const std::string machine = system.machine;
  std::vector<std::string> names = {machine + "_linux"};
  if (machine == "x86_64") names.emplace_back("amd64_linux26");
  if (machine == "aarch64") names.emplace_back("arm64_linux26");
  return names;
}

bool is_valid_name(const std::string& name) {
  return !name.empty() && name.size() <= kMaxNameBytes && !name.contains('/');
}

}  // namespace

Result<MountOptions> read_mount_options(const Config& config, bool serves_samba) {
  const ConfigTable table = config.root.get_table("mount");
  MountOptions options{
      .serves_samba = serves_samba,
      .memory_cache_bytes = table.get_size("memory_cache_size", (serves_samba ? 32 : 256) * kMiB),
      .disk_cache_bytes = table.get_size("disk_cache_size", kGiB),
      .read_ahead_bytes = table.get_size("read_ahead_size", kMaxReadAheadBytes),
      .outage_timeout = table.get_duration("outage_timeout",
                                           serves_samba ? kSambaOutageTimeout : client::kNoTimeout),
      .busy_poll_duration =
          table.get_duration("busy_poll", get_cpu_count() > 1 && !serves_samba ? 100us : 0us),
      .suspend_marker = table.get_string("suspend_marker", "/run/cellfs-sleep"),
      .platform_names = table.get_strings("platform_names")};
  if (options.memory_cache_bytes < 4 * kMiB) {
    table.reject_value("memory_cache_size", "must be at least 4 MiB");
  }
  if (options.read_ahead_bytes > kMaxReadAheadBytes) {
    table.reject_value("read_ahead_size", "must be at most 2 MiB");
  }
  if (options.platform_names.size() > kMaxPlatformNames ||
      !std::ranges::all_of(options.platform_names, is_valid_name)) {
    table.reject_value("platform_names",
                       fmt::format("must be at most {} file names", kMaxPlatformNames));
  }
  TRY(table.check_keys());
  if (options.platform_names.empty()) options.platform_names = get_default_platform_names();
  return options;
}

}  // namespace cellfs::mount
