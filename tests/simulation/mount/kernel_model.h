// One inode in the FUSE driver of Linux, after fs/fuse/{inode,file,dir}.c.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "mount/byte_range.h"
#include "mount/thread_state.h"
#include "simulation/mount/scheduler.h"

namespace cellfs::mount::simulation {

// A file is a sequence of records, two to a page. Each holds the number of the write that set it.
using Records = std::vector<int>;
inline constexpr size_t kPageCount = 3;
inline constexpr size_t kMaxRecordCount = 2 * kPageCount;
inline constexpr int kEndOfFile = -1;
inline constexpr pid_t kWritingThread = 1;
inline constexpr pid_t kTruncatingThread = 2;
inline constexpr pid_t kSeekingThread = 3;

inline uint64_t to_bytes(size_t record_count) { return record_count * get_page_size() / 2; }
inline ByteRange get_record_range(size_t index) { return {to_bytes(index), to_bytes(index + 1)}; }
inline ByteRange get_page_range(size_t index) {
  return {to_bytes(2 * index), to_bytes(2 * index + 2)};
}

// The requests that the kernel sends while it holds a page's lock.
class PageRequests {
 public:
  virtual ~PageRequests() = default;
  virtual Task<std::optional<Records>> handle_read(size_t page_index) = 0;
  virtual Task<> handle_mapped_write(size_t page_index, Records records) = 0;
};

class KernelModel {
 public:
  KernelModel(Scheduler& scheduler, PageRequests& daemon)
      : scheduler_(scheduler), daemon_(daemon) {}

  // As sendfile or a page fault does, without checking any timeout. Empty after an error.
  Task<std::optional<int>> read_record(size_t index) {
    Page& page = pages_[index / 2];
    while (to_bytes(index) < size) {
      if (!page.records.empty()) co_return page.records[index % 2];
      co_await scheduler_.acquire_lock(page.is_locked);
      const bool is_filled = !page.records.empty() || co_await fill_page(index / 2);
      page.is_locked = false;
      if (!is_filled) co_return std::nullopt;
    }
    co_return kEndOfFile;
  }

  // A store to a shared mapping.
  Task<> store_record(size_t index, int value) {
    if ((co_await read_record(index)).value_or(kEndOfFile) == kEndOfFile) co_return;
    Page& page = pages_[index / 2];
    if (page.is_locked) co_return;
    page.records[index % 2] = value;
    page.is_dirty = true;
  }

  Task<> invalidate_pages(ByteRange range) {
    for (size_t index = 0; index < kPageCount; ++index) {
      Page& page = pages_[index];
      if (!get_page_range(index).overlaps(range)) continue;
      co_await scheduler_.acquire_lock(page.is_locked);
      if (std::exchange(page.is_dirty, false)) {
        Records records = page.records;
        while (!records.empty() && to_bytes(2 * index + records.size()) > size) records.pop_back();
        co_await daemon_.handle_mapped_write(index, std::move(records));
      }
      page = {};
    }
  }

  // Applies the reply to a GETATTR or LOOKUP that was sent at `request_version`.
  Task<> offer_size(uint64_t new_size, uint64_t request_version) {
    if (request_version == attribute_version && !is_size_unstable) co_await force_size(new_size);
  }

  Task<> force_size(uint64_t new_size) {
    ++attribute_version;
    if (std::exchange(size, new_size) != new_size) co_await invalidate_pages({});
  }

  void extend_size(uint64_t end_offset) {
    ++attribute_version;
    size = std::max(size, end_offset);
  }

  uint64_t size = 0;
  uint64_t attribute_version = 0;
  bool is_size_unstable = false;
  bool is_inode_locked = false;                        // By a write, a truncation or lseek.
  std::map<pid_t, ThreadProgress> progress_by_thread;  // Since the thread's last reply.

 private:
  struct Page {
    Records records;  // Empty unless the page is up to date.
    bool is_locked = false;
    bool is_dirty = false;
  };

  Task<bool> fill_page(size_t index) {
    const uint64_t request_version = attribute_version;
    co_await scheduler_.delay();
    std::optional<Records> records = co_await daemon_.handle_read(index);
    if (!records) co_return false;
    const uint64_t end_offset = to_bytes(2 * index + records->size());
    if (records->size() < 2 && end_offset < size && request_version == attribute_version &&
        !is_size_unstable) {
      ++attribute_version;
      size = end_offset;
    }
    records->resize(2);
    pages_[index].records = *std::move(records);
    co_return true;
  }

  Scheduler& scheduler_;
  PageRequests& daemon_;
  std::array<Page, kPageCount> pages_;
};

}  // namespace cellfs::mount::simulation
