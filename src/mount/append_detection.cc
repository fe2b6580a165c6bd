#include "mount/append_detection.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <climits>
#include <fstream>
#include <sstream>
#include <utility>

#include "base/limits.h"
#include "base/resource_errors.h"
#include "client/waiter.h"

namespace cellfs::mount {
namespace {

// A synchronous writer sleeps right after it has queued its request, unless it is preempted.
constexpr Duration kSpinDuration = 200us;
constexpr std::array<uint64_t, 8> kWriteCalls = {SYS_write,   SYS_pwrite64,       SYS_writev,
                                                 SYS_pwritev, SYS_pwritev2,       SYS_sendfile,
                                                 SYS_splice,  SYS_copy_file_range};
constexpr std::array<uint64_t, 3> kVectorCalls = {SYS_writev, SYS_pwritev, SYS_pwritev2};

bool read_memory(pid_t thread, uint64_t address, void* data, size_t length) {
  const iovec local{data, length};
  const iovec remote{std::bit_cast<void*>(address), length};
  return std::cmp_equal(process_vm_readv(thread, &local, 1, &remote, 1, 0), length);
}

// Empty if the iovec array cannot be read.
std::vector<ByteRange> read_buffer_addresses(pid_t thread, const WriteCall& call) {
  if (call.byte_count) return {{call.address, call.address + *call.byte_count}};
  std::vector<iovec> iovecs(call.buffer_count);
  if (!read_memory(thread, call.address, iovecs.data(), iovecs.size() * sizeof(iovec))) return {};
  std::vector<ByteRange> buffers;
  for (const iovec& buffer : iovecs) {
    const auto address = std::bit_cast<uint64_t>(buffer.iov_base);
    buffers.push_back({address, address + buffer.iov_len});
  }
  return buffers;
}

std::optional<std::string> read_buffer_part(pid_t thread, const std::vector<ByteRange>& buffers,
                                            ByteRange part) {
  std::string data(part.end - part.start, '\0');
  uint64_t position = 0;
  for (const ByteRange buffer : buffers) {
    const uint64_t buffer_position = position;
    position += buffer.end - buffer.start;
    const uint64_t start = std::max(part.start, buffer_position);
    const uint64_t end = std::min(part.end, position);
    if (start < end && !read_memory(thread, buffer.start + (start - buffer_position),
                                    &data[start - part.start], end - start)) {
      return std::nullopt;
    }
  }
  return data;
}

bool may_map_file(pid_t thread, const std::vector<ByteRange>& buffers, uint64_t inode_number) {
  std::ifstream maps(fmt::format("/proc/{}/maps", thread));
  for (std::string line; std::getline(maps, line);) {
    ByteRange addresses;
    uint64_t mapped_inode_number = 0;
    char dash = 0;
    std::string ignored;  // The permissions, the offset and the device.
    std::istringstream(line) >> std::hex >> addresses.start >> dash >> addresses.end >> ignored >>
        ignored >> ignored >> std::dec >> mapped_inode_number;
    const auto is_mapped = [&](ByteRange buffer) { return buffer.overlaps(addresses); };
    if (mapped_inode_number == inode_number && std::ranges::any_of(buffers, is_mapped)) return true;
  }
  return !maps.eof();
}

// A WRITE has a maximum count of pages, and each buffer starts a new one. The kernel shortens the
// call at the caller's limit of file sizes, and at memory that it cannot read.
std::vector<uint64_t> compute_split_offsets(pid_t thread, const WriteCall& call, uint64_t offset) {
  rlimit size_limit{};
  if (prlimit(thread, RLIMIT_FSIZE, nullptr, &size_limit) != 0) return {};
  const uint64_t max_end = offset + kMaxIoBytes;
  std::vector<uint64_t> offsets;
  uint64_t page_count = 0;
  for (auto [address, end_address] : read_buffer_addresses(thread, call)) {
    if (end_address - address > max_end - offset) return {};
    for (const uint64_t end = offset + (end_address - address); offset < end; ++page_count) {
      if (page_count > 0 && page_count % (kMaxIoBytes / get_page_size()) == 0) {
        char byte = 0;
        if (offset >= size_limit.rlim_cur || !read_memory(thread, address, &byte, 1))
          return offsets;
        offsets.push_back(offset);
      }
      const uint64_t length = std::min(end - offset, get_page_size() - address % get_page_size());
      address += length;
      offset += length;
    }
  }
  return offsets;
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
    if (!file) return has_errno(file.error(), EMFILE) ? read_system_call_text(thread) : "";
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
    write.buffer_count = 1;
  } else if (std::ranges::count(kVectorCalls, call->number) > 0) {
    write.buffer_count = std::min<uint64_t>(call->arguments[2], IOV_MAX);
  }
  write.address = call->arguments[1];
  write.system_call = *call;
  co_return write;
}

template <typename Value>
Task<Value> AppendDetector::run_memory_read(std::function<Value()> read,
                                            client::CallOptions options) {
  const client::SharedResult done;
  const auto value = std::make_shared<Value>();
  threads_.post([this, read, done, value] {
    *value = read();
    loop_.post([done] { done.set_result({}); });
  });
  if (!co_await done.wait(loop_, options)) co_return Value();
  co_return std::move(*value);
}

Task<std::vector<uint64_t>> AppendDetector::list_split_offsets(pid_t thread, WriteCall call,
                                                               uint64_t offset,
                                                               client::CallOptions options) {
  if (call.buffer_count == 0 || call.byte_count > kMaxIoBytes) co_return {};
  const auto read = [=] { return compute_split_offsets(thread, call, offset); };
  co_return co_await run_memory_read<std::vector<uint64_t>>(read, options);
}

Task<std::vector<ByteRange>> AppendDetector::list_buffers(pid_t thread, WriteCall call,
                                                          client::CallOptions options) {
  if (call.buffer_count == 0) co_return {};
  const auto read = [=] { return read_buffer_addresses(thread, call); };
  if (call.byte_count) co_return read();  // It reads no memory.
  co_return co_await run_memory_read<std::vector<ByteRange>>(read, options);
}

Task<std::optional<std::string>> AppendDetector::read_buffers(pid_t thread,
                                                              std::vector<ByteRange> buffers,
                                                              ByteRange part,
                                                              client::CallOptions options) {
  return run_memory_read<std::optional<std::string>>(
      [=] { return read_buffer_part(thread, buffers, part); }, options);
}

Task<bool> AppendDetector::are_outside_file(pid_t thread, std::vector<ByteRange> buffers,
                                            uint64_t inode_number, client::CallOptions options) {
  return run_memory_read<bool>([=] { return !may_map_file(thread, buffers, inode_number); },
                               options);
}

}  // namespace cellfs::mount
