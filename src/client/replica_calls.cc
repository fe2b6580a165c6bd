// Drives a HedgedRead on the network.
#include <algorithm>

#include "client/calls.h"
#include "client/views.h"

namespace cellfs::client {
namespace {

ErrorKind classify_payload(const Result<std::string_view>& payload) {
  return payload ? ErrorKind::kFinal : classify_error(payload.error());
}

void start_probe(ClientState& client, ServerState& server, TimePoint now) {
  server.channel.start_call(
      *server.probe_method, *server.probe_request, now + kSuspectDelay,
      [weak_client = client.weak_from_this(), &server](Result<std::string_view> payload) {
        if (weak_client.expired()) return;
        const ErrorKind kind = classify_payload(payload);
        server.health.finish_probe(Clock::now(),
                                   kind == ErrorKind::kFinal || kind == ErrorKind::kMisrouted);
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
        options_(options),
        schedule_(client, volume, options),
        read_(client.hedge_budget) {}

  Task<Result<Attempt>> run() {
    while (!result_) {
      const TimePoint now = Clock::now();
      add_copies(now);
      mark_overdue_attempts(now);
      if (copy_error_ && (now >= copy_error_deadline_ || !read_.has_remaining_copy(now))) {
        result_ = std::unexpected(*copy_error_);
      } else if (Result<> progress = schedule_.check_progress(now); !progress) {
        result_ = std::unexpected(std::move(progress).error());
      } else {
        if (const std::optional<size_t> index = read_.start_attempt(now)) send_to_copy(*index, now);
        co_await wait_until(
            std::min({read_.get_next_attempt_time(), copy_error_deadline_, options_.deadline}));
      }
    }
    co_return *result_;
  }

 private:
  struct Copy {
    ServerState* server = nullptr;
    std::optional<TimePoint> send_time;
    bool is_overdue = false;
  };

  // Also finds the copies that a refreshed location has added.
  void add_copies(TimePoint now) {
    boost::container::small_vector<ServerState*, 4> replicas;
    for (const Endpoint& endpoint : volume_.location->replicas) {
      replicas.push_back(&client_.get_server(endpoint));
    }
    std::ranges::sort(replicas, {}, &ServerState::preference);
    for (ServerState* server : replicas) add_copy(*server, /*is_last_resort=*/false, now);
    add_copy(client_.get_server(volume_.location->server), /*is_last_resort=*/true, now);
  }

  void add_copy(ServerState& server, bool is_last_resort, TimePoint now) {
    if (std::ranges::find(copies_, &server, &Copy::server) != copies_.end()) return;
    copies_.push_back({.server = &server});
    read_.add_copy(server.health, is_last_resort);
    if (server.probe_request && server.health.try_start_probe(now)) {
      start_probe(client_, server, now);
    }
  }

  void mark_overdue_attempts(TimePoint now) {
    for (Copy& copy : copies_) {
      if (!copy.send_time || copy.is_overdue) continue;
      if (now < *copy.send_time + copy.server->health.get_hedge_delay()) continue;
      copy.is_overdue = true;
      copy.server->health.add_overdue_read();
      save_probe_request(*copy.server);
    }
  }

  void save_probe_request(ServerState& server) const {
    server.probe_method = &call_.method;
    server.probe_request.reset(call_.request.New());
    server.probe_request->CheckTypeAndMergeFrom(call_.request);
  }

  void send_to_copy(size_t index, TimePoint now) {
    copies_[index].send_time = now;
    start_attempt(client_, *copies_[index].server, call_, options_,
                  [self = std::static_pointer_cast<ReplicaCall>(shared_from_this()),
                   index](Result<std::string_view> payload) {
                    if (!self->weak_client_.expired())
                      self->handle_reply(index, std::move(payload));
                  });
  }

  void handle_reply(size_t index, Result<std::string_view> payload) {
    const TimePoint now = Clock::now();
    Copy& copy = copies_[index];
    const Attempt attempt{copy.server, *std::exchange(copy.send_time, std::nullopt)};
    ServerHealth& health = copy.server->health;
    if (std::exchange(copy.is_overdue, false)) health.remove_overdue_read();
    const ErrorKind kind = classify_payload(payload);
    if (kind == ErrorKind::kFinal) health.record_service(now - attempt.send_time);
    if (kind == ErrorKind::kBusy) health.record_refusal(now, payload.error().retry_delay);
    if (kind == ErrorKind::kUnreachable) health.record_failure();
    if (result_) return;  // call_ refers to messages that no longer exist.

    if (health.get_level(now) == HealthLevel::kSuspect) save_probe_request(*copy.server);
    if (options_.trace != nullptr) options_.trace->server = copy.server->endpoint.name;
    if (Result<> parsed = parse_reply(std::move(payload), call_.reply)) {
      client_.hedge_budget.record_success();
      copy.server->retry_budget.record_success();
      result_ = attempt;
    } else {
      handle_error(index, std::move(parsed).error(), now);
    }
    wake();
  }

  void handle_error(size_t index, Error error, TimePoint now) {
    ServerState& server = *copies_[index].server;
    if (classify_error(error) != ErrorKind::kFinal) {
      read_.fail_attempt(index, schedule_.record_error(server, std::move(error), now));
    } else if (error.code == ErrorCode::kUnauthenticated && client_.reload_token()) {
      read_.fail_attempt(index, now);
    } else if (may_differ_between_copies(server, error.code, now)) {
      read_.fail_attempt(index, TimePoint::max());
      copy_error_ = std::move(error);
      copy_error_deadline_ = std::min(copy_error_deadline_, now + kSuspectDelay);
    } else {
      result_ = std::unexpected(std::move(error));
    }
  }

  // Another copy may have undamaged data, or retain a release that this one has dropped.
  bool may_differ_between_copies(const ServerState& server, ErrorCode code, TimePoint now) const {
    if (code != ErrorCode::kStale) return code == ErrorCode::kIo || code == ErrorCode::kCorrupt;
    return !call_.accepts_newer_release &&
           !(volume_.callback_server == &server && is_release_current(volume_, now));
  }

  ClientState& client_;
  std::weak_ptr<ClientState> weak_client_;
  VolumeState& volume_;
  Call call_;
  CallOptions options_;
  RetrySchedule schedule_;
  HedgedRead read_;
  boost::container::small_vector<Copy, 5> copies_;  // Indexed as in read_.
  // The result if no other copy does better by copy_error_deadline_.
  std::optional<Error> copy_error_;
  TimePoint copy_error_deadline_ = TimePoint::max();
  std::optional<Result<Attempt>> result_;
};

}  // namespace

Task<Result<Attempt>> call_replicas(ClientState& client, VolumeState& volume, const Call& call,
                                    const CallOptions& options) {
  const auto replica_call = std::make_shared<ReplicaCall>(client, volume, call, options);
  co_return co_await replica_call->run();
}

}  // namespace cellfs::client
