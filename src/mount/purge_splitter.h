// A purge goes through a file in ascending order, and stops at a page that is dirty or being read
// until the daemon answers. It keeps that page locked and unmapped, but later pages stay usable.
// So this purges ever smaller parts of a blocked range, until each such page has its own thread.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "mount/byte_range.h"
#include "mount/elastic_thread_pool.h"
#include "mount/node_table.h"

namespace cellfs::mount {

// Thread-safe. All files share ElasticThreadPool::kMaxThreadCount blocked parts.
class PurgeSplitter {
 public:
  explicit PurgeSplitter(int device) : device_(device) {}

  // Returns once every page of `node` is dropped or locked, or `is_obsolete` returns true.
  void purge_remaining_pages(NodeId node, const std::function<bool()>& is_obsolete);

 private:
  struct Part {
    ByteRange range;
    std::atomic<pid_t> thread_id = 0;
    std::atomic<bool> is_finished = false;
  };
  using Parts = std::vector<std::shared_ptr<Part>>;

  // Adds the parts of more than one page to `divisible_parts`.
  void start_parts(NodeId node, ByteRange range, Parts& divisible_parts);

  const int device_;
  ElasticThreadPool threads_{"purge-part"};
};

}  // namespace cellfs::mount
