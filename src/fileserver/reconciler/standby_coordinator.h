// Runs the steps that standby/protocol.h selects, for the volumes of which this server is the
// primary or the standby. No step but a fill waits for a mirrored commit, so a silent standby
// cannot delay its own eviction. Used only on the manager's loop.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "fileserver/reconciler/reconciler.h"
#include "fileserver/standby/standby_control.h"
#include "fileserver/standby/standby_copies.h"
#include "fileserver/standby/standby_health.h"
#include "fileserver/standby/standby_link.h"

namespace cellfs::fileserver {

class StandbyCoordinator final : public StandbyControl {
 public:
  StandbyCoordinator(Context& context, LocationLink& location, Reconciler& reconciler,
                     rpc::Credentials credentials);

  void add_handlers(rpc::Server& server);
  // Call it every few milliseconds.
  void advance_time(TimePoint now);
  void collect_status(pb::ServerStatus& status) const;

  Task<Result<ScopeGuard>> impose_demand(VolumeId id, uint64_t job_id, JobDemand demand,
                                         TimePoint deadline) override;
  Task<Result<>> confirm_majority(TimePoint start_time) override;
  Task<Result<>> register_positions() override { return location_.register_positions(); }
  void discard_standby(VolumeId id, uint64_t term) override;

 private:
  // When this process stopped serving as the primary of a term.
  struct ServiceEnd {
    uint64_t term = 0;
    TimePoint time = Clock::now();
    std::atomic<bool> has_ended_callbacks = false;
  };

  // A volume that has or had a standby. It is never destroyed.
  struct Pair {
    LocalVolume* local = nullptr;
    bool is_unlisted = false;
    bool is_running = false;
    Signal changed;
    std::pair<uint64_t, Currency> comparison;     // The last one, with its term.
    pb::StoreEntry peer_store;                    // From the last fill or comparison.
    TimePoint promotion_time = TimePoint::max();  // Of the first of consecutive promotion steps.

    std::shared_ptr<StandbyLink> link;
    std::shared_ptr<MirroredVolume> mirrored;
    uint64_t paired_term = 0;  // The last one in which this process paired the primary.
    bool has_resigned = false;
    bool is_proposing = false;  // The promotion.
    std::shared_ptr<const ServiceEnd> service_end = std::make_shared<ServiceEnd>();
    // The term whose primary has stopped serving, and whether it has ended all callbacks.
    std::pair<uint64_t, bool> peer_service_end;
    uint64_t peer_stopped_term = 0;  // The last one whose primary has announced that it stopped.
    std::multiset<JobDemand> demands{JobDemand::kNone};
    bool needs_full_copy = false;
    TimePoint base_time{};    // When the base of the next catch-up last advanced.
    bool is_copying = false;  // Or waiting for a permit to.
    bool is_transferring = false;
    StandbyHealth health;
  };

  void observe_volume(LocalVolume& local, bool is_unlisted);
  void schedule_pair(Pair& pair);
  Task<> run_steps(Pair& pair);
  PairFacts collect_facts(Pair& pair);
  std::optional<PairFacts::Copy> describe_copy(const Pair& pair, const StoredCopy& copy) const;
  Currency judge_currency(const Pair& pair, const StoredCopy& copy,
                          const pb::CopyState& state) const;
  bool may_be_superseded(const Pair& pair, uint64_t term) const;
  Attachment describe_attachment(const Pair& pair) const;
  bool is_primary_silent(const Pair& pair, TimePoint now);
  Task<Result<>> run_step(Pair& pair, PairStep step, PairFacts facts);

  std::shared_ptr<StandbyLink> get_link(const std::string& server);
  void update_renewal_deadline();
  FillAction plan_fill(Pair& pair);
  Task<> run_fill(Pair& pair);
  Task<Result<>> transfer_copy(Pair& pair);
  Task<> replace_standby(Pair& pair);
  void advance_base_if_due(Pair& pair);
  Task<Result<>> pair_copy(Pair& pair);
  Task<> start_mirroring(Pair& pair, std::weak_ptr<MirroredVolume> attachment);
  void stop_serving(Pair& pair);
  void detach_mirror(Pair& pair, bool is_acknowledgeable);
  Task<Result<>> unpair_copy(Pair& pair);
  Task<Result<>> demote_copy(Pair& pair);
  Task<Result<>> drop_standby_copy(LocalVolume& local);
  Task<Result<>> compare_with_peer(Pair& pair);
  // Returns once the volume has the entry that resulted. Proposals are sent in batches.
  Task<Result<>> propose_change(Pair& pair, pb::StandbyChange change);
  Task<> send_proposals();

  void propose_promotion(Pair& pair);
  void resign_copy(Pair& pair);
  Task<bool> await_callback_end(std::shared_ptr<const ServiceEnd> end);
  ReplyTask<pb::AnnouncePromotion> announce_promotion(std::string server,
                                                      std::shared_ptr<const pb::VolumeEntry> entry,
                                                      bool has_stopped_serving);
  ReplyTask<pb::AnnouncePromotion> handle_announcement(std::string caller,
                                                       pb::AnnouncePromotion::Request request);
  ReplyTask<pb::ProbePrimary> handle_probe(std::string caller, pb::ProbePrimary::Request request);
  Task<> await_former_primary(Pair& pair);
  Task<Result<>> activate_copy(Pair& pair, PairFacts facts);

  Context& context_;
  LocationLink& location_;
  Reconciler& reconciler_;
  LoopThread mirror_thread_{"mirror"};
  CommitShipper shipper_;
  LeaseGrantors grantors_;
  StandbyCopies copies_;
  std::map<VolumeId, Pair> pairs_;
  std::map<std::string, std::weak_ptr<StandbyLink>> current_links_;
  std::deque<std::weak_ptr<StandbyLink>> links_;  // With the revoked ones.
  std::deque<std::pair<pb::StandbyProposal, Completion<Result<>>>> proposals_;
  TaskSemaphore fill_permits_{24};
  TimePoint last_time_ = Clock::now();
  TimePoint resume_time_ = Clock::now();  // The end of this process's last stall.
  VolumeId last_swept_id_{};
  ptrdiff_t stalled_partition_count_ = 0;
  uint64_t failover_count_ = 0;
  uint64_t eviction_count_ = 0;
};

}  // namespace cellfs::fileserver
