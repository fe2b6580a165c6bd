// How a primary hands its volume to the standby.
#include "base/log.h"
#include "fileserver/reconciler/standby_coordinator.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kConfirmationTimeout = 1s;
constexpr Duration kPollInterval = 1ms;
// For this long, reads wait so that the standby need not hold acknowledgements for a whole lease.
constexpr Duration kMaxCallbackWait = 500ms;

}  // namespace

void StandbyCoordinator::add_handlers(rpc::Server& server) {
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

// Does not wait for the reply, because the standby's announcement can precede it.
void StandbyCoordinator::propose_promotion(Pair& pair) {
  if (std::exchange(pair.is_proposing, true)) return;
  spawn_task(propose_change(pair, pb::STANDBY_CHANGE_PROMOTE),
             [&pair](const Result<>&) { pair.is_proposing = false; });
}

Task<Result<>> StandbyCoordinator::confirm_majority(TimePoint start_time) {
  const TimePoint deadline = Clock::now() + kConfirmationTimeout;
  location_.request_current_entries();
  while (location_.get_current_time() < start_time) {
    if (Clock::now() >= deadline)
      co_return make_error(ErrorCode::kUnavailable, "the location database has no majority");
    co_await context_.loop.sleep_for(kPollInterval);
  }
  co_return {};
}

void StandbyCoordinator::resign_copy(Pair& pair) {
  stop_serving(pair);
  pair.has_resigned = true;
}

Task<bool> StandbyCoordinator::await_callback_end(std::shared_ptr<const ServiceEnd> end) {
  while (!end->has_ended_callbacks && Clock::now() < end->time + kMaxCallbackWait)
    co_await context_.loop.sleep_for(kPollInterval);
  co_return end->has_ended_callbacks;
}

ReplyTask<pb::AnnouncePromotion> StandbyCoordinator::announce_promotion(
    std::string server, std::shared_ptr<const pb::VolumeEntry> entry, bool has_stopped_serving) {
  CO_TRY_ASSIGN(rpc::Channel* const peer, context_.peers.get_channel(server));
  pb::AnnouncePromotion::Request request;
  *request.mutable_volume() = *entry;
  request.set_has_stopped_serving(has_stopped_serving);
  co_return co_await peer->call_until_admitted<pb::AnnouncePromotion>(
      request, Clock::now() + kStandbyLeaseDuration);
}

ReplyTask<pb::AnnouncePromotion> StandbyCoordinator::handle_announcement(
    std::string caller, pb::AnnouncePromotion::Request request) {
  const pb::VolumeEntry& promoted = request.volume();
  const uint64_t term = promoted.promoted_term();
  const auto found = pairs_.find(VolumeId{promoted.id()});
  if (found == pairs_.end() || term == 0)
    co_return make_error(ErrorCode::kNotFound, "volume {} has no such term", promoted.id());
  Pair& pair = found->second;
  if (pair.mirrored && pair.mirrored->term == term && caller == pair.link->get_server())
    resign_copy(pair);
  if (request.has_stopped_serving() && caller == promoted.standby().server())
    pair.peer_stopped_term = term;
  // An entry from before a vouch would miss this server's reports.
  if (const auto entry = pair.local->entry;
      entry && entry->standby_term() == term && entry->standby().is_in_sync() &&
      (caller == entry->server() || caller == entry->standby().server()) &&
      promoted.generation() >= reconciler_.get_vouch_generation()) {
    reconciler_.apply_entry(pair.local->id, &promoted);
  }
  if (pair.service_end->term != term) {
    co_return make_error(ErrorCode::kNotFound, "this process was not the primary of term {}", term);
  }
  pb::AnnouncePromotion::Reply reply;
  reply.set_has_ended_callbacks(co_await await_callback_end(pair.service_end));
  co_return reply;
}

ReplyTask<pb::ProbePrimary> StandbyCoordinator::handle_probe(std::string caller,
                                                             pb::ProbePrimary::Request request) {
  const std::shared_ptr<StandbyLink> link = current_links_[caller].lock();
  if (!link || link->get_id() != request.link_id())
    co_return make_error(ErrorCode::kNotFound, "link {:016x} has ended", request.link_id());
  if (!link->has_healthy_primaries())
    co_return make_error(ErrorCode::kUnavailable, "a disk of {} has failed", context_.self.name);
  CO_TRY(co_await confirm_majority(Clock::now()));
  co_return pb::ProbePrimary::Reply();
}

// The former primary may serve until it confirms the promotion, or until its lease has expired.
Task<> StandbyCoordinator::await_former_primary(Pair& pair) {
  const auto entry = pair.local->entry;
  const VolumeId id = pair.local->id;
  if (Clock::now() < copies_.get_grantor(id).get_expiry()) {
    const auto reply = co_await announce_promotion(entry->standby().server(), entry,
                                                   /*has_stopped_serving=*/false);
    if (reply || pair.peer_stopped_term == entry->promoted_term()) {
      pair.peer_service_end = {entry->promoted_term(), reply && reply->has_ended_callbacks()};
      co_return;
    }
  }
  copies_.get_grantor(id).revoke();
  const TimePoint expiry = copies_.get_grantor(id).get_expiry();
  while (Clock::now() < expiry) co_await context_.loop.sleep_for(expiry - Clock::now());
  pair.peer_service_end = {entry->promoted_term(), false};
}

Task<Result<>> StandbyCoordinator::activate_copy(Pair& pair, PairFacts facts) {
  LocalVolume& local = *pair.local;
  const auto entry = local.entry;
  if (pair.peer_service_end.first != entry->promoted_term()) {
    co_await await_former_primary(pair);
    facts = collect_facts(pair);
    if (plan_pair_step(context_.self.name, local.entry.get(), facts) != PairStep::kActivate ||
        local.entry->promoted_term() != entry->promoted_term()) {
      co_return {};
    }
  }
  CO_TRY(co_await copies_.activate_copy(local, facts.standby->currency == Currency::kCurrent,
                                        /*inherits_leases=*/!pair.peer_service_end.second));
  log_info("volume {} has failed over to this server", local.get_name());
  ++failover_count_;
  co_return {};
}

}  // namespace cellfs::fileserver
