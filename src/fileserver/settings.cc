#include "fileserver/settings.h"

#include "base/thread_pool.h"
#include "fileserver/served_partition.h"

namespace cellfs::fileserver {

Result<Settings> read_settings(const Config& config) {
  const ConfigTable section = config.root.get_table("file_server");
  Settings settings;
  settings.data_directories = section.get_paths("data_directories");
  settings.thread_count = section.get_integer("thread_count", 1, 1024, get_cpu_count());
  settings.cache_bytes = section.get_size("cache_size", volume::PartitionOptions().cache_bytes);
  settings.allows_damage_injection = section.get_bool("allow_damage_injection", false);
  TRY(section.check_keys());
  if (settings.data_directories.empty() || settings.data_directories.size() > kMaxPartitionCount) {
    section.reject_value("data_directories",
                         fmt::format("must list 1 to {} directories", kMaxPartitionCount));
  }
  TRY(section.check_keys());
  return settings;
}

}  // namespace cellfs::fileserver
