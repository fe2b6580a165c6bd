#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <deque>
#include <ranges>

#include "base/file_types.h"
#include "tree_copy/stream_io.h"
#include "tree_copy/transfer.h"

namespace cellfs::client {
namespace {

constexpr int kMaxAttemptsPerFile = 5;
constexpr size_t kConcurrentDirectories = 16;
constexpr size_t kConcurrentFilesPerDirectory = 16;
constexpr size_t kEntriesPerCall = 128;  // About what 1 MiB of small files makes.
constexpr size_t kMaxInlineBytes = 64 * kKiB;
constexpr size_t kWriterCount = 8;

struct RemoteEntry {
  EntryAddress address;
  pb::FileStatus status;
  Path target;
  bool is_new_directory = false;  // Whether the download created `target`.
};

Result<> check_system_call(int return_value, const Path& path) {
  if (return_value != 0) return make_system_error(errno, path.native());
  return {};
}

Result<> copy_attributes(const pb::Attributes& attributes, const Path& path) {
  if (attributes.type() != pb::FILE_TYPE_SYMLINK) {
    TRY(check_system_call(chmod(path.c_str(), attributes.mode() & (ACCESSPERMS | S_ISVTX)), path));
  }
  const Duration time(attributes.modification_time_ns());
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  const std::array<timespec, 2> times{
      {{0, UTIME_OMIT}, {seconds.count(), (time - seconds).count()}}};
  return check_system_call(utimensat(AT_FDCWD, path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW),
                           path);
}

// A name beside `target`. Whatever has it is removed, unless it was published.
class TemporaryPath {
 public:
  explicit TemporaryPath(const Path& target)
      : target_(target), path_(target.parent_path() / make_temporary_name()) {}
  TemporaryPath(const TemporaryPath&) = delete;
  ~TemporaryPath() {
    if (!is_published_) unlink(path_.c_str());
  }

  Result<File> create_file() const {
    FileDescriptor descriptor(open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    if (!descriptor.is_open()) return make_system_error(errno, target_.native());
    return File(std::move(descriptor), target_);
  }

  Result<> publish(const pb::Attributes& attributes) {
    TRY(copy_attributes(attributes, path_));
    TRY(check_system_call(rename(path_.c_str(), target_.c_str()), target_));
    is_published_ = true;
    return {};
  }

  const char* get_name() const { return path_.c_str(); }

 private:
  Path target_;
  Path path_;
  bool is_published_ = false;
};

// `status` has all the contents.
Result<> write_small_file(const pb::FileStatus& status, const Path& target) {
  const pb::Attributes& attributes = status.attributes();
  TemporaryPath temporary(target);
  if (attributes.type() == pb::FILE_TYPE_REGULAR) {
    TRY_ASSIGN(const File file, temporary.create_file());
    TRY(file.write(status.data()));
    TRY(file.flush());
  } else if (attributes.type() == pb::FILE_TYPE_SYMLINK) {
    TRY(check_system_call(symlink(attributes.target().c_str(), temporary.get_name()), target));
  } else if (is_device(attributes.type())) {
    return make_error(ErrorCode::kUnsupported, "a device file cannot be copied");
  } else {
    const mode_t type = attributes.type() == pb::FILE_TYPE_FIFO ? S_IFIFO : S_IFSOCK;
    TRY(check_system_call(mknod(temporary.get_name(), type, 0), target));
  }
  return temporary.publish(attributes);
}

// Returns false if it exists. Below the root of the copy, a local symlink is never followed.
Result<bool> make_local_directory(const Path& path, bool is_root) {
  if (mkdir(path.c_str(), 0700) == 0) return true;
  const int error_number = errno;
  std::error_code error;
  const auto status =
      is_root ? std::filesystem::status(path, error) : std::filesystem::symlink_status(path, error);
  if (std::filesystem::is_directory(status)) return false;
  return make_system_error(error_number, path.native());
}

Result<> check_name(std::string_view name) {
  if (!name.empty() && name != "." && name != ".." && !name.contains('/')) return {};
  return make_error(ErrorCode::kCorrupt, "the server listed the invalid name '{}'", name);
}

class Download {
 public:
  Download(Client& client, View view, TransferOptions options)
      : client_(client), view_(view), options_(std::move(options)) {}

