#include "maintenance/file_lock.h"

#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <thread>
#include <vector>

namespace cellfs::maintenance {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPollInterval = 10ms;

bool holds_lock(const Path& process_directory, const Path& canonical_path) {
  std::error_code error;  // The process can exit, or belong to another user.
  for (fs::directory_iterator entry(process_directory / "fd", error), end; entry != end;
       entry.increment(error)) {
    if (fs::read_symlink(*entry, error) != canonical_path) continue;
    const Path info_path = process_directory / "fdinfo" / entry->path().filename();
    if (read_file(info_path).value_or("").contains("FLOCK")) return true;
  }
  return false;
}

std::string describe_holders(const Path& path) {
  std::vector<std::string> holders;
  std::error_code error;
  const Path canonical_path = fs::canonical(path, error);
  for (const Path& directory : fs::directory_iterator("/proc", error)) {
    if (!holds_lock(directory, canonical_path)) continue;
    std::string command = read_file(directory / "cmdline").value_or("");
    if (!command.empty()) command.pop_back();
    std::ranges::replace(command, '\0', ' ');
    holders.push_back(fmt::format("process {} ({})", directory.filename().string(), command));
  }
  if (holders.empty()) return "a process of another user or machine";
  return fmt::to_string(fmt::join(holders, ", "));
}

}  // namespace

Result<> wait_for_lock(const File& file, int operation, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  while (flock(file.get_descriptor(), operation | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK)
      return make_system_error(errno, "cannot lock " + file.get_path().string());
    if (Clock::now() >= deadline) {
      return make_error(ErrorCode::kLocked, "{} is still locked after {:g} s by {}",
                        file.get_path().string(), to_seconds(timeout),
                        describe_holders(file.get_path()));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return {};
}

}  // namespace cellfs::maintenance
