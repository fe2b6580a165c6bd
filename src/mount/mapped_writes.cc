#include "mount/mapped_writes.h"

#include "mount/state.h"

namespace cellfs::mount {
namespace {

constexpr Duration kQueuePollInterval = 1ms;

bool may_have_dirty_pages(const OpenState& file) {
  return file.locks.mapping_handle_count > 0 && file.kernel.may_have_pages();
}

std::vector<ByteRange> list_changed_ranges(OpenState& file, uint64_t offset,
                                           const std::string& data) {
  std::vector<ByteRange> ranges =
      file.kernel.clip_mapped_write({offset, offset + data.size()}, file.get_queued_writes());
  file.baselines.subtract_unchanged(ranges, offset, data);
  return ranges;
}

std::vector<MappedWrite> make_writes(OpenState& file, const std::vector<ByteRange>& ranges,
                                     uint64_t offset, const std::string& data) {
  std::vector<MappedWrite> writes;
  for (const ByteRange range : ranges) {
    for (const auto& [part, version] : file.page_versions.split_by_version(range))
      writes.push_back(
          {part.start, data.substr(part.start - offset, part.end - part.start), version});
  }
  return writes;
}

void queue_writes(OpenState& file, std::vector<MappedWrite> writes) {
  for (auto& [offset, data, version] : writes)
    file.write_back.queue_write(offset, std::move(data), {.base_data_version = version});
}

}  // namespace

OverwriteScope::OverwriteScope(OpenState& file, ByteRange range) : file_(file), range_(range) {
  file_.pending_overwrites.push_back(this);
}

OverwriteScope::~OverwriteScope() { std::erase(file_.pending_overwrites, this); }

void OverwriteScope::keep_omitted_bytes(uint64_t offset, const std::string& data) {
  std::vector<ByteRange> ranges = {
      {std::max(offset, range_.start),
       std::min({offset + data.size(), range_.end, file_.get_size()})}};
  if (ranges[0].start >= ranges[0].end) return;
  file_.baselines.subtract_unchanged(ranges, offset, data);
  for (MappedWrite& write : make_writes(file_, ranges, offset, data)) {
    std::erase_if(omitted_writes_, [&](const MappedWrite& older) {
      return older.offset >= write.offset &&
             older.offset + older.data.size() <= write.offset + write.data.size();
    });
    omitted_writes_.push_back(std::move(write));
  }
}

void OverwriteScope::finish_overwrite(bool has_succeeded) {
  std::erase(file_.pending_overwrites, this);
  if (has_succeeded || omitted_writes_.empty()) return;
  queue_writes(file_, std::move(omitted_writes_));
  file_.handle_discarded_writes();  // A page that was read meanwhile lacks these bytes.
}

Task<> write_mapped_pages(OpenState& file, uint64_t offset, std::string data,
                          client::Cancellation* cancellation) {
  const std::vector<ByteRange> ranges = list_changed_ranges(file, offset, data);
  for (OverwriteScope* overwrite : file.pending_overwrites)
    overwrite->keep_omitted_bytes(offset, data);
  file.baselines.record_write(offset, data);
  queue_writes(file, make_writes(file, ranges, offset, data));
  while (file.write_back.is_full() && file.kernel.is_covered(Clock::now()) &&
         !cancellation->is_cancelled() && !file.mount.shutdown.is_cancelled()) {
    co_await file.mount.loop.sleep_for(kQueuePollInterval);
  }
}

Task<> refuse_mapped_pages(OpenState& file, uint64_t offset, std::string data, Error error) {
  for (const ByteRange range : list_changed_ranges(file, offset, data)) {
    co_await file.write_back.refuse_write(
        range.start, data.substr(range.start - offset, range.end - range.start), error);
  }
  file.handle_discarded_writes();
}

Task<Result<>> track_locked_pages(OpenState& file, const pb::FileLock& lock,
                                  client::CallOptions options) {
  if (lock.mode() != pb::LOCK_MODE_EXCLUSIVE) co_return {};
  for (const ByteRange page : file.baselines.track_lock(get_range(lock))) {
    if (may_have_dirty_pages(file) && page.start < file.get_size()) {
      CO_TRY(co_await file.mount.file_coherence.purge_pages(file, page, options));
    }
  }
  co_return {};
}

Task<Result<>> prepare_mapping(OpenState& file, client::CallOptions options) {
  if (!file.locks.held.has_exclusive_lock() || !file.baselines.has_page_without_baseline())
    co_return {};
  co_return co_await purge_dirty_pages(file, options);
}

Task<Result<>> prepare_unlocks(OpenState& file, std::span<const LockChange> changes,
                               client::CallOptions options) {
  if (!file.locks.held.has_exclusive_lock()) co_return {};
  if (file.baselines.is_full())
    file.baselines.retain_locks(file.locks.held.list_exclusive_ranges());
  // What remains of a lock may begin or end where a change does.
  for (const LockChange& change : changes) file.baselines.track_lock(get_range(change.lock));
  co_return co_await collect_dirty_pages(file, options);
}

Task<Result<>> purge_dirty_pages(OpenState& file, client::CallOptions options, ByteRange range) {
  if (!may_have_dirty_pages(file)) co_return {};
  co_return co_await file.mount.file_coherence.purge_pages(file, range, options);
}

Task<Result<>> collect_dirty_pages(OpenState& file, client::CallOptions options) {
  CO_TRY(co_await purge_dirty_pages(file, options));
  // Linux 6.1 withholds new write-backs during a truncation, and while fsync or close waits for
  // earlier ones. These calls hold the inode's lock.
  if (!file.kernel.has_writers() || !(file.locks.has_mapped_writes || file.kernel.is_resizing()))
    co_return {};
  co_return co_await file.mount.inode_locks.await_release(file, options);
}

}  // namespace cellfs::mount
