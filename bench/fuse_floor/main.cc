// Usage: cellfs-fuse-floor SOURCE_DIRECTORY MOUNT_DIRECTORY
//
// Shows what FUSE alone costs: it passes requests to a local directory, lets the kernel cache
// everything, and has no network, coherence or durability. It has only the operations of a source
// tree benchmark, and holds one descriptor for each inode that the kernel knows.
#include <dirent.h>
#include <fuse_lowlevel.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <unordered_map>
#include <vector>

namespace {

constexpr double kCacheTimeoutSeconds = 86400;

struct Node {
  int descriptor = -1;  // Opened with O_PATH.
  uint64_t lookup_count = 0;
};

// A node's ID is its inode number in the source directory.
std::unordered_map<fuse_ino_t, Node> nodes;
std::unordered_map<uint64_t, DIR*> directory_streams;

int get_descriptor(fuse_ino_t node) { return nodes.at(node).descriptor; }

std::string get_path(fuse_ino_t node) {
  return "/proc/self/fd/" + std::to_string(get_descriptor(node));
}

// `result` is that of a system call, here and below.
void send_result(fuse_req_t request, int result) {
  fuse_reply_err(request, result < 0 ? errno : 0);
}

// Counts a lookup. The node ID is 0 if the name is missing.
fuse_entry_param look_up_entry(fuse_ino_t directory, const char* name) {
  fuse_entry_param entry{.attr_timeout = kCacheTimeoutSeconds,
                         .entry_timeout = kCacheTimeoutSeconds};
  if (fstatat(get_descriptor(directory), name, &entry.attr, AT_SYMLINK_NOFOLLOW) != 0) return entry;
  entry.ino = entry.attr.st_ino;
  Node& node = nodes[entry.ino];
  if (node.lookup_count++ == 0) {
    node.descriptor = openat(get_descriptor(directory), name, O_PATH | O_NOFOLLOW);
  }
  return entry;
}

void send_entry(fuse_req_t request, fuse_ino_t directory, const char* name, int result) {
  if (result < 0) return send_result(request, result);
  const fuse_entry_param entry = look_up_entry(directory, name);
  fuse_reply_entry(request, &entry);
}

void send_attributes(fuse_req_t request, fuse_ino_t node, fuse_file_info* /*info*/) {
  struct stat attributes = {};
  if (fstat(get_descriptor(node), &attributes) != 0) return send_result(request, -1);
  fuse_reply_attr(request, &attributes, kCacheTimeoutSeconds);
}

void set_attributes(fuse_req_t request, fuse_ino_t node, struct stat* values, int fields,
                    fuse_file_info* info) {
  const std::string path = get_path(node);
  const std::vector<timespec> times = {{.tv_nsec = UTIME_OMIT}, values->st_mtim};
  const auto has_field = [fields](int field) { return (fields & field) != 0; };
  if ((has_field(FUSE_SET_ATTR_MODE) && chmod(path.c_str(), values->st_mode) != 0) ||
      (has_field(FUSE_SET_ATTR_SIZE) && truncate(path.c_str(), values->st_size) != 0) ||
      (has_field(FUSE_SET_ATTR_MTIME) && utimensat(AT_FDCWD, path.c_str(), times.data(), 0) != 0)) {
    return send_result(request, -1);
  }
  send_attributes(request, node, info);
}

void list_directory(fuse_req_t request, fuse_ino_t node, size_t max_bytes, off_t offset,
                    fuse_file_info* info) {
  DIR* stream = directory_streams.at(info->fh);
  seekdir(stream, offset);
  std::string buffer;
  while (const dirent* child = readdir(stream)) {
    const std::string name = child->d_name;
    const size_t start = buffer.size();
    const size_t size = fuse_add_direntry_plus(request, nullptr, 0, name.c_str(), nullptr, 0);
    if (start + size > max_bytes) break;
    fuse_entry_param entry{.attr = {.st_ino = child->d_ino, .st_mode = S_IFDIR}};
    if (name != "." && name != "..") entry = look_up_entry(node, name.c_str());
    buffer.resize(start + size);
    fuse_add_direntry_plus(request, &buffer[start], size, name.c_str(), &entry, child->d_off);
  }
  fuse_reply_buf(request, buffer.data(), buffer.size());
}

void add_entry_operations(fuse_lowlevel_ops& operations) {
  operations.lookup = [](fuse_req_t request, fuse_ino_t directory, const char* name) {
    send_entry(request, directory, name, 0);
  };
  operations.forget = [](fuse_req_t request, fuse_ino_t node, uint64_t count) {
    nodes.at(node).lookup_count -= count;
    if (nodes.at(node).lookup_count == 0) close(nodes.extract(node).mapped().descriptor);
    fuse_reply_none(request);
  };
  operations.mkdir = [](fuse_req_t request, fuse_ino_t directory, const char* name, mode_t mode) {
    send_entry(request, directory, name, mkdirat(get_descriptor(directory), name, mode));
  };
  operations.symlink = [](fuse_req_t request, const char* target, fuse_ino_t directory,
                          const char* name) {
    send_entry(request, directory, name, symlinkat(target, get_descriptor(directory), name));
  };
  operations.link = [](fuse_req_t request, fuse_ino_t node, fuse_ino_t directory,
                       const char* name) {
    send_entry(request, directory, name,
               linkat(get_descriptor(node), "", get_descriptor(directory), name, AT_EMPTY_PATH));
  };
  operations.unlink = [](fuse_req_t request, fuse_ino_t directory, const char* name) {
    send_result(request, unlinkat(get_descriptor(directory), name, 0));
  };
  operations.rmdir = [](fuse_req_t request, fuse_ino_t directory, const char* name) {
    send_result(request, unlinkat(get_descriptor(directory), name, AT_REMOVEDIR));
  };
  operations.rename = [](fuse_req_t request, fuse_ino_t directory, const char* name,
                         fuse_ino_t target_directory, const char* target_name, unsigned flags) {
    send_result(request, renameat2(get_descriptor(directory), name,
                                   get_descriptor(target_directory), target_name, flags));
  };
}

void add_directory_operations(fuse_lowlevel_ops& operations) {
  operations.opendir = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* info) {
    DIR* stream = opendir(get_path(node).c_str());
    if (stream == nullptr) return send_result(request, -1);
    info->fh = dirfd(stream);
    info->keep_cache = info->cache_readdir = 1;
    directory_streams[info->fh] = stream;
    fuse_reply_open(request, info);
  };
  operations.readdirplus = list_directory;
  operations.releasedir = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
    send_result(request, closedir(directory_streams.extract(info->fh).mapped()));
  };
}

