// Copying files and trees between the local disk and a volume, with many calls in flight.
//
// Each file appears whole. Existing files are replaced. Existing directories are merged, and keep
// their modes. Modes, modification times and symlinks are copied; hard links become separate files.
// A transfer stops at its first error, which is kOutcomeUnknown if anything was changed before.
#pragma once

#include <functional>
#include <optional>

#include "client/path.h"

namespace cellfs::client {

inline constexpr char kStandardStream[] = "-";  // As a local path: standard input or output.

struct TransferTotals {
  uint64_t file_count = 0;  // Directories and symlinks included.
  uint64_t byte_count = 0;
  uint64_t expected_byte_count = 0;  // 0 if it is unknown.
  uint64_t skipped_mount_point_count = 0;
};

struct TransferOptions {
  CallOptions call;
  std::optional<Duration> stream_timeout;  // For a local pipe that makes no progress.
  std::function<void(const TransferTotals&)> on_progress = [](const TransferTotals&) {};
};

// Copies `source` to `target` below `root`, creating the missing parent directories.
Task<Result<TransferTotals>> upload_tree(Client& client, Path source, InodeAddress root,
                                         Path target, TransferOptions options);

// Copies `source` below `root` to `target`, all from one release if it is in a read-only copy.
// Mount points inside the tree are skipped.
Task<Result<TransferTotals>> download_tree(Client& client, InodeAddress root, Path source,
                                           Path target, TransferOptions options);

// What the two directions share.

inline constexpr size_t kConcurrentSmallFiles = 128;
inline constexpr size_t kConcurrentLargeFiles = 4;
inline constexpr size_t kChunksInFlight = 12;  // For each large file, of kMaxIoBytes each.

std::string make_temporary_name();
// Frees the file's quota without waiting for its hold to lapse, which is what happens if this
// fails.
Task<> release_unnamed_file(Client& client, InodeAddress address);
bool is_all_zeros(std::string_view data);

// Awaits make_task(0) to make_task(count - 1), at most `concurrency` at a time, and starts none
// after the first error.
Task<Result<>> run_until_error(size_t count, size_t concurrency,
                               std::function<Task<Result<>>(size_t)> make_task);

// Turns an error into kOutcomeUnknown if `done_count` steps of the job took effect.
std::unexpected<Error> mark_partly_done(Error error, uint64_t done_count);

}  // namespace cellfs::client
