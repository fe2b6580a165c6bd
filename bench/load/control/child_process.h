// Child processes that are awaited on an event loop. They die with the thread that starts them.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/process.h"
#include "load/run_plan.h"

namespace cellfs::load {

// Returns the exit status, or kills the process at `deadline` and returns nothing.
Task<std::optional<int>> wait_for_process(EventLoop& loop, Process& process, TimePoint deadline);

struct ToolResult {
  int exit_status = 0;
  std::string output;
  std::string error;  // Empty if the exit status is 0.
};

// Runs `cellfs` commands against the plan's cell.
class ToolRunner {
 public:
  ToolRunner(EventLoop& loop, const RunPlan& plan) : loop_(loop), plan_(plan) {}

  // Fails with kCancelled if kill_tools ended the process, and with kTimeout if it hung.
  Task<Result<ToolResult>> run_tool(std::vector<std::string> arguments);
  // The same, but any exit status other than 0 is an error.
  Task<Result<>> run_checked(std::vector<std::string> arguments);
  // Returns how many were running.
  size_t kill_tools();

 private:
  EventLoop& loop_;
  const RunPlan& plan_;
  std::set<Process*> processes_;
};

}  // namespace cellfs::load
