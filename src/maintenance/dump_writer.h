// Adds dumps to a repository. Everything here blocks.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "base/limits.h"
#include "maintenance/repository.h"

namespace cellfs::maintenance {

// Pruning copies the rest of a shared pack, so only dumps that are cheap to copy share one.
inline constexpr uint64_t kMaxSharedDumpBytes = 2 * kMiB;
inline constexpr uint64_t kSharedPackBytes = 64 * kMiB;

// Collects small dumps in shared packs, so that many of them share one file and one sync.
// Thread-safe. Dumps that are not flushed are lost on destruction.
class PackBatcher {
 public:
  explicit PackBatcher(const Repository& repository) : repository_(repository) {}

  [[nodiscard]] Result<> add_dump(const pb::DumpEntry& entry, std::string_view blocks);
  // Commits a pack that holds one large dump.
  [[nodiscard]] Result<> commit_pack(PackWriter& pack);
  // Makes every dump added so far durable. Once a shared pack was lost, every flush fails.
  [[nodiscard]] Result<> flush();

  const Repository& get_repository() const { return repository_; }
  uint64_t get_committed_bytes() const { return committed_bytes_; }

 private:
  Result<> flush_locked();

  const Repository& repository_;
  std::atomic<uint64_t> committed_bytes_ = 0;
  std::mutex mutex_;
  std::unique_ptr<PackWriter> pack_;
  Result<> flush_result_;
};

// Writes one dump, from one thread at a time. Destroying it unfinished discards the dump.
class DumpWriter {
 public:
  explicit DumpWriter(PackBatcher& batcher) : batcher_(batcher) {}

  [[nodiscard]] Result<> write_chunk(std::string_view chunk);
  // The dump is durable after the batcher's next flush.
  [[nodiscard]] Result<> finish(const pb::DumpEntry& entry);

 private:
  PackBatcher& batcher_;
  std::string blocks_;
  std::unique_ptr<PackWriter> own_pack_;
};

}  // namespace cellfs::maintenance
