#include "load/testbed/shell.h"

#include <sys/file.h>

#include <boost/algorithm/string/trim.hpp>

namespace cellfs::load {
namespace {

constexpr Duration kScriptTimeout = 60s;

}  // namespace

Result<> run_script(Launcher launcher, const std::string& script, const Path& log_file) {
  std::filesystem::remove(log_file);
  launcher.insert(launcher.end(), {"sh", "-ec", script});
  TRY_ASSIGN(Process process, Process::start({.arguments = std::move(launcher),
                                              .error_file = log_file,
                                              .dies_with_parent = true}));
  if (process.wait_for_exit(kScriptTimeout) == 0) return {};
  return make_error(ErrorCode::kInternal, "cannot configure the testbed: {}, in the script\n{}",
                    boost::trim_copy(read_file(log_file).value_or("")), script);
}

Result<std::unique_ptr<CleanupScript>> CleanupScript::create(
    const Path& lock_file, const std::string& script, const std::vector<std::string>& arguments) {
  TRY_ASSIGN(File lock, File::open(lock_file, O_RDWR | O_CREAT));
  if (flock(lock.get_descriptor(), LOCK_EX) != 0) {
    return make_system_error(errno, "cannot lock " + lock_file.string());
  }
  ProcessOptions options{.arguments = {"flock", lock_file, "sh", "-c", script, "cleanup"},
                         .output_file = "/dev/null",
                         .error_file = "/dev/null",
                         .starts_session = true};
  options.arguments.insert(options.arguments.end(), arguments.begin(), arguments.end());
  TRY_ASSIGN(Process process, Process::start(options));
  return std::make_unique<CleanupScript>(std::move(lock), std::move(process));
}

CleanupScript::~CleanupScript() {
  flock(lock_.get_descriptor(), LOCK_UN);
  process_.wait_for_exit(kScriptTimeout);
}

}  // namespace cellfs::load
