#include <sys/stat.h>
#include <unistd.h>

#include <deque>

#include "tree_copy/stream_io.h"
#include "tree_copy/transfer.h"

namespace cellfs::client {
namespace {

struct LocalEntry {
  Path path = kStandardStream;
  size_t parent_index = 0;  // In the previous level.
  pb::FileType type = pb::FILE_TYPE_REGULAR;
  uint32_t mode = 0644;
  std::optional<uint64_t> size;  // Unknown for a stream.
  bool is_sparse = false;
  std::optional<int64_t> modification_time_ns;
  InodeAddress address;  // Of a directory's copy, once it exists.
};

// The entries of a tree at one depth.
using Level = std::vector<LocalEntry>;

Result<LocalEntry> inspect_entry(const Path& path, size_t parent_index, bool is_root) {
  LocalEntry entry{.path = path, .parent_index = parent_index};
  struct stat status{};
  if ((is_root ? stat(path.c_str(), &status) : lstat(path.c_str(), &status)) != 0) {
    return make_system_error(errno, path.native());
  }
  if (S_ISDIR(status.st_mode)) {
    entry.type = pb::FILE_TYPE_DIRECTORY;
  } else if (is_root && !S_ISREG(status.st_mode)) {
    return entry;  // A pipe or a device that the user named is read as a stream.
  } else if (S_ISLNK(status.st_mode)) {
    entry.type = pb::FILE_TYPE_SYMLINK;
  } else if (S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode)) {
    entry.type = S_ISFIFO(status.st_mode) ? pb::FILE_TYPE_FIFO : pb::FILE_TYPE_SOCKET;
  } else if (!S_ISREG(status.st_mode)) {
    return make_error(ErrorCode::kUnsupported, "{} is a device file, which cannot be copied",
                      path.native());
  }
  entry.mode = status.st_mode & (ACCESSPERMS | S_ISVTX);
  entry.size = S_ISREG(status.st_mode) ? status.st_size : 0;
  entry.is_sparse = status.st_blocks * S_BLKSIZE < status.st_size;
  entry.modification_time_ns = to_nanoseconds(status.st_mtim);
  return entry;
}

Result<> scan_directory(const Path& path, size_t index, Level& children) {
  std::error_code error;
  for (std::filesystem::directory_iterator child(path, error), end; child != end;
       child.increment(error)) {
    TRY_ASSIGN(children.emplace_back(), inspect_entry(child->path(), index, /*is_root=*/false));
  }
  if (error) return make_system_error(error.value(), path.native());
  return {};
}

Result<std::vector<Level>> scan_tree(const Path& root) {
  Level level(1);
  if (root != kStandardStream) {
    TRY_ASSIGN(level.front(), inspect_entry(root, 0, /*is_root=*/true));
  }
  std::vector<Level> levels;
  while (!level.empty()) {
    const Level& parents = levels.emplace_back(std::exchange(level, {}));
    for (size_t index = 0; index < parents.size(); ++index) {
      if (parents[index].type != pb::FILE_TYPE_DIRECTORY) continue;
      TRY(scan_directory(parents[index].path, index, level));
    }
  }
  return levels;
}

// Reads until `data` has `length` bytes or the file ends.
Result<> fill_buffer(const File& file, std::string& data, size_t length,
                     std::optional<Duration> timeout) {
  const size_t start = data.size();
  data.resize(length);
  TRY_ASSIGN(const size_t read_length,
             read_with_timeout(file, std::span(data).subspan(start), timeout));
  data.resize(start + read_length);
  return {};
}

void copy_attributes(const LocalEntry& entry, pb::AttributeChanges& changes) {
  changes.set_mode(entry.mode);
  if (entry.modification_time_ns) changes.set_modification_time_ns(*entry.modification_time_ns);
}

class Upload {
 public:
  Upload(Client& client, TransferOptions options) : client_(client), options_(std::move(options)) {}

