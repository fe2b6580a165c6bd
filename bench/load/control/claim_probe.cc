#include "load/control/claim_probe.h"

#include <set>

#include "base/random.h"

namespace cellfs::load {
namespace {

constexpr Duration kProbeTimeout = 1s;

}  // namespace

ClaimProbe::ClaimProbe(EventLoop& loop, const RunPlan& plan, const Endpoint& server,
                       VolumeId volume, pb::RunReport& report)
    : plan_(plan),
      volume_(volume),
      report_(report),
      holder_channel_(loop, plan.credentials, server, SessionId{generate_random_id()}),
      rival_channel_(loop, plan.credentials, server, SessionId{generate_random_id()}) {}

Task<Result<>> ClaimProbe::sample_claims() {
  CO_TRY_ASSIGN(const auto reply,
                co_await holder_channel_.call<pb::ListClaims>({}, Clock::now() + kProbeTimeout));
  std::set<uint64_t> claimed_volumes;
  for (const pb::Claim& claim : reply.claims()) {
    if (!claimed_volumes.insert(claim.volume_id()).second) {
      add_violation(report_, Violation::kDoubleClaim,
                    fmt::format("volume {} has two holders", claim.volume_name()));
    }
    observe_claim(claim);
  }
  co_return Result<>{};
}

Task<Result<>> ClaimProbe::contend_for_claim() {
  const TimePoint deadline = Clock::now() + kProbeTimeout;
  pb::AcquireClaim::Request request;
  request.set_volume_id(std::to_underlying(volume_));
  request.set_purpose("probe");
  request.set_holder(fmt::format("cellfs-load holder {}", ++round_count_));
  CO_TRY_ASSIGN(const auto grant,
                co_await holder_channel_.call<pb::AcquireClaim>(request, deadline));
  observe_claim(grant.claim());

  request.set_holder("cellfs-load rival");
  const auto rival_grant = co_await rival_channel_.call<pb::AcquireClaim>(request, deadline);
  pb::CloneVolumes::Request clone_request;
  clone_request.add_volume_ids(request.volume_id());
  clone_request.add_labels("backup");
  const auto clone = co_await rival_channel_.call<pb::CloneVolumes>(clone_request, deadline);
  const bool has_rival_succeeded = rival_grant ||
                                   (clone && clone->results().at(0).has_snapshot()) ||
                                   plan_.injected_fault == Violation::kDoubleClaim;

  // A renewal proves that the first claim lasted throughout.
  const auto name_claim = [&](auto message) {
    message.set_volume_id(request.volume_id());
    message.set_fencing_number(grant.claim().fencing_number());
    return message;
  };
  const auto renewal = co_await holder_channel_.call<pb::RenewClaim>(
      name_claim(pb::RenewClaim::Request()), deadline);
  if (renewal && has_rival_succeeded) {
    add_violation(report_, Violation::kDoubleClaim,
                  fmt::format("{} granted volume {} to a second holder during claim {}",
                              holder_channel_.get_endpoint().name, request.volume_id(),
                              grant.claim().fencing_number()));
  }
  CO_TRY(co_await holder_channel_.call<pb::ReleaseClaim>(name_claim(pb::ReleaseClaim::Request()),
                                                         Clock::now() + kProbeTimeout));
  co_return Result<>{};
}

void ClaimProbe::observe_claim(const pb::Claim& claim) {
  pb::Claim& latest = latest_claims_.try_emplace(claim.volume_id(), claim).first->second;
  if (claim.fencing_number() < latest.fencing_number() ||
      (claim.fencing_number() == latest.fencing_number() && claim.holder() != latest.holder())) {
    add_violation(report_, Violation::kDoubleClaim,
                  fmt::format("volume {}: {} has fencing number {} after {} had {}",
                              claim.volume_name(), claim.holder(), claim.fencing_number(),
                              latest.holder(), latest.fencing_number()));
  }
  latest = claim;
}

}  // namespace cellfs::load
