#include "mount/failed_writes.h"

#include "base/descriptor_limit.h"

namespace cellfs::mount {
namespace {

constexpr size_t kMaxNamePrefixBytes = 200;

// The names sort in the order of the writes.
std::string make_file_name(uint64_t sequence, const pb::WriteFile::Request& request) {
  if (request.is_append()) return fmt::format("{:012}.append", sequence);
  return fmt::format("{:012}.offset-{}", sequence, request.offset());
}

}  // namespace

FailedWrites::FailedWrites(EventLoop& loop, const Path& cache_directory)
    : loop_(loop), root_(cache_directory / "failed-writes") {}

Path FailedWrites::make_directory_path(const std::string& file_name) const {
  return root_ / fmt::format("{}-{}", get_wall_time_ns(), file_name.substr(0, kMaxNamePrefixBytes));
}

Task<Result<>> FailedWrites::save_writes(Path directory, std::string description,
                                         WriteRequests writes) {
  const auto write_files = [&]() -> Result<> {
    TRY(make_directories(directory));
    for (const auto& [sequence, request] : writes) {
      TRY(write_file_atomically(directory / make_file_name(sequence, request), request.data()));
    }
    TRY_ASSIGN(const File log, File::open(directory / "errors.log", O_WRONLY | O_CREAT | O_APPEND));
    TRY(log.write(description + "\n"));
    return log.sync_data();
  };
  co_return co_await run_on_pool(loop_, writer_,
                                 [&] { return retry_at_descriptor_limit(write_files); });
}

}  // namespace cellfs::mount
