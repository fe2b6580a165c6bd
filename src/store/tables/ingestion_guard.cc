#include "store/tables/ingestion_guard.h"

#include <rocksdb/file_system.h>

#include "base/file.h"

namespace cellfs::store {
namespace {

class MemoryFile : public rocksdb::FSRandomAccessFile {
 public:
  explicit MemoryFile(std::string contents) : contents_(std::move(contents)) {}

  rocksdb::IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& /*options*/,
                         rocksdb::Slice* result, char* scratch,
                         rocksdb::IODebugContext* /*context*/) const override {
    *result = {scratch, contents_.copy(scratch, size, std::min(offset, contents_.size()))};
    return {};
  }

 private:
  std::string contents_;
};

class GuardedFileSystem : public rocksdb::FileSystemWrapper {
 public:
  GuardedFileSystem() : FileSystemWrapper(Default()) {}

  const char* Name() const override { return "GuardedFileSystem"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* context) override {
    if (!path.ends_with(kIngestedTableName)) {
      return target()->NewRandomAccessFile(path, options, file, context);
    }
    Result<std::string> contents = read_file(path);
    if (!contents) return rocksdb::IOStatus::IOError(contents.error().message);
    *file = std::make_unique<MemoryFile>(*std::move(contents));
    return {};
  }
};

}  // namespace

rocksdb::Env* get_guarded_environment() {
  static const auto environment = rocksdb::NewCompositeEnv(std::make_shared<GuardedFileSystem>());
  return environment.get();
}

}  // namespace cellfs::store
