#include "base/log.h"
#include "mount/attribute_changes.h"
#include "mount/cached_calls.h"
#include "mount/mapped_writes.h"
#include "mount/operations.h"
#include "mount/write_classification.h"

namespace cellfs::mount {
namespace {

using RequestState = KernelFile::RequestState;

Result<> make_size_error() {
  return make_error(ErrorCode::kTooLarge, "a file has at most {} bytes", kMaxFileBytes);
}

// Once a part is held, READs wait for it, and so do the probes that wait for their pages. So the
// pending ones end first. Otherwise a steady appender would also starve the READs.
Task<> await_page_users(Request& request, OpenState& file, ByteRange range) {
  if (file.write_back.writes.has_partial_write()) co_return;
  if (file.kernel.accept_direct_write(range)) {
    std::ignore = co_await request.mount.file_coherence.purge_pages(file, {range.start},
                                                                    request.get_call_options());
  }
  co_await prepare_extension(file, range.end);
}

// The server chooses the offset of an append, because the kernel's size may be out of date.
Task<Result<WriteClass>> queue_data(Request& request, uint64_t handle_id, KernelWrite write,
                                    std::string data) {
  FileHandle& handle = get_file_handle(request.mount, handle_id);
  OpenState& file = *handle.state;
  WriteClass write_class = co_await classify_write(request, handle, write);
  write_class.mode.handle_id = handle_id;
  if (write_class.is_append) file.kernel.record_append();
  const std::optional<CachedCall>& call = write_class.cached_call;
  const bool was_zeroed = call && co_await restore_zeroed_bytes(request, *call, data);
  if (write_class.mode.next_part == WriteMode::NextPart::kUnlikely)
    co_await await_page_users(request, file, write.range);
  const Result<> result = co_await file.write_back.write_data(
      write_class.is_append ? std::nullopt : std::optional(write.range.start), std::move(data),
      write_class.mode, request.get_call_options());
  if (was_zeroed) file.handle_discarded_writes();
  if (!result) {
    handle.unfinished_write = {};
    handle.cached_call = {};
  }
  CO_TRY(result);
  if (write_class.unfinished_append) {
    write_class.unfinished_append->handle_id = handle_id;
    file.write_back.record_unfinished_append(*write_class.unfinished_append);
  }
  co_return write_class;
}

// Returns whether the kernel is certain to send more of the same system call.
Task<Result<bool>> write_data(Request& request, uint64_t handle_id, int flags, bool is_direct,
                              uint64_t offset, std::string data) {
  FileHandle& handle = get_file_handle(request.mount, handle_id);
  OpenState& file = *handle.state;
  FileCoherence& coherence = request.mount.file_coherence;
  const client::CallOptions options = request.get_call_options();
  ByteRange range{offset, offset + data.size()};
  const RequestScope write(
      file.kernel, is_direct ? RequestState::kDirectWrite : RequestState::kCachedWrite, range);
  OverwriteScope overwrite(file, is_direct ? range : ByteRange{0, 0});
  if (!is_direct) {
    file.baselines.record_write(offset, data);
    file.page_versions.record_fill(range, file.kernel.get_stored_version(),
                                   file.kernel.get_page_version());
  }
  const uint64_t previous_size = file.get_size();
  const bool is_at_end =
      file.kernel.get_end_offsets().start_write(range) || offset >= KernelFile::kRevokedSize;
  // With O_DIRECT, the kernel sends all parts of a write at once. Those of an append keep their
  // order.
  std::optional<client::SharedResult> queued;
  if ((is_at_end || (flags & O_APPEND) != 0) && (flags & O_DIRECT) != 0) {
    if (const auto previous = std::exchange(handle.last_direct_append, queued.emplace()))
      std::ignore = co_await previous->wait(request.mount.loop, {});
  }
  const Result<WriteClass> write_class = co_await queue_data(
      request, handle_id, {range, flags, is_direct, is_at_end}, std::move(data));
  if (queued) queued->set_result({});
  overwrite.finish_overwrite(write_class.has_value());
  CO_TRY(write_class);
  const bool appends = write_class->is_append;
  if (appends) coherence.publish_expiry(file);
  if (is_direct) {
    if (appends) range = {std::min(offset, previous_size), KernelFile::kRevokedSize};
    // A READ may wait for the queued part, and so for the next one.
    const bool omits_reads = write_class->mode.next_part != WriteMode::NextPart::kNone;
    if (omits_reads) file.write_back.hold_partial_write();
    if (file.kernel.accept_direct_write(range) &&
        !co_await coherence.purge_pages(file, range, options, omits_reads)) {
      file.kernel.record_page_mismatch();  // The caller was interrupted, but its data is queued.
    }
    if (omits_reads) file.write_back.expect_next_part(write_class->mode.next_part, appends);
  } else {
    if (appends) file.kernel.record_page_mismatch();
    if (file.refills.may_have_missed_write(range, request.get_caller().pid))
      file.handle_discarded_writes();
    if (file.kernel.needs_coverage(Clock::now())) coherence.check_file(file);
    coherence.publish_expiry(file);
  }
  co_return write_class->mode.next_part == WriteMode::NextPart::kCertain;
}

// The kernel extends the file to `end_offset`, even if the file has been truncated since it chose
// that offset. Reply before the next suspension, because short READs wait only until then.
Task<> purge_padding(Request& request, OpenState& file, uint64_t end_offset) {
  if (!file.kernel.may_expose_padding(end_offset, file.get_queued_writes())) co_return;
  file.kernel.start_extension();
  file.write_back.hold_partial_write();
  std::ignore = co_await request.mount.file_coherence.purge_pages(
      file, {}, {.cancellation = &request.mount.shutdown}, /*is_revocation=*/true);
  file.write_back.expect_next_part(WriteMode::NextPart::kUnlikely, /*is_append=*/true);
  file.kernel.finish_extension();
}

// An append has read the revoked size, although InodeLocks prevents that where it can. Success
// would move its descriptor's position there. EINTR makes most programs repeat the write.
Task<Result<>> refuse_revoked_offset(Request& request, OpenState& file, uint64_t offset) {
  MountState& mount = request.mount;
  if (mount.is_detached()) co_return {};  // A repetition would read the same size.
  if (!file.kernel.get_end_offsets().contains(offset)) co_return make_size_error();
  file.kernel.record_append();
  mount.inode_locks.block_appends(file);
  if (file.inode_lock.has_timed_out) {
    co_return make_error(ErrorCode::kTimeout, "no server confirmed the file's size in time");
  }
  CO_TRY(co_await mount.file_coherence.fetch_status(file, request.get_call_options()));
  log_warning(
      "an append of process {} gets EINTR, because it started while the size of {:?} was unknown",
      request.get_caller().pid, file.node->name);
  co_return make_error(ErrorCode::kCancelled, "the file's size was unknown");
}

Result<> check_handle(const FileHandle& handle, bool is_mapped_write) {
  const OpenState& file = *handle.state;
  if (client::Client::is_lock_lost(file.file) ||
      (is_mapped_write && file.locks.is_mapping_lock_lost)) {
    return make_error(ErrorCode::kLockLost, "the server has freed the locks on the file");
  }
  // The kernel names any writable handle in the write-back of a mapping.
  if (!is_mapped_write) TRY(handle.abandonment_result);
  return file.write_back.check_failures(handle.known_failure_count);
}

}  // namespace

Task<Result<>> handle_write(Request& request, fuse_file_info info, uint64_t offset,
                            std::string data) {
  request.wait_if_token_expires();
  FileHandle& handle = get_file_handle(request.mount, info.fh);
  OpenState& file = *handle.state;
  const size_t length = data.size();
  if (offset >= KernelFile::kRevokedSize && info.writepage == 0) {
    CO_TRY(co_await refuse_revoked_offset(request, file, offset));
  } else if (offset + length > kMaxFileBytes) {
    co_return make_size_error();
  }
  file.locks.has_mapped_writes |= info.writepage != 0;
  if (const Result<> result = check_handle(handle, info.writepage != 0); !result) {
    if (info.writepage != 0) {
      co_await refuse_mapped_pages(file, offset, std::move(data), result.error());
    }
    co_return result;
  }
  if (pb::AttributeChanges changes;
      request.get_caller().uid != 0 && clear_set_id_bits(*request.node, changes)) {
    CO_TRY(co_await change_attributes(request, request.node, std::move(changes)));
  }
  file.last_write_time = Clock::now();
  bool has_next_part = false;
  if (info.writepage != 0) {
    co_await write_mapped_pages(file, offset, std::move(data),
                                request.get_call_options().cancellation);
  } else {
    // Only a WRITE that bypasses the page cache names a lock owner. O_DIRECT does not show that,
    // because the kernel can fall back to the cache.
    const bool is_direct = handle.is_direct || info.lock_owner != 0;
    CO_TRY_ASSIGN(has_next_part, co_await write_data(request, info.fh, info.flags, is_direct,
                                                     offset, std::move(data)));
  }
  file.write_back.add_writer(request.get_caller().pid);
  request.record_mutation();
  if (info.writepage == 0) handle.is_synchronous = (info.flags & O_DSYNC) != 0;
  // The kernel follows only a cached synchronous write with FSYNC.
  if (handle.is_direct && !has_next_part && (info.flags & O_DSYNC) != 0) {
    const client::CallOptions options = request.get_call_options();
    const Result<> result = co_await file.write_back.flush_handle(handle, options);
    if (!result) co_await file.write_back.abandon_writes(info.fh);
    CO_TRY(result);
  }
  if (handle.is_direct && !has_next_part) {
    co_await prepare_extension(file, offset + length);
    co_await request.mount.inode_locks.restore_size(file, request.get_call_options());
    co_await purge_padding(request, file, offset + length);
  }
  // The kernel extends the file only after the last part, which must still find a running probe.
  const bool defers_extension =
      handle.is_direct && has_next_part && file.kernel.may_zero_bytes_before(offset + length);
  if (info.writepage == 0 && !defers_extension)
    file.kernel.record_extension(offset + length, request.get_caller().pid, Clock::now());
  co_return request.send_reply(fuse_reply_write, length);
}

}  // namespace cellfs::mount
