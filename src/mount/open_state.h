// Open files and their handles.
#pragma once

#include <memory>
#include <set>

#include "client/client.h"
#include "mount/inode_locks.h"
#include "mount/lock_state.h"
#include "mount/node_table.h"
#include "mount/page_baselines.h"
#include "mount/page_refills.h"
#include "mount/page_versions.h"
#include "mount/write_back.h"
#include "runtime/event_loop.h"

namespace cellfs::mount {

class OverwriteScope;
struct MountState;

// What the handles of one file share. Handles and calls in flight own it.
struct OpenState : std::enable_shared_from_this<OpenState> {
  OpenState(MountState& mount, NodePointer node);
  OpenState(const OpenState&) = delete;
  ~OpenState();

  // The outcome of a change to the data, which the kernel's pages reflect already.
  void handle_stored_write(const pb::FileStatus& written);
  // The pages may differ from the file: they have data that was not stored, or lack some that is.
  void handle_discarded_writes();
  // Whether the size comes from a write that another client may have truncated since it was stored.
  bool may_have_truncated_write(uint64_t data_version) const;

  // KernelFile's functions of the same names, for this file's write queue.
  void observe_status(const pb::Attributes& attributes, TimePoint cache_expiry = {});
  QueuedWrites get_queued_writes() const;
  uint64_t get_size() const { return kernel.get_size(get_queued_writes()); }
  KernelFile::Step plan_update() const;
  KernelFile::Step plan_revocation();
  bool prepare_short_read(uint64_t size);

  MountState& mount;
  const NodePointer node;
  client::OpenFile file;
  WriteBack write_back{*this};
  LockState locks;
  KernelFile& kernel = node->kernel_file;
  PageBaselines baselines;
  PageRefills refills;
  PageVersions page_versions;
  std::vector<OverwriteScope*> pending_overwrites;
  TimePoint last_write_time;
  // A data_version that has none of the queued writes. A newer one may have those that were sent,
  // and other clients' later changes to the same bytes.
  uint64_t version_before_writes = 0;
  uint64_t stored_write_count = 0;
  bool has_read_right = true;  // In the last status with a callback.
  InodeLockState inode_lock;
  // Of FileCoherence::protect_file's tasks: how many revoke the file, and when their leases end.
  int revocation_count = 0;
  std::multiset<TimePoint> protection_expiries;
  std::optional<client::SharedResult> update_purge;  // See FileCoherence::purge_stale_pages.
  bool is_being_checked = false;                     // By FileCoherence::check_file.
  std::optional<Timer> rights_timer;                 // See snapshot_rights.h.
};

// A system call of which the kernel has sent only some direct WRITEs.
struct UnfinishedWrite {
  pid_t thread = 0;
  uint64_t next_offset = 0;
  std::vector<uint64_t> split_offsets;  // See AppendDetector.
  // For an append whose arguments are unknown: KernelFile::get_offer_count at its last WRITE.
  std::optional<uint64_t> offer_count;
  uint64_t start_offset = 0;
  SystemCall system_call{};
};

// A system call, as of one of its cached WRITEs. See cached_calls.h.
struct CachedCall {
  bool has_next_part() const { return sent_byte_count < byte_count; }

  pid_t thread = 0;
  uint64_t next_offset = 0;  // The end of that WRITE.
  uint64_t sent_byte_count = 0;
  uint64_t byte_count = 0;
  std::vector<ByteRange> buffers{};  // Empty if the call is unknown.
  SystemCall system_call{};
};

struct FileHandle {
  std::shared_ptr<OpenState> state;
  HandleMode mode;
  pid_t opener = 0;  // A thread. 0 for a new file.
  bool is_direct = false;
  bool is_synchronous = false;  // The last write had O_DSYNC, so FSYNC may be part of a write.
  bool uses_mapping_lock = false;
  uint64_t known_failure_count = 0;  // Failures before the open are not this handle's.
  Result<> abandonment_result;       // The conflict, if any, after WriteBack::abandon_writes.
  std::optional<client::SharedResult> last_direct_append;  // Ends once that WRITE is queued.
  UnfinishedWrite unfinished_write;
  CachedCall cached_call;  // Unless it is known to be complete.
  bool omits_flush = false;
  // If it does: by owner, the descriptor of the last fcntl lock, and whether a task checks them.
  std::map<uint64_t, ProcessDescriptor> locking_descriptors;
  bool is_watched = false;
};

std::shared_ptr<OpenState> get_open_state(MountState& mount, const NodePointer& node);
FileHandle& get_file_handle(MountState& mount, uint64_t handle_id);

bool has_queued_writes(const Node& node);
// Null unless the node is an open file of a read-write volume.
std::shared_ptr<OpenState> find_mutable_file(const Node& node);
// Records `attributes`. True if the node has no queued writes, and its pages and size are current.
bool is_settled(const Node& node, const pb::Attributes& attributes);

// Does nothing unless the node is open.
Task<Result<>> drain_writes(NodePointer node, client::CallOptions options);

// The node's status, once the kernel's pages and size are at least as new.
Task<Result<client::Status>> revalidate_pages(MountState& mount, NodePointer node,
                                              client::CallOptions options);

// Call it before a reply whose size the kernel always adopts. If that reply extended the file,
// readers would get zeros from the old last page. During a truncation, it updates only the pages.
Task<> prepare_size_reply(MountState& mount, NodePointer node, client::CallOptions options);
// The same for the reply to a direct write. See KernelFile::start_probe_thread.
Task<> prepare_extension(OpenState& file, uint64_t end_offset);

// Moves a file, which may be open, to a view in which it has the same version.
void set_file_view(MountState& mount, Node& node, const client::View& view);

}  // namespace cellfs::mount
