#include "fileserver/calls/foreign_writes.h"

#include <algorithm>
#include <array>
#include <utility>

#include "fileserver/calls/lock_record.h"

namespace cellfs::fileserver {
namespace {

using ForeignWrites = google::protobuf::RepeatedPtrField<pb::ForeignWrite>;

bool may_map_file(const pb::LockHolder& holder) {
  return std::ranges::any_of(holder.locks(), [](const pb::FileLock& lock) {
    return lock.kind() == pb::LOCK_KIND_MAPPING && lock.mode() == pb::LOCK_MODE_EXCLUSIVE;
  });
}

// The parts before and after `removed`. Either may have no bytes, with `start` at or beyond `end`.
std::array<FileRange, 2> split_range(FileRange range, FileRange removed) {
  return {FileRange{range.start, std::min(range.end, removed.start)},
          FileRange{std::max(range.start, removed.end), range.end}};
}

void add_write(ForeignWrites& writes, FileRange range, uint64_t data_version) {
  if (range.start >= range.end) return;
  pb::ForeignWrite& write = *writes.Add();
  write.set_start(range.start);
  write.set_end(range.end);
  write.set_data_version(data_version);
}

// Returns whether any write overlapped `range`.
bool remove_range(ForeignWrites& writes, FileRange range) {
  const auto overlaps = [&](const pb::ForeignWrite& write) {
    return write.start() < range.end && range.start < write.end();
  };
  if (std::ranges::none_of(writes, overlaps)) return false;
  for (const pb::ForeignWrite& write : std::exchange(writes, {})) {
    for (const FileRange part : split_range({write.start(), write.end()}, range))
      add_write(writes, part, write.data_version());
  }
  return true;
}

// Beyond kMaxMergedWriteCount, it merges the two neighbors that give the shortest range.
void add_merged_write(ForeignWrites& writes, const pb::ForeignWrite& write) {
  remove_range(writes, {write.start(), write.end()});
  *writes.Add() = write;
  std::sort(writes.pointer_begin(), writes.pointer_end(),
            [](const auto* left, const auto* right) { return left->start() < right->start(); });
  const auto get_merged_length = [&](int index) {
    return writes[index + 1].end() - writes[index].start();
  };
  while (writes.size() > kMaxMergedWriteCount) {
    int best_index = 0;
    for (int index = 1; index + 1 < writes.size(); ++index) {
      if (get_merged_length(index) < get_merged_length(best_index)) best_index = index;
    }
    pb::ForeignWrite& merged = writes[best_index];
    merged.set_end(writes[best_index + 1].end());
    merged.set_data_version(std::max(merged.data_version(), writes[best_index + 1].data_version()));
    writes.DeleteSubrange(best_index + 1, 1);
  }
}

void subtract_range(std::vector<FileRange>& ranges, FileRange removed) {
  for (const FileRange whole : std::exchange(ranges, {})) {
    for (const FileRange part : split_range(whole, removed)) {
      if (part.start < part.end) ranges.push_back(part);
    }
  }
}

bool is_locked_exclusively(const pb::LockHolder& holder, FileRange range) {
  std::vector<FileRange> unlocked_ranges = {range};
  for (const pb::FileLock& lock : holder.locks()) {
    if (lock.kind() == pb::LOCK_KIND_MAPPING || lock.mode() != pb::LOCK_MODE_EXCLUSIVE) continue;
    subtract_range(
        unlocked_ranges,
        {lock.offset(), lock.length() == 0 ? UINT64_MAX : lock.offset() + lock.length()});
  }
  return unlocked_ranges.empty();
}

}  // namespace

bool record_data_change(pb::LockRecord& record, const SessionKey& writer, FileRange range,
                        uint64_t data_version) {
  const auto holder = std::ranges::find_if(*record.mutable_holders(), may_map_file);
  if (holder == record.mutable_holders()->end() || range.start >= range.end) return false;
  ForeignWrites& writes = *holder->mutable_foreign_writes();
  // The holder's own change is in its pages too, so it ends the protection of those bytes.
  const bool has_removed = remove_range(writes, range);
  const bool is_foreign = get_session_key(*holder) != writer;
  if (is_foreign) add_write(writes, range, data_version);
  const int excess_count = std::max(writes.size() - kMaxForeignWriteCount, 0);
  for (int index = 0; index < excess_count; ++index)
    add_merged_write(*holder->mutable_merged_writes(), writes[index]);
  writes.DeleteSubrange(0, excess_count);
  return has_removed || is_foreign;
}

std::vector<FileRange> subtract_foreign_writes(const pb::LockRecord& record,
                                               const SessionKey& writer, FileRange range,
                                               uint64_t base_data_version) {
  std::vector<FileRange> ranges = {range};
  for (const pb::LockHolder& holder : record.holders()) {
    if (get_session_key(holder) != writer) continue;
    for (const pb::ForeignWrite& write : holder.foreign_writes()) {
      if (write.data_version() > base_data_version)
        subtract_range(ranges, {write.start(), write.end()});
    }
  }
  return ranges;
}

bool may_undo_merged_write(const pb::LockRecord& record, const SessionKey& writer, FileRange range,
                           uint64_t base_data_version) {
  for (const pb::LockHolder& holder : record.holders()) {
    if (get_session_key(holder) != writer) continue;
    for (const pb::ForeignWrite& write : holder.merged_writes()) {
      const FileRange overlap{std::max(range.start, write.start()),
                              std::min(range.end, write.end())};
      if (write.data_version() > base_data_version && overlap.start < overlap.end &&
          !is_locked_exclusively(holder, overlap)) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace cellfs::fileserver
