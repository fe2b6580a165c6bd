#include "mount/file_handles.h"

#include "base/log.h"
#include "mount/attribute_changes.h"
#include "mount/lmdb_readers.h"
#include "mount/locks.h"
#include "mount/mapped_writes.h"
#include "mount/shared_access.h"
#include "mount/snapshot_rights.h"

namespace cellfs::mount {
namespace {

constexpr int kExecuteFlag = 040;  // The kernel's FMODE_EXEC.
constexpr Duration kResizeReplyPollInterval = 500us;
// A thread that has returned, and gets little CPU time, looks like one that has not run.
constexpr Duration kResizeReplyTimeout = 1s;

int get_required_access(int flags) {
  if ((flags & kExecuteFlag) != 0) return X_OK;
  const int access_mode = flags & O_ACCMODE;
  return (access_mode != O_WRONLY ? R_OK : 0) |
         (access_mode != O_RDONLY || (flags & O_TRUNC) != 0 ? W_OK : 0);
}

// A descriptor that writes uses the page cache only with the mapping lock. Direct I/O keeps appends
// whole, makes a shared mmap fail, and saves a write-only descriptor one request for each write.
void add_handle(MountState& mount, FileHandle handle, fuse_file_info& info) {
  OpenState& state = *handle.state;
  handle.mode = {.is_readable = (info.flags & O_ACCMODE) != O_WRONLY,
                 .is_writable = (info.flags & O_ACCMODE) != O_RDONLY,
                 .is_append = (info.flags & O_APPEND) != 0};
  handle.is_direct = handle.mode.is_writable && !handle.uses_mapping_lock;
  if (state.node->is_read_write()) {
    state.kernel.add_handle(handle.mode);
    mount.root.add_handle(handle.uses_mapping_lock);
    mount.file_coherence.refresh_coverage(state);
  } else if (state.node->view.kind == pb::VIEW_KIND_SNAPSHOT) {
    watch_snapshot_rights(state);
  }
  if (handle.mode.is_writable) client::Client::change_writer_count(state.file, 1);
  info.direct_io = handle.is_direct;
  // Closing any descriptor releases the process's locks on the file, which takes a FLUSH.
  handle.omits_flush = !handle.mode.is_writable && !state.locks.held.has_locks(pb::LOCK_KIND_RANGE);
  info.noflush = handle.omits_flush;
  handle.known_failure_count = state.write_back.failure_count;
  info.fh = ++mount.last_handle_id;
  mount.file_handles.emplace(info.fh, std::move(handle));
}

Task<Result<>> create_handle(Request& request, NodePointer node, fuse_file_info& info) {
  FileHandle handle{.state = get_open_state(request.mount, node),
                    .opener = request.get_caller().pid};
  client::CallOptions options = request.get_call_options();
  options.requires_callback = (info.flags & (O_ACCMODE | O_APPEND)) != (O_WRONLY | O_APPEND);
  CO_TRY_ASSIGN(const client::Status status,
                co_await request.client.get_status(node->view, node->inode, options));
  handle.state->observe_status(status.attributes);
  CO_TRY(request.check_access(status, get_required_access(info.flags)));
  if ((info.flags & O_TRUNC) != 0) {  // Only CREATE has this flag.
    pb::AttributeChanges changes;
    changes.set_size(0);
    CO_TRY(co_await change_attributes(request, node, std::move(changes)));
  }
  if (needs_mapping_lock(info.flags)) {
    CO_TRY_ASSIGN(handle.uses_mapping_lock, co_await acquire_mapping_lock(request, *handle.state));
    if (!handle.uses_mapping_lock) CO_TRY(co_await refuse_lmdb_lock_file(request, node));
  }
  add_handle(request.mount, std::move(handle), info);
  // The lookup of this open can precede the removal of the original.
  const bool is_trashed = request.mount.trashed_files.contains({node->view.volume, node->inode}) ||
                          (node->has_copy_in_trash && status.attributes.link_count() == 0);
  if ((info.flags & O_ACCMODE) == O_RDONLY || !is_trashed) co_return {};
  request.mount.spawn(close_file_handle(request.mount, info.fh));
  co_return make_error(ErrorCode::kStale, "{:?} is being moved to the trash", node->name);
}

// The last step before the reply.
void finish_open(Request& request, const fuse_file_info& info) {
  request.mount.file_coherence.check_file(*get_file_handle(request.mount, info.fh).state);
}

// KernelFile takes a truncation's size for the kernel's as soon as it is sent. A file that was
// closed until now may have an older one until the truncating thread has run.
Task<> await_resize_reply(Request& request, KernelFile& kernel) {
  const pid_t thread = kernel.get_resizing_thread();
  const uint32_t resize_count = kernel.get_started_resize_count();
  const TimePoint deadline = Clock::now() + kResizeReplyTimeout;
  ProgressCheck progress;
  while (thread != 0 && kernel.get_resizing_thread() == thread && !kernel.is_resizing() &&
         kernel.get_started_resize_count() == resize_count) {
    if (progress.read_progress(thread) != ThreadProgress::kPreempted || Clock::now() >= deadline)
      co_return kernel.record_request(thread);
    co_await request.mount.loop.sleep_for(kResizeReplyPollInterval);
  }
}

// sendfile, mappings and RWF_APPEND use the kernel's size and pages without a request.
Task<Result<>> update_kernel_file(Request& request, OpenState& file, int flags) {
  FileCoherence& coherence = request.mount.file_coherence;
  if (file.kernel.needs_coverage(Clock::now())) {
    CO_TRY(co_await coherence.fetch_status(file, request.get_call_options()));
  }
  if (needs_mapping_lock(flags)) CO_TRY(co_await prepare_mapping(file, request.get_call_options()));
  CO_TRY(co_await coherence.update_file(file, request.get_call_options()));
  if (file.kernel.get_resizing_thread() == 0 || file.kernel.is_resizing()) co_return {};
  co_await await_resize_reply(request, file.kernel);
  co_return co_await coherence.update_file(file, request.get_call_options());
}

}  // namespace

bool needs_mapping_lock(int flags) {
  return (flags & O_ACCMODE) == O_RDWR && (flags & O_APPEND) == 0;
}

Task<Result<>> open_file(Request& request, fuse_file_info& info) {
  CO_TRY(co_await check_hidden_mode(request, R_OK));
  CO_TRY(co_await create_handle(request, request.node, info));
  info.keep_cache = true;
  if (const auto file = find_mutable_file(*request.node)) {
    const Result<> result = co_await update_kernel_file(request, *file, info.flags);
    if (!result) request.mount.spawn(close_file_handle(request.mount, info.fh));
    CO_TRY(result);
  }
  finish_open(request, info);
  co_return {};
}

// The reply to CREATE makes the kernel drop the pages and adopt the size.
Task<Result<>> open_existing_file(Request& request, NodePointer node,
                                  const pb::Attributes& attributes, fuse_entry_param& entry,
                                  fuse_file_info& info) {
  // The kernel has checked only the directory.
  CO_TRY(check_mode(request, attributes, get_required_access(info.flags)));
  const bool truncates = (info.flags & O_TRUNC) != 0;
  // CREATE does not exclude the file's writers. After ESTALE, the kernel sends OPEN and SETATTR.
  if (truncates && node->kernel_file.is_open())
    co_return make_error(ErrorCode::kStale, "{:?} is a new name of an open file", node->name);
  CO_TRY(co_await create_handle(request, node, info));
  if (truncates) {
    entry.attr = node->attributes;
    entry.attr_timeout = 0;
  }
  node->kernel_file.record_forced_size(entry.attr.st_size, request.get_caller().pid, Clock::now(),
                                       /*holds_inode_lock=*/false);
  finish_open(request, info);
  co_return {};
}

void open_new_file(MountState& mount, const NodePointer& node, const pb::CreateFile::Reply& reply,
                   fuse_file_info& info) {
  FileHandle handle{.state = get_open_state(mount, node),
                    .uses_mapping_lock = reply.lock_token() != 0};
  if (handle.uses_mapping_lock) adopt_mapping_lock(*handle.state);
  OpenState& file = *handle.state;
  file.observe_status(reply.child().attributes());
  add_handle(mount, std::move(handle), info);
  mount.file_coherence.check_file(file);
}

Task<> close_file_handle(MountState& mount, uint64_t handle_id) {
  const FileHandle handle = std::move(get_file_handle(mount, handle_id));
  mount.file_handles.erase(handle_id);
  if (handle.state->node->is_read_write()) {
    handle.state->kernel.remove_handle(handle.mode);
    mount.root.remove_handle();
  }
  mount.file_coherence.publish_expiry(*handle.state);
  // Stores to a shared mapping arrive after FLUSH.
  Result<> result;
  if (handle.mode.is_writable) {
    result = co_await handle.state->write_back.flush_writes(handle.state->write_back.failure_count,
                                                            mount.get_persistent_options());
    client::Client::change_writer_count(handle.state->file, -1);
  }
  const Result<> unlock_result = co_await release_handle_locks(handle, handle_id);
  if (result) result = unlock_result;
  if (!result) {
    log_warning("cannot close inode {}: {}", std::to_underlying(handle.state->node->inode),
                result.error().message);
  }
}

}  // namespace cellfs::mount
