#include "mount/cached_calls.h"

#include <sys/resource.h>

#include <algorithm>

namespace cellfs::mount {
namespace {

// A page fault in the caller's memory can wait for a page that the WRITE has locked.
constexpr Duration kMemoryReadTimeout = 2s;

client::CallOptions get_memory_read_options(Request& request) {
  client::CallOptions options = request.get_call_options();
  options.deadline = Clock::now() + kMemoryReadTimeout;
  return options;
}

}  // namespace

Task<std::optional<CachedCall>> track_cached_call(Request& request, FileHandle& handle,
                                                  ByteRange range, std::optional<WriteCall> call) {
  const pid_t thread = request.get_caller().pid;
  const uint64_t length = range.end - range.start;
  CachedCall current{.thread = thread, .next_offset = range.end, .sent_byte_count = length};
  const CachedCall previous = std::exchange(handle.cached_call, current);
  if (!call) co_return std::nullopt;
  current.system_call = call->system_call;
  current.buffers = co_await request.mount.append_detector.list_buffers(
      thread, *call, get_memory_read_options(request));
  for (const ByteRange buffer : current.buffers) current.byte_count += buffer.end - buffer.start;
  if (current.byte_count != length && previous.thread == thread &&
      previous.next_offset == range.start) {
    if (previous.buffers.empty()) co_return std::nullopt;
    if (previous.buffers == current.buffers) current.sent_byte_count += previous.sent_byte_count;
  }
  if (current.sent_byte_count > current.byte_count) co_return std::nullopt;
  // The kernel shortens the call at the caller's limit of file sizes.
  if (rlimit limit{}; current.has_next_part() &&
                      prlimit(thread, RLIMIT_FSIZE, nullptr, &limit) == 0 &&
                      limit.rlim_cur == range.end) {
    current.byte_count = current.sent_byte_count;
  }
  handle.cached_call = current.has_next_part() ? current : CachedCall{};
  co_return current;
}

Task<bool> restore_zeroed_bytes(Request& request, const CachedCall& call, std::string& data) {
  if (!data.contains('\0')) co_return false;
  std::optional<std::string> source = co_await request.mount.append_detector.read_buffers(
      call.thread, call.buffers, {call.sent_byte_count - data.size(), call.sent_byte_count},
      get_memory_read_options(request));
  if (!source || *source == data) co_return false;
  // Otherwise the buffers have changed, or the kernel writes for another reason, as for a core
  // dump.
  const auto is_equal_or_zeroed = [](char received, char written) {
    return received == written || received == '\0';
  };
  if (!std::ranges::equal(data, *source, is_equal_or_zeroed) ||
      !may_be_open({call.thread, static_cast<int>(call.system_call.arguments[0])},
                   request.node->attributes.st_ino)) {
    co_return false;
  }
  // Buffers that map the written file can have been changed by this call itself.
  if (!co_await request.mount.append_detector.are_outside_file(call.thread, call.buffers,
                                                               request.node->attributes.st_ino,
                                                               get_memory_read_options(request))) {
    co_return false;
  }
  data = *std::move(source);
  co_return true;
}

}  // namespace cellfs::mount
