#include "mount/pinned_reads.h"

#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <fstream>
#include <ranges>
#include <sstream>

#include "mount/caller_calls.h"

namespace cellfs::mount {
namespace {

// Beyond these, a read into a mapping can get a needless EINTR.
constexpr size_t kMaxRecentWriteBackCount = 4096;
constexpr size_t kMaxThreadCount = 4096;

using FileRanges = std::vector<PinnedReads::FileRange>;

// Their addresses. Empty for another call.
std::vector<ByteRange> list_read_buffers(pid_t thread_id, const SystemCall& call) {
  const uint64_t address = call.arguments[1];
  const uint64_t count = call.arguments[2];
  if (call.number == SYS_read || call.number == SYS_pread64) return {{address, address + count}};
  if (call.number != SYS_readv && call.number != SYS_preadv && call.number != SYS_preadv2)
    return {};
  std::vector<iovec> vectors(std::min<uint64_t>(count, IOV_MAX));
  const iovec local{vectors.data(), vectors.size() * sizeof(iovec)};
  const iovec remote{reinterpret_cast<void*>(address), local.iov_len};
  if (process_vm_readv(thread_id, &local, 1, &remote, 1, 0) < 0) return {};
  std::vector<ByteRange> buffers;
  for (const iovec& vector : vectors) {
    const auto start = reinterpret_cast<uint64_t>(vector.iov_base);
    buffers.push_back({start, start + vector.iov_len});
  }
  return buffers;
}

// The bytes of the files on `device` that the buffers of `call` share.
FileRanges list_mapped_ranges(pid_t thread_id, const SystemCall& call,
                              std::optional<dev_t> device) {
  const std::vector<ByteRange> buffers = list_read_buffers(thread_id, call);
  if (buffers.empty()) return {};
  const uint64_t end_address = std::ranges::max(buffers, {}, &ByteRange::end).end;
  FileRanges ranges;
  std::ifstream maps(fmt::format("/proc/{}/maps", thread_id));
  for (std::string line; std::getline(maps, line);) {
    ByteRange area;
    std::string permissions;
    uint64_t offset = 0, inode_number = 0;
    unsigned device_major = 0, device_minor = 0;
    char separator = 0;
    std::istringstream(line) >> std::hex >> area.start >> separator >> area.end >> permissions >>
        offset >> device_major >> separator >> device_minor >> std::dec >> inode_number;
    if (area.start >= end_address) break;
    if (!permissions.ends_with('s') || (device && device != makedev(device_major, device_minor)))
      continue;
    for (const ByteRange& buffer : buffers) {
      if (!buffer.overlaps(area)) continue;
      ranges.push_back({inode_number,
                        {offset + std::max(buffer.start, area.start) - area.start,
                         offset + std::min(buffer.end, area.end) - area.start}});
    }
  }
  return ranges;
}

}  // namespace

void PinnedReads::record_write_back(FileRange range) {
  ++write_back_count_;
  recent_write_backs_.push_back(range);
  if (recent_write_backs_.size() > kMaxRecentWriteBackCount) recent_write_backs_.pop_front();
}

void PinnedReads::record_other_call(pid_t thread_id) {
  if (write_back_count_ == 0) return;
  if (counts_by_thread_.size() >= kMaxThreadCount) counts_by_thread_.clear();
  counts_by_thread_[thread_id] = write_back_count_;
}

bool PinnedReads::has_write_back_since(uint64_t count, const FileRange& range) const {
  const uint64_t new_count = write_back_count_ - count;
  return new_count > recent_write_backs_.size() ||
         std::any_of(recent_write_backs_.end() - static_cast<ptrdiff_t>(new_count),
                     recent_write_backs_.end(), [&](const FileRange& written) {
                       return written.inode_number == range.inode_number &&
                              written.bytes.overlaps(range.bytes);
                     });
}

Task<Result<>> PinnedReads::check_buffers(Request& request, int descriptor_flags) {
  const pid_t thread_id = request.get_caller().pid;
  const auto known = counts_by_thread_.find(thread_id);
  const uint64_t count = known == counts_by_thread_.end() ? 0 : known->second;
  if (count == write_back_count_) co_return {};
  FileRanges ranges;
  if (const std::optional<SystemCall> call =
          co_await find_transfer_call(request, descriptor_flags)) {
    const Completion<FileRanges> result;
    threads_.post([&loop = request.mount.loop, device = request.mount.root.get_device(), thread_id,
                   call, result] {
      loop.post([result, value = list_mapped_ranges(thread_id, *call, device)]() mutable {
        result.set_value(std::move(value));
      });
    });
    ranges = co_await result;
  }
  record_other_call(thread_id);
  const auto is_written_back = [&](const FileRange& range) {
    return has_write_back_since(count, range);
  };
  if (std::ranges::none_of(ranges, is_written_back)) co_return {};
  co_return make_error(ErrorCode::kCancelled,
                       "the read's buffer is a mapping whose pages may have been dropped");
}

}  // namespace cellfs::mount
