// The command line of a run.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/file.h"
#include "load/check/violation.h"

namespace cellfs::load {

struct RunOptions {
  Path workload_file;
  Path directory;
  double rate_scale = 1;
  std::optional<Violation> injected_fault;
  uint32_t mount_count = 0;
  int window_s = 10;

  // For a local cell.
  std::string network = "loopback";
  std::string disk = "native";
  std::optional<size_t> server_cpu_count;
  std::vector<std::string> file_server_settings;

  // For an existing cell, if config_file is set.
  Path config_file;
  Path token_key_file;
  std::string run_name;
  uint32_t shard_index = 0;
  uint32_t shard_count = 1;
  uint32_t tool_shard_count = 0;
  std::optional<double> start_time_s;  // Since the Unix epoch.
  double clock_skew_s = 0.2;
  std::set<std::string> faulted_nodes;
  std::set<std::string> lost_servers;
  bool allows_io_errors = false;
  Path exchange_directory;
};

}  // namespace cellfs::load
