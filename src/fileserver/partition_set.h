// Opens the partitions of a server, and reacts when one fails, is retired or proves rolled back.
#pragma once

#include <future>

#include "base/server_config.h"
#include "fileserver/volumes/context.h"
#include "proto/maintenance.pb.h"

namespace cellfs::fileserver {

// After start, it is used only on the manager's loop.
class PartitionSet {
 public:
  PartitionSet(const FileServerConfig& settings, Path runtime_directory, std::string receipt_key);

  // Blocks. A directory that cannot be opened is reported, and is an error only if all are. One
  // that takes long to open does not delay the others, and serves when it is ready.
  Result<> open_partitions();
  size_t get_partition_count() const { return members_.size(); }
  uint64_t get_start_position() const;
  Path get_state_directory() const;  // For files that belong to no partition.
  bool has_volumes() const;
  // Whether a partition holds volumes and could be rolled back unnoticed.
  bool needs_verification() const;

  void start(Context& context);
  void add_handlers(rpc::Server& server, Context& context);
  void collect_status(pb::ServerStatus& status) const;

 private:
  struct Member {
    Path directory;
    Result<std::unique_ptr<ServedPartition>> partition;
    std::future<Result<std::unique_ptr<ServedPartition>>> opening;

    // Moves the result of `opening` to `partition`. False if there is none within `timeout`.
    bool try_finish_opening(Duration timeout);
  };

  Result<std::unique_ptr<ServedPartition>> open_partition(const Path& directory,
                                                          size_t index) const;
  void open_in_parallel(const std::vector<Path>& directories);
  // Blocks. Makes later starts open `directory`. False if none of `partitions` can record it.
  bool record_directory(const Path& directory,
                        const std::vector<ServedPartition*>& partitions) const;
  std::vector<ServedPartition*> list_open_partitions() const;
  void serve_partition(Context& context, ServedPartition& partition);
  Task<> serve_when_open(Context& context, size_t index);
  ReplyTask<pb::AddPartition> add_partition(Context& context, rpc::Call& call,
                                            pb::AddPartition::Request request);
  ReplyTask<pb::ListPartitions> list_partitions(Context& context, rpc::Call& call,
                                                pb::ListPartitions::Request request);

  FileServerConfig settings_;
  Path runtime_directory_;
  std::string receipt_key_;
  std::vector<Member> members_;
  TaskSemaphore addition_lock_{1};
  ThreadPool addition_thread_{"add-partition", 1};
};

}  // namespace cellfs::fileserver
