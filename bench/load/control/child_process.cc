#include "load/control/child_process.h"

#include <boost/algorithm/string/trim.hpp>
#include <csignal>

#include "base/random.h"

namespace cellfs::load {
namespace {

constexpr Duration kToolTimeout = 10min;  // Counted from the run's end at the earliest.

std::string read_last_line(const Path& path) {
  const std::string text = boost::trim_copy(read_file(path).value_or(""));
  return text.substr(text.rfind('\n') + 1);
}

}  // namespace

Task<std::optional<int>> wait_for_process(EventLoop& loop, Process& process, TimePoint deadline) {
  while (Clock::now() < deadline) {
    if (const std::optional<int> status = process.wait_for_exit(0s)) co_return status;
    co_await loop.sleep_for(2ms);
  }
  process.send_signal(SIGKILL);
  process.wait_for_exit(10s);
  co_return std::nullopt;
}

Task<Result<ToolResult>> ToolRunner::run_tool(std::vector<std::string> arguments) {
  const std::string command = fmt::format("{}-{}", arguments[0], arguments[1]);
  const std::string stem =
      plan_.directory / "tools" / fmt::format("{}-{:x}", command, generate_random_id());
  arguments.insert(arguments.begin(), get_program_path("cellfs"));
  arguments.insert(arguments.end(), {"--config", plan_.config_file});
  const ProcessOptions options{.arguments = std::move(arguments),
                               .output_file = stem + ".out",
                               .error_file = stem + ".err",
                               .dies_with_parent = true};
  CO_TRY(make_directories(options.output_file.parent_path()));
  CO_TRY_ASSIGN(Process process, Process::start(options));
  processes_.insert(&process);
  const std::optional<int> status = co_await wait_for_process(
      loop_, process, std::max(Clock::now(), plan_.get_end_time()) + kToolTimeout);
  if (processes_.erase(&process) == 0) {
    co_return make_error(ErrorCode::kCancelled, "killed by kill_tool");
  }
  if (!status) co_return make_error(ErrorCode::kTimeout, "{} did not finish", command);

  ToolResult result{.exit_status = *status, .output = read_file(options.output_file).value_or("")};
  if (*status == 0) {
    std::filesystem::remove(options.output_file);
    std::filesystem::remove(options.error_file);
  } else {
    result.error = fmt::format("{} exited with status {}: {}", command, *status,
                               read_last_line(options.error_file));
  }
  co_return result;
}

Task<Result<>> ToolRunner::run_checked(std::vector<std::string> arguments) {
  CO_TRY_ASSIGN(const ToolResult result, co_await run_tool(std::move(arguments)));
  if (result.exit_status != 0) co_return make_error(ErrorCode::kInternal, "{}", result.error);
  co_return Result<>{};
}

size_t ToolRunner::kill_tools() {
  for (const Process* process : processes_) process->send_signal(SIGKILL);
  return std::exchange(processes_, {}).size();
}

}  // namespace cellfs::load
