// Blocking access to local files. Errors name the path. Short transfers and EINTR are retried.
#pragma once

#include <fcntl.h>

#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace cellfs {

using Path = std::filesystem::path;

// Owns a descriptor.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(other.release()) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept;
  ~FileDescriptor();

  int get() const { return descriptor_; }
  int release() { return std::exchange(descriptor_, -1); }
  bool is_open() const { return descriptor_ >= 0; }

 private:
  int descriptor_ = -1;
};

// An open file. The positioned calls and sync_data are thread-safe.
class File {
 public:
  // `flags` are those of open(2). O_CLOEXEC is added.
  [[nodiscard]] static Result<File> open(const Path& path, int flags, mode_t mode = 0600);
  File(FileDescriptor descriptor, Path path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  // Both return fewer bytes than `buffer` holds only at the end of the file.
  [[nodiscard]] Result<size_t> read(std::span<char> buffer) const;
  [[nodiscard]] Result<size_t> read_at(uint64_t offset, std::span<char> buffer) const;
  // After a failure, any prefix of `data` may have been written.
  [[nodiscard]] Result<> write(std::string_view data) const;
  [[nodiscard]] Result<> write_at(uint64_t offset, std::string_view data) const;
  [[nodiscard]] Result<> sync_data() const;
  // Reports the write errors that a network file system defers until close. Does not sync.
  [[nodiscard]] Result<> flush() const;
  [[nodiscard]] Result<uint64_t> get_size() const;
  // Takes an exclusive lock until the file, which must be writable, is closed. kLocked if another
  // holder has it.
  [[nodiscard]] Result<> try_lock() const;
  // Whether another holder has the lock. Does not take it.
  bool is_locked() const;

  int get_descriptor() const { return descriptor_.get(); }
  const Path& get_path() const { return path_; }

 private:
  FileDescriptor descriptor_;
  Path path_;
};

// New contents for a file, which replace it durably on commit. Destroying it earlier discards them.
class ReplacementFile {
 public:
  // A stream at `path` is written directly. See is_output_stream.
  [[nodiscard]] static Result<ReplacementFile> create(const Path& path, mode_t mode = 0600);
  ReplacementFile(ReplacementFile&&) = default;
  ~ReplacementFile();

  const File& get_file() const { return file_; }
  [[nodiscard]] Result<> commit() const;

 private:
  ReplacementFile(File file, Path path) : file_(std::move(file)), path_(std::move(path)) {}
  bool is_temporary() const { return file_.get_descriptor() >= 0 && file_.get_path() != path_; }

  File file_;
  Path path_;
};

// Opens `path` for reading. "-" is standard input.
[[nodiscard]] Result<File> open_input(const Path& path);
File open_standard_output();
// Whether `path` must be written instead of replaced: a device, a FIFO, or a symlink such as
// /dev/stdout to a file that this process has open for writing.
bool is_output_stream(const Path& path);
[[nodiscard]] Result<File> open_output_stream(const Path& path);

// Both also work at the descriptor limit. A listing that fails midway is returned incomplete.
[[nodiscard]] Result<std::vector<Path>> list_directory_paths(const Path& directory);
[[nodiscard]] Result<std::string> read_file(const Path& path);
// The contents without a UTF-8 byte order mark. Rejects UTF-16.
[[nodiscard]] Result<std::string> read_text_file(const Path& path);

// Replaces `path` durably. After a crash it has its old or its new contents.
[[nodiscard]] Result<> write_file_atomically(const Path& path, std::string_view contents,
                                             mode_t mode = 0600);

// Creates `path` and its missing parents durably.
[[nodiscard]] Result<> make_directories(const Path& path, mode_t mode = 0700);
[[nodiscard]] Result<> sync_directory(const Path& path);

}  // namespace cellfs
