// Drives a HedgedRead on the network.
#include <algorithm>
#include <span>

#include "auth/token.h"
#include "base/retirement.h"
#include "client/calls.h"
#include "client/views.h"

namespace cellfs::client {
namespace {

// How long the other copies have to answer a read that one copy's disk has failed.
constexpr Duration kDamageFailoverTimeout = 10s;
constexpr size_t kMaxSmallReplyBytes = 64 * kKiB;  // These can overtake larger ones.
constexpr uint32_t kMaxProbeBytes = 4 * kKiB;      // A probe tests the disk, not the link.
constexpr uint32_t kMinBulkReadBytes = 256 * kKiB;
// Further copies get a read only if these fail. That bounds the connections during an overload.
constexpr size_t kPreferredCopyCount = 5;
// Short, because during a release all readers would stay on the copy that received it first.
constexpr Duration kDeclineDuration = 300ms;
// One probe in this many also looks the volume up, since the server's address may have changed.
constexpr unsigned kProbesPerLookup = 16;
constexpr Duration kProbeLookupInterval = 1min;
// A read that waits this long looks for new copies, since busy replies do not list them.
constexpr Duration kWaitingLookupInterval = 4s;
// If all copies are silent, it waits for the takeover of the read-write volume.
constexpr Duration kSilentLookupInterval = 500ms;
// An open file's release may remain only in the read-write volume. During the handoff of a move,
// every server that the client knows denies having it. The timeout runs from the last sign of that.
constexpr Duration kHandoffTimeout = 3s;
constexpr Duration kHandoffPollInterval = 100ms;

AttemptOutcome classify_payload(const Result<std::string_view>& payload) {
  switch (payload ? ErrorKind::kFinal : classify_error(payload.error())) {
    case ErrorKind::kFinal:
      return AttemptOutcome::kServed;
    case ErrorKind::kBusy:
      return payload.error().detail == rpc::Channel::kNoCreditDetail ? AttemptOutcome::kNoCredit
                                                                     : AttemptOutcome::kBusy;
    case ErrorKind::kUnreachable:
      return AttemptOutcome::kUnreachable;
    case ErrorKind::kMisrouted:
      return AttemptOutcome::kDeclined;
  }
}

bool is_bulk_read(const Call& call) {
  const auto* read = dynamic_cast<const pb::ReadFile::Request*>(&call.request);
  return read != nullptr && read->length() >= kMinBulkReadBytes;
}

const std::vector<ServerState*>& sort_replicas(ClientState& client, VolumeState& volume) {
  if (volume.replica_endpoints == volume.location->replicas) return volume.replica_servers;
  volume.replica_endpoints = volume.location->replicas;
  volume.replica_servers.clear();
  for (const Endpoint& endpoint : volume.replica_endpoints)
    volume.replica_servers.push_back(&client.get_server(endpoint));
  std::ranges::sort(volume.replica_servers, {}, &ServerState::preference);
  return volume.replica_servers;
}

void start_probe(ClientState& client, ServerState& server, TimePoint send_time) {
  start_attempt(client, server, *server.probe_method, *server.probe_request,
                {send_time + kProbeInterval},
                [weak_client = client.weak_from_this(), &server,
                 send_time](Result<std::string_view> payload) {
                  if (weak_client.expired()) return;
                  const TimePoint now = Clock::now();
                  server.health.finish_probe(now, classify_payload(payload), now - send_time);
                });
}

// Shared with the attempts, which report to their server's health even after the read has ended.
class ReplicaCall : public Waiter {
 public:
  ReplicaCall(ClientState& client, VolumeState& volume, const Call& call,
              const CallOptions& options)
      : Waiter(client.loop, options.cancellation),
        client_(client),
        weak_client_(client.weak_from_this()),
        volume_(volume),
        call_(call),

        schedule_(client, volume, options),
        read_(client.hedge_budget, is_bulk_read(call)) {}

  Task<Result<Attempt>> run() {
    while (!result_) {
      const TimePoint now = Clock::now();
      if (now >= next_lookup_time_) {
        client_.locations->start_refresh(volume_.view.volume, are_all_copies_silent(now)
                                                                  ? kSilentLookupInterval
                                                                  : kWaitingLookupInterval);
        next_lookup_time_ = now + kSilentLookupInterval;
      }
      add_copies(now);
      for (const Attempt& copy : copies_) update_link_state(*copy.server);
      if (now >= handoff_poll_time_) poll_read_write_server(now);

      if (copy_error_ && (now >= copy_error_deadline_ || !can_other_copy_answer())) {
        result_ = std::unexpected(get_copy_error());
      } else if (Result<> progress = schedule_.check_progress(now); !progress) {
        result_ = std::unexpected(std::move(progress).error());
      } else {
        if (const std::optional<size_t> index = read_.start_attempt(now)) send_to_copy(*index, now);
        co_await wait_until(std::min({read_.get_next_attempt_time(), copy_error_deadline_,
                                      next_lookup_time_, handoff_poll_time_, options_.deadline}));
      }
    }
    save_probe_requests();
    co_return *result_;
  }

