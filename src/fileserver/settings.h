#pragma once

#include "base/cell_config.h"

namespace cellfs::fileserver {

// [file_server]
struct Settings {
  std::vector<Path> data_directories;
  size_t thread_count = 1;
  uint64_t cache_bytes = 0;  // Of all partitions together.
  bool allows_damage_injection = false;
};

Result<Settings> read_settings(const Config& config);

}  // namespace cellfs::fileserver
