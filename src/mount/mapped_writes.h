// Keeps the whole pages that a shared mapping writes from undoing other clients' locked writes.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "mount/open_state.h"

namespace cellfs::mount {

struct MappedWrite {
  uint64_t offset = 0;
  std::string data;
  uint64_t base_data_version = 0;
};

// For a direct write or a hole, whose range write-backs omit. It keeps the omitted bytes, and
// queues them if the overwrite fails.
class OverwriteScope {
 public:
  OverwriteScope(OpenState& file, ByteRange range);
  OverwriteScope(const OverwriteScope&) = delete;
  ~OverwriteScope();

  void keep_omitted_bytes(uint64_t offset, const std::string& data);
  void finish_overwrite(bool has_succeeded);

 private:
  OpenState& file_;
  const ByteRange range_;
  std::vector<MappedWrite> omitted_writes_;
};

// Queues the changed parts of the dirty pages in `data`. It waits for space in the queue only while
// a callback covers the file, because a revocation waits for it.
Task<> write_mapped_pages(OpenState& file, uint64_t offset, std::string data,
                          client::Cancellation* cancellation);

// Saves the dirty pages in `data` as failed writes, and starts to purge the kernel's copies.
Task<> refuse_mapped_pages(OpenState& file, uint64_t offset, std::string data, Error error);

// Call it once `lock` is granted, before its holder continues.
Task<Result<>> track_locked_pages(OpenState& file, const pb::FileLock& lock,
                                  client::CallOptions options);

// Call it before the reply to an OPEN that allows shared mappings.
Task<Result<>> prepare_mapping(OpenState& file, client::CallOptions options);
// Call it before `changes` end or downgrade locks. It makes the kernel send the dirty pages.
Task<Result<>> prepare_unlocks(OpenState& file, std::span<const LockChange> changes,
                               client::CallOptions options);

// Makes the kernel send its dirty pages. For a request that holds the inode's lock.
Task<Result<>> purge_dirty_pages(OpenState& file, client::CallOptions options,
                                 ByteRange range = {});
// The same for any other caller.
Task<Result<>> collect_dirty_pages(OpenState& file, client::CallOptions options);

}  // namespace cellfs::mount
