// Runs a VolumeController for each volume that the location database has named: it observes the
// server's state, delivers the events, and executes the actions. It decides nothing. Used only on
// the manager's loop.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "fileserver/controller/fill_queue.h"
#include "fileserver/controller/job_runner.h"
#include "fileserver/controller/proposal_queue.h"
#include "fileserver/controller/summarized_log.h"
#include "fileserver/controller/volume_controller.h"
#include "fileserver/standby/link_pool.h"
#include "fileserver/standby/standby_control.h"
#include "fileserver/standby/standby_copies.h"
#include "proto/placement.pb.h"

namespace cellfs::fileserver {

class ControllerHost final : public StandbyControl {
 public:
  ControllerHost(Context& context, LocationLink& location, rpc::Credentials credentials);

  void add_handlers(rpc::Server& server);
  void start();
  // Call it every few milliseconds.
  void advance_time(TimePoint now);
  // Returns when the volumes' standbys have taken over and this server's own are evicted, or when
  // that makes no progress.
  Task<> prepare_stop();
  void collect_status(pb::ServerStatus& status) const;
  void add_fills(pb::ReportLoad::Request& report) const;
  // Tells the standby of the calls that the volume has served, so that it knows how urgent a
  // takeover is.
  void share_cost(VolumeId id, uint64_t cost);

  Task<Result<ScopeGuard>> impose_demand(VolumeId id, uint64_t job_id, JobDemand demand,
                                         TimePoint deadline) override;
  Task<Result<>> confirm_majority(TimePoint start_time) override;
  Task<Result<>> register_positions() override { return location_.register_positions(); }
  void discard_standby(VolumeId id, uint64_t term) override;

 private:
  using UnrenewedHolders = google::protobuf::RepeatedPtrField<pb::UnrenewedHolder>;

  // When this process stopped serving as the primary of a term.
  struct ServiceEnd {
    uint64_t term = 0;
    TimePoint time = Clock::now();
    std::atomic<bool> has_ended_callbacks = false;
    UnrenewedHolders unrenewed_holders = {};
    bool is_announcing = false;  // That, once it holds.
  };

  // A controller, and the resources that its actions have acquired. It is never destroyed.
  struct ControlledVolume {
    ControlledVolume(Context& context, LocalVolume& local)
        : local(local), controller(context.self.name), timer(context.loop) {}

    LocalVolume& local;
    VolumeController controller;
    Timer timer;
    std::vector<Event> events;  // Not empty during a step. Later ones came from its actions.
    Condition stepped;
    bool is_scheduled = false;
    bool awaits_confirmation = false;
    bool awaits_entry_save = false;
    bool is_transfer_cancelled = false;

    std::shared_ptr<StandbyLink> fill_link;  // To get_fill_target, while that needs a copy.
    std::string prefilled_server;
    std::shared_ptr<StandbyLink> mirror_link;
    std::shared_ptr<MirroredVolume> mirrored;
    std::shared_ptr<ServiceEnd> service_end;
    std::pair<uint64_t, UnrenewedHolders> inherited_holders;  // From the primary of that term.
    std::multiset<JobDemand> demands;
  };

  struct StopProgress {
    size_t pending_count = 0;
    bool has_handover = false;
  };

  // controller_host.cc: events and observations.
  ControlledVolume* find_volume(VolumeId id);
  void schedule_volume(VolumeId id);
  void schedule_volume(ControlledVolume& volume);
  void step_scheduled_volumes();
  void deliver_event(ControlledVolume& volume, Event event);
  std::string summarize_conditions(TimePoint now);
  void update_fill_link(ControlledVolume& volume);
  Observation observe_volume(ControlledVolume& volume);
  CopyStatus describe_copy(const LocalVolume& local, const LocalCopyStatus& local_status,
                           const StoredCopy& copy) const;
  TimePoint get_silence_time(VolumeId id, TimePoint now);

  // controller_actions.cc.
  void start_action(ControlledVolume& volume, const Action& action);
  void await_condition(ControlledVolume& volume, bool& is_waiting, Task<> task);
  Task<Result<PeerReply>> run_action(ControlledVolume& volume, Action action);
  Task<Result<>> run_local_action(ControlledVolume& volume, const Action& action);
  Task<Result<PeerReply>> run_fill(ControlledVolume& volume, const Action& action);
  Task<Result<>> pair_copy(ControlledVolume& volume);
  void stop_serving(ControlledVolume& volume);
  void detach_mirror(ControlledVolume& volume, bool is_acknowledgeable);
  Task<Result<>> unpair_copy(ControlledVolume& volume, bool is_outage);
  Task<Result<>> demote_copy(ControlledVolume& volume);
  Task<Result<>> drop_standby_copy(LocalVolume& local);
  Task<Result<>> propose_change(LocalVolume& local, pb::StandbyProposal proposal);
  Task<Result<PeerReply>> compare_with_peer(const LocalVolume& local, const Action& action);
  Task<Result<PeerReply>> announce_promotion(ControlledVolume& volume, std::string server,
                                             pb::AnnouncePromotion::Request request);
  Task<> announce_service_end(ControlledVolume& volume, std::string server, pb::VolumeEntry entry,
                              bool is_stop_known);

  // controller_calls.cc: calls from peers and from jobs.
  ReplyTask<pb::AnnouncePromotion> handle_announcement(std::string caller,
                                                       pb::AnnouncePromotion::Request request);
  ReplyTask<pb::ProbePrimary> handle_probe(std::string caller, pb::ProbePrimary::Request request);

  // planned_stop.cc.
  StopProgress measure_stop_progress() const;

  Context& context_;
  LocationLink& location_;
  EntryTracker entries_{context_, location_};
  JobRunner jobs_{context_, location_, entries_};
  ProposalQueue proposals_{context_.loop, location_, entries_};
  LoopThread mirror_thread_{"mirror"};
  CommitShipper shipper_;
  LinkPool links_{context_, [this](VolumeId id) { schedule_volume(id); }};
  LeaseGrantors grantors_{context_};
  StandbyCopies copies_{context_, grantors_};
  FillQueue fill_queue_{[this](VolumeId id) { schedule_volume(id); }};

  SummarizedLog log_;

  std::map<VolumeId, ControlledVolume> volumes_;
  std::deque<ControlledVolume*> scheduled_volumes_;
  std::set<const ControlledVolume*> filling_volumes_;  // Those with a fill_link.
  std::string conditions_;
  VolumeId last_resynced_id_{};
  TimePoint last_time_ = Clock::now();
  TimePoint resume_time_ = Clock::now();  // The end of this process's last stall.
  size_t announcement_count_ = 0;         // From this server as a former primary, in progress.
  uint64_t failover_count_ = 0;
  uint64_t eviction_count_ = 0;
};

}  // namespace cellfs::fileserver
