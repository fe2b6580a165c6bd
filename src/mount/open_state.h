// Open files and their write-back.
#pragma once

#include <map>
#include <set>

#include "client/client.h"
#include "client/waiter.h"
#include "mount/node_table.h"
#include "mount/write_queue.h"

namespace cellfs::mount {

struct MountState;

// The bytes in the write queues of all files.
struct WriteBudget {
  struct Volume {
    uint64_t byte_count = 0;
    TimePoint quota_check_time;
  };

  uint64_t byte_count = 0;
  std::map<VolumeId, Volume> volumes;
};

// What the handles of one file share. Handles and calls in flight own it.
struct OpenState : std::enable_shared_from_this<OpenState> {
  OpenState(MountState& mount, NodePointer node);
  OpenState(const OpenState&) = delete;
  ~OpenState();

  // Queues a write, or an append if `offset` is empty. It waits only for memory, or for the server
  // when the quota is nearly used up. `bypasses_pages`: the kernel's pages do not have the data.
  Task<Result<>> write_data(std::optional<uint64_t> offset, std::string data, bool bypasses_pages,
                            client::CallOptions options);
  // Waits until the earlier writes are durable or have failed.
  Task<Result<>> drain_writes(client::CallOptions options);
  // Also waits for their acknowledgement. Fails if failure_count exceeds `known_failure_count`.
  Task<Result<>> flush_writes(uint64_t known_failure_count, client::CallOptions options);
  Result<> check_failures(uint64_t known_failure_count) const;
  // purged_size, unless pages of a later and shorter version may be cached.
  uint64_t get_visible_size() const;

  MountState& mount;
  const NodePointer node;
  client::OpenFile file;
  // The readable handles. Even a direct one uses the page cache for sendfile and private mappings.
  size_t cached_handle_count = 0;
  // The newest state for which the pages have been purged.
  uint64_t purged_version = 0;
  uint64_t purged_size = 0;
  // The file sizes at which READ replies ended. Cached pages hold zeros beyond them.
  std::map<uint64_t, uint64_t> read_ends_by_version;

  WriteQueue writes;
  bool has_uncached_writes = false;  // `writes` has data that bypassed the kernel's pages.
  TimePoint last_write_time;
  uint64_t failure_count = 0;

  size_t mapping_handle_count = 0;
  bool has_mapping_lock = false;
  // For each owner of byte-range locks, the handles through which it took them.
  std::map<uint64_t, std::set<uint64_t>> lock_handles_by_owner;

 private:
  Task<Result<bool>> is_within_quota(size_t byte_count, client::CallOptions options);
  Task<Result<>> write_through(std::optional<uint64_t> offset, std::string data,
                               client::CallOptions options);
  Task<Result<>> send_write(pb::WriteFile::Request& request, client::CallOptions options);
  Task<> run_call(std::shared_ptr<OpenState> owner, WriteQueue::Call call);
  void advance_page_version(const pb::FileStatus& written);
  void start_calls();
  void update_budget();
  Task<Result<>> await_progress(client::CallOptions options);

  rpc::Timer write_back_timer_;
  client::SharedResult progress_;
  uint64_t budgeted_byte_count_ = 0;
  Error last_failure_;
  // The data_version after each cached write whose reply overtook another, by the version before
  // it.
  std::map<uint64_t, uint64_t> next_versions_;
  // Counts of the writes whose replies came before their acknowledgement.
  uint64_t durable_count_ = 0;
  uint64_t acknowledged_count_ = 0;
};

struct FileHandle {
  std::shared_ptr<OpenState> state;
  bool is_readable = false;
  bool is_writable = false;
  bool is_direct = false;
  bool uses_mapping_lock = false;
  bool has_used_flock = false;
  uint64_t known_failure_count = 0;  // Failures before the open are not this handle's.
  // The data_version for which OPEN told the kernel to drop the pages. Only a later request on the
  // handle proves that it has done so.
  uint64_t purged_version = 0;
};

std::shared_ptr<OpenState> get_open_state(MountState& mount, const NodePointer& node);
FileHandle& get_file_handle(MountState& mount, uint64_t handle_id);

bool has_cached_handles(const Node& node);
bool has_queued_writes(const Node& node);
// Whether open descriptors could read pages that are older than `attributes`.
bool has_stale_pages(const Node& node, const pb::Attributes& attributes);
// Whether the node has neither queued writes nor stale pages.
bool is_settled(const Node& node, const pb::Attributes& attributes);

// Does nothing unless the node is open.
Task<Result<>> drain_writes(NodePointer node, client::CallOptions options);

// The node's status, once no open descriptor can read older pages.
Task<Result<client::Status>> revalidate_pages(MountState& mount, NodePointer node,
                                              client::CallOptions options);

// Moves a file, which may be open, to a view in which it has the same version.
void set_file_view(MountState& mount, Node& node, const client::View& view);

}  // namespace cellfs::mount
