// Sets the kernel's size of an open file that another client has changed.
//
// The kernel ignores the size in a GETATTR reply or a short READ if any notification or other reply
// overtook it. A read then stops early, or returns zeros past the end. So the daemon looks the file
// up in its own mount under a secret name, answers that lookup with the size, and repeats this
// until the kernel reports that size back. See journal/mount-coherence.md.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/task.h"
#include "base/thread_pool.h"
#include "mount/node_table.h"

struct fuse_entry_param;

namespace cellfs::mount {

struct MountState;

class SizeProbes {
 public:
  explicit SizeProbes(MountState& mount);

  // Makes the kernel cache the probes' directory, so that they do not need the root's lock.
  void cache_directory();

  // Ends when the kernel's size is at most `size`, or after a timeout. A READ may await it.
  Task<> lower_size(OpenState& file, uint64_t size);
  // Ends when the kernel's size is at least file.get_visible_size(). False after a timeout.
  Task<bool> raise_size(OpenState& file);

  // Empty if the lookup is not a probe's.
  std::optional<fuse_entry_param> look_up_probe(const Node& directory, const std::string& name);

 private:
  struct Probe {
    OpenState& file;
    uint64_t min_size = 0;
    uint64_t max_size = UINT64_MAX;
  };

  Task<bool> run_probe(Probe probe);
  static std::optional<uint64_t> choose_size(const Probe& probe);

  MountState& mount_;
  const std::string directory_name_;
  std::map<std::string, Probe> probes_by_name_;
  uint64_t name_count_ = 0;
  // Separate, because raising waits for READ requests, which wait for lowering.
  ThreadPool lowering_threads_;
  ThreadPool raising_threads_;
};

}  // namespace cellfs::mount
