// Moves a directory in the kernel's tree to where another client has moved it.
//
// FUSE has no notification for that. But the kernel allows a directory only one path, and moves it
// when a lookup finds it under another. So the daemon looks the new path up in its own mount.
#pragma once

#include <fuse_lowlevel.h>

#include "mount/elastic_thread_pool.h"
#include "mount/node_table.h"

namespace cellfs::mount {

struct MountState;

// The view that has the entry of `directory`. For a mount point, that is not its target.
client::View get_link_view(const Node& directory);

class DirectoryRelocator {
 public:
  explicit DirectoryRelocator(MountState& mount) : mount_(mount) {}

  // Sets DirectoryLink::relocation until the kernel has the current path.
  void start_relocation(Node& directory, bool has_moved = false);

  // A directory whose new path is inaccessible moves below nested placeholders, so that ".." fails.
  static bool is_placeholder(const Node& node);
  // Empty unless the lookup is part of such a move.
  std::optional<fuse_entry_param> look_up_placeholder(const Node& directory,
                                                      const std::string& name, pid_t thread_id);
  // A rename holds the locks that the kernel needs to move `directory`, so its lookup would fail
  // with ESTALE. It gets a new placeholder instead, whose entry is never cached.
  fuse_entry_param make_substitute_entry(const Node& directory, const pb::Attributes& attributes);
  // The error for a path walk that continues in `placeholder`. A symlink can lead one through a
  // substitute: kStale restarts it, and the directory gets no substitute meanwhile.
  Result<> refuse_placeholder(const Node& placeholder);

 private:
  struct Component {
    std::string name;
    NodeKey key;
  };

  Task<> run_relocation(NodePointer directory);
  Task<Result<>> move_to_current_path(NodePointer directory);
  Task<Result<>> move_below_placeholders(NodePointer directory);
  Task<Result<std::vector<Component>>> find_current_path(NodePointer directory);
  Task<Result<>> walk_path(std::vector<Component> path);

  MountState& mount_;
  uint64_t substitute_count_ = 0;
  ElasticThreadPool threads_{"relocate"};
};

}  // namespace cellfs::mount