  Task<Result<TransferTotals>> run(RemoteEntry root) {
    const pb::Attributes& attributes = root.status.attributes();
    const OpenFile release_hold = client_.open_file(view_, InodeId{attributes.inode()});
    std::error_code error;
    Result<> result;
    if (root.target == kStandardStream || is_output_stream(root.target)) {
      result = co_await download_to_stream(root);
    } else if (attributes.type() == pb::FILE_TYPE_DIRECTORY) {
      result = co_await download_directories(std::move(root));
    } else {
      totals_.expected_byte_count = attributes.size();
      // As cp does, write through a symlink that the user named.
      if (Path resolved = std::filesystem::canonical(root.target, error); !error) {
        root.target = std::move(resolved);
      }
      result = co_await download_file(root);
    }
    if (!result) co_return mark_partly_done(std::move(result).error(), totals_.file_count);
    co_return totals_;
  }

 private:
  Task<Result<>> run_on_writer(auto work) {
    return run_on_pool(client_.get_loop(), writers_, std::move(work));
  }

  Task<Result<>> download_to_stream(RemoteEntry& entry) {
    if (entry.status.attributes().type() != pb::FILE_TYPE_REGULAR) {
      co_return make_error(ErrorCode::kIsDirectory,
                           "only a regular file can be written to a stream");
    }
    CO_TRY_ASSIGN(const File stream, entry.target == kStandardStream
                                         ? open_standard_output()
                                         : open_output_stream(entry.target));
    co_return co_await copy_latest_data(entry, stream, /*is_stream=*/true);
  }

  Task<Result<>> download_directories(RemoteEntry root) {
    directories_.push_back(std::move(root));
    for (size_t first = 0; first < directories_.size();) {
      const size_t count = directories_.size() - first;
      CO_TRY(co_await run_until_error(count, kConcurrentDirectories, [&](size_t index) {
        return download_directory(directories_[first + index]);
      }));
      first += count;
    }
    CO_TRY(co_await run_until_error(large_files_.size(), kConcurrentLargeFiles, [&](size_t index) {
      return download_file(large_files_[index]);
    }));
    for (const RemoteEntry& directory : std::views::reverse(directories_)) {
      if (!directory.is_new_directory) continue;
      CO_TRY(copy_attributes(directory.status.attributes(), directory.target / ""));
    }
    co_return {};
  }

  Task<Result<>> download_directory(RemoteEntry& directory) {
    pb::ListDirectory::Request request;
    request.set_directory(directory.status.attributes().inode());
    request.set_max_entries(kEntriesPerCall);
    request.set_includes_status(true);
    request.set_max_data_bytes(kMaxInlineBytes);
    while (true) {
      auto reply = co_await client_.read<pb::ListDirectory>(view_, request, options_.call);
      if (!reply) co_return add_context(std::move(reply).error(), directory.target.native());
      if (request.after_name().empty()) {
        CO_TRY_ASSIGN(directory.is_new_directory,
                      make_local_directory(directory.target, &directory == &directories_.front()));
        ++totals_.file_count;
      }
      CO_TRY(co_await run_until_error(
          reply->entries_size(), kConcurrentFilesPerDirectory,
          [&](size_t index) { return download_child(directory, *reply->mutable_entries(index)); }));
      if (reply->is_complete()) co_return {};
      if (reply->entries_size() > 0) request.set_after_name(reply->entries().rbegin()->name());
    }
  }

  Task<Result<>> download_child(const RemoteEntry& directory, pb::DirectoryEntry& child) {
    CO_TRY(check_name(child.name()));
    RemoteEntry entry{{{view_, InodeId{directory.status.attributes().inode()}}, child.name()},
                      std::move(*child.mutable_status()),
                      directory.target / child.name()};
    if (!entry.status.has_attributes()) {
      CO_TRY_ASSIGN(Status status,
                    co_await get_entry_status(client_, entry.address, options_.call));
      *entry.status.mutable_attributes() = std::move(status.attributes);
    }
    const pb::FileType type = entry.status.attributes().type();  // The listing's may be older.
    if (type == pb::FILE_TYPE_MOUNT_POINT) {
      ++totals_.skipped_mount_point_count;
    } else if (type == pb::FILE_TYPE_DIRECTORY) {
      directories_.push_back(std::move(entry));
    } else if (entry.status.attributes().size() > kMaxIoBytes) {
      large_files_.push_back(std::move(entry));
    } else if (Result<> result = co_await download_file(entry); !result) {
      co_return add_context(std::move(result).error(), entry.target.native());
    }
    co_return {};
  }

