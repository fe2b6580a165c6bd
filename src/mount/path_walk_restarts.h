// A path walk that spans a switch of releases can follow an old symlink to a name that the new
// release lacks. ESTALE makes the kernel repeat the whole walk, but only once. No I/O or clock.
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

 private:
  struct RecentSwitch {
    TimePoint end_time;
    std::optional<std::vector<InodeId>> changed_inodes;
    // Of the changed nodes: the parent's inode number, and the name.
    std::set<std::pair<uint64_t, std::string>> kernel_entries;
    std::set<pid_t> restarted_threads;
  };

  std::map<VolumeId, RecentSwitch> switches_;
};

}  // namespace cellfs::mount
