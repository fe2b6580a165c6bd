#include "mount/link_counts.h"

#include "mount/thread_state.h"

namespace cellfs::mount {
namespace {

constexpr Duration kPollInterval = 200us;
constexpr Duration kDecrementTimeout = 5s;

}  // namespace

// The kernel holds the inode's lock, so two scopes of a node do not overlap.
UnlinkScope::UnlinkScope(const Request& request, const NodePointer& node)
    : thread_id_(request.get_caller().pid) {
  if (!node || S_ISDIR(node->attributes.st_mode)) return;
  const auto status = request.client.find_status(node->view, node->inode);
  const nlink_t link_count = status ? status->attributes.link_count() : node->attributes.st_nlink;
  if (link_count < 2) return;
  node_ = node;
  node_->link_count_before_unlink = static_cast<uint32_t>(link_count);
  node_->unlinking_thread_id = 0;
}

UnlinkScope::~UnlinkScope() {
  if (!node_) return;
  node_->link_count_before_unlink = 0;
  node_->unlinking_thread_id = thread_id_;
}

Task<bool> await_link_decrement(Request& request, NodePointer node) {
  const pid_t thread_id = node->unlinking_thread_id;
  if (thread_id == 0) co_return false;
  const TimePoint deadline = Clock::now() + kDecrementTimeout;
  ProgressCheck progress;
  for (bool has_waited = false; node->unlinking_thread_id == thread_id; has_waited = true) {
    if (thread_id == request.get_caller().pid || Clock::now() >= deadline ||
        progress.read_progress(thread_id) != ThreadProgress::kPreempted) {
      node->unlinking_thread_id = 0;
      co_return has_waited;
    }
    co_await request.mount.loop.sleep_for(kPollInterval);
  }
  co_return true;
}

}  // namespace cellfs::mount
