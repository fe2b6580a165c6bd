// The memory cache as the stored state below a volume's overlay.
#pragma once

#include "client/state.h"
#include "client/write_behind/change_log.h"
#include "client/write_behind/local_execution.h"

namespace cellfs::client {

class CachedState : public StoredState {
 public:
  CachedState(ClientState& client, VolumeState& volume) : client_(client), volume_(volume) {}

  std::optional<LocalStatus> find_status(InodeId inode) override;
  std::optional<InodeId> find_name(InodeId directory, std::string_view name) override;
  std::shared_ptr<const std::vector<DirectoryEntry>> find_listing(InodeId directory) override;

  // Completes rule 5 of proto/file.proto for `batch`, whose changes are in `log`. Call it before
  // the first suspension after the cache has got the statuses of `reply`.
  void store_contents(const ChangeLog& log, const ChangeLog::Batch& batch,
                      const pb::ApplyChanges::Reply& reply);

 private:
  ClientState& client_;
  VolumeState& volume_;
};

}  // namespace cellfs::client
