// Passes files between the shards of a run through the cell itself, so that the machines need no
// other channel and only the merged result has to be collected from them.
#pragma once

#include "load/control/child_process.h"

namespace cellfs::load {

// Every method blocks. A name is published once, and is a file or a directory tree.
class ShardExchange {
 public:
  // The files are spread over the service volumes of `servers`.
  ShardExchange(const RunPlan& plan, std::vector<std::string> servers, Path shared_directory)
      : plan_(plan), servers_(std::move(servers)), shared_directory_(std::move(shared_directory)) {}

  bool is_published(const std::string& name);
  [[nodiscard]] Result<> publish_path(const std::string& name, const Path& path);
  // Waits until `name` is published, and returns its local copy.
  Result<Path> fetch_path(const std::string& name);
  [[nodiscard]] Result<> publish_text(const std::string& name, std::string_view text);
  Result<std::string> fetch_text(const std::string& name);
  // Later names avoid these servers. Every shard must make this call at the same step.
  [[nodiscard]] Result<> exclude_servers(const std::set<std::string>& servers);

  // Sends each shard its partitions of the history, and returns the directories that hold ours.
  Result<std::vector<Path>> exchange_histories();
  // Returns the merged report of all shards.
  Result<pb::RunReport> exchange_reports(pb::RunReport report);

 private:
  std::string get_remote_path(const std::string& name) const;
  Result<> run_file_command(const std::string& verb, const std::string& source,
                            const std::string& target);

  const RunPlan& plan_;
  std::vector<std::string> servers_;
  Path shared_directory_;  // If it is not empty, it replaces the servers.
};

}  // namespace cellfs::load
