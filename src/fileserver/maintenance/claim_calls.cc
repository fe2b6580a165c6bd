#include "fileserver/maintenance/handlers.h"

namespace cellfs::fileserver {
namespace {

constexpr size_t kMaxClaimTextBytes = 255;

ReplyTask<pb::AcquireClaim> acquire_claim(Context& context, rpc::Call& call,
                                          pb::AcquireClaim::Request request) {
  CO_TRY_ASSIGN(const LocalVolume* const local, context.volumes.find_volume(request.volume_id()));
  CO_TRY_ASSIGN(const ClaimGrant grant, co_await acquire_tool_claim(context, call, request));
  // The previous holder may have been a move.
  const auto copy = context.volumes.get_online_copy(*local);
  if (!copy && copy.error().code != ErrorCode::kNeedsRepair) {
    context.claims.release_claim(local->id, grant.fencing_number);
    co_return std::unexpected(copy.error());
  }
  pb::AcquireClaim::Reply reply;
  *reply.mutable_claim() = describe_claim(context, grant);
  co_return reply;
}

ReplyTask<pb::RenewClaim> renew_claim(Context& context, rpc::Call& /*call*/,
                                      pb::RenewClaim::Request request) {
  CO_TRY_ASSIGN(const ClaimGrant grant, context.claims.renew_claim(VolumeId{request.volume_id()},
                                                                   request.fencing_number()));
  pb::RenewClaim::Reply reply;
  *reply.mutable_claim() = describe_claim(context, grant);
  co_return reply;
}

ReplyTask<pb::ReleaseClaim> release_claim(Context& context, rpc::Call& /*call*/,
                                          pb::ReleaseClaim::Request request) {
  context.claims.release_claim(VolumeId{request.volume_id()}, request.fencing_number());
  co_return {};
}

ReplyTask<pb::ListClaims> list_claims(Context& context, rpc::Call& /*call*/,
                                      pb::ListClaims::Request /*request*/) {
  pb::ListClaims::Reply reply;
  for (const ClaimGrant& grant : context.claims.list_claims()) {
    *reply.add_claims() = describe_claim(context, grant);
  }
  co_return reply;
}

}  // namespace

Task<Result<ClaimGrant>> acquire_tool_claim(Context& context, rpc::Call& call,
                                            const pb::AcquireClaim::Request& request) {
  if (std::max(request.holder().size(), request.purpose().size()) > kMaxClaimTextBytes) {
    co_return make_error(ErrorCode::kNameTooLong, "holder and purpose are limited to {} bytes",
                         kMaxClaimTextBytes);
  }
  call.mark_parked();
  co_return co_await context.claims.acquire_claim(
      {.volume = VolumeId{request.volume_id()},
       .holder = request.holder().empty() ? call.get_identity().name : request.holder(),
       .purpose = request.purpose(),
       .blocks_mutations = true,
       .wait_deadline = std::min(call.get_deadline(), Clock::now() + request.max_wait_ms() * 1ms),
       .connection = call.get_peer().get()});
}

pb::Claim describe_claim(Context& context, const ClaimGrant& grant) {
  const TimePoint now = Clock::now();
  pb::Claim claim;
  claim.set_volume_id(std::to_underlying(grant.request.volume));
  claim.set_volume_name(context.volumes.get_volume(grant.request.volume).get_name());
  claim.set_holder(grant.request.holder);
  claim.set_purpose(grant.request.purpose);
  claim.set_fencing_number(grant.fencing_number);
  claim.set_age_ms(to_milliseconds(now - grant.start_time));
  claim.set_remaining_ms(to_milliseconds(std::max(grant.expiry_time - now, Duration{})));
  return claim;
}

void add_claim_handlers(rpc::Server& server, Context& context) {
  add_task_handler<pb::AcquireClaim>(server, context, acquire_claim);
  add_task_handler<pb::RenewClaim>(server, context, renew_claim);
  add_task_handler<pb::ReleaseClaim>(server, context, release_claim);
  add_task_handler<pb::ListClaims>(server, context, list_claims);
  server.add_disconnect_handler([&context](const std::shared_ptr<rpc::Peer>& peer) {
    context.loop.post([&context, peer] { context.claims.drop_connection(peer.get()); });
  });
}

}  // namespace cellfs::fileserver
