#pragma once

#include <mutex>
#include <string>

#include "base/file.h"

namespace cellfs {

// Runs an operation that can hang on a disk in a child process. Linux cannot end a process while
// one of its threads waits there, so a crashed server would keep its ports, locks and memory.
class IoProcess {
 public:
  using Operation = Result<> (*)(std::string_view request);

  explicit IoProcess(Operation operation) : operation_(operation) {}

  // Forks, so it must precede the first thread. The child keeps only the standard descriptors, and
  // exits after this process.
  void start(const std::string& process_name);
  // Waits for the result. Without a child, the calling thread runs the operation, also if the child
  // was killed during it. Thread-safe.
  Result<> execute(std::string_view request);

 private:
  Operation operation_;
  std::mutex mutex_;
  FileDescriptor socket_;
};

}  // namespace cellfs