  Task<Result<>> download_file(RemoteEntry& entry) {
    if (entry.status.attributes().type() != pb::FILE_TYPE_REGULAR || entry.status.has_data()) {
      CO_TRY(co_await run_on_writer([&] { return write_small_file(entry.status, entry.target); }));
      report_bytes(entry.status.data().size());
    } else {
      TemporaryPath temporary(entry.target);
      CO_TRY_ASSIGN(const File file, temporary.create_file());
      CO_TRY(co_await copy_latest_data(entry, file, /*is_stream=*/false));
      CO_TRY(co_await run_on_writer([&] { return temporary.publish(entry.status.attributes()); }));
    }
    ++totals_.file_count;
    co_return {};
  }

  // Starts again if the file is changed or replaced meanwhile, unless a stream has part of it.
  Task<Result<>> copy_latest_data(RemoteEntry& entry, const File& file, bool is_stream) {
    for (int attempt_count = 1;; ++attempt_count) {
      const Result<> result =
          co_await copy_data(*entry.status.mutable_attributes(), file, is_stream);
      if (result || attempt_count == kMaxAttemptsPerFile || (is_stream && totals_.byte_count > 0) ||
          (result.error().code != ErrorCode::kStale &&
           result.error().code != ErrorCode::kConflict)) {
        co_return result;
      }
      CO_TRY_ASSIGN(Status status, co_await resolve_path(client_, entry.address.directory,
                                                         entry.address.name, options_.call));
      if (status.view != view_) co_return result;
      *entry.status.mutable_attributes() = std::move(status.attributes);
      if (is_stream) continue;
      CO_TRY(check_system_call(ftruncate(file.get_descriptor(), 0), entry.target));
      CO_TRY(check_system_call(lseek(file.get_descriptor(), 0, SEEK_SET), entry.target));
    }
  }

  // Updates `attributes` to those of the copied version. kConflict if the data changes meanwhile.
  Task<Result<>> copy_data(pb::Attributes& attributes, const File& file, bool is_stream) {
    std::deque<Completion<Result<ReadResult>>> reads;
    uint64_t next_offset = 0;
    const auto start_read = [&] {
      reads.push_back(start_task(client_.read_file(view_, InodeId{attributes.inode()}, next_offset,
                                                   kMaxIoBytes, options_.call)));
      next_offset += kMaxIoBytes;
    };
    start_read();
    Result<> result;
    for (bool is_first = true; !reads.empty(); is_first = false) {
      const Result<ReadResult> chunk = co_await reads.front();
      reads.pop_front();
      if (!result) continue;  // The reads in flight must end before the transfer does.
      if (chunk && is_first) attributes = chunk->status.attributes;
      while (chunk && reads.size() < kChunksInFlight && next_offset < attributes.size())
        start_read();
      // The last chunk is always written, to give the file its size.
      const bool may_be_hole =
          !is_stream && !reads.empty() && attributes.allocated_bytes() < attributes.size();
      result = co_await write_chunk(chunk, attributes, file, may_be_hole);
    }
    CO_TRY(result);
    co_return co_await run_on_writer([&] { return file.flush(); });
  }

  Task<Result<>> write_chunk(const Result<ReadResult>& chunk, const pb::Attributes& attributes,
                             const File& file, bool may_be_hole) {
    if (!chunk) co_return std::unexpected(chunk.error());
    if (chunk->status.attributes.data_version() != attributes.data_version()) {
      co_return make_error(ErrorCode::kConflict, "the file changed while it was being read");
    }
    if (!may_be_hole || !is_all_zeros(chunk->data)) {
      CO_TRY(co_await run_on_writer(
          [&] { return write_with_timeout(file, chunk->data, options_.stream_timeout); }));
    } else if (lseek(file.get_descriptor(), chunk->data.size(), SEEK_CUR) < 0) {
      co_return make_system_error(errno, file.get_path().native());
    }
    report_bytes(chunk->data.size());
    co_return {};
  }

  void report_bytes(size_t byte_count) {
    totals_.byte_count += byte_count;
    options_.on_progress(totals_);
  }

  Client& client_;
  View view_;
  TransferOptions options_;
  std::deque<RemoteEntry> directories_;  // Parents precede their children.
  std::vector<RemoteEntry> large_files_;
  TransferTotals totals_;
  ThreadPool writers_{"download-writer", kWriterCount};
};

}  // namespace

Task<Result<TransferTotals>> download_tree(Client& client, InodeAddress root, Path source,
                                           Path target, TransferOptions options) {
  CO_TRY_ASSIGN(Status status, co_await resolve_path(client, root, source, options.call));
  RemoteEntry entry{.address = {root, source}, .target = std::move(target)};
  *entry.status.mutable_attributes() = std::move(status.attributes);
  Download download(client, status.view, std::move(options));
  co_return co_await download.run(std::move(entry));
}

}  // namespace cellfs::client
