// Opens, formats and lists the partitions of a server.
#pragma once

#include <atomic>
#include <future>
#include <optional>

#include "base/server_config.h"
#include "fileserver/partition_record.h"
#include "fileserver/volumes/context.h"
#include "proto/maintenance.pb.h"

namespace cellfs::fileserver {

inline constexpr char kPrincipalsFile[] = "principals";        // In the state directory.
inline constexpr char kEntryCacheFile[] = "location-entries";  // Likewise.

// False for a new disk, and for the mount point of a disk that is not mounted. Blocks.
bool holds_store(const Path& directory);

// After start, it is used only on the manager's loop.
class PartitionSet {
 public:
  PartitionSet(const FileServerConfig& settings, Path runtime_directory, std::string receipt_key,
               PartitionRecord record);

  // Blocks. A directory that cannot be opened is reported, and is an error only if all are. One
  // that takes long to open does not delay the others, and serves when it is ready. Formats
  // nothing.
  Result<> open_partitions();
  size_t get_partition_count() const { return members_.size(); }
  uint64_t get_start_position() const;
  // For files that belong to no partition: the first open partition's, or the runtime directory.
  Path get_state_directory() const;
  // Where copies of such a file can be. The first is in get_state_directory.
  std::vector<Path> list_state_paths(std::string_view name) const;
  bool may_inherit_leases() const;
  // Whether only the location database can tell that a partition is retired, rolled back or new.
  bool needs_verification() const;

  // Formats the empty directories that `registration` shows to be new, and serves the partitions.
  // Any other empty directory is a missing disk, which serves once it is mounted.
  // Without a registration, none is new.
  Task<> start(Context& context, std::optional<pb::ServerEntry> registration);
  // Before start. Safe even on a retired disk, because a release never changes.
  void serve_replicas(Context& context) const;
  bool has_started() const { return has_started_; }
  void add_handlers(rpc::Server& server, Context& context);
  void collect_status(const Context& context, pb::ServerStatus& status) const;

 private:
  struct Member {
    Path directory;
    Result<std::unique_ptr<ServedPartition>> partition;
    std::future<Result<std::unique_ptr<ServedPartition>>> opening;
    std::vector<uint64_t> registered_store_ids = {};  // That the directory had before this start.
    bool is_replaced = false;                         // A later member has its directory.

    bool is_missing() const { return !partition && partition.error().code == ErrorCode::kOffline; }
    // Moves the result of `opening` to `partition`. False if there is none within `timeout`.
    bool try_finish_opening(Duration timeout);
  };

  Result<std::unique_ptr<ServedPartition>> open_partition(const Path& directory, size_t index,
                                                          bool may_format) const;
  void start_opening(size_t index, bool may_format);
  void open_in_parallel(const std::vector<Path>& directories);
  // Blocks. Makes later starts open `directory`. False if none of `partitions` can record it.
  bool record_directory(const Path& directory,
                        const std::vector<ServedPartition*>& partitions) const;
  std::vector<ServedPartition*> list_open_partitions() const;
  Task<> format_new_directories(Context& context, pb::ServerEntry registration);
  void serve_partition(Context& context, ServedPartition& partition);
  Task<> record_heartbeats(Context& context);
  ReplyTask<pb::AddPartition> replace_partition(Context& context, size_t index);
  // The member whose disk was at `directory`, once its store has stopped using that path, or null.
  Task<Result<Member*>> find_detached_member(Context& context, const Path& directory);
  Task<> serve_when_open(Context& context, size_t index);
  ReplyTask<pb::AddPartition> add_partition(Context& context, rpc::Call& call,
                                            pb::AddPartition::Request request);
  ReplyTask<pb::ListPartitions> list_partitions(Context& context, rpc::Call& call,
                                                pb::ListPartitions::Request request);

  FileServerConfig settings_;
  Path runtime_directory_;
  std::string receipt_key_;
  PartitionRecord record_;  // Used on addition_thread_ once a partition is served.
  std::vector<Member> members_;
  std::shared_ptr<std::atomic<int64_t>> heartbeat_time_ns_;  // Outlives the process.
  bool has_started_ = false;
  TaskSemaphore addition_lock_{1};
  ThreadPool addition_thread_{"add-partition", 1};
};

}  // namespace cellfs::fileserver
