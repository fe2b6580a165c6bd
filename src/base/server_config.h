// The sections that configure a node's programs. They are here so that `cellfs cell init` and the
// supervisor can check them without linking a server. Each reader takes the table that contains its
// section: a file's root, or a node of an inventory.
#pragma once

#include <string>
#include <vector>

#include "base/config.h"

namespace cellfs {

// [file_server]
struct FileServerConfig {
  std::vector<Path> data_directories;
  size_t thread_count = 1;
  uint64_t cache_bytes = 0;  // Of all partitions together.
  bool allows_damage_injection = false;
  Duration hourly_snapshot_interval{};
  int64_t hourly_snapshot_count = 0;  // The intervals for which one is kept. 0: none is taken.
};

// [location_server]
struct LocationServerConfig {
  Path data_directory;
  size_t thread_count = 1;
  std::string root_server;         // Gets the root volume of a new cell.
  bool protects_new_cell = false;  // A new cell starts with the protection policy on.
  Path signing_key_file;
  Path keytab_file;                 // Empty: no Kerberos login.
  std::vector<std::string> realms;  // Accepted in addition to the service's own.
  Duration login_lifetime;
  Duration renewal_limit;
  Duration job_token_limit;  // Including renewals.
  Duration gateway_token_lifetime;
  size_t max_temporary_replica_count = 0;  // Of one volume.
  Duration temporary_replica_idle_timeout{};
};

struct RestartLimits {
  Duration frozen_timeout = 120s;  // A server that is frozen for this long is killed.
  Duration stop_timeout = 10s;     // A graceful stop becomes a kill after this long.
};

// [supervisor]
struct SupervisorConfig {
  Path log_directory;
  std::vector<int> server_cpus;
  RestartLimits limits;
};

Result<FileServerConfig> read_file_server_config(const ConfigTable& parent);
Result<LocationServerConfig> read_location_server_config(const ConfigTable& parent);
Result<SupervisorConfig> read_supervisor_config(const ConfigTable& parent);

// Checks those sections and [nightly], and that they describe one server, a backup host or both.
Result<> check_node_sections(const ConfigTable& parent);

}  // namespace cellfs
