// Child processes.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/file.h"

namespace cellfs {

struct ProcessOptions {
  std::vector<std::string> arguments;  // The first is the program, searched in PATH.
  Path output_file;                    // Standard output is appended here. Empty: inherited.
  Path error_file;                     // The same for standard error.
  bool starts_session = false;         // Detaches the child from the terminal.
  bool dies_with_parent = false;       // SIGKILL when the starting *thread* exits.
  std::vector<int> cpus;               // Empty: inherited.
  Path input_file = "/dev/null";
  std::vector<std::string> environment = {};  // NAME=VALUE, in addition to this process's.
};

// A handle to a process. Destroying it leaves the process running. Not thread-safe, except that
// send_signal may be called during a wait.
class Process {
 public:
  // The child gets default signal handling, and only the three standard descriptors.
  static Result<Process> start(const ProcessOptions& options);

  // A handle to any running process. Only a child's exit status is known; others report 0.
  static Result<Process> open(pid_t pid);

  // Becomes readable when the process exits.
  int get_descriptor() const { return handle_.get(); }
  pid_t get_pid() const { return pid_; }
  // Does nothing once the process has exited, even if its ID was reused.
  void send_signal(int signal_number) const;
  // Returns the exit status (128 + N after signal N), or nothing if it still runs after `timeout`.
  std::optional<int> wait_for_exit(Duration timeout);

 private:
  Process(pid_t pid, FileDescriptor handle) : pid_(pid), handle_(std::move(handle)) {}

  pid_t pid_;
  FileDescriptor handle_;  // A pidfd.
  std::optional<int> exit_status_;
};

// The path of the cellfs program `name`, which is installed beside the running one.
Path get_program_path(std::string_view name);

}  // namespace cellfs
