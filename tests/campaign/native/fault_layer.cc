// An LD_PRELOAD library that injects disk faults and clock jumps, and journals what a power loss
// may undo. It affects the file system that holds $CELLFS_FAULT_DISK. $CELLFS_FAULT_DIRECTORY holds
// the settings and the journals, whose layouts disk.py shares.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <chrono>
#include <cstdarg>
#include <cstdlib>
#include <string>

#define CALL_NEXT(name, ...)                                                               \
  [&] {                                                                                    \
    static const auto next = reinterpret_cast<decltype(&(name))>(dlsym(RTLD_NEXT, #name)); \
    return next(__VA_ARGS__);                                                              \
  }()

namespace {

struct Settings {
  std::atomic<int64_t> clock_offset_s, sync_delay_us, is_stuck, read_errno, write_errno, sync_errno;
  std::atomic<int64_t> error_period;     // Not 0: only one call in this many fails.
  std::atomic<int64_t> stall_countdown;  // The directory changes after which the disk is stuck.
  std::atomic<int64_t> read_delay_us;
};

enum class Kind : int64_t { kWrite, kSync, kCreate, kRename };  // NOLINT(performance-enum-size)

struct Record {
  Kind kind;
  uint64_t inode;  // Of the file, or of the directory whose entry changed.
  int64_t offset = 0;
  int64_t size = 0;
  int64_t old_file_size = 0;
  int64_t time_ns = std::chrono::steady_clock::now().time_since_epoch().count();
  uint64_t payload_size = 0;
};

Settings* settings = nullptr;
dev_t disk_device = 0;
int journal_descriptor = -1;

[[gnu::constructor]] void initialize_layer() {
  const char* directory_name = getenv("CELLFS_FAULT_DIRECTORY");
  const char* disk = getenv("CELLFS_FAULT_DISK");
  struct stat status{};
  if (directory_name == nullptr || disk == nullptr || stat(disk, &status) != 0) abort();
  const std::string directory = directory_name;
  const std::string journal_path = directory + "/journal-" + std::to_string(Record{}.time_ns);
  journal_descriptor = open(journal_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  const int descriptor = open((directory + "/settings").c_str(), O_RDWR | O_CLOEXEC);
  void* mapping =
      mmap(nullptr, sizeof(Settings), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (mapping == MAP_FAILED || journal_descriptor < 0) abort();
  disk_device = status.st_dev;
  settings = static_cast<Settings*>(mapping);
  timespec time{};
  clock_gettime(CLOCK_REALTIME, &time);  // Resolves the symbol before an allocator needs it.
}

void append_record(Record record, const std::string& payload = "") {
  record.payload_size = payload.size();
  const std::string bytes = std::string(reinterpret_cast<char*>(&record), sizeof(record)) + payload;
  if (CALL_NEXT(write, journal_descriptor, bytes.data(), bytes.size()) < 0) abort();
}

// System calls bypass the sanitizers, which must not see accesses that the program does not make.
bool is_on_disk(int descriptor, struct stat& status) {
  return settings != nullptr && syscall(SYS_fstat, descriptor, &status) == 0 &&
         status.st_dev == disk_device;
}

// Returns 0 if `path` is not on the disk.
uint64_t get_parent_inode(const std::string& path) {
  struct stat status{};
  if (settings == nullptr || stat(path.substr(0, path.rfind('/')).c_str(), &status) != 0) return 0;
  return status.st_dev == disk_device ? status.st_ino : 0;
}

// Blocks while the disk is stuck. Returns whether the call fails.
bool inject_fault(const std::atomic<int64_t>& error_number) {
  static std::atomic<int64_t> call_count = 0;
  // A server has 50 threads that can wait here, so frequent polls would starve the other hosts.
  while (settings->is_stuck != 0) usleep(50'000);
  const int injected_errno = static_cast<int>(error_number);
  const int64_t period = std::max<int64_t>(settings->error_period, 1);
  if (injected_errno == 0 || ++call_count % period != 0) return false;
  errno = injected_errno;
  return true;
}

// Returns false if the change fails.
bool prepare_directory_change() {
  if (settings->stall_countdown-- == 1) settings->is_stuck = 1;
  return !inject_fault(settings->write_errno);
}

std::string read_range(const std::string& path, int64_t offset, int64_t size) {
  if (size <= 0) return "";
  std::string bytes(size, '\0');
  const int descriptor = CALL_NEXT(open, path.c_str(), O_RDONLY | O_CLOEXEC);
  if (CALL_NEXT(pread, descriptor, bytes.data(), size, offset) < 0) abort();
  syscall(SYS_close, descriptor);
  return bytes;
}

// Returns false if the read fails.
bool prepare_read(int descriptor) {
  struct stat status{};
  if (!is_on_disk(descriptor, status)) return true;
  if (const int64_t delay_us = settings->read_delay_us) usleep(delay_us);
  return !inject_fault(settings->read_errno);
}

// A negative `offset` stands for the file position. Returns false if the write fails.
bool prepare_write(int descriptor, int64_t size, int64_t offset) {
  struct stat status{};
  if (!is_on_disk(descriptor, status)) return true;
  if (inject_fault(settings->write_errno)) return false;
  if ((fcntl(descriptor, F_GETFL) & O_APPEND) != 0) offset = status.st_size;
  if (offset < 0) offset = lseek(descriptor, 0, SEEK_CUR);
  append_record({Kind::kWrite, status.st_ino, offset, size, status.st_size},
                read_range("/proc/self/fd/" + std::to_string(descriptor), offset,
                           std::min(size, status.st_size - offset)));
  return true;
}

// Returns false if the creation fails.
bool prepare_creation(const char* path) {
  const uint64_t parent = get_parent_inode(path);
  if (parent == 0 || access(path, F_OK) == 0) return true;
  if (!prepare_directory_change()) return false;
  append_record({Kind::kCreate, parent}, path);
  return true;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

ssize_t write(int descriptor, const void* data, size_t size) {
  return prepare_write(descriptor, size, -1) ? CALL_NEXT(write, descriptor, data, size) : -1;
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  if (!prepare_write(descriptor, size, offset)) return -1;
  return CALL_NEXT(pwrite, descriptor, data, size, offset);
}

[[gnu::alias("pwrite")]] ssize_t pwrite64(int descriptor, const void* data, size_t size,
                                          off_t offset);

ssize_t pread(int descriptor, void* data, size_t size, off_t offset) {
  return prepare_read(descriptor) ? CALL_NEXT(pread, descriptor, data, size, offset) : -1;
}

ssize_t read(int descriptor, void* data, size_t size) {
  return prepare_read(descriptor) ? CALL_NEXT(read, descriptor, data, size) : -1;
}

int fsync(int descriptor) {
  struct stat status{};
  if (!is_on_disk(descriptor, status)) return CALL_NEXT(fsync, descriptor);
  const Record record{Kind::kSync, status.st_ino};  // It covers what precedes its start.
  usleep(settings->sync_delay_us);
  if (inject_fault(settings->sync_errno)) return -1;
  append_record(record);
  return 0;
}

[[gnu::alias("fsync")]] int fdatasync(int descriptor);

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = (flags & (O_CREAT | O_TMPFILE)) != 0 ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  if ((flags & O_CREAT) != 0 && !prepare_creation(path)) return -1;
  return CALL_NEXT(open, path, flags, mode);
}

[[gnu::alias("open")]] int open64(const char* path, int flags, ...);

int mkdir(const char* path, mode_t mode) noexcept {
  return prepare_creation(path) ? CALL_NEXT(mkdir, path, mode) : -1;
}

int link(const char* source, const char* target) noexcept {
  return prepare_creation(target) ? CALL_NEXT(link, source, target) : -1;
}

int rename(const char* source, const char* target) noexcept {
  if (const uint64_t parent = get_parent_inode(target)) {
    if (!prepare_directory_change()) return -1;
    struct stat status{};
    const int64_t size =
        stat(target, &status) == 0 && S_ISREG(status.st_mode) ? status.st_size : -1;
    append_record({.kind = Kind::kRename, .inode = parent, .old_file_size = size},
                  std::string(source) + '\0' + target + '\0' + read_range(target, 0, size));
  }
  return CALL_NEXT(rename, source, target);
}

// A removal is durable at once, and with it the directory's earlier changes, as in a journaling
// file system.
int unlink(const char* path) noexcept {
  const uint64_t parent = get_parent_inode(path);
  if (parent != 0 && access(path, F_OK) == 0) {
    if (!prepare_directory_change()) return -1;
    append_record({Kind::kSync, parent});
  }
  return CALL_NEXT(unlink, path);
}

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  // Sanitizers read the clock before dlsym works.
  if (settings == nullptr) return static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  const int result = CALL_NEXT(clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += settings->clock_offset_s;
  return result;
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
