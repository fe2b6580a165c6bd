// The standby's side: it fills hidden copies, and attaches them to the CommitApplier under their
// primaries' leases. Used only on the manager's loop.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "fileserver/standby/commit_applier.h"
#include "fileserver/standby/lease_grantors.h"
#include "fileserver/standby/protocol.h"
#include "fileserver/volumes/context.h"
#include "proto/maintenance.pb.h"

namespace cellfs::fileserver {

// As CopyStatus::is_intact.
bool is_pairable(const LocalCopyStatus& copy);
PairPosition get_pair_position(const StoredCopy& copy);
// Makes `state`, of a copy in `partition`, the primary or the standby of `term`.
void mark_paired(pb::CopyState& state, uint64_t term, const ServedPartition& partition);
void mark_unpaired(volume::Transaction& transaction);

class StandbyCopies {
 public:
  StandbyCopies(Context& context, LeaseGrantors& grantors)
      : context_(context), grantors_(grantors) {}

  void add_handlers(rpc::Server& server);

  // The lease under which the volume's primary may be serving.
  LeaseGrantor& get_grantor(VolumeId id);
  // Makes the copy of a promoted standby the read-write one. Without `is_current`, it is offline.
  // `holds` is for FileService::inherit_lock_holds.
  Task<Result<>> activate_copy(LocalVolume& local, bool is_current, bool inherits_leases,
                               pb::DecideMove::Request holds);
  Task<Result<>> drop_copy(LocalVolume& local);
  // Whether drop_copy would wait for a stalled disk.
  bool has_stalled_copy(const LocalVolume& local);
  // Makes the copy of a replaced primary the standby, unless this server has a newer one.
  Task<Result<>> demote_copy(LocalVolume& local);
  // Revokes the lease of a copy that has failed, so that the primary of an idle volume notices.
  void detach_copy(VolumeId id);
  bool was_attached(VolumeId id) const {  // By this process.
    return volumes_.contains(id) && volumes_.at(id).grantor;
  }
  uint64_t get_filled_bytes() const { return filled_bytes_; }

 private:
  // The pull of one snapshot. It outlasts the calls that ask for it.
  struct SnapshotPull {
    uint64_t attachment_id = 0;
    uint64_t snapshot_id = 0;
    std::optional<Result<pb::FillStandby::Reply>> reply;
    Signal finished;
  };

  struct StandbyVolume {
    uint64_t attachment_id = 0;  // Of the last fill that began, with its term.
    uint64_t term = 0;
    uint64_t first_comparable_epoch = 0;  // The primary's.
    bool is_filling = false;
    bool needs_full_copy = false;        // A difference has failed.
    bool is_replacing = false;           // The fill's next snapshot starts a new copy.
    bool is_rebuilding = false;          // From the start of a full copy until it is attached.
    std::shared_ptr<SnapshotPull> pull;  // The last one.
    StoredCopy replacement;  // That copy, while the old one stays. A restart discards it.
    std::shared_ptr<LeaseGrantor> grantor;  // Null unless it was attached in this process.
    TaskSemaphore lock{1};
  };

  void end_attachment(VolumeId id);
  ReplyTask<pb::PrepareStandby> handle_call(pb::PrepareStandby::Request request);
  ReplyTask<pb::FillStandby> handle_call(pb::FillStandby::Request request);
  ReplyTask<pb::CheckStandby> handle_call(pb::CheckStandby::Request request);
  ReplyTask<pb::GetPairPosition> get_position(std::string caller,
                                              pb::GetPairPosition::Request request);

  ReplyTask<pb::FillStandby> run_fill_step(pb::FillStandby::Request request);
  Task<Result<>> prepare_catch_up(StoredCopy copy, const pb::PrepareStandby::Request& request,
                                  SnapshotId base);
  Task<Result<>> remove_copy(LocalVolume& local, StoredCopy& slot);
  Task<Result<>> install_replacement(LocalVolume& local);
  Task<Result<>> handle_fill_failure(LocalVolume& local, Error error);
  Task<Result<uint64_t>> receive_snapshot(LocalVolume& local,
                                          const pb::FillStandby::Request& request);

  Context& context_;
  LeaseGrantors& grantors_;
  CommitApplier applier_;
  std::map<VolumeId, StandbyVolume> volumes_;
  uint64_t filled_bytes_ = 0;
};

}  // namespace cellfs::fileserver
