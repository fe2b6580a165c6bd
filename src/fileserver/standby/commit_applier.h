// Applies the commits that primaries ship to this server's standbys. Light runs start on the
// network thread, like users' mutations, and heavy ones on other threads. Thread-safe.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "fileserver/volumes/local_volumes.h"
#include "proto/standby.pb.h"
#include "rpc/server/server.h"

namespace cellfs::fileserver {

class CommitApplier {
 public:
  CommitApplier();

  void add_handler(rpc::Server& server);

  void begin_attachment(VolumeId id, uint64_t attachment_id, std::string primary, StoredCopy copy);
  // Returns whether there was one. No commit of it follows a later transaction of the copy.
  bool end_attachment(VolumeId id);

 private:
  struct Inflow {
    const uint64_t attachment_id;
    const std::string primary;  // The only server that may ship commits.
    const StoredCopy copy;
    std::atomic<bool> has_ended = false;
    uint64_t applied_sequence = 0;  // Used only by the volume's running transaction.
  };
  struct Batch;
  struct Run;

  std::shared_ptr<Inflow> find_inflow(const std::string& caller, const pb::ShipCommits::Run& run);
  void receive_batch(rpc::Call call, pb::ShipCommits::Request request);
  void apply_batch(const std::shared_ptr<Batch>& batch, EventLoop& loop);

  std::mutex mutex_;
  std::unordered_map<VolumeId, std::shared_ptr<Inflow>> inflows_;  // Guarded by mutex_.
  std::deque<LoopThread> heavy_threads_;
  std::atomic<size_t> heavy_batch_count_ = 0;
};

std::unexpected<Error> make_detached_error(uint64_t volume_id);

}  // namespace cellfs::fileserver
