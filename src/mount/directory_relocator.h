// Moves a directory in the kernel's tree to where another client has moved it.
//
// FUSE has no notification for that. But the kernel allows a directory only one path, and moves it
// when a lookup finds it under another. So the daemon looks the new path up in its own mount.
//
// That lookup only tries the old parent's lock, which a busy directory never leaves free. Then the
// daemon calls rename, which waits for the lock, and answers that request without a server.
#pragma once

#include <fuse_lowlevel.h>

#include "base/file.h"
#include "mount/elastic_thread_pool.h"
#include "mount/node_table.h"

namespace cellfs::mount {

struct MountState;

// The view that has the entry of `directory`. For a mount point, that is not its target.
client::View get_link_view(const Node& directory);

// The name that the kernel has for `directory` during the daemon's rename.
std::string get_source_name(const Node& directory);

class DirectoryRelocator {
 public:
  struct Component {
    std::string name;
    NodeKey key;
    uint64_t inode_number = 0;
  };

  explicit DirectoryRelocator(MountState& mount) : mount_(mount) {}

  // Sets DirectoryLink::relocation until the kernel has the current path.
  void start_relocation(Node& directory, bool has_moved = false);

  // A directory whose new path is inaccessible moves below nested placeholders, so that ".." fails.
  static bool is_placeholder(const Node& node);
  // Empty unless the lookup is part of such a move, or of the daemon's rename.
  std::optional<fuse_entry_param> look_up_placeholder(const Node& directory,
                                                      const std::string& name, pid_t thread_id);
  bool is_own_rename(pid_t thread_id) const { return renaming_thread_ids_.contains(thread_id); }
  // Call it before the reply. `parent` may be outdated, because the rename has waited for locks.
  void record_own_rename(const std::string& source_name, Node& parent, const std::string& name);
  // A rename holds the locks that the kernel needs to move `directory`, so its lookup would fail
  // with ESTALE. It gets a new placeholder instead, whose entry is never cached.
  fuse_entry_param make_substitute_entry(const Node& directory, const pb::Attributes& attributes);
  // The error for a path walk that continues in `placeholder`. A symlink can lead one through a
  // substitute: kStale restarts it, and the directory gets no substitute meanwhile.
  Result<> refuse_placeholder(const Node& placeholder);

 private:
  Task<> run_relocation(NodePointer directory);
  Task<Result<>> move_to_current_path(NodePointer directory);
  Task<Result<>> move_below_placeholders(NodePointer directory);
  Task<Result<std::vector<Component>>> find_current_path(NodePointer directory);
  std::vector<Component> get_kernel_path(NodePointer directory) const;
  Task<Result<>> move_to_path(NodePointer directory, std::vector<Component> path);
  void check_queued_calls(const NodePointer& directory);
  Task<Result<>> walk_path(std::vector<Component> path);
  Task<Result<>> rename_to_path(NodePointer directory, std::vector<Component> path);
  // Runs `work` on a thread, with a descriptor of the mount's root. See retry_at_descriptor_limit.
  Task<Result<>> run_in_mount(std::function<Result<>(const FileDescriptor&)> work);
  fuse_entry_param look_up_node(const std::string& id);

  MountState& mount_;
  uint64_t substitute_count_ = 0;
  std::set<pid_t> renaming_thread_ids_;
  ElasticThreadPool threads_{"relocate"};
};

}  // namespace cellfs::mount
