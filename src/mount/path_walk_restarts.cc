#include "mount/path_walk_restarts.h"

#include <algorithm>

namespace cellfs::mount {
namespace {

constexpr Duration kMaxPathWalkDuration = 1s;
// Between two requests of a path walk that is known to have started.
constexpr Duration kMaxStallDuration = 30s;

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
    if (!may_have_changed(recent.changed_inodes, node->key.inode)) continue;
    recent.kernel_entries[{node->parent_inode_number, node->name}] = true;
    recent.changes_paths |=
        node->key.kind == NodeKind::kInode && !S_ISREG(node->attributes.st_mode);
  }
  if (!recent.changes_paths) return;
  ++switch_count_;
  for (auto& [thread_id, walk] : walks_) {
    if (walk.state == WalkState::kStarted) walk.state = WalkState::kSpansSwitch;
  }
}

PathWalkRestarts::Walk& PathWalkRestarts::get_walk(pid_t thread_id, TimePoint now) {
  if (now >= next_prune_time_) {
    std::erase_if(walks_, [now](const auto& item) { return now >= item.second.end_time; });
    next_prune_time_ = now + kMaxPathWalkDuration;
  }
  Walk& walk = walks_[thread_id];
  if (now >= walk.end_time) walk = {};
  return walk;
}

bool PathWalkRestarts::record_lookup(const Node& child, pid_t thread_id, uint64_t switch_count,
                                     TimePoint now) {
  const bool spans_switch = switch_count != switch_count_;
  if (!spans_switch && child.key.view_kind != pb::VIEW_KIND_RELEASE) return false;
  Walk& walk = get_walk(thread_id, now);
  walk.last_node = child.id;
  walk.lookup_time = now;
  walk.symlink_switch_count =
      S_ISLNK(child.attributes.st_mode) ? std::optional(switch_count) : std::nullopt;
  if (walk.state != WalkState::kStarted) return true;
  if (spans_switch) walk.state = WalkState::kSpansSwitch;
  walk.end_time = now + kMaxStallDuration;
  return spans_switch;
}

bool PathWalkRestarts::finish_walk(const Node& node, pid_t thread_id, TimePoint now) {
  const auto walk = walks_.extract(thread_id);
  return walk && walk.mapped().state == WalkState::kSpansSwitch && now < walk.mapped().end_time &&
         node.view.kind == pb::VIEW_KIND_RELEASE;
}

bool PathWalkRestarts::may_end_walk(const Node& node, pid_t thread_id) const {
  const auto walk = walks_.find(thread_id);
  return walk != walks_.end() && walk->second.state != WalkState::kStarted &&
         walk->second.last_node == node.id;
}

void PathWalkRestarts::record_restart(pid_t thread_id, TimePoint now) {
  Walk& walk = get_walk(thread_id, now);
  walk = {WalkState::kRestarted, now + kMaxStallDuration, 0, walk.symlink_switch_count,
          walk.lookup_time};
  for (auto& [volume, recent] : switches_) {
    if (now < recent.end_time) recent.restarted_threads.insert(thread_id);
  }
}

bool PathWalkRestarts::has_recent_switch(const Node& node, TimePoint now) const {
  if (node.view.kind != pb::VIEW_KIND_RELEASE) return false;
  const auto entry = switches_.find(node.view.volume);
  return entry != switches_.end() && entry->second.changes_paths && now < entry->second.end_time;
}

bool PathWalkRestarts::should_restart(const Node& directory, const std::string& name,
                                      pid_t thread_id, TimePoint now) {
  bool follows_old_symlink = false;
  if (const auto walk = walks_.find(thread_id); walk != walks_.end()) {
    follows_old_symlink =
        walk->second.symlink_switch_count.value_or(switch_count_) != switch_count_ &&
        now < walk->second.lookup_time + kMaxPathWalkDuration;
    // A missing name ends the repeated walk.
    if (walk->second.state == WalkState::kRestarted) walks_.erase(walk);
  }
  if (directory.view.kind != pb::VIEW_KIND_RELEASE) return false;
  const auto entry = switches_.find(directory.view.volume);
  if (entry == switches_.end() || now >= entry->second.end_time) return false;
  RecentSwitch& recent = entry->second;
  if (!may_have_changed(recent.changed_inodes, directory.inode)) return false;
  // If the kernel has an entry, the first lookup only discards that, and the walk sends a second.
  // Several threads can send that first one, and the kernel ignores its error.
  if (const auto known = recent.kernel_entries.find({compute_inode_number(directory.key), name});
      known != recent.kernel_entries.end()) {
    const bool is_first_lookup = std::exchange(known->second, false);
    if (follows_old_symlink) return true;
    if (is_first_lookup) return false;
  }
  return recent.restarted_threads.insert(thread_id).second;
}

}  // namespace cellfs::mount
