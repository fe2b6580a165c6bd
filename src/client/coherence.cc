#include "client/coherence.h"

#include <algorithm>

#include "client/calls.h"
#include "client/open_files.h"
#include "client/views.h"
#include "client/write_behind/write_behind.h"

namespace cellfs::client {
namespace {

constexpr Duration kRenewalTimeout = 5s;
constexpr Duration kRenewalRetryDelay = 250ms;
constexpr Duration kEpochPollInterval = 100ms;
constexpr Duration kSurrenderTimeout = 1s;

using Invalidations = google::protobuf::RepeatedPtrField<pb::Invalidation>;

void start_renewal(ClientState& client, ServerState& server);

Task<> notify_observer(ClientState& client, pb::Invalidation invalidation) {
  if (CacheObserver* observer = client.options.observer) {
    co_await observer->invalidate(std::move(invalidation));
  }
}

Task<> end_server_callbacks(ClientState& client, const ServerState& server) {
  std::vector<Task<>> notifications;
  for (VolumeState* volume : list_volumes(client)) {
    // The reply that brings a volume's first callbacks may still be in flight.
    if (volume->callback_server == &server || volume->primary_server == &server) {
      notifications.push_back(end_callbacks(client, *volume));
    }
  }
  return wait_for_all(std::move(notifications));
}

// Reports that nothing cached in `epoch` is used any more, by the observer either.
Task<> check_in(ClientState& client, ServerState& server, uint64_t epoch, Task<> notifications) {
  co_await std::move(notifications);
  if (server.lease.get_epoch() == epoch) co_return;
  pb::RenewLease::Request request;
  request.set_callback_epoch(epoch);
  request.set_confirmed_sequence(UINT64_MAX);
  pb::RenewLease::Reply reply;
  const Call call{rpc::get_declaration<pb::RenewLease>(), request, reply};
  // After a failure, the lease expires by itself.
  std::ignore =
      co_await call_server(client, server, call, client.make_background_options(kRenewalTimeout));
}

bool caches_mutable_data(const ClientState& client, const ServerState& server) {
  return std::ranges::any_of(list_volumes(client), [&](const VolumeState* volume) {
    return volume->callback_server == &server && volume->view.kind == pb::VIEW_KIND_READ_WRITE;
  });
}

Task<> poll_epoch(ClientState& client, ServerState& server) {
  while (!client.is_closed() && server.lease.may_be_inherited(Clock::now())) {
    start_renewal(client, server);
    co_await sleep_until(client.loop, Clock::now() + kEpochPollInterval, &client.shutdown);
  }
  server.is_polling_epoch = false;
}

// False if the message is from an obsolete epoch.
bool accept_epoch(ClientState& client, ServerState& server, uint64_t epoch) {
  const uint64_t previous_epoch = server.lease.get_epoch();
  const Lease::EpochOrder order = server.lease.observe_epoch(epoch);
  if (order == Lease::EpochOrder::kChanged) {
    client.spawn_background(
        check_in(client, server, previous_epoch, end_server_callbacks(client, server)));
  }
  return order != Lease::EpochOrder::kObsolete;
}

// Updates the client's cache before its first suspension.
Task<> apply_invalidation(ClientState& client, ServerState& server, uint64_t epoch,
                          pb::Invalidation invalidation) {
  const uint64_t sequence = invalidation.sequence();
  const InodeId inode{invalidation.inode()};
  VolumeState* volume =
      find_volume(client, {VolumeId{invalidation.volume_id()}, invalidation.kind()});
  if (invalidation.volume_id() == 0) {
    co_await end_server_callbacks(client, server);
  } else if (volume != nullptr && volume->release_watch) {
    end_release_callback(*volume);
    // The observer's cache answers without asking the client, so the check cannot wait for a read.
    if (client.options.observer != nullptr) start_release_check(client, *volume);
  } else if (volume != nullptr && inode == InodeId{}) {
    co_await end_callbacks(client, *volume);
  } else if (volume != nullptr) {
    volume->cache.invalidate_inode(inode, Clock::now());
    if (CacheObserver* observer = client.options.observer;
        observer != nullptr && invalidation.allows_deferral()) {
      co_await observer->invalidate_with_deferral(std::move(invalidation), [&] {
        server.lease.defer_invalidation(epoch, sequence);
        if (server.lease.needs_synchronization()) start_renewal(client, server);
      });
    } else {
      co_await notify_observer(client, std::move(invalidation));
    }
  }
  server.lease.finish_invalidation(epoch, sequence);
  if (server.lease.needs_synchronization()) start_renewal(client, server);
}

void apply_invalidations(ClientState& client, ServerState& server, uint64_t epoch,
                         const Invalidations& invalidations) {
  // One renewal confirms the whole batch.
  const bool was_renewing = std::exchange(server.is_renewing, true);
  for (const pb::Invalidation& invalidation : invalidations) {
    if (server.lease.start_invalidation(invalidation.sequence())) {
      client.spawn_background(apply_invalidation(client, server, epoch, invalidation));
    }
  }
  server.is_renewing = was_renewing;
  if (server.lease.needs_synchronization()) start_renewal(client, server);
}

Task<> renew_lease(ClientState& client, ServerState& server) {
  // The notifications of one mutation arrive together. Confirming the first alone would make the
  // others wait a round trip.
  co_await sleep_until(client.loop, Clock::now(), &client.shutdown);
  // After kRenewalTimeout without an answer, no writer waits for a confirmation any more.
  CallOptions options = client.make_background_options(kRenewalTimeout);
  Backoff backoff;
  do {
    client.poll_token_file(Clock::now());
    const pb::RenewLease::Request request = server.lease.make_renewal();
    pb::RenewLease::Reply reply;
    const TimePoint send_time = Clock::now();
    const Call call{rpc::get_declaration<pb::RenewLease>(), request, reply};
    if (!co_await call_server(client, server, call, options)) {
      // Writers may be waiting, and a lost connection is usually replaced at once.
      const Duration delay =
          std::min(backoff.compute_next_delay(client.random), kRenewalRetryDelay);
      co_await sleep_until(client.loop, Clock::now() + delay, &client.shutdown);
      continue;
    }
    backoff = {};
    options = client.make_background_options(kRenewalTimeout);
    if (!accept_epoch(client, server, reply.lease().callback_epoch())) continue;
    server.lease.record_renewal(request);
    server.lease.skip_confirmed_invalidations(reply);
    apply_invalidations(client, server, reply.lease().callback_epoch(), reply.invalidations());
    server.lease.apply_grant(reply.lease(), send_time);
    // A server that has dropped invalidations renews nothing until it starts a new epoch.
    if (reply.lease().lease_ms() == 0) {
      co_await sleep_until(client.loop, Clock::now() + kRenewalRetryDelay, &client.shutdown);
    }
  } while (server.lease.needs_synchronization() && !client.is_closed() &&
           Clock::now() < options.deadline);
  server.is_renewing = false;
}

void start_renewal(ClientState& client, ServerState& server) {
  if (client.is_closed() || std::exchange(server.is_renewing, true)) return;
  client.spawn_background(renew_lease(client, server));
}

// Whether the server may still assume that this client has open files.
bool may_have_holds(const ServerState& server) {
  const TimePoint expiry = server.lease.get_expiry();
  return expiry != TimePoint{} && Clock::now() < expiry + kInitialHoldDuration;
}

Task<> surrender_lease(ClientState& client, ServerState& server) {
  server.lease.surrender(TimePoint::max());
  co_await end_server_callbacks(client, server);
  const pb::SurrenderLease::Request request;
  pb::SurrenderLease::Reply reply;
  const Call call{rpc::get_declaration<pb::SurrenderLease>(), request, reply};
  // After a failure, the lease expires by itself.
  std::ignore =
      co_await call_server(client, server, call, client.make_background_options(kSurrenderTimeout));
  server.lease.surrender(Clock::now());
}

}  // namespace

std::vector<VolumeState*> list_volumes(const ClientState& client) {
  std::vector<VolumeState*> volumes;
  volumes.reserve(client.volumes.size());
  for (const auto& [key, volume] : client.volumes) volumes.push_back(volume.get());
  return volumes;
}

Task<> end_callbacks(ClientState& client, VolumeState& volume) {
  volume.cache.invalidate_all(Clock::now());
  if (volume.release_watch) end_release_callback(volume);
  // Only rights can change in the other views, and the observer does not cache those.
  if (volume.view.kind != pb::VIEW_KIND_READ_WRITE) return wait_for_all({});
  if (client.write_behind) client.write_behind->surrender_lease(volume.view.volume);
  pb::Invalidation invalidation;
  invalidation.set_volume_id(std::to_underlying(volume.view.volume));
  return notify_observer(client, std::move(invalidation));
}

bool extend_lease(ClientState& client, ServerState& server, const pb::LeaseState& lease,
                  TimePoint send_time) {
  if (lease.callback_epoch() == 0 || !accept_epoch(client, server, lease.callback_epoch())) {
    return false;
  }
  server.lease.apply_grant(lease, send_time);
  if (server.lease.needs_synchronization()) start_renewal(client, server);
  return true;
}

bool accept_lease(ClientState& client, VolumeState& volume, ServerState& server,
                  const pb::LeaseState& lease, TimePoint send_time) {
  if (!extend_lease(client, server, lease, send_time)) return false;
  const ServerState* previous_server = std::exchange(volume.callback_server, &server);
  if (previous_server != nullptr && previous_server != &server && !volume.release_watch)
    client.spawn_background(end_callbacks(client, volume));
  return true;
}

void maintain_lease(ClientState& client, ServerState& server, TimePoint now) {
  if (server.lease.is_half_expired(now)) start_renewal(client, server);
}

void verify_epoch(ClientState& client, ServerState& server) {
  if (client.is_closed() || !caches_mutable_data(client, server)) return;
  if (!std::exchange(server.is_polling_epoch, true))
    client.spawn_background(poll_epoch(client, server));
}

void handle_notification(ClientState& client, ServerState& server, uint32_t method_id,
                         std::string_view payload) {
  if (method_id != rpc::get_declaration<pb::Invalidate>().id()) return;
  const auto request = rpc::Channel::parse_payload<pb::Invalidate::Request>(payload);
  if (request && accept_epoch(client, server, request->callback_epoch())) {
    apply_invalidations(client, server, request->callback_epoch(), request->invalidations());
  }
}

TimePoint Client::get_lease_expiry(VolumeId volume) const {
  const VolumeState* state = find_volume(*state_, {volume});
  if (state == nullptr || state->callback_server == nullptr) return {};
  return state->callback_server->lease.get_expiry();
}

Task<> Client::surrender_leases() {
  std::vector<Task<>> surrenders;
  for (const auto& server : state_->servers) {
    if (may_have_holds(*server)) surrenders.push_back(surrender_lease(*state_, *server));
  }
  co_await wait_for_all(std::move(surrenders));
}

}  // namespace cellfs::client
