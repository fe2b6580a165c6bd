// When a StandbyCoordinator plans, and from which facts.
#include "fileserver/reconciler/standby_coordinator.h"

#include <algorithm>
#include <vector>

#include "base/log.h"
#include "base/thread_priority.h"
#include "fileserver/jobs/pull.h"
#include "volume/size_estimate.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 1s;
constexpr Duration kMaxUrgentRetryDelay = 50ms;
constexpr Duration kMinStallDuration = 500ms;
constexpr Duration kDemandPollInterval = 2ms;
constexpr size_t kSweepBatchSize = 64;

}  // namespace

StandbyCoordinator::StandbyCoordinator(Context& context, LocationLink& location,
                                       Reconciler& reconciler, rpc::Credentials credentials)
    : context_(context),
      location_(location),
      reconciler_(reconciler),
      shipper_(mirror_thread_.get_loop(), std::move(credentials),
               [this](VolumeId id) {
                 context_.loop.post([this, id] { schedule_pair(pairs_.at(id)); });
               }),
      grantors_(context),
      copies_(context, grantors_) {
  context.standbys = this;
  // Admitted mutations must not wait for a CPU behind the loops, which only add more of them.
  mirror_thread_.get_loop().post([] { set_thread_priority(ThreadPriority::kHigh); });
  reconciler.set_observer(std::bind_front(&StandbyCoordinator::observe_volume, this));
}

void StandbyCoordinator::observe_volume(LocalVolume& local, bool is_unlisted) {
  const bool has_standby =
      (local.entry && (local.entry->has_standby() || local.entry->has_former_standby())) ||
      local.standby || local.is_paired();
  if (!has_standby && !pairs_.contains(local.id)) return;
  Pair& pair = pairs_[local.id];
  pair.local = &local;
  pair.is_unlisted = is_unlisted;
  schedule_pair(pair);
}

Task<Result<ScopeGuard>> StandbyCoordinator::impose_demand(VolumeId id, uint64_t job_id,
                                                           JobDemand demand, TimePoint deadline) {
  Pair& pair = pairs_[id];
  const LocalVolume& local = *(pair.local = &context_.volumes.get_volume(id));
  ScopeGuard guard = make_scope_guard([this, &pair, element = pair.demands.insert(demand)] {
    pair.demands.erase(element);
    schedule_pair(pair);
  });
  schedule_pair(pair);
  const auto is_met = [&] {
    if (pair.is_transferring) return false;
    return demand == JobDemand::kNoFill ||
           (!pair.mirrored && !local.standby_lease_expiry && !local.entry->standby().is_in_sync() &&
            !(local.is_paired() && local.read_write.is_usable()));
  };
  for (Duration delay = kDemandPollInterval; local.is_job_active(job_id); delay += delay / 8) {
    if (is_met()) co_return guard;
    if (Clock::now() >= deadline) {
      co_return make_error(ErrorCode::kNoMajority, "cannot evict the standby of volume {}",
                           local.get_name());
    }
    delay = std::min(delay, kMaxRetryDelay);
    co_await context_.loop.sleep_for(delay);
  }
  co_return make_error(ErrorCode::kCancelled, "job {} was cancelled", job_id);
}

void StandbyCoordinator::discard_standby(VolumeId id, uint64_t term) {
  Pair& pair = pairs_.at(id);
  if (!pair.mirrored || pair.mirrored->term != term) return;
  log_warning("the standby of volume {} is damaged", pair.local->get_name());
  pair.needs_full_copy = true;
  pair.mirrored->get_mirror().mark_failed();
}

void StandbyCoordinator::schedule_pair(Pair& pair) {
  context_.loop.defer([this, &pair] {
    if (pair.is_running) return pair.changed.notify();
    spawn_task(run_steps(pair));
  });
}

void StandbyCoordinator::advance_time(TimePoint now) {
  if (now - std::exchange(last_time_, now) > kMinStallDuration) resume_time_ = now;
  std::erase_if(links_, [](const auto& link) { return link.expired(); });
  for (const auto& link : links_) link.lock()->check_lease(now);
  if (now >= resume_time_ + kStandbyLeaseDuration && grantors_.poll_primaries(now)) {
    for (auto& [id, pair] : pairs_) {
      if (is_primary_silent(pair, now)) schedule_pair(pair);
    }
  }
  const auto stalled_count =
      std::ranges::count_if(context_.volumes.get_partitions(), &ServedPartition::is_stalled);
  if (std::exchange(stalled_partition_count_, stalled_count) < stalled_count) {
    for (auto& [id, pair] : pairs_) schedule_pair(pair);
  }
  // Finds the steps that time or a failed partition makes due.
  auto next = pairs_.upper_bound(last_swept_id_);
  for (size_t count = 0; count < kSweepBatchSize && next != pairs_.end(); ++count, ++next) {
    last_swept_id_ = next->first;
    if (!next->second.is_running) schedule_pair(next->second);
  }
  if (next == pairs_.end()) last_swept_id_ = {};
}

