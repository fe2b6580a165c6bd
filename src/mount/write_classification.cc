#include "mount/write_classification.h"

#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <utility>

#include "mount/cached_calls.h"

namespace cellfs::mount {
namespace {

using NextPart = WriteMode::NextPart;

constexpr int kNoAppendFlag = 0x20;  // RWF_NOAPPEND of Linux 6.9.
// How long a writer may take to sleep. An asynchronous one never does.
constexpr Duration kSynchronousSleepTimeout = 10s;
constexpr Duration kAsynchronousSleepTimeout = 1s;
constexpr Duration kSizeQueryTimeout = 500ms;

// The kernel ends a cached WRITE after a first page that it fills partly and has not read.
bool ends_first_page(ByteRange range) {
  const ByteRange page = round_to_pages({range.start, range.start + 1});
  return range.start > page.start && range.end == page.end;
}

// It ends a direct WRITE at a maximum count of pages, and each buffer takes at least one.
bool may_reach_page_limit(uint64_t byte_count, uint64_t buffer_count) {
  const uint64_t page_count = std::min(byte_count, byte_count / get_page_size() + 2 * buffer_count);
  return page_count >= kMaxIoBytes / get_page_size();
}

// Lets the previous append go if the WRITE at `offset` begins another system call. The kernel
// extends the file only after a call's last part, so its size shows that, unless it was offered
// one.
Task<> release_finished_append(Request& request, OpenState& file, UnfinishedWrite previous,
                               uint64_t offset) {
  if (!previous.offer_count || !file.write_back.writes.has_partial_write()) co_return;
  if (previous.thread == request.get_caller().pid && previous.next_offset == offset) {
    file.write_back.hold_partial_write();
    const std::optional<uint64_t> size = co_await request.mount.size_probes.read_kernel_size(
        file.node->id, Clock::now() + kSizeQueryTimeout);
    if (size && (size != offset || file.kernel.get_offer_count() != previous.offer_count))
      co_return;
  }
  file.write_back.release_partial_write();
}

}  // namespace

Task<WriteClass> classify_write(Request& request, FileHandle& handle, KernelWrite write) {
  const pid_t thread = request.get_caller().pid;
  const ByteRange range = write.range;
  UnfinishedWrite unfinished = std::exchange(handle.unfinished_write, {});
  const uint64_t offer_count = handle.state->kernel.get_offer_count();
  co_await release_finished_append(request, *handle.state, unfinished, range.start);
  const bool is_later_part = !unfinished.split_offsets.empty() && unfinished.thread == thread &&
                             unfinished.next_offset == range.start;
  if (!is_later_part) unfinished = {.thread = thread};

  // The offset settles the kind, except at the end without O_APPEND, and elsewhere with O_APPEND.
  const bool has_append_flag = (write.flags & O_APPEND) != 0;
  const bool is_kind_known = has_append_flag == write.is_at_end;
  // Only O_DIRECT is asynchronous, and only within the file.
  const bool is_synchronous = (write.flags & O_DIRECT) == 0 ||
                              handle.state->kernel.get_end_offsets().is_extension(range.end);
  const bool may_be_first_part =
      !is_later_part && (is_synchronous || write.is_at_end || has_append_flag) &&
      (write.is_direct ? may_reach_page_limit(range.end - range.start, IOV_MAX)
                       : ends_first_page(range));
  client::CallOptions options = request.get_call_options();
  options.deadline =
      Clock::now() + (is_synchronous ? kSynchronousSleepTimeout : kAsynchronousSleepTimeout);
  std::optional<WriteCall> call;
  const bool is_buffered = !write.is_direct && (write.flags & O_DIRECT) == 0;
  const bool may_be_zeroed = handle.state->kernel.may_zero_cached_writes();
  if (!is_kind_known || may_be_first_part || (is_buffered && (has_append_flag || may_be_zeroed)))
    call = co_await request.mount.append_detector.read_write_call(thread, options);

  WriteClass result;
  if (is_kind_known) {
    result.is_append = has_append_flag;
  } else if (call) {
    result.is_append =
        has_append_flag ? (call->flags & kNoAppendFlag) == 0 : (call->flags & RWF_APPEND) != 0;
  } else {
    result.mode.forbids_overwrite = true;
  }

  if (is_buffered) {
    result.cached_call = co_await track_cached_call(
        request, handle, range, result.is_append || may_be_zeroed ? call : std::nullopt);
  }

  if (write.is_direct) {
    const uint64_t length = range.end - range.start;
    if (may_be_first_part && call && call->byte_count != length &&
        may_reach_page_limit(length, call->buffer_count)) {
      unfinished.split_offsets = co_await request.mount.append_detector.list_split_offsets(
          thread, *call, range.start, options);
      unfinished.start_offset = range.start;
      unfinished.system_call = call->system_call;
    }
    if (std::ranges::count(unfinished.split_offsets, range.end) > 0) {
      result.mode.next_part = NextPart::kCertain;
      if (result.is_append) {
        result.unfinished_append = {
            thread, unfinished.system_call, {unfinished.start_offset, range.end}};
      }
      unfinished.next_offset = range.end;
      handle.unfinished_write = std::move(unfinished);
    } else if (may_be_first_part && !call && result.is_append && (write.flags & O_DSYNC) == 0) {
      result.mode.next_part = NextPart::kUnlikely;
      handle.unfinished_write = {
          .thread = thread, .next_offset = range.end, .offer_count = offer_count};
    } else {
      result.mode.is_synchronous =
          handle.is_direct && !is_later_part && (write.flags & O_DSYNC) != 0;
    }
  } else if (result.is_append && result.cached_call &&
             result.cached_call->byte_count <= kMaxIoBytes) {
    // Newer kernels also end a WRITE at a page of the caller's memory that is not resident.
    if (const CachedCall& cached = *result.cached_call; cached.has_next_part()) {
      result.mode.next_part = NextPart::kCertain;
      result.unfinished_append = {
          thread, cached.system_call, {range.end - cached.sent_byte_count, range.end}};
    }
  } else if (may_be_first_part && !(call && call->byte_count)) {
    result.mode.next_part = NextPart::kPossible;
  } else if (may_be_first_part && call->byte_count > range.end - range.start) {
    result.mode.next_part = NextPart::kCertain;
  }
  co_return result;
}

}  // namespace cellfs::mount
