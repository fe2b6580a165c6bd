#include "base/file.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <optional>

#include "base/descriptor_limit.h"
#include "base/limits.h"
#include "base/random.h"
#include "base/units.h"

namespace cellfs {
namespace {

constexpr size_t kMaxTextFileBytes = 64 * kMiB;

std::unexpected<Error> make_file_error(std::string_view verb, const Path& path) {
  const int error_number = errno;
  return make_system_error(error_number, fmt::format("cannot {} {}", verb, path.string()));
}

// Calls transfer(bytes done so far) until `size` bytes are done or it returns 0.
template <typename Transfer>
Result<size_t> transfer_all(std::string_view verb, const Path& path, size_t size,
                            Transfer transfer) {
  size_t done = 0;
  while (done < size) {
    const ssize_t count = TEMP_FAILURE_RETRY(transfer(done));
    if (count < 0) return make_file_error(verb, path);
    if (count == 0) break;
    done += count;
  }
  return done;
}

Path get_parent_directory(const Path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

Result<std::string> read_bounded_file(const Path& path, size_t max_bytes) {
  TRY_ASSIGN(const File file, File::open(path, O_RDONLY));
  std::string contents;
  std::array<char, 65536> buffer;
  while (true) {
    TRY_ASSIGN(const size_t count, file.read(buffer));
    if (count > max_bytes - contents.size()) {
      return make_error(ErrorCode::kTooLarge, "{} exceeds the limit of {}", path.string(),
                        format_size(max_bytes));
    }
    contents.append(buffer.data(), count);
    if (count < buffer.size()) return contents;
  }
}

// The entry of a process's descriptor table that the symlink `path` leads to, as /dev/stdout does.
std::optional<Path> find_descriptor_link(Path path) {
  constexpr int kMaxSymlinkCount = 40;
  std::error_code error;
  for (int count = 0; count < kMaxSymlinkCount && std::filesystem::is_symlink(path, error);
       ++count) {
    const Path directory = get_parent_directory(path);
    struct statfs status = {};
    if (statfs(directory.c_str(), &status) == 0 && status.f_type == PROC_SUPER_MAGIC) return path;
    path = directory / std::filesystem::read_symlink(path, error);
  }
  return {};
}

// std::filesystem::equivalent does not compare sockets or pipes.
bool is_writable_descriptor_of(int descriptor, const struct stat& file_status) {
  struct stat status = {};
  return ::fstat(descriptor, &status) == 0 && status.st_dev == file_status.st_dev &&
         status.st_ino == file_status.st_ino &&
         (fcntl(descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY;
}

// The writable descriptor of this process for the file that such a link names.
std::optional<int> find_output_descriptor(const Path& path) {
  const std::optional<Path> link = find_descriptor_link(path);
  struct stat status = {};
  if (!link || ::stat(path.c_str(), &status) != 0) return {};
  // Another descriptor of the same file has its own offset and flags.
  const int named_descriptor = static_cast<int>(std::strtol(link->filename().c_str(), nullptr, 10));
  if (is_writable_descriptor_of(named_descriptor, status)) return named_descriptor;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/fd", error), end; entry != end;
       entry.increment(error)) {
    const int descriptor = std::stoi(entry->path().filename());
    if (is_writable_descriptor_of(descriptor, status)) return descriptor;
  }
  return {};
}

}  // namespace

FileDescriptor& FileDescriptor::operator=(FileDescriptor&& other) noexcept {
  const FileDescriptor previous(std::exchange(descriptor_, other.release()));
  return *this;
}

FileDescriptor::~FileDescriptor() {
  if (is_open()) ::close(descriptor_);
}

Result<File> File::open(const Path& path, int flags, mode_t mode) {
  FileDescriptor descriptor(TEMP_FAILURE_RETRY(::open(path.c_str(), flags | O_CLOEXEC, mode)));
  if (!descriptor.is_open()) return make_file_error("open", path);
  return File(std::move(descriptor), path);
}

Result<size_t> File::read(std::span<char> buffer) const {
  return transfer_all("read", path_, buffer.size(), [&](size_t done) {
    return ::read(get_descriptor(), buffer.data() + done, buffer.size() - done);
  });
}

Result<size_t> File::read_at(uint64_t offset, std::span<char> buffer) const {
  return transfer_all("read", path_, buffer.size(), [&](size_t done) {
    return ::pread(get_descriptor(), buffer.data() + done, buffer.size() - done, offset + done);
  });
}

Result<> File::write(std::string_view data) const {
  TRY(transfer_all("write", path_, data.size(), [&](size_t done) {
    return ::write(get_descriptor(), data.data() + done, data.size() - done);
  }));
  return {};
}

Result<> File::write_at(uint64_t offset, std::string_view data) const {
  TRY(transfer_all("write", path_, data.size(), [&](size_t done) {
    return ::pwrite(get_descriptor(), data.data() + done, data.size() - done, offset + done);
  }));
  return {};
}

Result<> File::sync_data() const {
  if (::fdatasync(get_descriptor()) != 0) return make_file_error("sync", path_);
  return {};
}

Result<> File::flush() const {
  const int duplicate = ::fcntl(get_descriptor(), F_DUPFD_CLOEXEC, 0);
  if (duplicate < 0 || ::close(duplicate) != 0) return make_file_error("write", path_);
  return {};
}

Result<uint64_t> File::get_size() const {
  struct stat status{};
  if (::fstat(get_descriptor(), &status) != 0) return make_file_error("stat", path_);
  return status.st_size;
}

Result<> File::try_lock() const {
  struct flock lock{.l_type = F_WRLCK};
  if (::fcntl(get_descriptor(), F_OFD_SETLK, &lock) != 0) return make_file_error("lock", path_);
  return {};
}

bool File::is_locked() const {
  struct flock lock{.l_type = F_WRLCK};
  return ::fcntl(get_descriptor(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

Result<ReplacementFile> ReplacementFile::create(const Path& path, mode_t mode) {
  const Path temporary_path =
      get_parent_directory(path) / fmt::format(".{:016x}.tmp", generate_random_id());
  Result<File> file = is_output_stream(path)
                          ? open_output_stream(path)
                          : File::open(temporary_path, O_WRONLY | O_CREAT | O_EXCL, mode);
  if (!file) return add_context(file.error(), path.string());
  return ReplacementFile(*std::move(file), path);
}

ReplacementFile::~ReplacementFile() {
  if (is_temporary()) ::unlink(file_.get_path().c_str());
}

Result<> ReplacementFile::commit() const {
  if (!is_temporary()) return {};
  TRY(file_.sync_data());
  if (::rename(file_.get_path().c_str(), path_.c_str()) != 0)
    return make_file_error("replace", path_);
  return sync_directory(get_parent_directory(path_));
}

Result<File> open_input(const Path& path) {
  if (path == "-") return File(FileDescriptor(::dup(STDIN_FILENO)), "standard input");
  return File::open(path, O_RDONLY);
}

File open_standard_output() { return {FileDescriptor(::dup(STDOUT_FILENO)), "standard output"}; }

bool is_output_stream(const Path& path) {
  std::error_code error;
  return std::filesystem::is_other(path, error) || find_output_descriptor(path);
}

Result<File> open_output_stream(const Path& path) {
  const std::optional<int> descriptor = find_output_descriptor(path);
  if (!descriptor) return File::open(path, O_WRONLY);
  // A duplicate shares the offset, so the caller's earlier and later output stays intact.
  return File(FileDescriptor(::dup(*descriptor)), path);
}

Result<std::string> read_file(const Path& path) {
  return retry_at_descriptor_limit([&] { return read_bounded_file(path, SIZE_MAX); });
}

Result<std::vector<Path>> list_directory_paths(const Path& directory) {
  return retry_at_descriptor_limit([&]() -> Result<std::vector<Path>> {
    std::vector<Path> paths;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
         entry.increment(error)) {
      paths.push_back(entry->path());
    }
    if (error && paths.empty())
      return make_system_error(error.value(), "list " + directory.string());
    return paths;
  });
}

Result<std::string> read_text_file(const Path& path) {
  TRY_ASSIGN(const std::string text, read_bounded_file(path, kMaxTextFileBytes));
  if (text.contains('\0'))
    return make_error(ErrorCode::kInvalidArgument, "{} is not UTF-8 text; save it as UTF-8",
                      path.string());
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  return text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
}

Result<> write_file_atomically(const Path& path, std::string_view contents, mode_t mode) {
  TRY_ASSIGN(const ReplacementFile replacement, ReplacementFile::create(path, mode));
  TRY(replacement.get_file().write(contents));
  return replacement.commit();
}

Result<> make_directories(const Path& path, mode_t mode) {
  if (::access(path.c_str(), F_OK) == 0) return {};
  const Path parent = get_parent_directory(path);
  if (parent != path) TRY(make_directories(parent, mode));
  if (::mkdir(path.c_str(), mode) != 0 && errno != EEXIST) return make_file_error("create", path);
  return sync_directory(parent);
}

Result<> sync_directory(const Path& path) {
  TRY_ASSIGN(const File directory, File::open(path, O_RDONLY | O_DIRECTORY));
  if (::fsync(directory.get_descriptor()) != 0) return make_file_error("sync", path);
  return {};
}

}  // namespace cellfs
