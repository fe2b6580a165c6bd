// Reads the volumes' logs of removals, renames and ACL changes from the file servers.
#pragma once

#include "cli/tool_command.h"

namespace cellfs::cli {

struct FileChangeQuery {
  VolumeId volume{};  // 0: all that the caller may list.
  std::string user;   // Empty: all. A removed one is NAME#ID.
  std::string path;
  uint64_t max_count = 100;
};

struct FileChange {
  int64_t time_ns = 0;
  uint64_t volume_version = 0;
  std::string server;
  std::string volume;
  std::string user;
  std::string client;
  std::string action;
  std::string path;
  std::string target_path;
  std::string details;
};

struct FileChanges {
  std::vector<FileChange> changes;  // The latest, in no order.
  std::vector<std::string> expiry_notes;
  std::vector<std::string> problems;  // Servers and volumes whose records are missing.
};

Task<Result<FileChanges>> list_file_changes(Context& context, maintenance::Tool& tool,
                                            FileChangeQuery query);

}  // namespace cellfs::cli
