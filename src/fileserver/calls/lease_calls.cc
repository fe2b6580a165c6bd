// Calls that concern a session and read no volume.
#include "fileserver/calls/handlers.h"

namespace cellfs::fileserver {
namespace {

constexpr int kMaxAwaitedInodeCount = 4096;

void renew_lease(ServiceState& state, rpc::Call call, const pb::RenewLease::Request& request) {
  const TimePoint now = Clock::now();
  const bool may_renew = now < state.renewal_deadline.load();
  if (request.confirmed_sequence() == UINT64_MAX) {
    const SessionKey key = get_session_key(call);
    state.callbacks.get_recovery_hold().check_in({key.session, key.user, request.callback_epoch()});
    return call.send_reply(pb::RenewLease::Reply());
  }
  std::shared_ptr<Session> session;
  pb::RenewLease::Reply reply;
  do {  // The renewal itself ends a session whose invalidations overflowed.
    session = state.open_session(call);
    reply = session->renew_lease(request, now);
  } while (session->is_ended());
  if (!may_renew) reply.mutable_lease()->clear_lease_ms();
  state.record_lease(*session, now);
  call.send_reply(reply);
}

void surrender_lease(ServiceState& state, rpc::Call call, const pb::SurrenderLease::Request&) {
  if (const auto session = state.find_session(call)) session->surrender_lease();
  call.send_reply(pb::SurrenderLease::Reply());
}

void await_acknowledgement(ServiceState& state, rpc::Call call,
                           const pb::AwaitAcknowledgement::Request& request) {
  const Result<> result = check_count("inodes", request.inodes_size(), kMaxAwaitedInodeCount);
  if (!result) return call.send_error(result.error());
  const Result<ResolvedView> view = state.volumes.resolve_view(request.view());
  if (!view && view.error().code != ErrorCode::kClaimed) return call.send_error(view.error());
  const VolumeId volume{request.view().volume_id()};
  call.set_volume(volume);
  call.mark_parked();
  const ServedPartition* const partition = view ? view->copy->partition : nullptr;
  const auto barrier = std::make_shared<Barrier>([call = std::move(call), partition](bool) mutable {
    // A failure of the disk also ends the hold for a standby that lacks the changes.
    const Result<> usable = partition != nullptr ? partition->check_usable() : Result<>();
    usable ? call.send_reply(pb::AwaitAcknowledgement::Reply()) : call.send_error(usable.error());
  });
  const TimePoint now = Clock::now();
  for (const uint64_t inode : std::set(request.inodes().begin(), request.inodes().end())) {
    state.callbacks.await_invalidations({volume, InodeId{inode}}, barrier, now);
    state.pending_names.await_names({volume, InodeId{inode}}, barrier);
  }
}

void present_receipts(ServiceState& state, rpc::Call call,
                      const pb::PresentReceipts::Request& request) {
  const Result<> result = check_count("receipts", request.receipts_size(), kMaxPartitionCount);
  if (!result) return call.send_error(result.error());
  for (const pb::Receipt& receipt : request.receipts()) state.volumes.check_receipt(receipt);
  call.send_reply(pb::PresentReceipts::Reply());
}

}  // namespace

void register_lease_handlers(ServiceState& state, rpc::Server& server) {
  server.add_handler<pb::RenewLease>(std::bind_front(renew_lease, std::ref(state)));
  server.add_handler<pb::SurrenderLease>(std::bind_front(surrender_lease, std::ref(state)));
  server.add_handler<pb::AwaitAcknowledgement>(
      std::bind_front(await_acknowledgement, std::ref(state)));
  server.add_handler<pb::PresentReceipts>(std::bind_front(present_receipts, std::ref(state)));
}

}  // namespace cellfs::fileserver
