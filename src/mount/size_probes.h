// Sets the kernel's size of an open file.
//
// The kernel ignores the size in a GETATTR reply or a short READ if any notification or other reply
// overtook it. A read then stops early, or returns zeros past the end. So the daemon looks the file
// up in its own mount under a secret name, answers that lookup with the size, and repeats this
// until the kernel reports that size back. See journal/mount-coherence.md.
#pragma once

#include <expected>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/file.h"
#include "base/task.h"
#include "mount/elastic_thread_pool.h"
#include "mount/node_table.h"

struct fuse_entry_param;

namespace cellfs::mount {

struct MountState;

// It is random, and a forked child inherits it once this function has been called.
const std::string& get_probe_directory_name();
// A path to an open file, whose lookup needs no server and leaves the kernel's size alone.
Path make_node_path(const Path& mount_directory, NodeId node);

class SizeProbes {
 public:
  explicit SizeProbes(MountState& mount) : mount_(mount) {}

  // Makes the kernel cache the probes' directory, so that they do not need the root's lock.
  void cache_directory();

  // One attempt at KernelFile::Step::kSetSize. If it reaches `deadline`, the error is how often
  // the kernel has ignored the size. If the caller `locks_pages`, it also fails once all of its
  // threads are blocked, because they may wait for those pages.
  Task<std::expected<void, int>> set_size(OpenState& file, TimePoint deadline, bool locks_pages);
  // Reads the kernel's size instead, which waits for no page. Requires the same step.
  Task<> query_size(OpenState& file, TimePoint deadline);
  // Of an open file. Empty at `deadline`, or if the mount is detached.
  Task<std::optional<uint64_t>> read_kernel_size(NodeId node, TimePoint deadline);

  // Empty if the lookup is not a probe's.
  std::optional<fuse_entry_param> look_up_probe(const Node& directory, const std::string& name,
                                                pid_t thread);

 private:
  struct Probe {
    OpenState& file;
    uint64_t size = 0;
    bool is_obsolete = false;
    int lookup_count = 0;
    std::set<pid_t> threads{};  // Those whose lookup has arrived.
  };

  fuse_entry_param look_up_node(NodeId id);

  MountState& mount_;
  std::map<std::string, Probe*> probes_by_name_;
  uint64_t name_count_ = 0;
  ElasticThreadPool threads_{"probe-size"};
};

}  // namespace cellfs::mount
