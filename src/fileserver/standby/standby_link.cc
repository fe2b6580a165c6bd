#include "fileserver/standby/standby_link.h"

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "fileserver/standby/standby_copies.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kRenewalInterval = 100ms;
constexpr int kMaxCostCount = 256;  // Keeps a renewal small.

}  // namespace

Task<> StandbyLink::renew_leases(std::shared_ptr<StandbyLink> link) {
  while (!link->is_revoked_ && link.use_count() > 1) {
    co_await link->renew_lease();
    co_await link->context_.loop.sleep_for(kRenewalInterval);
  }
  link->context_.short_standby_stores.erase(link->server_);
}

Task<> StandbyLink::renew_lease() {
  const auto channel = context_.peers.get_channel(server_, PeerTraffic::kStandbyLease);
  if (!channel) co_return;
  pb::RenewStandbyLease::Request request;
  request.set_link_id(id_);
  request.set_last_fencing_number(context_.claims.get_last_fencing_number());
  while (!unsent_costs_.empty() && request.costs_by_volume_size() < kMaxCostCount) {
    const auto cost = unsent_costs_.extract(unsent_costs_.begin());
    (*request.mutable_costs_by_volume())[std::to_underlying(cost.key())] = cost.mapped();
  }
  const TimePoint expiry = compute_lease_expiry(Clock::now());
  const auto reply = co_await (*channel)->call<pb::RenewStandbyLease>(request, expiry);
  is_revoked_ = !reply && reply.error().code == ErrorCode::kFenced;
  if (!reply) context_.short_standby_stores.erase(server_);
  if (!reply && !is_revoked_) co_return;
  const bool has_changed = !has_lease();
  if (reply) {
    if (has_changed) {
      for (const MirroredPtr& mirrored : volumes_) extend_holds(mirrored->id);
    }
    id_ = reply->link_id();
    last_attachment_id_ = std::max(last_attachment_id_, reply->last_attachment_id());
    stall_ms_by_store_ = {reply->stall_ms_by_store().begin(), reply->stall_ms_by_store().end()};
    context_.short_standby_stores[server_] = {reply->short_stores().begin(),
                                              reply->short_stores().end()};
    renewal_deadline_ = expiry;
    observer_.on_deadline_change();
    *lease_expiry_ = expiry;
  }
  for (const VolumeId id : std::exchange(awaiting_ids_, {})) observer_.on_volume_change(id);
  if (!has_changed) co_return;
  for (const MirroredPtr& mirrored : volumes_) {
    if (reply) resume_callbacks(*mirrored);
    observer_.on_volume_change(mirrored->id);
  }
}

// Clients could renew nothing during the lapse. Restarting their holds instead would let a flapping
// standby keep a dead client's lock.
void StandbyLink::extend_holds(VolumeId id) {
  context_.files.extend_lock_holds(id, Clock::now() - lease_expiry_->load());
  context_.files.start_grace_period(id);
}

void StandbyLink::resume_callbacks(MirroredVolume& mirrored) {
  if (std::exchange(mirrored.are_callbacks_withdrawn, false))
    context_.files.resume_callbacks(mirrored.id, /*restarts_holds=*/false);
}

void StandbyLink::check_lease(TimePoint now) {
  if (now < renewal_deadline_) return;
  if (!volumes_.empty())
    log_warning("the lease from {} for {} volumes has lapsed", server_, volumes_.size());
  for (const MirroredPtr& mirrored : volumes_) {
    mirrored->are_callbacks_withdrawn = true;
    context_.files.withdraw_callbacks(mirrored->id, {});
    observer_.on_volume_change(mirrored->id);
  }
  renewal_deadline_ = TimePoint::max();
  observer_.on_deadline_change();
}

TimePoint StandbyLink::get_renewal_deadline() const {
  return volumes_.empty() ? TimePoint::max() : renewal_deadline_;
}

Duration StandbyLink::get_stall_duration(uint64_t store_id) const {
  Duration longest{};
  for (const auto& [id, stall_ms] : stall_ms_by_store_) {
    if (store_id == 0 || id == store_id) longest = std::max<Duration>(longest, stall_ms * 1ms);
  }
  return longest;
}

uint64_t StandbyLink::allocate_attachment_id() {
  last_attachment_id_ = std::max<uint64_t>(last_attachment_id_ + 1, get_wall_time_ns());
  return last_attachment_id_;
}

Result<> StandbyLink::add_volume(const MirroredPtr& mirrored) {
  if (!has_lease()) return make_error(ErrorCode::kUnavailable, "{} grants no lease", server_);
  volumes_.insert(mirrored);
  if (volumes_.size() == 1) observer_.on_deadline_change();
  return {};
}

void StandbyLink::remove_volume(const MirroredPtr& mirrored) {
  volumes_.erase(mirrored);
  if (volumes_.empty()) observer_.on_deadline_change();
  if (Clock::now() >= lease_expiry_->load()) extend_holds(mirrored->id);
  resume_callbacks(*mirrored);
}

bool StandbyLink::has_healthy_primaries() const {
  return std::ranges::all_of(volumes_, [](const MirroredPtr& mirrored) {
    return is_pairable(mirrored->copy.get_status()) && !mirrored->copy.partition->is_stalled();
  });
}

}  // namespace cellfs::fileserver
