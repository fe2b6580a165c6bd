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
constexpr size_t kMaxRecentEventCount = 4096;
constexpr size_t kMaxThreadCount = 4096;
constexpr int kMaxLookupCount = 3;

// A part of a buffer whose pages are all in the caller's page table, or all missing from it.
struct BufferPart {
  PinnedReads::FileRange range;
  bool is_present = false;
};

using BufferParts = std::vector<BufferPart>;

ByteRange intersect_ranges(ByteRange left, ByteRange right) {
  return {std::max(left.start, right.start), std::min(left.end, right.end)};
}

// `addresses` are whole pages, which map the file from `offset`.
void add_buffer_parts(pid_t thread_id, ByteRange addresses, uint64_t inode_number, uint64_t offset,
                      BufferParts& parts) {
  constexpr uint64_t kPresentBit = uint64_t{1} << 63;
  const uint64_t page_size = get_page_size();
  std::vector<uint64_t> entries((addresses.end - addresses.start) / page_size);
  // An entry that cannot be read stays 0, which can only cause a repetition.
  if (const auto page_map = File::open(fmt::format("/proc/{}/pagemap", thread_id), O_RDONLY)) {
    std::ignore =
        pread(page_map->get_descriptor(), entries.data(), entries.size() * sizeof(uint64_t),
              static_cast<off_t>(addresses.start / page_size * sizeof(uint64_t)));
  }
  for (size_t index = 0; index < entries.size(); ++index, offset += page_size) {
    const bool is_present = (entries[index] & kPresentBit) != 0;
    if (index == 0 || parts.back().is_present != is_present)
      parts.push_back({{inode_number, {offset, offset}}, is_present});
    parts.back().range.bytes.end += page_size;
  }
}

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

// The parts of the buffers of `call` that are shared mappings of files on `device`.
BufferParts list_buffer_parts(pid_t thread_id, const SystemCall& call,
                              std::optional<dev_t> device) {
  const std::vector<ByteRange> buffers = list_read_buffers(thread_id, call);
  if (buffers.empty()) return {};
  const uint64_t end_address = std::ranges::max(buffers, {}, &ByteRange::end).end;
  BufferParts parts;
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
      const ByteRange pages = round_to_pages(intersect_ranges(buffer, area));
      add_buffer_parts(thread_id, pages, inode_number, offset + pages.start - area.start, parts);
    }
  }
  return parts;
}

Task<BufferParts> find_buffer_parts(Request& request, ElasticThreadPool& threads, SystemCall call) {
  const Completion<BufferParts> result;
  threads.post([&loop = request.mount.loop, device = request.mount.root.get_device(),
                thread_id = request.get_caller().pid, call, result] {
    loop.post([result, parts = list_buffer_parts(thread_id, call, device)]() mutable {
      result.set_value(std::move(parts));
    });
  });
  co_return co_await result;
}

}  // namespace

void PinnedReads::add_event(Event event) {
  ++event_count_;
  recent_events_.push_back(event);
  if (recent_events_.size() > kMaxRecentEventCount) recent_events_.pop_front();
}

void PinnedReads::record_write_back(FileRange range, bool has_several_handles) {
  add_event({.range = range, .counts_as_drop = has_several_handles});
  count_at_write_back_ = event_count_;
}

void PinnedReads::record_fill(FileRange range) {
  if (event_count_ > 0) add_event({.range = range, .is_fill = true});
}

void PinnedReads::record_other_call(pid_t thread_id) {
  if (event_count_ == 0) return;
  if (counts_by_thread_.size() >= kMaxThreadCount) counts_by_thread_.clear();
  counts_by_thread_[thread_id] = event_count_;
}

bool PinnedReads::has_write_back_since(uint64_t count, const FileRange& range,
                                       bool requires_fill) const {
  if (count >= count_at_write_back_) return false;
  if (event_count_ - count > recent_events_.size()) return true;
  std::vector<ByteRange> written_ranges;
  for (const Event& event :
       recent_events_ | std::views::drop(recent_events_.size() - (event_count_ - count))) {
    const ByteRange bytes = event.range.bytes;
    if (event.range.inode_number != range.inode_number || !bytes.overlaps(range.bytes)) continue;
    if (!event.is_fill) {
      if (!requires_fill || event.counts_as_drop) return true;
      written_ranges.push_back(intersect_ranges(bytes, range.bytes));
    } else if (std::ranges::any_of(written_ranges,
                                   [&](ByteRange written) { return written.overlaps(bytes); })) {
      return true;
    }
  }
  return false;
}

Task<Result<>> PinnedReads::check_buffers(Request& request, int descriptor_flags) {
  const pid_t thread_id = request.get_caller().pid;
  const auto known = counts_by_thread_.find(thread_id);
  const uint64_t count = known == counts_by_thread_.end() ? 0 : known->second;
  if (count >= count_at_write_back_) co_return {};
  const std::optional<SystemCall> call = co_await find_transfer_call(request, descriptor_flags);
  bool may_be_dropped = call.has_value();
  for (int index = 0; may_be_dropped && index < kMaxLookupCount; ++index) {
    const uint64_t count_at_lookup = event_count_;
    const BufferParts parts = co_await find_buffer_parts(request, threads_, *call);
    if (std::ranges::any_of(parts, [&](const BufferPart& part) {
          return has_write_back_since(count, part.range, /*requires_fill=*/part.is_present);
        })) {
      break;
    }
    // The page table may have been read before the purge that has sent such a write-back.
    may_be_dropped = std::ranges::any_of(parts, [&](const BufferPart& part) {
      return has_write_back_since(count_at_lookup, part.range, /*requires_fill=*/false);
    });
  }
  record_other_call(thread_id);
  if (!may_be_dropped) co_return {};
  co_return make_error(ErrorCode::kCancelled,
                       "the read's buffer is a mapping whose pages may have been dropped");
}

}  // namespace cellfs::mount