 private:
  void update_link_state(ServerState& server) const {
    server.health.record_progress(server.channel.get_progress_time());
    server.health.record_activity(server.channel.get_activity_time());
    server.health.set_link_latency(client_.link_latency.get_latency());
  }

  bool are_all_copies_silent(TimePoint now) const {
    return std::ranges::all_of(copies_, [now](const Attempt& copy) {
      return copy.server->channel.get_activity_time() + kWaitingLookupInterval / 2 < now;
    });
  }

  // The read-write volume's server could not look for the release in that volume.
  bool is_awaiting_handoff(const ServerState& server, const Error& error) const {
    return call_.is_for_open_file && server.endpoint == volume_.location->server &&
           (error.code == ErrorCode::kStale || error.code == ErrorCode::kReleaseMissing) &&
           error.retry_delay > 0ms;
  }

  void start_handoff_polls(TimePoint now) {
    handoff_poll_time_ = std::min(handoff_poll_time_, now + kHandoffPollInterval);
    handoff_deadline_ = now + kHandoffTimeout;
  }

  void poll_read_write_server(TimePoint now) {
    handoff_poll_time_ = now < handoff_deadline_ ? now + kHandoffPollInterval : TimePoint::max();
    client_.locations->start_refresh(volume_.view.volume, kHandoffPollInterval);
    for (size_t index = 0; index < copies_.size(); ++index) {
      const ServerState* server = copies_[index].server;
      if (server->endpoint == volume_.location->server && servers_without_release_.contains(server))
        read_.delay_copy(index, now);
    }
  }

  // Also finds the copies that a refreshed location has added.
  void add_copies(TimePoint now) {
    std::span replicas(sort_replicas(client_, volume_));
    const bool has_reserve =
        replicas.size() > kPreferredCopyCount && (copies_.empty() || read_.has_responsive_copy());
    if (has_reserve) replicas = replicas.first(kPreferredCopyCount);
    std::erase_if(volume_.declining_servers,
                  [now](const auto& item) { return now >= item.second; });
    for (ServerState* server : replicas) {
      if (!volume_.declining_servers.contains(server))
        add_copy(*server, /*is_last_resort=*/false, now);
    }
    if (!has_reserve)
      add_copy(client_.get_server(volume_.location->server), /*is_last_resort=*/true, now);
    for (ServerState* server : replicas) add_copy(*server, /*is_last_resort=*/true, now);
  }

  void add_copy(ServerState& server, bool is_last_resort, TimePoint now) {
    if (std::ranges::find(copies_, &server, &Attempt::server) != copies_.end()) return;
    copies_.push_back({.server = &server});
    read_.add_copy(server.health, is_last_resort);
    if (server.probe_request && server.health.try_start_probe(now)) {
      start_probe(client_, server, now);
      if (client_.random() % kProbesPerLookup == 0)
        client_.locations->start_refresh(volume_.view.volume, kProbeLookupInterval);
    }
  }

  // Keeps this read as the probe of each server that it found unhealthy.
  void save_probe_requests() const {
    for (const Attempt& copy : copies_) {
      ServerState* server = copy.server;
      if (copy.send_time == TimePoint{} || server->health.is_healthy()) continue;
      server->probe_method = &call_.method;
      server->probe_request.reset(call_.request.New());
      server->probe_request->CheckTypeAndMergeFrom(call_.request);
      if (auto* read = dynamic_cast<pb::ReadFile::Request*>(server->probe_request.get())) {
        read->set_length(std::min(read->length(), kMaxProbeBytes));
      }
    }
  }

  void send_to_copy(size_t index, TimePoint now) {
    copies_[index].send_time = now;
    start_attempt(client_, *copies_[index].server, call_.method, call_.request, options_,
                  [self = std::static_pointer_cast<ReplicaCall>(shared_from_this()),
                   index](Result<std::string_view> payload) {
                    if (!self->weak_client_.expired())
                      self->handle_reply(index, std::move(payload));
                  });
  }