  Task<Result<TransferTotals>> run(std::vector<Level> levels, InodeAddress root, Path target) {
    levels_ = std::move(levels);
    for (const Level& level : levels_) {
      for (const LocalEntry& entry : level) totals_.expected_byte_count += entry.size.value_or(0);
    }
    Result<> result = co_await resolve_target(root, std::move(target));
    if (result) result = co_await upload_levels();
    if (!result)
      co_return mark_partly_done(std::move(result).error(),
                                 created_parent_count_ + totals_.file_count);
    co_return totals_;
  }

 private:
  Task<Result<>> resolve_target(InodeAddress root, Path path) {
    CO_TRY_ASSIGN(target_,
                  co_await resolve_parent(client_, root, std::move(path), options_.call,
                                          MissingDirectories::kCreate, &created_parent_count_));
    if (levels_.front().front().type != pb::FILE_TYPE_DIRECTORY) {
      CO_TRY_ASSIGN(target_, co_await follow_symlinks(client_, target_, options_.call));
    }
    co_return co_await check_unreserved(client_, target_, options_.call);
  }

  Task<Result<>> upload_levels() {
    for (size_t depth = 0; depth < levels_.size(); ++depth) {
      std::vector<LocalEntry*> small_entries;
      std::vector<LocalEntry*> large_entries;
      for (LocalEntry& entry : levels_[depth]) {
        (entry.size < kMaxIoBytes ? small_entries : large_entries).push_back(&entry);
      }
      CO_TRY(co_await upload_entries(depth, small_entries, kConcurrentSmallFiles));
      CO_TRY(co_await upload_entries(depth, large_entries, kConcurrentLargeFiles));
    }
    // Last, because new entries change a directory's modification time.
    co_return co_await run_until_error(
        new_directories_.size(), kConcurrentSmallFiles, [this](size_t index) {
          return set_attributes(new_directories_[index]->address, *new_directories_[index]);
        });
  }

  Task<Result<>> upload_entries(size_t depth, const std::vector<LocalEntry*>& entries,
                                size_t concurrency) {
    return run_until_error(entries.size(), concurrency, [this, depth, &entries](size_t index) {
      return upload_entry(depth, *entries[index]);
    });
  }

  Task<Result<>> upload_entry(size_t depth, LocalEntry& entry) {
    const EntryAddress target =
        depth == 0
            ? target_
            : EntryAddress{levels_[depth - 1][entry.parent_index].address, entry.path.filename()};
    const auto upload =
        entry.type == pb::FILE_TYPE_DIRECTORY ? &Upload::make_directory : &Upload::upload_file;
    Result<> result = co_await check_unreserved(client_, target, options_.call);
    if (result) result = co_await (this->*upload)(entry, target);
    if (!result && depth > 0) co_return add_context(std::move(result).error(), entry.path.native());
    co_return result;
  }

  Task<Result<>> make_directory(LocalEntry& entry, const EntryAddress& target) {
    // The root of the copy may exist in a directory that the user cannot change.
    const bool is_root = &entry == levels_.front().data();
    if (!is_root || !co_await get_entry_status(client_, target, options_.call)) {
      auto reply = co_await client_.mutate<pb::CreateFile>(
          target.directory.view, make_create_request(target, entry.type, entry.mode),
          options_.call);
      if (reply) {
        entry.address = {target.directory.view, InodeId{reply->child().attributes().inode()}};
        new_directories_.push_back(&entry);
        ++totals_.file_count;
        co_return {};
      }
      if (reply.error().code != ErrorCode::kExists) co_return std::unexpected(reply.error());
    }
    // Below the root of the copy, a symlink or mount point would lead out of the named tree.
    auto lookup = is_root ? resolve_path(client_, target.directory, target.name, options_.call)
                          : get_entry_status(client_, target, options_.call);
    CO_TRY_ASSIGN(const Status existing, co_await std::move(lookup));
    if (existing.attributes.type() == pb::FILE_TYPE_MOUNT_POINT) {
      co_return make_error(ErrorCode::kCrossVolume,
                           "'{}' is a mount point; name it as the target to copy into its volume",
                           target.name);
    }
    if (existing.attributes.type() != pb::FILE_TYPE_DIRECTORY) {
      co_return make_error(ErrorCode::kNotDirectory, "'{}' exists and is not a directory",
                           target.name);
    }
    entry.address = get_address(existing);
    co_return {};
  }

