#include "mount/directory_users.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <csignal>
#include <functional>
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
  return list_directory_paths(directory).value_or(std::vector<Path>());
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

// The inode number, if `path` leads to a directory on `device`. It sends no request.
std::optional<uint64_t> find_directory(int base, const Path& path, dev_t device) {
  struct statx status = {};
  if (statx(base, path.c_str(), AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) != 0 ||
      !S_ISDIR(status.stx_mode) || makedev(status.stx_dev_major, status.stx_dev_minor) != device) {
    return std::nullopt;
  }
  return status.stx_ino;
}

bool is_on_device(const FileDescriptor& directory, dev_t device) {
  return find_directory(directory.get(), "", device).has_value();
}

std::vector<Path> list_descriptor_links(pid_t thread_id) {
  return list_paths(fmt::format("/proc/{}/fd", thread_id));
}

// The link's mode shows the descriptor's access mode.
bool is_path_descriptor(const Path& link) {
  struct stat status = {};
  return lstat(link.c_str(), &status) == 0 && (status.st_mode & S_IRWXU) == 0;
}

// 0 if the thread has exited.
pid_t read_process_id(pid_t thread_id) {
  constexpr std::string_view kLabel = "\nTgid:";
  const std::string status = read_file(fmt::format("/proc/{}/status", thread_id)).value_or("");
  const size_t position = status.find(kLabel);
  return position == std::string::npos ? 0 : std::atoi(status.c_str() + position + kLabel.size());
}

}  // namespace

std::vector<DirectoryReference> list_unreported_references(std::span<const pid_t> thread_ids,
                                                           dev_t device,
                                                           bool includes_working_directory) {
  std::vector<DirectoryReference> references;
  std::set<pid_t> visited_process_ids = {0, getpid()};
  for (const pid_t thread_id : thread_ids) {
    const pid_t process_id = read_process_id(thread_id);
    if (!visited_process_ids.insert(process_id).second) continue;
    std::vector<Path> links = list_descriptor_links(process_id);
    std::erase_if(links, std::not_fn(is_path_descriptor));
    if (includes_working_directory) links.push_back(make_working_directory_path(process_id));
    for (const Path& link : links) {
      if (const auto inode_number = find_directory(AT_FDCWD, link, device))
        references.push_back({process_id, *inode_number});
    }
  }
  return references;
}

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
  for (const Path& path : list_descriptor_links(thread_id)) {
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
    std::vector<Path> links = list_descriptor_links(thread_id);
    links.push_back(make_working_directory_path(thread_id));
    for (const Path& link : links) {
      if (!find_directory(AT_FDCWD, link, *device)) continue;
      const Path relative_root = Path("/").lexically_relative(read_target(link).value_or(""));
      root = FileDescriptor(open((link / relative_root).c_str(), kFlags));
      if (is_on_device(root, *device)) return root;
    }
  }
  return {};
}

bool is_own_thread(pid_t thread_id) { return tgkill(getpid(), thread_id, 0) == 0; }

}  // namespace cellfs::mount
