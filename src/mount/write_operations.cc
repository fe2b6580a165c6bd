#include <sys/uio.h>

#include "base/log.h"
#include "mount/attribute_changes.h"
#include "mount/mapped_writes.h"
#include "mount/operations.h"

namespace cellfs::mount {
namespace {

using RequestState = KernelFile::RequestState;

constexpr int kNoAppendFlag = 0x20;  // RWF_NOAPPEND of Linux 6.9.
// How long a writer may take to sleep. An asynchronous one never does.
constexpr Duration kSynchronousSleepTimeout = 10s;
constexpr Duration kAsynchronousSleepTimeout = 1s;

enum class WriteKind { kAtOffset, kAppend, kUnknown };

// The offset settles the kind, except at the end without O_APPEND, and elsewhere with O_APPEND.
Task<WriteKind> classify_write(Request& request, int flags, bool is_at_end, bool is_extension) {
  const bool has_append_flag = (flags & O_APPEND) != 0;
  if (has_append_flag == is_at_end) co_return is_at_end ? WriteKind::kAppend : WriteKind::kAtOffset;
  // Only O_DIRECT is asynchronous, and only within the file.
  const bool is_synchronous = is_extension || (flags & O_DIRECT) == 0;
  client::CallOptions options = request.get_call_options();
  options.deadline =
      Clock::now() + (is_synchronous ? kSynchronousSleepTimeout : kAsynchronousSleepTimeout);
  const std::optional<int> call_flags =
      co_await request.mount.append_detector.read_write_flags(request.get_caller().pid, options);
  if (!call_flags) co_return WriteKind::kUnknown;
  const bool appends =
      has_append_flag ? (*call_flags & kNoAppendFlag) == 0 : (*call_flags & RWF_APPEND) != 0;
  co_return appends ? WriteKind::kAppend : WriteKind::kAtOffset;
}

Result<> make_size_error() {
  return make_error(ErrorCode::kTooLarge, "a file has at most {} bytes", kMaxFileBytes);
}

// The kernel ends a cached WRITE after a first page that it fills partly and has not read.
bool may_have_second_part(ByteRange range) {
  const ByteRange page = round_to_pages({range.start, range.start + 1});
  return range.start > page.start && range.end == page.end;
}

// The server chooses the offset of an append, because the kernel's size may be out of date.
Task<Result<WriteKind>> queue_data(Request& request, FileHandle& handle, int flags, ByteRange range,
                                   bool is_at_end, std::string data) {
  OpenState& file = *handle.state;
  const WriteKind kind = co_await classify_write(
      request, flags, is_at_end, file.kernel.get_end_offsets().is_extension(range.end));
  const bool appends = kind == WriteKind::kAppend;
  if (appends) file.kernel.record_append();
  const WriteMode mode{
      .forbids_overwrite = kind == WriteKind::kUnknown,
      .is_partial_append = appends && !handle.is_direct && may_have_second_part(range)};
  CO_TRY(co_await file.write_back.write_data(appends ? std::nullopt : std::optional(range.start),
                                             std::move(data), mode, request.get_call_options()));
  co_return kind;
}

Task<Result<>> write_data(Request& request, FileHandle& handle, int flags, uint64_t offset,
                          std::string data) {
  OpenState& file = *handle.state;
  FileCoherence& coherence = request.mount.file_coherence;
  const client::CallOptions options = request.get_call_options();
  ByteRange range{offset, offset + data.size()};
  const RequestScope write(
      file.kernel, handle.is_direct ? RequestState::kDirectWrite : RequestState::kCachedWrite,
      range);
  if (!handle.is_direct) file.baselines.record_write(offset, data);
  const uint64_t previous_size = file.get_size();
  const bool is_at_end =
      file.kernel.get_end_offsets().start_write(range) || offset >= KernelFile::kRevokedSize;
  // With O_DIRECT, the kernel sends all parts of a write at once. Those of an append keep their
  // order.
  std::optional<client::SharedResult> queued;
  if (is_at_end && (flags & O_DIRECT) != 0) {
    if (const auto previous = std::exchange(handle.last_direct_append, queued.emplace()))
      std::ignore = co_await previous->wait(request.mount.loop, {});
  }
  const Result<WriteKind> kind =
      co_await queue_data(request, handle, flags, range, is_at_end, std::move(data));
  if (queued) queued->set_result({});
  CO_TRY(kind);
  const bool appends = *kind == WriteKind::kAppend;
  if (appends) coherence.publish_expiry(file);
  if (!handle.is_direct) {
    if (appends) file.kernel.record_page_mismatch();
    if (file.kernel.needs_coverage(Clock::now())) coherence.check_file(file);
    coherence.publish_expiry(file);
    co_return {};
  }
  if (appends) range = {std::min(offset, previous_size), KernelFile::kRevokedSize};
  if (file.kernel.accept_direct_write(range) &&
      !co_await coherence.purge_pages(file, range, options)) {
    file.kernel.record_page_mismatch();  // The caller was interrupted, but its data is queued.
  }
  co_return {};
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
  if (info.writepage != 0) {
    co_await write_mapped_pages(file, offset, std::move(data),
                                request.get_call_options().cancellation);
  } else {
    CO_TRY(co_await write_data(request, handle, info.flags, offset, std::move(data)));
  }
  file.write_back.add_writer(request.get_caller().pid);
  // The kernel follows only a cached synchronous write with FSYNC.
  if (handle.is_direct && (info.flags & O_DSYNC) != 0) {
    CO_TRY(co_await file.write_back.flush_writes(handle.known_failure_count,
                                                 request.get_call_options()));
  }
  if (handle.is_direct)
    co_await request.mount.inode_locks.restore_size(file, request.get_call_options());
  if (info.writepage == 0)
    file.kernel.record_extension(offset + length, request.get_caller().pid, Clock::now());
  co_return request.send_reply(fuse_reply_write, length);
}

}  // namespace cellfs::mount
