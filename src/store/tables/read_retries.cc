#include "store/tables/read_retries.h"

#include <rocksdb/file_system.h>

#include <atomic>
#include <thread>

#include "store/read_retry.h"

namespace cellfs::store {
namespace {

class RetryingFile : public rocksdb::FSRandomAccessFile {
 public:
  explicit RetryingFile(std::unique_ptr<rocksdb::FSRandomAccessFile> file)
      : file_(std::move(file)) {}

  rocksdb::IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& options,
                         rocksdb::Slice* result, char* scratch,
                         rocksdb::IODebugContext* context) const override {
    for (Duration delay = 1ms;; delay *= 2) {
      rocksdb::IOStatus status = file_->Read(offset, size, options, result, scratch, context);
      if (status.ok()) return status;
      if (delay > kMaxReadRetryDelay) unreadable_offset_ = offset;
      if (offset == unreadable_offset_) return status;
      std::this_thread::sleep_for(delay);
    }
  }

 private:
  std::unique_ptr<rocksdb::FSRandomAccessFile> file_;
  // A salvage probes each damaged block hundreds of times.
  mutable std::atomic<uint64_t> unreadable_offset_ = UINT64_MAX;
};

class RetryingFileSystem : public rocksdb::FileSystemWrapper {
 public:
  RetryingFileSystem() : FileSystemWrapper(Default()) {}

  const char* Name() const override { return "RetryingFileSystem"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = target()->NewRandomAccessFile(path, options, file, context);
    if (status.ok()) *file = std::make_unique<RetryingFile>(std::move(*file));
    return status;
  }
};

}  // namespace

rocksdb::Env* get_retrying_environment() {
  static const auto environment = rocksdb::NewCompositeEnv(std::make_shared<RetryingFileSystem>());
  return environment.get();
}

}  // namespace cellfs::store
