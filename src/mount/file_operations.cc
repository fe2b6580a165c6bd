#include "mount/attribute_changes.h"
#include "mount/file_handles.h"
#include "mount/locks.h"
#include "mount/operations.h"

namespace cellfs::mount {
namespace {

Task<Result<>> punch_hole(Request& request, uint64_t offset, uint64_t length) {
  pb::PunchHole::Request message;
  message.set_inode(std::to_underlying(request.node->inode));
  message.set_offset(offset);
  message.set_length(length);
  CO_TRY(co_await request.mutate<pb::PunchHole>(std::move(message)));
  co_return {};
}

// Storage is copy-on-write, so space cannot be reserved. It can be checked.
Task<Result<>> check_quota(Request& request, uint64_t length) {
  CO_TRY_ASSIGN(const client::Status status, co_await request.get_status());
  CO_TRY(co_await request.read<pb::GetVolumeInfo>({}));
  const uint64_t needed_bytes = length - std::min(length, status.attributes.allocated_bytes());
  if (needed_bytes <= request.client.find_available_bytes(status.view.volume)) co_return {};
  co_return make_error(ErrorCode::kQuotaExceeded, "{} more bytes exceed the quota", needed_bytes);
}

Task<Result<>> extend_file(Request& request, uint64_t size) {
  request.node->record_reported_size(size);
  pb::SetAttributes::Request message;
  message.set_inode(std::to_underlying(request.node->inode));
  message.mutable_changes()->set_size(size);
  message.set_only_extends(true);
  CO_TRY(co_await request.mutate<pb::SetAttributes>(std::move(message)));
  co_return {};
}

// The kernel fills the rest of a short READ with zeros, so its file size must not reach past them.
Task<> prepare_short_read(OpenState& state, const pb::Attributes& attributes, uint64_t queued_end) {
  const uint64_t end = std::max(attributes.size(), queued_end);
  std::map<uint64_t, uint64_t>& read_ends = state.read_ends_by_version;
  read_ends.erase(read_ends.begin(), read_ends.upper_bound(state.node->page_version));
  read_ends[attributes.data_version()] = end;
  if (end < state.node->max_kernel_size) co_await state.mount.size_probes.lower_size(state, end);
}

// sendfile, splice and copy_file_range use the kernel's size and pages without a request. So a
// cached descriptor needs the current size, and a callback, from the start.
Task<Result<>> prepare_cached_reads(Request& request) {
  const Node& node = *request.node;
  const auto status = request.client.find_status(node.view, node.inode);
  if (status && status->attributes.size() <= node.min_kernel_size) co_return {};
  CO_TRY(co_await revalidate_pages(request.mount, request.node, request.get_call_options()));
  co_return {};
}

}  // namespace

Task<Result<>> handle_open(Request& request, fuse_file_info info) {
  CO_TRY(co_await open_existing_file(request, request.node, info));
  if (request.mount.file_handles.at(info.fh).is_readable && request.node->is_read_write()) {
    const Result<> result = co_await prepare_cached_reads(request);
    if (!result) request.mount.spawn(abandon_file_handle(request.mount, info.fh));
    CO_TRY(result);
  }
  co_return request.send_reply(fuse_reply_open, &info);
}

Task<Result<>> handle_read(Request& request, uint64_t handle_id, uint64_t offset, size_t length) {
  const FileHandle& handle = get_file_handle(request.mount, handle_id);
  OpenState& state = *handle.state;
  client::CallOptions options = request.get_call_options();
  options.requires_callback = true;
  if (state.writes.has_appends()) CO_TRY(co_await state.drain_writes(options));
  const uint64_t queued_end = state.writes.get_end_offset();
  const WriteOverlay overlay = state.writes.make_overlay(offset, length);
  CO_TRY_ASSIGN(client::ReadResult result,
                co_await request.client.read_file(request.node->view, request.node->inode, offset,
                                                  length, options));
  overlay.apply_to(result.data);
  if (result.data.size() < length && request.node->is_read_write()) {
    co_await prepare_short_read(state, result.status.attributes, queued_end);
  }
  co_return co_await request.send_data(result.data);
}

Task<Result<>> handle_write(Request& request, fuse_file_info info, uint64_t offset,
                            std::string data) {
  const FileHandle& handle = get_file_handle(request.mount, info.fh);
  const size_t length = data.size();
  if (offset + length > kMaxFileBytes) {
    co_return make_error(ErrorCode::kTooLarge, "a file has at most {} bytes", kMaxFileBytes);
  }
  if (client::Client::is_lock_lost(handle.state->file)) {
    co_return make_error(ErrorCode::kLockLost, "the server has freed the locks on the file");
  }
  CO_TRY(handle.state->check_failures(handle.known_failure_count));
  if (pb::AttributeChanges changes;
      request.get_caller().uid != 0 && clear_set_id_bits(*request.node, changes)) {
    CO_TRY(co_await change_attributes(request, request.node, std::move(changes)));
  }
  // The kernel's idea of the end of the file may be out of date.
  const bool is_append = (info.flags & O_APPEND) != 0 && info.writepage == 0;
  CO_TRY(co_await handle.state->write_data(is_append ? std::nullopt : std::optional(offset),
                                           std::move(data), handle.is_direct || is_append,
                                           request.get_call_options()));
  // The kernel follows only a cached synchronous write with FSYNC.
  if (handle.is_direct && (info.flags & O_DSYNC) != 0)
    CO_TRY(co_await handle_fsync(request, info.fh));
  request.node->record_write_end(offset + length);
  co_return request.send_reply(fuse_reply_write, length);
}

Task<Result<>> handle_flush(Request& request, fuse_file_info info) {
  const FileHandle& handle = get_file_handle(request.mount, info.fh);
  Result<> result;
  if (handle.is_writable) result = co_await handle_fsync(request, info.fh);
  const Result<> unlock_result =
      co_await release_owner_locks(*handle.state, info.lock_owner, request.get_call_options());
  co_return result ? unlock_result : result;
}

Task<Result<>> handle_fsync(Request& request, uint64_t handle_id) {
  const FileHandle& handle = get_file_handle(request.mount, handle_id);
  return handle.state->flush_writes(handle.known_failure_count, request.get_call_options());
}

// The reply comes first, because the kernel limits its background requests, which include reads.
Task<Result<>> handle_release(Request& request, uint64_t handle_id) {
  request.mount.spawn(close_file_handle(request.mount, handle_id));
  co_return {};
}

Task<Result<>> handle_fallocate(Request& request, int mode, uint64_t offset, uint64_t length) {
  constexpr int kZeroingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((mode & ~(kZeroingModes | FALLOC_FL_KEEP_SIZE)) != 0) {
    co_return make_error(ErrorCode::kUnsupported, "fallocate mode {} is unsupported", mode);
  }
  CO_TRY(co_await drain_writes(request.node, request.get_call_options()));
  if ((mode & FALLOC_FL_PUNCH_HOLE) == 0) CO_TRY(co_await check_quota(request, length));
  if ((mode & kZeroingModes) != 0) CO_TRY(co_await punch_hole(request, offset, length));
  if ((mode & FALLOC_FL_KEEP_SIZE) == 0) CO_TRY(co_await extend_file(request, offset + length));
  co_return {};
}

Task<Result<>> handle_lseek(Request& request, off_t offset, int whence) {
  CO_TRY(co_await drain_writes(request.node, request.get_call_options()));
  pb::SeekFile::Request message;
  message.set_inode(std::to_underlying(request.node->inode));
  message.set_offset(offset);
  message.set_seeks_hole(whence == SEEK_HOLE);
  CO_TRY_ASSIGN(const auto reply, co_await request.read<pb::SeekFile>(std::move(message)));
  if (!reply.has_offset()) co_return request.send_reply(fuse_reply_err, ENXIO);
  co_return request.send_reply(fuse_reply_lseek, reply.offset());
}

}  // namespace cellfs::mount
