#pragma once

#include <string>
#include <vector>

#include "base/cell_config.h"

namespace cellfs::mount {

// See docs/user/mount.md.
struct MountOptions {
  Path directory;      // Canonical.
  std::string volume;  // Empty: the cell root.
  Path cache_directory;
  Path token_file;
  bool is_shared = false;  // Admits every local user, with this mount's token.
  // For a gateway: writes are synchronous, no data reaches the local disk, all files show the local
  // user as their owner, and OldFiles names snapshots by their times.
  bool serves_samba = false;
  bool writes_behind = false;  // See ClientOptions::save_lost_changes.

  uint64_t memory_cache_bytes = 0;
  uint64_t disk_cache_bytes = 0;
  uint64_t read_ahead_bytes = 0;
  Duration outage_timeout{};
  Duration busy_poll_duration{};
  Path suspend_marker;  // Exists from shortly before a suspend until after the resume.
  std::vector<std::string> platform_names;  // What @sys stands for, in order of preference.
};

// Reads the section [mount].
Result<MountOptions> read_mount_options(const Config& config, bool serves_samba = false);

}  // namespace cellfs::mount
