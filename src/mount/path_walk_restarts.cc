#include "mount/path_walk_restarts.h"

#include <algorithm>

namespace cellfs::mount {
namespace {

constexpr Duration kMaxPathWalkDuration = 1s;

}  // namespace

bool may_have_changed(const std::optional<std::vector<InodeId>>& changed_inodes, InodeId inode) {
  return !changed_inodes || std::ranges::binary_search(*changed_inodes, inode);
}

void PathWalkRestarts::record_switch(const client::ReleaseSwitch& change, const NodeTable& nodes,
                                     TimePoint now) {
  std::erase_if(switches_, [now](const auto& item) { return now >= item.second.end_time; });
  RecentSwitch& recent = switches_[change.new_view.volume];
  recent = {.end_time = now + kMaxPathWalkDuration, .changed_inodes = change.changed_inodes};
  for (const NodePointer& node : nodes.list_nodes(change.new_view.volume, pb::VIEW_KIND_RELEASE)) {
    if (may_have_changed(recent.changed_inodes, node->key.inode))
      recent.kernel_entries.emplace(node->parent_inode_number, node->name);
  }
}

bool PathWalkRestarts::should_restart(const Node& directory, const std::string& name,
                                      pid_t thread_id, TimePoint now) {
  if (directory.view.kind != pb::VIEW_KIND_RELEASE) return false;
  const auto entry = switches_.find(directory.view.volume);
  if (entry == switches_.end() || now >= entry->second.end_time) return false;
  RecentSwitch& recent = entry->second;
  if (!may_have_changed(recent.changed_inodes, directory.inode)) return false;
  // If the kernel has an entry, the first lookup only discards that, and the walk sends a second.
  if (recent.kernel_entries.erase({compute_inode_number(directory.key), name}) > 0) return false;
  return recent.restarted_threads.insert(thread_id).second;
}

}  // namespace cellfs::mount
