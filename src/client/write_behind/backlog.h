// Write-behind in one volume: performs the actions of its lease and of its log.
#pragma once

#include <set>

#include "client/server_clock.h"
#include "client/state.h"
#include "client/write_behind/change_log.h"
#include "client/write_behind/local_execution.h"
#include "client/write_behind/volume_lease.h"

namespace cellfs::client {

// A mutation is either local or *direct*: sent by itself, as without write-behind. A direct one
// waits until the log is empty, and no local one starts before it has ended. The return of the
// lease waits only for the log, and the log only for its server, so a recall is never part of a
// cycle.
class Backlog {
 public:
  Backlog(Client& client, ClientState& state, std::shared_ptr<VolumeState> volume);

  // Fails with kUnsupported if the mutation must be direct.
  template <typename Method>
  Task<Result<typename Method::Reply>> execute_locally(View view, const Method::Request& request,
                                                       CallOptions options);
  // Returns the argument of end_direct_mutation.
  uint64_t begin_direct_mutation();
  void end_direct_mutation(uint64_t mutation);
  // A program must learn of a loss before it builds on it. So the mutations in progress fail, or
  // else the next one. `known_loss_count` is get_known_loss_count from the mutation's start.
  uint64_t get_known_loss_count() const { return known_loss_count_; }
  Result<> check_losses(uint64_t known_loss_count);
  // Acquires the lease if necessary. Returns whether a write to `file` would probably be local.
  Task<Result<bool>> prepare_write(InodeId file, CallOptions options);

  // Waits until the changes so far are acknowledged. Fails if they are lost.
  Task<Result<>> drain_changes(CallOptions options);
  uint64_t get_loss_count() const { return loss_count_; }
  // Fails if changes of `file` were lost, until it is closed.
  Result<> check_open_file(InodeId file);

  // Whether the overlay is the volume's state. Otherwise another client may have changed that.
  bool is_overlay_current() const;
  Task<Result<>> await_current_overlay(CallOptions options);
  const Overlay& get_overlay() const { return overlay_; }
  // Whether `view` names the incarnation of the overlay.
  bool serves_view(const View& view) const;
  const View& get_view() const { return view_; }
  // Of results from the overlay.
  TimePoint get_cache_expiry() const;
  uint64_t get_stored_change_count() const { return log_.get_first_index(); }
  size_t get_size() const;  // Falls with each stored change.

  void handle_recall();
  void surrender_lease();
  // Returns the lease for good. After a cancellation, the remaining changes are lost.
  Task<> shut_down(Cancellation& cancellation);

 private:
  void advance();
  void schedule_advance(TimePoint time);
  void notify_waiters() { std::exchange(progress_, {}).set_result({}); }
  Task<Result<>> await_progress(const CallOptions& options);
  Task<Result<>> await_grant(const CallOptions& options);
  Task<Result<>> await_local_turn(const CallOptions& options);
  bool has_usable_token();
  bool has_current_locks(const pb::MutationHeader& header, InodeId inode) const;
  bool update_allowance();
  void add_change(LocalExecution& execution);

  Task<> acquire_lease();
  Task<Result<>> send_acquisition();
  Task<> renew_lease();
  Task<> release_lease();
  Task<> send_batch(ChangeLog::Batch batch);
  void apply_lease_status(const pb::VolumeLeaseStatus& status, TimePoint send_time);
  void retire_changes();
  Task<> invalidate_observer(InodeId inode);
  Task<> report_loss(ChangeLog::Loss loss);
  CallOptions make_call_options(Cancellation& cancellation) const;

  Client& client_;
  ClientState& state_;
  const std::shared_ptr<VolumeState> volume_;
  VolumeLease lease_;
  ChangeLog log_;
  Overlay overlay_;
  Timer timer_;
  SharedResult progress_;
  bool is_advancing_ = false;
  bool is_shut_down_ = false;

  // Of the latest lease.
  View view_;
  pb::AcquireVolumeLease::Reply grant_;
  Allowance allowance_;
  std::optional<uint64_t> available_files_;
  uint64_t remaining_change_count_ = 0;
  int64_t token_expiry_ns_ = 0;
  ServerClock server_clock_;

  std::set<uint64_t> direct_mutations_;
  uint64_t direct_mutation_count_ = 0;
  // Invalidations of the observer and reports of a loss, which precede the release.
  size_t pending_task_count_ = 0;

  Cancellation lease_calls_;
  Cancellation* confirmation_ = nullptr;  // While a grant awaits its acknowledgement.
  std::map<uint64_t, Cancellation*> batch_cancellations_;  // By first index.

  uint64_t loss_count_ = 0;
  uint64_t known_loss_count_ = 0;  // Of those that a mutation has reported.
  Error last_loss_;
  std::map<InodeId, std::weak_ptr<OpenInode>> lost_files_;
};

}  // namespace cellfs::client