  // A stream has no mode of its own, and the default would disclose a private file's new contents.
  Task<Result<>> adopt_replaced_mode(LocalEntry& entry, const EntryAddress& target) {
    const Result<Status> replaced = co_await get_entry_status(client_, target, options_.call);
    // A directory may grant the right to insert without the right to look up.
    if (!replaced && (replaced.error().code == ErrorCode::kNotFound ||
                      replaced.error().code == ErrorCode::kAccessDenied)) {
      co_return {};
    }
    CO_TRY(replaced);
    if (replaced->attributes.type() == pb::FILE_TYPE_REGULAR) {
      entry.mode = replaced->attributes.mode() & ACCESSPERMS;
    }
    co_return {};
  }

  Task<Result<>> upload_file(LocalEntry& entry, const EntryAddress& target) {
    if (target.name.empty()) co_return make_error(ErrorCode::kIsDirectory, "is a directory");
    if (!entry.size) CO_TRY(co_await adopt_replaced_mode(entry, target));
    pb::CreateFile::Request request = make_create_request(target, entry.type, entry.mode);
    request.set_mode(pb::CREATE_MODE_REPLACE);
    copy_attributes(entry, *request.mutable_attributes());
    std::string& data = *request.mutable_data();
    if (entry.type == pb::FILE_TYPE_SYMLINK) {
      std::error_code error;
      request.set_target(std::filesystem::read_symlink(entry.path, error).native());
      if (error) co_return make_system_error(error.value(), "readlink");
    } else if (entry.type == pb::FILE_TYPE_REGULAR) {
      CO_TRY_ASSIGN(const File file, open_input(entry.path));
      // One more byte shows whether the size was right. It is not for files in /proc.
      const uint64_t expected_size = entry.size.value_or(0);
      CO_TRY(fill_buffer(file, data, std::min(expected_size + 1, kMaxIoBytes),
                         options_.stream_timeout));
      if (data.size() > expected_size)
        CO_TRY(fill_buffer(file, data, kMaxIoBytes, options_.stream_timeout));
      if (data.size() == kMaxIoBytes) {
        co_return co_await upload_large_file(entry, file, std::move(data), target);
      }
    }
    const size_t byte_count = data.size();
    CO_TRY(co_await client_.mutate<pb::CreateFile>(target.directory.view, std::move(request),
                                                   options_.call));
    ++totals_.file_count;
    report_bytes(byte_count);
    co_return {};
  }

  Task<Result<>> upload_large_file(const LocalEntry& entry, const File& file,
                                   std::string first_chunk, const EntryAddress& target) {
    // The server deletes an unnamed file that nobody holds, so a killed upload leaves nothing.
    const View view = target.directory.view;
    pb::CreateFile::Request create =
        make_create_request({target.directory, make_temporary_name()}, entry.type, 0600);
    create.set_mode(pb::CREATE_MODE_UNNAMED);
    CO_TRY_ASSIGN(const auto reply,
                  co_await client_.mutate<pb::CreateFile>(view, create, options_.call));
    const InodeAddress address{view, InodeId{reply.child().attributes().inode()}};
    OpenFile hold = client_.open_created_file(view, reply);
    Result<> result = co_await write_chunks(entry, file, std::move(first_chunk), address);
    if (result) result = co_await set_attributes(address, entry);
    if (result) result = co_await publish_file(address, target);
    hold.reset();
    if (result) {
      ++totals_.file_count;
    } else {
      co_await release_unnamed_file(client_, address);
    }
    co_return result;
  }

