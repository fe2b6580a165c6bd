// A path walk that spans a switch of releases can follow an old symlink into the new release,
// or to a name that it lacks. ESTALE makes the kernel repeat the whole walk, but only once. No I/O
// or clock.
#pragma once

#include <map>
#include <set>

#include "client/cache_observer.h"
#include "mount/node_table.h"

namespace cellfs::mount {

bool may_have_changed(const std::optional<std::vector<InodeId>>& changed_inodes, InodeId inode);

class PathWalkRestarts {
 public:
  void record_switch(const client::ReleaseSwitch& change, const NodeTable& nodes, TimePoint now);
  // Whether the lookup of the missing `name` must fail with ESTALE instead.
  bool should_restart(const Node& directory, const std::string& name, pid_t thread_id,
                      TimePoint now);

  // Counts the switches that change a symlink or directory that the kernel knows.
  uint64_t get_switch_count() const { return switch_count_; }
  // For a lookup that began at `switch_count`. True if its path walk must reach finish_walk.
  bool record_lookup(const Node& child, pid_t thread_id, uint64_t switch_count, TimePoint now);
  // Whether the request that ends a path walk at `node` must fail with ESTALE.
  bool finish_walk(const Node& node, pid_t thread_id, TimePoint now);
  // Whether `node` is the last result of a path walk that needs finish_walk.
  bool may_end_walk(const Node& node, pid_t thread_id) const;
  // For every ESTALE, because a second one would reach the program.
  void record_restart(pid_t thread_id, TimePoint now);
  // While it is true, the node's attributes are not cached, so that stat sends a request.
  bool has_recent_switch(const Node& node, TimePoint now) const;

 private:
  enum class WalkState { kStarted, kSpansSwitch, kRestarted };

  struct Walk {
    WalkState state = WalkState::kStarted;
    TimePoint end_time;
    NodeId last_node = 0;
    // If last_node is a symlink, the switch count when its lookup began. It outlasts an ESTALE,
    // because a walk that is really repeated looks the symlink up again.
    std::optional<uint64_t> symlink_switch_count;
    TimePoint lookup_time;  // Of last_node. A call can end at a symlink without a further request.
  };

  struct RecentSwitch {
    TimePoint end_time;
    std::optional<std::vector<InodeId>> changed_inodes;
    // Of the changed nodes: the parent's inode number, and the name.
    // True until the first lookup of that name.
    std::map<std::pair<uint64_t, std::string>, bool> kernel_entries;
    std::set<pid_t> restarted_threads;
    bool changes_paths = false;
  };

  Walk& get_walk(pid_t thread_id, TimePoint now);

  std::map<VolumeId, RecentSwitch> switches_;
  uint64_t switch_count_ = 0;
  std::map<pid_t, Walk> walks_;
  TimePoint next_prune_time_;
};

}  // namespace cellfs::mount
