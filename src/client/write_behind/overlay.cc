#include "client/write_behind/overlay.h"

#include <algorithm>

namespace cellfs::client {
namespace {

using Interval = boost::icl::interval<uint64_t>;

}  // namespace

void PartialRead::fill_missing_ranges(std::string_view stored_data) {
  for (const auto& range : missing_ranges) {
    const uint64_t start = boost::icl::first(range);
    if (start < stored_data.size())
      stored_data.copy(&data[start], boost::icl::length(range), start);
  }
}

void Overlay::set_status(LocalStatus status) {
  const InodeId inode{status.attributes.inode()};
  inodes_[inode].status = std::move(status);
}

void Overlay::add_change(const Change& change) {
  for (const InodeId inode : change.inodes) ++inodes_.at(inode).change_count;
  for (const auto& [directory, entry] : change.entries) {
    PendingInode& pending = inodes_.at(directory);
    if (pending.status.is_new && entry.inode == InodeId{}) {
      pending.entries.erase(entry.name);
    } else {
      pending.entries[entry.name] = entry;
    }
  }
  if (change.data_file != InodeId{}) inodes_.at(change.data_file).data_changes.push_back(&change);
}

void Overlay::retire_change(const Change& change,
                            const std::function<void(const LocalStatus&)>& on_removal) {
  if (change.data_file != InodeId{}) {
    PendingInode& file = inodes_.at(change.data_file);
    file.data_changes.pop_front();
    file.status.stored_size = change.file_size;
  }
  for (const InodeId inode : change.inodes) {
    if (--inodes_.at(inode).change_count == 0) on_removal(inodes_.extract(inode).mapped().status);
  }
}

const LocalStatus* Overlay::find_status(InodeId inode) const {
  const auto pending = inodes_.find(inode);
  return pending == inodes_.end() ? nullptr : &pending->second.status;
}

std::optional<InodeId> Overlay::find_name(InodeId directory, std::string_view name) const {
  const auto pending = inodes_.find(directory);
  if (pending == inodes_.end()) return std::nullopt;
  const Entries& entries = pending->second.entries;
  if (const auto entry = entries.find(name); entry != entries.end()) return entry->second.inode;
  return pending->second.status.is_new ? std::optional(InodeId{}) : std::nullopt;
}

PartialRead Overlay::read_file(InodeId file, uint64_t offset, size_t length) const {
  const PendingInode& pending = inodes_.at(file);
  const uint64_t size = pending.status.attributes.size();
  length = std::min<uint64_t>(length, size - std::min(size, offset));
  // Of a position in the file, within the result.
  const auto get_index = [&](uint64_t position) {
    return std::min<uint64_t>(position - std::min(position, offset), length);
  };
  PartialRead read{.data = std::string(length, '\0')};
  read.missing_ranges.add(Interval::right_open(0, get_index(pending.status.stored_size)));
  for (const Change* change : pending.data_changes) {
    const pb::WriteFile::Request& write = change->message.write();
    const bool is_write = change->message.has_write();
    const uint64_t start = get_index(is_write ? write.offset() : change->file_size);
    const uint64_t end = is_write ? get_index(write.offset() + write.data().size()) : length;
    if (start == end) continue;
    read.missing_ranges.subtract(Interval::right_open(start, end));
    if (is_write) {
      write.data().copy(&read.data[start], end - start, offset + start - write.offset());
    } else {
      std::fill_n(&read.data[start], end - start, '\0');
    }
  }
  return read;
}

std::vector<DirectoryEntry> merge_entries(std::span<const DirectoryEntry> stored_entries,
                                          const Overlay::Entries& changed_entries) {
  std::vector<DirectoryEntry> entries;
  auto stored = stored_entries.begin();
  for (const auto& [name, entry] : changed_entries) {
    for (; stored != stored_entries.end() && stored->name <= name; ++stored) {
      if (stored->name != name) entries.push_back(*stored);
    }
    if (entry.inode != InodeId{}) entries.push_back(entry);
  }
  entries.insert(entries.end(), stored, stored_entries.end());
  return entries;
}

}  // namespace cellfs::client
