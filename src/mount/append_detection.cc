#include "mount/append_detection.h"

#include <sched.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <climits>
#include <utility>

#include "client/waiter.h"

namespace cellfs::mount {
namespace {

// A synchronous writer sleeps right after it has queued its request, unless it is preempted.
constexpr Duration kSpinDuration = 200us;
constexpr std::array<uint64_t, 8> kWriteCalls = {SYS_write,   SYS_pwrite64,       SYS_writev,
                                                 SYS_pwritev, SYS_pwritev2,       SYS_sendfile,
                                                 SYS_splice,  SYS_copy_file_range};
constexpr std::array<uint64_t, 3> kVectorCalls = {SYS_writev, SYS_pwritev, SYS_pwritev2};

std::optional<uint64_t> sum_buffer_lengths(pid_t thread, const WriteCall& call) {
  std::vector<iovec> buffers(call.buffer_count);
  const iovec local{buffers.data(), buffers.size() * sizeof(iovec)};
  const iovec remote{std::bit_cast<void*>(call.vector_address), local.iov_len};
  if (std::cmp_not_equal(process_vm_readv(thread, &local, 1, &remote, 1, 0), local.iov_len))
    return std::nullopt;
  uint64_t byte_count = 0;
  for (const iovec& buffer : buffers) byte_count += buffer.iov_len;
  return byte_count;
}

}  // namespace

std::string AppendDetector::read_system_call(pid_t thread) {
  std::array<char, 256> buffer{};
  const auto read_text = [&] {
    return pread(file_->get_descriptor(), buffer.data(), buffer.size() - 1, 0) > 0;
  };
  if (!file_ || thread != thread_ ||
      !read_text()) {  // The ID may also have passed to a new thread.
    Result<File> file = File::open(fmt::format("/proc/{}/syscall", thread), O_RDONLY);
    if (!file) return {};
    thread_ = thread;
    file_.emplace(*std::move(file));
    read_text();
  }
  return buffer.data();
}

Task<std::optional<SystemCall>> AppendDetector::await_system_call(pid_t thread,
                                                                  client::CallOptions options) {
  const TimePoint spin_end_time = Clock::now() + kSpinDuration;
  std::string text = read_system_call(thread);
  while (text.starts_with("running") && Clock::now() < options.deadline && !is_cancelled(options)) {
    if (Clock::now() < spin_end_time) {
      sched_yield();
    } else {
      co_await loop_.sleep_for(kSpinDuration);
    }
    text = read_system_call(thread);
  }
  co_return parse_system_call(std::move(text));
}

Task<std::optional<WriteCall>> AppendDetector::read_write_call(pid_t thread,
                                                               client::CallOptions options) {
  const std::optional<SystemCall> call = co_await await_system_call(thread, options);
  if (!call || std::ranges::count(kWriteCalls, call->number) == 0) co_return std::nullopt;
  WriteCall write{.flags = call->number == SYS_pwritev2 ? static_cast<int>(call->arguments[5]) : 0};
  if (call->number == SYS_write || call->number == SYS_pwrite64) {
    write.byte_count = call->arguments[2];
  } else if (std::ranges::count(kVectorCalls, call->number) > 0) {
    write.vector_address = call->arguments[1];
    write.buffer_count = std::min<uint64_t>(call->arguments[2], IOV_MAX);
  }
  co_return write;
}

Task<std::optional<uint64_t>> AppendDetector::read_byte_count(pid_t thread, WriteCall call,
                                                              client::CallOptions options) {
  if (call.buffer_count == 0) co_return call.byte_count;
  const client::SharedResult done;
  const auto byte_count = std::make_shared<std::optional<uint64_t>>();
  threads_.post([this, thread, call, done, byte_count] {
    *byte_count = sum_buffer_lengths(thread, call);
    loop_.post([done] { done.set_result({}); });
  });
  if (!co_await done.wait(loop_, options)) co_return std::nullopt;
  co_return *byte_count;
}

}  // namespace cellfs::mount