  // The read meanwhile tries the other copies, and so takes the first credit that any grants.
  void start_credit_wait(size_t index) {
    ServerState& server = *copies_[index].server;
    server.health.add_credit_waits(1);
    reserve_credit(server, call_, options_,
                   [this, weak_self = weak_from_this(), weak_client = weak_client_, &server,
                    index](const Result<std::string_view>& credit) {
                     if (weak_client.expired()) return;
                     server.health.add_credit_waits(-1);
                     const auto self = weak_self.lock();
                     if (!self || result_) return;
                     const TimePoint now = Clock::now();
                     if (read_.finish_credit_wait(index, credit.has_value(), now))
                       send_to_copy(index, now);
                     wake();
                   });
  }

  void handle_reply(size_t index, Result<std::string_view> payload) {
    const TimePoint now = Clock::now();
    const Attempt copy = copies_[index];
    update_link_state(*copy.server);
    if (payload && payload->size() > kMaxSmallReplyBytes) {
      copy.server->health.record_large_reply(copy.send_time, payload->size());
      if (result_ && now - copy.send_time > kRerouteDelay)
        copy.server->health.load.record_wasted_reply(now, client_.random);
    } else if (payload && !copy.server->health.load.is_congested(now)) {
      const TimePoint start_time =
          std::clamp(copy.server->health.get_connect_time(), copy.send_time, now);
      client_.link_latency.record_read(copy.server->preference, now - start_time);
    }
    read_.finish_attempt(index, classify_payload(payload), now);
    if (result_) return;  // call_ refers to messages that no longer exist.

    if (options_.trace != nullptr) options_.trace->server = copy.server->endpoint.name;
    if (Result<> parsed = parse_reply(std::move(payload), call_.reply)) {
      client_.hedge_budget.record_success();

      result_ = copy;
    } else {
      handle_error(index, std::move(parsed).error(), now);
    }
    wake();
  }

  void handle_error(size_t index, Error error, TimePoint now) {
    ServerState& server = *copies_[index].server;
    if (is_awaiting_handoff(server, error)) {
      servers_without_release_.erase(&server);
      start_handoff_polls(now);
      read_.delay_copy(index, now + kHandoffPollInterval);
      return;
    }
    if (error.code == ErrorCode::kStale || error.code == ErrorCode::kReleaseMissing ||
        error.code == ErrorCode::kNoSuchVolume || error.code == ErrorCode::kMoved) {
      servers_without_release_.insert(&server);
    }
    if (error.code == ErrorCode::kBusy && error.detail == rpc::Channel::kNoCreditDetail) {
      schedule_.record_error(server, std::move(error), now);
      start_credit_wait(index);
    } else if (classify_error(error) != ErrorKind::kFinal) {
      if (classify_error(error) == ErrorKind::kMisrouted)
        volume_.declining_servers[&server] = now + kDeclineDuration;
      read_.delay_copy(index, TimePoint::max());  // So that only the other copies count.
      read_.delay_copy(index, schedule_.record_error(server, std::move(error), now,
                                                     read_.has_responsive_copy()));
    } else if (client_.has_new_token(error, copies_[index].send_time)) {
      read_.delay_copy(index, now);
    } else if (client_.needs_login(error, options_.login_wait)) {
      schedule_.log_wait(error, now);
      read_.delay_copy(index, now + kLoginPollInterval);
    } else if (error.detail == kIsolatedDenialDetail ||
               auth::is_disputed_expiry(error, client_.credentials.token)) {
      read_.delay_copy(index, TimePoint::max());
      // A valid token's read may take as long as it would without that copy.
      if (error.detail == kIsolatedDenialDetail)
        copy_error_deadline_ = std::min(copy_error_deadline_, now + kDamageFailoverTimeout);
      if (!copy_error_) copy_error_ = std::move(error);
    } else if (may_differ_between_copies(server, error.code)) {
      read_.delay_copy(index, TimePoint::max());
      if (error.code != ErrorCode::kStale) {
        copy_error_deadline_ = std::min(copy_error_deadline_, now + kDamageFailoverTimeout);
      } else if (!call_.is_for_open_file) {
        copy_error_deadline_ = std::min(copy_error_deadline_, now + kSuspectDelay);
      } else if (!has_stale_copy_) {
        start_handoff_polls(now);
      }
      has_stale_copy_ |= error.code == ErrorCode::kStale;
      has_damaged_copy_ |= error.code != ErrorCode::kStale;
      copy_error_ = attribute_disk_error(server, std::move(error));
    } else {
      result_ = std::unexpected(std::move(error));
    }
  }

