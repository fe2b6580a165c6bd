#include "mount/node_eviction.h"

#include <algorithm>

#include "mount/notifications.h"
#include "mount/state.h"

namespace cellfs::mount {
namespace {

constexpr Duration kCheckInterval = 250ms;
constexpr size_t kRetainedNodeCount = kMaxNodeCount / 4 * 3;

std::vector<NodeId> list_oldest_nodes(const NodeTable& nodes) {
  std::vector<std::pair<KernelTime, NodeId>> candidates;
  for (const NodePointer& node : nodes.list_all_nodes()) {
    if (node->open_state.expired()) {
      candidates.emplace_back(std::max(node->name_expiry, node->entries.get_latest_expiry()),
                              node->id);
    }
  }
  std::vector<NodeId> ids(std::min(candidates.size(), nodes.get_count() - kRetainedNodeCount));
  std::ranges::nth_element(candidates, candidates.begin() + std::ssize(ids));
  for (size_t index = 0; index < ids.size(); ++index) ids[index] = candidates[index].second;
  // A directory is in use until its children, which are newer, are gone.
  std::ranges::sort(ids, std::greater());
  return ids;
}

}  // namespace

Task<> run_node_eviction(MountState& mount, int device) {
  // Evicting an inode waits for its locked pages.
  ThreadPool thread("evict-nodes", 1);
  while (!mount.shutdown.is_cancelled()) {
    if (mount.nodes.get_count() >= kMaxNodeCount) {
      const std::vector<NodeId> ids = list_oldest_nodes(mount.nodes);
      if (!co_await run_on_pool(mount.loop, thread, [&] { return send_prune(device, ids); }))
        co_return;
    }
    co_await client::sleep_until(mount.loop, Clock::now() + kCheckInterval, &mount.shutdown);
  }
}

}  // namespace cellfs::mount
