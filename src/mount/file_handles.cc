#include "mount/file_handles.h"

#include "base/log.h"
#include "mount/attribute_changes.h"
#include "mount/locks.h"

namespace cellfs::mount {
namespace {

constexpr int kExecuteFlag = 040;  // The kernel's FMODE_EXEC.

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
  handle.is_writable = (info.flags & O_ACCMODE) != O_RDONLY;
  handle.is_readable = (info.flags & O_ACCMODE) != O_WRONLY;
  handle.is_direct = handle.is_writable && !handle.uses_mapping_lock;
  if (handle.is_readable) ++state.cached_handle_count;
  mount.update_page_expiry(*state.node);
  info.direct_io = handle.is_direct;
  // Closing any descriptor releases the process's locks on the file, which takes a FLUSH.
  info.noflush = !handle.is_writable && state.lock_handles_by_owner.empty();
  info.fh = ++mount.last_handle_id;
  mount.file_handles.emplace(info.fh, std::move(handle));
}

}  // namespace

bool needs_mapping_lock(int flags) {
  return (flags & O_ACCMODE) == O_RDWR && (flags & O_APPEND) == 0;
}

Task<Result<>> open_existing_file(Request& request, NodePointer node, fuse_file_info& info) {
  FileHandle handle{.state = get_open_state(request.mount, node)};
  CO_TRY_ASSIGN(client::Status status, co_await request.client.get_status(
                                           node->view, node->inode, request.get_call_options()));
  CO_TRY(request.check_access(status, get_required_access(info.flags)));
  if ((info.flags & O_TRUNC) != 0) {
    pb::AttributeChanges changes;
    changes.set_size(0);
    CO_TRY_ASSIGN(status.attributes, co_await change_attributes(request, node, std::move(changes)));
  }
  const uint64_t data_version = status.attributes.data_version();
  if (needs_mapping_lock(info.flags)) {
    CO_TRY_ASSIGN(handle.uses_mapping_lock, co_await acquire_mapping_lock(request, *handle.state));
    // The file may have changed during that call.
    const auto current = request.client.find_status(node->view, node->inode);
    info.keep_cache = current && node->page_version >= current->attributes.data_version();
  } else {
    info.keep_cache = !node->is_read_write() || node->page_version >= data_version;
  }
  add_handle(request.mount, std::move(handle), info);
  if ((info.flags & O_ACCMODE) == O_WRONLY) {
    info.keep_cache = true;
  } else if (info.keep_cache == 0) {
    request.mount.file_handles.at(info.fh).purged_version = data_version;
  }
  co_return {};
}

void open_new_file(MountState& mount, const NodePointer& node, const pb::CreateFile::Reply& reply,
                   fuse_file_info& info) {
  node->page_version = reply.child().attributes().data_version();
  FileHandle handle{.state = get_open_state(mount, node),
                    .uses_mapping_lock = reply.lock_token() != 0};
  if (handle.uses_mapping_lock) {
    handle.state->has_mapping_lock = true;
    ++handle.state->mapping_handle_count;
  }
  add_handle(mount, std::move(handle), info);
}

Task<> close_file_handle(MountState& mount, uint64_t handle_id) {
  const FileHandle handle = std::move(get_file_handle(mount, handle_id));
  mount.file_handles.erase(handle_id);
  if (handle.is_readable) --handle.state->cached_handle_count;
  mount.update_page_expiry(*handle.state->node);
  // Stores to a shared mapping arrive after FLUSH.
  Result<> result;
  if (handle.is_writable)
    result = co_await handle.state->flush_writes(handle.state->failure_count, {});
  const Result<> unlock_result = co_await release_handle_locks(handle, handle_id);
  if (result) result = unlock_result;
  if (!result) {
    log_warning("cannot close inode {}: {}", std::to_underlying(handle.state->node->inode),
                result.error().message);
  }
}

Task<> abandon_file_handle(MountState& mount, uint64_t handle_id) {
  mount.file_handles.at(handle_id).purged_version = 0;
  return close_file_handle(mount, handle_id);
}

}  // namespace cellfs::mount
