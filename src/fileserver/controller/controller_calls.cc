// What peers and jobs ask of a ControllerHost.
#include "fileserver/controller/controller_host.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kConfirmationTimeout = 1s;
// For this long, reads wait so that a standby of 0.5.0 need not hold acknowledgements for a lease.
constexpr Duration kMaxCallbackWait = 500ms;

}  // namespace

void ControllerHost::add_handlers(rpc::Server& server) {
  grantors_.add_handler(server);
  copies_.add_handlers(server);
  add_task_handler<pb::ProbePrimary>(
      server, context_, [this](Context& /*context*/, rpc::Call& call, auto request) {
        call.mark_parked();
        return handle_probe(call.get_identity().name, std::move(request));
      });
  add_task_handler<pb::AnnouncePromotion>(
      server, context_, [this](Context& /*context*/, rpc::Call& call, auto request) {
        call.mark_parked();
        return handle_announcement(call.get_identity().name, std::move(request));
      });
}

Task<Result<ScopeGuard>> ControllerHost::impose_demand(VolumeId id, uint64_t job_id,
                                                       JobDemand demand, TimePoint deadline) {
  ControlledVolume* const volume = find_volume(id);
  const auto cancelled = make_error(ErrorCode::kCancelled, "job {} was cancelled", job_id);
  if (!volume) co_return cancelled;
  const LocalVolume& local = volume->local;
  ScopeGuard guard = make_scope_guard([this, volume, element = volume->demands.insert(demand)] {
    volume->demands.erase(element);
    schedule_volume(*volume);
  });
  schedule_volume(*volume);
  const auto is_met = [&] {
    if (volume->controller.is_running(ActionSlot::kTransfer)) return false;
    return demand == JobDemand::kNoFill || (!volume->mirrored && !local.standby_lease_expiry &&
                                            !local.entry->standby().is_in_sync() &&
                                            !(local.is_paired() && local.read_write.is_usable()));
  };
  while (local.is_job_active(job_id)) {
    if (is_met()) co_return guard;
    if (Clock::now() >= deadline) {
      co_return make_error(ErrorCode::kNoMajority, "cannot evict the standby of volume {}",
                           local.get_name());
    }
    co_await volume->stepped.wait_until(context_.loop, deadline);
  }
  co_return cancelled;
}

Task<Result<>> ControllerHost::confirm_majority(TimePoint start_time) {
  if (co_await location_.confirm_entries_since(start_time, Clock::now() + kConfirmationTimeout))
    co_return {};
  co_return make_error(ErrorCode::kUnavailable, "the location database has no majority");
}

void ControllerHost::discard_standby(VolumeId id, uint64_t term) {
  deliver_event(volumes_.at(id), StandbyDamaged{term});
}

ReplyTask<pb::AnnouncePromotion> ControllerHost::handle_announcement(
    std::string caller, pb::AnnouncePromotion::Request request) {
  const pb::VolumeEntry& promoted = request.volume();
  const uint64_t term = promoted.promoted_term();
  ControlledVolume* const volume = find_volume(VolumeId{promoted.id()});
  if (!volume || term == 0)
    co_return make_error(ErrorCode::kNotFound, "volume {} has no such term", promoted.id());
  if (volume->mirrored && caller == volume->mirror_link->get_server())
    deliver_event(*volume, StandbyPromoted{term});
  if (request.has_stopped_serving() && caller == promoted.standby().server()) {
    volume->inherited_holders = {term, request.unrenewed_holders()};
    deliver_event(*volume, PrimaryStopped{term, request.has_ended_callbacks()});
  }
  // An entry from before a vouch would miss this server's reports.
  if (const auto entry = volume->local.entry;
      entry && entry->standby_term() == term && entry->standby().is_in_sync() &&
      (caller == entry->server() || caller == entry->standby().server()) &&
      promoted.generation() >= entries_.get_vouch_generation()) {
    entries_.apply_entry(volume->local.id, &promoted);
  }
  const std::shared_ptr<const ServiceEnd> end = volume->service_end;
  if (!end || end->term != term) {
    co_return make_error(ErrorCode::kNotFound, "this process was not the primary of term {}", term);
  }
  const TimePoint deadline =
      end->time + (request.accepts_late_callback_end() ? 0s : kMaxCallbackWait);
  while (!end->has_ended_callbacks && Clock::now() < deadline)
    co_await volume->stepped.wait_until(context_.loop, deadline);
  pb::AnnouncePromotion::Reply reply;
  reply.set_has_ended_callbacks(end->has_ended_callbacks);
  *reply.mutable_unrenewed_holders() = end->unrenewed_holders;
  if (!reply.has_ended_callbacks() && request.accepts_late_callback_end())
    spawn_task(announce_service_end(*volume, caller, promoted, /*is_stop_known=*/true));
  co_return reply;
}

ReplyTask<pb::ProbePrimary> ControllerHost::handle_probe(std::string caller,
                                                         pb::ProbePrimary::Request request) {
  const std::shared_ptr<StandbyLink> link = links_.find_link(caller);
  if (!link || link->get_id() != request.link_id())
    co_return make_error(ErrorCode::kNotFound, "link {:016x} has ended", request.link_id());
  if (!link->has_healthy_primaries())
    co_return make_error(ErrorCode::kUnavailable, "a disk of {} has failed", context_.self.name);
  CO_TRY(co_await confirm_majority(Clock::now()));
  co_return pb::ProbePrimary::Reply();
}

}  // namespace cellfs::fileserver
