#include "mount/file_revoker.h"

#include "mount/inode_locks.h"
#include "mount/notifications.h"

namespace cellfs::mount {
namespace {

// Three scans of the watchdog, for the reason given at KernelFile::kSizeRevocationDelay.
constexpr Duration kSizeRevocationDelay = 350ms;

}  // namespace

FileRevoker::Entries FileRevoker::list_final_entries() const {
  Entries entries;
  for (const auto& entry : expiries_.list_entries_before(TimePoint::max())) {
    entries.insert({.node = entry.node,
                    .expiry = TimePoint::max(),
                    .needs_purge = true,
                    .needs_size_revocation = entry.needs_size_revocation});
  }
  return entries;
}

bool FileRevoker::revoke_files(const Entries& entries) {
  bool is_complete = !has_pending_notifications();
  const auto old_files = std::exchange(files_, {});
  for (const auto& entry : entries) {
    const std::pair key(entry.node, entry.expiry);
    const auto old_file = old_files.find(key);
    const bool is_new = old_file == old_files.end();
    const auto progress = is_new ? std::make_shared<Progress>() : old_file->second;
    files_.emplace(key, progress);
    std::atomic<TimePoint>& time = progress->size_revocation_time;
    if (is_new) {
      is_complete = false;
      if (entry.needs_inode_lock)
        holder_threads_.post([this, entry] { hold_inode_lock(directory_, entry.node); });
      start_purge(entry, progress);
    } else if (!progress->is_purged) {
      split_purge(entry, progress);
    } else if (entry.needs_size_revocation && time.load() != TimePoint::max()) {
      is_complete = false;
      if (Clock::now() < time.load()) continue;
      time = TimePoint::max();
      start_size_revocation(entry.node);
    }
  }
  return is_complete;
}

void FileRevoker::start_purge(const PageExpiries::Entry& entry,
                              const std::shared_ptr<Progress>& progress) {
  ++pending_count_;
  threads_.post([this, entry, progress] {
    if (entry.needs_purge) send_purge(device_, entry.node, {});
    send_attribute_invalidation(device_, entry.node);
    progress->size_revocation_time = Clock::now() + kSizeRevocationDelay;
    progress->is_purged = true;
    --pending_count_;
  });
}

void FileRevoker::split_purge(const PageExpiries::Entry& entry,
                              const std::shared_ptr<Progress>& progress) {
  // At the end of a mount, every request gets a reply.
  if (!entry.needs_purge || entry.expiry == TimePoint::max()) return;
  if (std::exchange(progress->has_split_purge, true)) return;
  splitter_threads_.post([this, node = entry.node, progress] {
    splitter_.purge_remaining_pages(node, [&] { return progress->is_purged.load(); });
  });
}

void FileRevoker::start_size_revocation(NodeId node) {
  ++pending_count_;
  expiries_.count_size_revocation();
  threads_.post([this, node] {
    send_size_revocation(device_, node);
    expiries_.count_size_revocation();
    --pending_count_;
  });
}

}  // namespace cellfs::mount