void add_file_operations(fuse_lowlevel_ops& operations) {
  operations.create = [](fuse_req_t request, fuse_ino_t directory, const char* name, mode_t mode,
                         fuse_file_info* info) {
    const int descriptor = openat(get_descriptor(directory), name, info->flags, mode);
    if (descriptor < 0) return send_result(request, descriptor);
    info->fh = descriptor;
    const fuse_entry_param entry = look_up_entry(directory, name);
    fuse_reply_create(request, &entry, info);
  };
  operations.open = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* info) {
    const int descriptor = open(get_path(node).c_str(), info->flags & ~O_NOFOLLOW);
    if (descriptor < 0) return send_result(request, descriptor);
    info->fh = descriptor;
    info->keep_cache = 1;
    fuse_reply_open(request, info);
  };
  operations.read = [](fuse_req_t request, fuse_ino_t, size_t size, off_t offset,
                       fuse_file_info* info) {
    fuse_bufvec source{.count = 1};
    source.buf[0] = {.size = size,
                     .flags = static_cast<fuse_buf_flags>(FUSE_BUF_IS_FD | FUSE_BUF_FD_SEEK),
                     .fd = static_cast<int>(info->fh),
                     .pos = offset};
    fuse_reply_data(request, &source, FUSE_BUF_SPLICE_MOVE);
  };
  operations.write = [](fuse_req_t request, fuse_ino_t, const char* data, size_t size, off_t offset,
                        fuse_file_info* info) {
    const ssize_t written_size = pwrite(info->fh, data, size, offset);
    if (written_size < 0) return send_result(request, -1);
    fuse_reply_write(request, written_size);
  };
  operations.fsync = [](fuse_req_t request, fuse_ino_t, int, fuse_file_info* info) {
    send_result(request, fsync(info->fh));
  };
  operations.release = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
    send_result(request, close(info->fh));
  };
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    std::ignore = fputs("usage: cellfs-fuse-floor SOURCE_DIRECTORY MOUNT_DIRECTORY\n", stderr);
    return 2;
  }
  nodes[FUSE_ROOT_ID] = {open(arguments[1], O_PATH | O_DIRECTORY), 2};
  if (get_descriptor(FUSE_ROOT_ID) < 0) {
    perror(arguments[1]);
    return 1;
  }
  fuse_lowlevel_ops operations{.getattr = send_attributes, .setattr = set_attributes};
  add_entry_operations(operations);
  add_directory_operations(operations);
  add_file_operations(operations);
  fuse_args options{.argc = 1, .argv = arguments};
  fuse_session* session = fuse_session_new(&options, &operations, sizeof(operations), nullptr);
  if (session == nullptr || fuse_session_mount(session, arguments[2]) != 0) return 1;
  return fuse_daemonize(0) == 0 && fuse_session_loop(session) == 0 ? 0 : 1;
}