  Task<Result<>> publish_file(InodeAddress address, const EntryAddress& target) {
    pb::LinkFile::Request request;
    request.set_inode(std::to_underlying(address.inode));
    request.set_directory(std::to_underlying(target.directory.inode));
    request.set_name(target.name);
    request.set_publishes_unnamed(true);
    CO_TRY(co_await client_.mutate<pb::LinkFile>(address.view, request, options_.call));
    co_return {};
  }

  Task<Result<>> write_chunks(const LocalEntry& entry, const File& file, std::string chunk,
                              InodeAddress address) {
    std::deque<Completion<Result<>>> writes;
    Result<> result;
    uint64_t hole_end = 0;  // Of the latest chunk, if it was skipped.
    for (uint64_t offset = 0; result && !chunk.empty(); offset += kMaxIoBytes) {
      const bool is_last = chunk.size() < kMaxIoBytes;
      const bool is_hole = entry.is_sparse && is_all_zeros(chunk);
      if (is_hole) {
        hole_end = offset + chunk.size();
        chunk.clear();
      } else {
        hole_end = 0;
        writes.push_back(start_task(write_chunk(address, offset, std::exchange(chunk, {}))));
      }
      if (is_last) break;
      result = co_await run_on_pool(client_.get_loop(), reader_, [&] {
        return fill_buffer(file, chunk, kMaxIoBytes, options_.stream_timeout);
      });
      if (result && writes.size() == kChunksInFlight) {
        result = co_await writes.front();
        writes.pop_front();
      }
    }
    for (const auto& write : writes) {
      Result<> done = co_await write;
      if (result) result = std::move(done);
    }
    if (result && hole_end > 0) {
      result = co_await write_chunk(address, hole_end - 1, std::string(1, 0));
    }
    co_return result;
  }

  Task<Result<>> write_chunk(InodeAddress address, uint64_t offset, std::string data) {
    const size_t byte_count = data.size();
    pb::WriteFile::Request request;
    request.set_inode(std::to_underlying(address.inode));
    request.set_offset(offset);
    request.set_data(std::move(data));
    CO_TRY(co_await client_.mutate<pb::WriteFile>(address.view, std::move(request), options_.call));
    report_bytes(byte_count);
    co_return {};
  }

  Task<Result<>> set_attributes(InodeAddress address, const LocalEntry& entry) {
    pb::SetAttributes::Request request;
    request.set_inode(std::to_underlying(address.inode));
    copy_attributes(entry, *request.mutable_changes());
    CO_TRY(co_await client_.mutate<pb::SetAttributes>(address.view, request, options_.call));
    co_return {};
  }

  void report_bytes(size_t byte_count) {
    totals_.byte_count += byte_count;
    options_.on_progress(totals_);
  }

  Client& client_;
  TransferOptions options_;
  std::vector<Level> levels_;
  EntryAddress target_;
  uint64_t created_parent_count_ = 0;
  std::vector<const LocalEntry*> new_directories_;
  TransferTotals totals_;
  ThreadPool reader_{"upload-reader", kConcurrentLargeFiles};
};

}  // namespace

Task<Result<TransferTotals>> upload_tree(Client& client, Path source, InodeAddress root,
                                         Path target, TransferOptions options) {
  CO_TRY_ASSIGN(std::vector<Level> levels, scan_tree(source));
  if (!target.has_filename() && levels.front().front().type != pb::FILE_TYPE_DIRECTORY) {
    co_return make_error(ErrorCode::kIsDirectory, "is a directory; append the name of the copy");
  }
  Upload upload(client, std::move(options));
  co_return co_await upload.run(std::move(levels), root, std::move(target));
}

}  // namespace cellfs::client