  // Another copy may have undamaged data, or retain a release that this one has dropped.
  bool may_differ_between_copies(const ServerState& server, ErrorCode code) const {
    if (code != ErrorCode::kStale) return code == ErrorCode::kIo || code == ErrorCode::kCorrupt;
    return !call_.accepts_newer_release && &server != call_.server_with_release;
  }

  bool may_listed_copy_retain_release() const {
    const VolumeLocation& location = *volume_.location;
    for (size_t index = 0; index < copies_.size(); ++index) {
      const ServerState* server = copies_[index].server;
      const bool is_listed = server->endpoint == location.server ||
                             std::ranges::count(location.replicas, server->endpoint) > 0;
      if (is_listed && read_.is_retryable(index) && !servers_without_release_.contains(server))
        return true;
    }
    return false;
  }

  // Damage is local to one copy, so even a busy or unreachable one is worth waiting for.
  bool can_other_copy_answer() const {
    if (handoff_poll_time_ != TimePoint::max()) return true;
    if (call_.is_for_open_file && has_stale_copy_ && may_listed_copy_retain_release()) return true;
    return has_damaged_copy_ ? read_.has_retryable_copy() : read_.has_remaining_copy();
  }

  Error get_copy_error() const {
    Error error = *copy_error_;
    if (has_stale_copy_ && call_.follows_releases) error.code = ErrorCode::kReleaseMissing;
    return error;
  }

  ClientState& client_;
  std::weak_ptr<ClientState> weak_client_;
  VolumeState& volume_;
  Call call_;
  RetrySchedule schedule_;
  const CallOptions& options_ = schedule_.get_options();
  HedgedRead read_;
  boost::container::small_vector<Attempt, 5> copies_;  // The latest attempts, indexed as in read_.
  // The result if no other copy does better by copy_error_deadline_.
  std::optional<Error> copy_error_;
  TimePoint copy_error_deadline_ = TimePoint::max();
  TimePoint next_lookup_time_ = Clock::now() + kWaitingLookupInterval;
  TimePoint handoff_poll_time_ = TimePoint::max();
  TimePoint handoff_deadline_;
  std::set<const ServerState*> servers_without_release_;
  bool has_stale_copy_ = false;
  bool has_damaged_copy_ = false;
  std::optional<Result<Attempt>> result_;
};

}  // namespace

Task<Result<Attempt>> call_replicas(ClientState& client, VolumeState& volume, const Call& call,
                                    const CallOptions& options) {
  co_await await_call_capacity(client, volume, client.pending_replica_call_count, options);
  const PendingCall pending_call(client.pending_replica_call_count);
  CO_TRY(pending_call.check_limit(client));
  const auto replica_call = std::make_shared<ReplicaCall>(client, volume, call, options);
  co_return co_await replica_call->run();
}

void apply_routing_hints(ClientState& client, VolumeState& volume, ServerState& server,
                         const pb::ReadReplyHeader& header) {
  volume.last_read_server = &server;
  server.health.load.record_report(Clock::now(), header.server_load(), client.random);
  if (header.has_replica_list())
    client.locations->apply_replica_list(volume.view.volume, header.replica_list());
}

void send_to_all_copies(ClientState& client, const VolumeState& volume,
                        const pb::MethodDeclaration& method, const rpc::Message& request,
                        TimePoint deadline) {
  std::vector<Endpoint> endpoints(volume.location->replicas.begin(),
                                  volume.location->replicas.end());
  if (std::ranges::count(endpoints, volume.location->server) == 0)
    endpoints.push_back(volume.location->server);
  for (const Endpoint& endpoint : endpoints) {
    start_attempt(client, client.get_server(endpoint), method, request, {deadline},
                  [weak_client = client.weak_from_this(),
                   is_read_write_server = endpoint == volume.location->server,
                   id = volume.view.volume](const Result<std::string_view>& reply) {
                    // Replies list the current copies, but not the read-write volume's server.
                    const auto client = weak_client.lock();
                    if (!client || client->is_closed() || reply) return;
                    const ErrorKind kind = classify_error(reply.error());
                    if (kind == ErrorKind::kMisrouted || kind == ErrorKind::kUnreachable ||
                        (is_read_write_server && reply.error().code == ErrorCode::kStale))
                      client->locations->start_refresh(id, kWaitingLookupInterval);
                  });
  }
}

}  // namespace cellfs::client
