// Lowers the kernel's size of an open file that another client has truncated.
//
// No notification does that, and the kernel ignores a reply that a notification has overtaken, so
// lseek would return the former size. The daemon therefore looks the file up itself, in a hidden
// directory whose lock no program takes, and reads which size the kernel has afterwards.
#pragma once

#include <fuse_lowlevel.h>

#include <optional>
#include <string>

#include "base/task.h"
#include "mount/elastic_thread_pool.h"
#include "mount/node_table.h"

namespace cellfs::mount {

struct MountState;

class SizeProbes {
 public:
  explicit SizeProbes(MountState& mount);

  // Call it once mounted, so that a probe need not wait for the root's lock.
  void cache_directory();
  // Does nothing unless the kernel's size may exceed the file's. The caller owns `file`.
  Task<> lower_size(OpenState& file);
  // Empty unless the LOOKUP is a probe's.
  std::optional<fuse_entry_param> look_up_probe(const Node& directory, const std::string& name,
                                                pid_t thread_id);

 private:
  Task<> run_probe(std::shared_ptr<OpenState> file);

  MountState& mount_;
  const std::string directory_name_;
  ElasticThreadPool threads_{"probe-size"};
};

}  // namespace cellfs::mount
