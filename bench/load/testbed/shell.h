// Shell scripts that configure the kernel for a testbed. Blocking.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/process.h"

namespace cellfs::load {

// A command prefix that executes its arguments in the same process, in a namespace or cgroup.
using Launcher = std::vector<std::string>;

// Stops at the first command that fails. The error quotes `log_file`, which is replaced.
[[nodiscard]] Result<> run_script(Launcher launcher, const std::string& script,
                                  const Path& log_file);

// Runs a script when it is destroyed or when this process exits, even by SIGKILL.
class CleanupScript {
 public:
  // Creates `lock_file`. The script gets `arguments` as "$@".
  static Result<std::unique_ptr<CleanupScript>> create(const Path& lock_file,
                                                       const std::string& script,
                                                       const std::vector<std::string>& arguments);
  CleanupScript(File lock, Process process)
      : lock_(std::move(lock)), process_(std::move(process)) {}
  ~CleanupScript();

 private:
  File lock_;
  Process process_;  // Waits for the lock.
};

}  // namespace cellfs::load