Task<> StandbyCoordinator::run_steps(Pair& pair) {
  // A lagging member could show a term that an earlier process has left.
  if (location_.get_current_time() == TimePoint{}) co_return;
  const LocalVolume& local = *pair.local;
  pair.is_running = true;
  Duration retry_delay = kMinRetryDelay;
  for (PairStep previous = PairStep::kNone;;) {
    const PairFacts facts = collect_facts(pair);
    if (facts.standby && !facts.standby->is_intact) copies_.detach_copy(local.id);
    const PairStep step = plan_pair_step(context_.self.name, local.entry.get(), facts);
    pair.promotion_time =
        is_promotion_step(step) ? std::min(pair.promotion_time, Clock::now()) : TimePoint::max();
    if (step != PairStep::kFill && !pair.mirrored && !pair.is_copying) pair.link.reset();
    if (step == PairStep::kFill && !pair.is_copying && plan_fill(pair) != FillAction::kWait)
      spawn_task(run_fill(pair));
    if (step == PairStep::kNone && facts.attachment == Attachment::kInSync)
      advance_base_if_due(pair);
    if (step == PairStep::kNone || step == PairStep::kFill) break;
    if (!local.entry && reconciler_.awaits_reported_entries()) {
      co_await pair.changed.wait_for(context_.loop, kMinRetryDelay);
      continue;
    }
    // These let the copy serve alone, and a vouch can lose the entry that allows it.
    if ((step == PairStep::kActivate || step == PairStep::kUnpair) &&
        location_.get_cache().is_saving(local.id)) {
      co_await location_.get_cache().wait_for_write();
      continue;
    }
    if (std::exchange(previous, step) == step) {
      const bool is_urgent = is_promotion_step(step) || step == PairStep::kProposeEviction;
      co_await pair.changed.wait_for(context_.loop, retry_delay);
      retry_delay = std::min(2 * retry_delay, is_urgent ? kMaxUrgentRetryDelay : kMaxRetryDelay);
      previous = PairStep::kNone;
      continue;
    }
    const Result<> result = co_await run_step(pair, step, facts);
    if (result &&
        (step == PairStep::kUnpair || step == PairStep::kDemote || step == PairStep::kActivate))
      reconciler_.replan_volume(local.id);
    if (!result && !is_transient(result.error()) && retry_delay == kMinRetryDelay)
      log_warning("standby of volume {}: {}", local.get_name(), result.error().message);
  }
  pair.is_running = false;
}

PairFacts StandbyCoordinator::collect_facts(Pair& pair) {
  const LocalVolume& local = *pair.local;
  const TimePoint now = Clock::now();
  const bool is_primary_retired = local.entry && context_.peers.is_retired(local.entry->store_id());
  return {
      .primary = describe_copy(pair, local.read_write),
      .standby = describe_copy(pair, local.standby),
      .is_imported = pair.is_unlisted || (local.entry && local.entry->exported_incarnation() != 0),
      .attachment = describe_attachment(pair),
      .has_lease = pair.mirrored && pair.link->has_lease(),
      .has_resigned = pair.has_resigned,
      .is_disk_stalled = pair.mirrored && pair.mirrored->copy.partition->is_stalled(),
      .peer_stall_duration =
          pair.mirrored ? pair.link->get_stall_duration(pair.mirrored->standby_store.store_id())
                        : 0s,
      .is_standby_disk_stalled = copies_.has_stalled_copy(local),
      .is_standby_disk_full = local.standby && local.standby.partition->is_nearly_full(),
      .demand = *pair.demands.rbegin(),
      .is_primary_silent = is_primary_silent(pair, now),
      .is_primary_lost = is_primary_retired ||
                         (local.standby && now >= copies_.get_grantor(local.id).get_silence_time() +
                                                      kServerLossTimeout),
      .reaches_majority = location_.get_current_time() >= pair.promotion_time,
      .may_evict_itself = local.standby.is_usable() && is_primary_retired};
}

std::optional<PairFacts::Copy> StandbyCoordinator::describe_copy(const Pair& pair,
                                                                 const StoredCopy& copy) const {
  if (!copy) return std::nullopt;
  const CopyFacts facts = copy.get_facts();
  PairFacts::Copy result{facts.state.paired_term(), facts.store_id, is_pairable(facts)};
  const auto& entry = pair.local->entry;
  if (!entry) return result;
  if (result.paired_term != 0) {
    result.currency = judge_currency(pair, copy, facts.state);
  } else if (&copy == &pair.local->read_write) {
    // The reconciler is about to take a superseded copy offline, or to discard a failed restore.
    result.is_intact &= facts.get_incarnation() == entry->incarnation() &&
                        facts.store_id == entry->store_id() && !facts.metadata->has_staging();
  }
  return result;
}

