// Revokes the kernel's pages and sizes of open files from PageExpiries alone: for the watchdog, and
// at the end of a mount.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <set>

#include "base/file.h"
#include "mount/elastic_thread_pool.h"
#include "mount/page_expiries.h"
#include "mount/purge_splitter.h"

namespace cellfs::mount {

class FileRevoker {
 public:
  using Entries = std::set<PageExpiries::Entry>;

  FileRevoker(Path directory, const PageExpiries& expiries, int device)
      : directory_(std::move(directory)), expiries_(expiries), device_(device) {}

  // Of every file that is open for reading, for a mount that will answer no further READ.
  Entries list_final_entries() const;
  // Starts the steps that are due. Repeat it until it returns true.
  bool revoke_files(const Entries& entries);
  size_t get_pending_count() const { return pending_count_; }
  bool has_pending_notifications() const { return pending_count_ > 0; }

 private:
  struct Progress {
    std::atomic<bool> is_purged = false;
    std::atomic<TimePoint> size_revocation_time = TimePoint::max();
    bool has_split_purge = false;
  };

  void start_purge(const PageExpiries::Entry& entry, const std::shared_ptr<Progress>& progress);
  void split_purge(const PageExpiries::Entry& entry, const std::shared_ptr<Progress>& progress);
  void start_size_revocation(NodeId node);

  const Path directory_;
  const PageExpiries& expiries_;
  const int device_;
  std::map<std::pair<NodeId, TimePoint>, std::shared_ptr<Progress>> files_;
  std::atomic<size_t> pending_count_ = 0;
  PurgeSplitter splitter_{device_};
  ElasticThreadPool splitter_threads_{"split-purge"};
  ElasticThreadPool threads_{"revoke-files"};
  ElasticThreadPool holder_threads_{"hold-inode"};
};

}  // namespace cellfs::mount
