// A path walk that spans a switch of releases can follow an old symlink into the new release,
// or to a name that it lacks. ESTALE makes the kernel repeat the whole walk, but only once. No I/O
// or clock.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>

#include "client/cache_observer.h"
#include "mount/node_table.h"

namespace cellfs::mount {

class PathWalkRestarts {
 public:
  // Unless the path walk is known to be stalled.
  static constexpr Duration kMaxPathWalkDuration = 1s;

  // `is_in_kernel` tells whether the kernel has a node. Its FORGET can come after later requests.
  explicit PathWalkRestarts(std::function<bool(const Node&)> is_in_kernel)
      : is_in_kernel_(std::move(is_in_kernel)) {}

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

  // Whether a path walk may be using its only retry because of a switch of `volume`.
  bool has_repeated_walk(VolumeId volume, TimePoint now) const;
  // The threads whose path walk may have begun before a switch, and has not been restarted.
  std::vector<pid_t> list_spanning_threads(TimePoint now) const;
  // Such a thread may still be in that path walk, so the switches stay recent.
  void record_stall(pid_t thread_id, TimePoint now);

 private:
  enum class WalkState { kStarted, kSpansSwitch, kRestarted };

  struct Walk {
    void track_symlink(const Node& child, uint64_t switch_count, TimePoint now);
    // Whether a lookup in `directory` may continue a symlink from before `switch_count`.
    bool may_follow_old_symlink(const Node& directory, uint64_t switch_count, TimePoint now) const;

    WalkState state = WalkState::kStarted;
    TimePoint end_time;
    NodeId last_node = 0;
    // The switch count when the lookup began of a symlink that the walk may be following. It
    // outlasts an ESTALE, because a walk that is really repeated looks the symlink up again.
    std::optional<uint64_t> symlink_switch_count;
    // The last result, if that is a directory. The walk can only continue below it.
    std::optional<std::weak_ptr<const Node>> last_directory;
    // When the walk was last known to be in progress. A call can end without a further request.
    TimePoint activity_time;
    TimePoint repetition_end_time;  // Until then, the kernel may be repeating the walk.
    // How many more lookups of a missing name get ESTALE. Set at the first after an old symlink.
    std::optional<int> remaining_restart_count;
  };

  struct KernelEntry {
    std::vector<std::weak_ptr<const Node>> nodes;
    bool awaits_first_lookup = true;
  };

  struct RecentSwitch {
    bool covers(VolumeId id, TimePoint now) const { return id == volume && now < end_time; }
    void add_entry(const Node& node);

    VolumeId volume{};
    TimePoint end_time;
    std::optional<std::vector<InodeId>> changed_inodes;
    std::map<EntryName, KernelEntry> kernel_entries;  // Of the changed nodes.
    std::set<pid_t> restarted_threads;
    bool changes_paths = false;
  };

  Walk& get_walk(pid_t thread_id, TimePoint now);
  bool may_be_revalidation(const EntryName& entry) const;

  std::function<bool(const Node&)> is_in_kernel_;
  std::list<RecentSwitch> switches_;
  uint64_t switch_count_ = 0;
  std::map<pid_t, Walk> walks_;
  TimePoint next_prune_time_;
};

}  // namespace cellfs::mount