Currency StandbyCoordinator::judge_currency(const Pair& pair, const StoredCopy& copy,
                                            const pb::CopyState& state) const {
  const pb::VolumeEntry& entry = *pair.local->entry;
  const uint64_t term = state.paired_term();
  CurrencyEvidence evidence{
      .comparison = pair.comparison.first == term ? pair.comparison.second : Currency::kUnknown,
      .is_paired_by_this_process = pair.paired_term == term,
      .is_proven_by_runtime_directory =
          copy.partition->is_proven_current_since(state.paired_start_position()),
      .may_be_superseded = may_be_superseded(pair, term)};
  if (&copy == &pair.local->read_write) {
    const pb::StandbyEntry* const standby = find_paired_standby(entry, state);
    evidence.is_peer_lost = standby == nullptr || context_.peers.is_retired(standby->store_id());
    return judge_primary_currency(evidence);
  }
  const bool is_promoted = entry.server() == context_.self.name;
  evidence.is_peer_lost =
      !entry.has_standby() ||
      context_.peers.is_retired(is_promoted ? get_former_primary(entry).store_id()
                                            : entry.store_id());
  return judge_standby_currency(evidence);
}

// Whether a vouch can have lost the end of `term`, after which the other copy served alone.
bool StandbyCoordinator::may_be_superseded(const Pair& pair, uint64_t term) const {
  if (pair.local->is_paired() && !pair.local->entry->standby().is_in_sync()) return false;
  return term < reconciler_.get_vouch_generation() && !(pair.mirrored && pair.link->has_lease());
}

Attachment StandbyCoordinator::describe_attachment(const Pair& pair) const {
  if (!pair.mirrored) return Attachment::kNone;
  const MirroredVolume& mirrored = *pair.mirrored;
  const LocalVolume& local = *pair.local;
  if (mirrored.get_mirror().has_failed() || mirrored.shipment->is_overdue || !local.entry ||
      local.entry->standby_term() != mirrored.term ||
      local.read_write.volume != mirrored.copy.volume) {
    return Attachment::kFailed;
  }
  if (!local.standby_lease_expiry) return Attachment::kAsynchronous;
  // Only in a term that follows the last vouch can either copy continue without the other.
  if (mirrored.term < reconciler_.get_vouch_generation()) return Attachment::kFailed;
  return mirrored.get_mirror().is_in_sync() ? Attachment::kInSync : Attachment::kCatchingUp;
}

// After a stall of this process, the silence is probably its own.
bool StandbyCoordinator::is_primary_silent(const Pair& pair, TimePoint now) {
  return pair.local->standby && now - last_time_ <= kMinStallDuration &&
         now >= resume_time_ + kStandbyLeaseDuration &&
         now >= copies_.get_grantor(pair.local->id).get_silence_time();
}

Task<Result<>> StandbyCoordinator::propose_change(Pair& pair, pb::StandbyChange change) {
  pb::StandbyProposal proposal = make_proposal(*pair.local->entry, change);
  if (change == pb::STANDBY_CHANGE_IN_SYNC) {
    if (pair.peer_store.store_id() == 0) {
      pair.comparison = {};  // It is repeated.
      co_return make_error(ErrorCode::kUnavailable, "the standby has not named its store");
    }
    *proposal.mutable_standby_store() = pair.peer_store;
    *proposal.mutable_primary_store() = pair.local->read_write.partition->make_store_entry();
  }
  if (change == pb::STANDBY_CHANGE_REPLACE) {
    const std::vector<std::string>& failed_servers = pair.health.get_failed_servers();
    proposal.mutable_failed_servers()->Assign(failed_servers.begin(), failed_servers.end());
    proposal.set_required_bytes(
        volume::estimate_stored_bytes(pair.local->read_write.volume->get_info().usage));
  }
  proposal.set_vouch_generation(reconciler_.get_vouch_generation());
  const Completion<Result<>> result;
  proposals_.emplace_back(std::move(proposal), result);
  if (proposals_.size() == 1) context_.loop.defer([this] { spawn_task(send_proposals()); });
  co_return co_await result;
}

Task<> StandbyCoordinator::send_proposals() {
  for (bool has_more = true; has_more;) {
    pb::ProposeStandbyChanges::Request request;
    const size_t count = std::min(proposals_.size(), client::kLocationBatchSize);
    std::vector<Completion<Result<>>> results;
    for (size_t index = 0; index < count; ++index) {
      *request.add_proposals() = proposals_[index].first;
      results.push_back(proposals_[index].second);
    }
    const auto reply = co_await location_.propose_standby_changes(std::move(request));
    if (reply) {
      for (const pb::VolumeEntry& entry : reply->volumes())
        reconciler_.apply_entry(VolumeId{entry.id()}, &entry);
    }
    proposals_.erase(proposals_.begin(), proposals_.begin() + std::ssize(results));
    has_more = !proposals_.empty();
    for (const auto& result : results)
      result.set_value(reply ? Result<>() : std::unexpected(reply.error()));
  }
}

}  // namespace cellfs::fileserver
