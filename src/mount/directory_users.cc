#include "mount/directory_users.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <csignal>
#include <map>
#include <vector>

#include "base/file.h"

namespace cellfs::mount {
namespace {

Path make_working_directory_path(pid_t thread_id) { return fmt::format("/proc/{}/cwd", thread_id); }

std::optional<Path> read_target(const Path& link) {
  constexpr std::string_view kSuffix = " (deleted)";  // Also of an invalidated entry.
  std::error_code error;
  std::string name = std::filesystem::read_symlink(link, error);
  if (error) return std::nullopt;
  if (name.ends_with(kSuffix)) name.resize(name.size() - kSuffix.size());
  return name;
}

std::vector<Path> list_paths(const Path& directory) {
  std::vector<Path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

// Of the working directory, if it has one of `names`. Others may be in a file system that hangs.
std::optional<uint64_t> find_inode_number(pid_t thread_id, const std::set<std::string>& names) {
  const Path path = make_working_directory_path(thread_id);
  struct statx status = {};
  if (!names.contains(read_target(path).value_or("").filename()) ||
      statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) != 0) {
    return std::nullopt;
  }
  return status.stx_ino;
}

// FUSE reports thread 0 for a caller outside the daemon's PID namespace.
bool is_hidden(pid_t thread_id) {
  std::error_code error;
  std::ignore = std::filesystem::read_symlink(make_working_directory_path(thread_id), error);
  return thread_id == 0 || (error && error != std::errc::no_such_file_or_directory);
}

bool is_on_device(const FileDescriptor& directory, dev_t device) {
  struct statx status = {};
  return statx(directory.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) == 0 &&
         makedev(status.stx_dev_major, status.stx_dev_minor) == device;
}

}  // namespace

void update_directory_users(std::span<DirectoryUser> users) {
  std::set<std::string> names;
  std::multimap<uint64_t, DirectoryUser*> missing_users;
  for (DirectoryUser& user : users) {
    if (find_inode_number(*user.thread_id, {user.directory_name}) == user.inode_number ||
        is_hidden(*user.thread_id)) {
      continue;
    }
    user.thread_id.reset();
    names.insert(user.directory_name);
    missing_users.emplace(user.inode_number, &user);
  }
  if (missing_users.empty()) return;
  for (const Path& path : list_paths("/proc")) {
    const pid_t process_id = std::atoi(path.filename().c_str());
    const std::optional<uint64_t> inode_number = find_inode_number(process_id, names);
    if (!inode_number) continue;
    for (auto [entry, end] = missing_users.equal_range(*inode_number); entry != end; ++entry)
      entry->second->thread_id = process_id;
  }
}

std::optional<std::set<std::string>> list_open_names(pid_t thread_id) {
  const std::optional<Path> directory = read_target(make_working_directory_path(thread_id));
  if (!directory) return std::nullopt;
  std::set<std::string> names(directory->begin(), directory->end());
  for (const Path& path : list_paths(fmt::format("/proc/{}/fd", thread_id))) {
    const Path target = read_target(path).value_or("");
    names.insert(target.begin(), target.end());
  }
  return names;
}

FileDescriptor open_mount_root(const Path& path, std::optional<dev_t> device,
                               const std::set<pid_t>& thread_ids) {
  constexpr int kFlags = O_PATH | O_DIRECTORY | O_CLOEXEC;
  FileDescriptor root(open(path.c_str(), kFlags));
  if (!device || is_on_device(root, *device)) return root;
  for (const pid_t thread_id : thread_ids) {
    const Path link = make_working_directory_path(thread_id);
    const FileDescriptor directory(open(link.c_str(), kFlags));
    if (!is_on_device(directory, *device)) continue;
    const Path relative_root = Path("/").lexically_relative(read_target(link).value_or(""));
    root = FileDescriptor(openat(directory.get(), relative_root.c_str(), kFlags));
    if (is_on_device(root, *device)) return root;
  }
  return {};
}

bool is_own_thread(pid_t thread_id) { return tgkill(getpid(), thread_id, 0) == 0; }

}  // namespace cellfs::mount
