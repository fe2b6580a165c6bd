#include "fileserver/standby/lease_grantors.h"

#include <utility>

#include "base/random.h"

#include "fileserver/maintenance/hourly_plan.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kUnusedLinkRetention = 1min;
constexpr Duration kMinReportedStallDuration = 500ms;
constexpr Duration kProbeInterval = 250ms;

}  // namespace

void LeaseGrantors::add_handler(rpc::Server& server) {
  add_task_handler<pb::RenewStandbyLease>(
      server, context_, [this](Context& /*context*/, rpc::Call& call, auto request) {
        call.mark_parked();
        return renew_lease(call.get_identity().name, std::move(request));
      });
}

std::shared_ptr<LeaseGrantor> LeaseGrantors::find_grantor(uint64_t link_id) const {
  const auto link = links_.find(link_id);
  return link == links_.end() ? nullptr : link->second.grantor;
}

bool LeaseGrantors::poll_primaries(TimePoint now) {
  const auto has_become_silent =
      [now, previous = std::exchange(poll_time_, now)](const LeaseGrantor& grantor) {
        return previous < grantor.get_silence_time() && grantor.get_silence_time() <= now;
      };
  bool has_silent_primary = has_become_silent(inherited_grantor_);
  for (auto& [id, link] : links_) {
    has_silent_primary |= has_become_silent(*link.grantor);
    if (link.grantor.use_count() == 1 || !link.grantor->needs_probe(now) ||
        now < link.next_probe_time)
      continue;
    link.next_probe_time = now + kProbeInterval;
    spawn_task(probe_primary(id));
  }
  return has_silent_primary;
}

Task<> LeaseGrantors::probe_primary(uint64_t link_id) {
  const Link link = links_.at(link_id);
  const auto channel = context_.peers.get_channel(link.server, PeerTraffic::kStandbyLease);
  if (!channel) co_return;
  pb::ProbePrimary::Request request;
  request.set_link_id(link_id);
  const auto reply =
      co_await (*channel)->call<pb::ProbePrimary>(request, Clock::now() + kStandbyLeaseDuration);
  if (reply) link.grantor->record_probe(Clock::now());
  // A link never returns. The copy of `link` keeps its element in existence.
  if (!reply && reply.error().code == ErrorCode::kNotFound)
    links_.at(link_id).next_probe_time = TimePoint::max();
}

ReplyTask<pb::RenewStandbyLease> LeaseGrantors::renew_lease(
    std::string caller, pb::RenewStandbyLease::Request request) {
  const TimePoint now = Clock::now();
  pb::RenewStandbyLease::Reply reply;
  reply.set_link_id(request.link_id());
  reply.set_last_attachment_id(last_attachment_id_);
  peer_fencing_number_ = std::max(peer_fencing_number_, request.last_fencing_number());
  for (const auto& [id, cost] : request.costs_by_volume()) {
    if (const auto local = context_.volumes.find_volume(id))
      (*local)->read_write_load.add_cost(cost, now);
  }
  for (const ServedPartition* partition : context_.volumes.get_partitions()) {
    const Duration wait = partition->get_storage().get_write_wait();
    if (wait >= kMinReportedStallDuration && !partition->is_retired())
      (*reply.mutable_stall_ms_by_store())[partition->get_store_id()] = to_milliseconds(wait);
    if (partition->check_usable() && is_short_of_space(partition->get_storage().get_space_usage()))
      (*reply.mutable_short_stores())[partition->get_store_id()] = partition->is_nearly_full();
  }
  if (request.link_id() == 0) {
    std::erase_if(links_, [&](const auto& item) {
      const auto& grantor = item.second.grantor;
      return grantor.use_count() == 1 && grantor->get_expiry() + kUnusedLinkRetention < now;
    });
    reply.set_link_id(generate_random_id());
    links_[reply.link_id()] = {std::move(caller), std::make_shared<LeaseGrantor>(now)};
  }
  const std::shared_ptr<LeaseGrantor> grantor = find_grantor(reply.link_id());
  if (grantor && grantor->try_renew(now)) co_return reply;
  co_return make_error(ErrorCode::kFenced, "link {:016x} is revoked", request.link_id());
}

}  // namespace cellfs::fileserver
