#include "client/calls.h"

#include <algorithm>
#include <charconv>
#include <tuple>

#include "base/busy_error.h"
#include "base/log.h"
#include "base/request_retention.h"
#include "client/failover_watch.h"
#include "client/views.h"
#include "rpc/frame.h"
#include "rpc/refusal.h"

namespace cellfs::client {
namespace {

// How long a volume may be offline before that is the answer. It covers a handoff.
constexpr Duration kOfflineTimeout = 3s;
// The least time between location lookups that errors cause.
constexpr Duration kMisroutedLookupInterval = 100ms;
constexpr Duration kUnreachableLookupInterval = 2s;
// A server that stops on purpose hands its volumes over just before it becomes unreachable.
constexpr Duration kHandoverLookupInterval = 400ms;
// A server that answers only pings must not keep a call after its volume is served elsewhere.
constexpr Duration kAttemptTimeout = 60s;
// How long after its start the server may begin an attempt of a mutation. A caller that gives up
// waits at most this long. It doubles after each late attempt, for slow links and disks.
constexpr Duration kInitialExecutionWindow = 2s;
constexpr Duration kExecutionWindowPerKiB = 4ms;  // Sends the request at 2 Mbit/s.
constexpr Duration kUnsentCallMargin = 10ms;
constexpr Duration kWaitLogDelay = 5s;
constexpr Duration kWaitLogInterval = 5min;

ServerState& get_primary_server(ClientState& client, VolumeState& volume) {
  if (volume.primary_server == nullptr ||
      volume.primary_server->endpoint != volume.location->server) {
    volume.primary_server = &client.get_server(volume.location->server);
  }
  return *volume.primary_server;
}

// Whether the server gives `code` only after it has found that a mutation is no duplicate.
bool is_execution_error(ErrorCode code) {
  switch (code) {
    case ErrorCode::kNotFound:
    case ErrorCode::kExists:
    case ErrorCode::kNotDirectory:
    case ErrorCode::kIsDirectory:
    case ErrorCode::kNotEmpty:
    case ErrorCode::kNameTooLong:
    case ErrorCode::kTooManyLinks:
    case ErrorCode::kQuotaExceeded:
    case ErrorCode::kNoAttribute:
    case ErrorCode::kLocked:
    case ErrorCode::kLockLost:
    case ErrorCode::kConflict:
      return true;
    default:
      return false;
  }
}

// The first attempt of a mutation that went unanswered, and so may have been executed.
struct UnansweredAttempt {
  TimePoint send_time;
  int32_t user = 0;
};

// Fails if the server might execute a new attempt although it has executed `attempt`.
Result<> check_duplicate_detection(const ClientState& client, const UnansweredAttempt& attempt,
                                   TimePoint now) {
  const Duration retention =
      client.options.waits_for_offline_volumes ? kLongRequestRetention : kRequestRetention;
  if (now - attempt.send_time > retention - retention / 10) {
    return make_error(ErrorCode::kTimeout, "the server no longer has the request ID");
  }
  if (client.user == attempt.user) return {};
  return make_error(ErrorCode::kUnauthenticated, "the token is now another user's");
}

// Returns whether the call can be sent, which must happen before the next suspension.
Task<bool> wait_for_credit(ServerState& server, const Call& call, const CallOptions& options) {
  struct Reservation : Waiter {
    using Waiter::Waiter;
    bool has_credit = false;
  };
  const auto reservation =
      std::make_shared<Reservation>(server.channel.get_loop(), options.cancellation);
  reserve_credit(
      server, call, options,
      [weak_reservation = std::weak_ptr(reservation)](const Result<std::string_view>& result) {
        const auto reservation = weak_reservation.lock();
        if (!reservation) return;
        reservation->has_credit = result.has_value();
        reservation->wake();
      });
  co_await reservation->wait_until(TimePoint::max());
  co_return reservation->has_credit;
}

}  // namespace

TimePoint get_deadline(const ClientState& client, const VolumeState& volume,
                       const CallOptions& options) {
  TimePoint deadline = options.deadline;
  if (options.stall_timeout == 0s) return deadline;
  for (const auto& server : client.servers) {
    const bool is_replica = volume.view.kind == pb::VIEW_KIND_RELEASE &&
                            std::ranges::count(volume.location->replicas, server->endpoint) > 0;
    if (!is_replica && server->endpoint != volume.location->server) continue;
    // A refused call makes progress while the client's other calls complete. A cap lets a
    // call's bytes pass at once, and then delays the next call by the time that they would take.
    const TimePoint activity_time = std::max(
        {server->channel.get_progress_time(), server->channel.get_capped_time(),
         options.extends_deadline_while_busy ? server->busy_time
                                             : std::min(server->busy_time, server->success_time)});
    deadline = std::max(deadline, activity_time + options.stall_timeout);
  }
  return deadline;
}

Task<Result<>> await_result(ClientState& client, const VolumeState& volume, SharedResult result,
                            CallOptions options) {
  while (true) {
    const Result<> outcome = co_await result.wait(client.loop, options);
    if (result.has_result() || is_cancelled(options)) co_return outcome;
    options.deadline = get_deadline(client, volume, options);
    if (Clock::now() >= options.deadline) co_return outcome;
  }
}

Task<Result<>> Client::await_result(View view, SharedResult result, CallOptions options) {
  state_->set_default_deadline(options);
  const auto volume = get_volume(*state_, view).shared_from_this();
  co_return co_await client::await_result(*state_, *volume, std::move(result), options);
}

ErrorKind classify_error(const Error& error) {
  switch (error.code) {
    case ErrorCode::kBusy:
    case ErrorCode::kClaimed:
      return ErrorKind::kBusy;
    case ErrorCode::kUnavailable:
    case ErrorCode::kTimeout:
    case ErrorCode::kOutcomeUnknown:
    case ErrorCode::kNoMajority:
      return ErrorKind::kUnreachable;
    case ErrorCode::kMoved:
    case ErrorCode::kNoSuchVolume:
    case ErrorCode::kOffline:
    case ErrorCode::kNeedsRepair:
    case ErrorCode::kReleaseMissing:
      return ErrorKind::kMisrouted;
    case ErrorCode::kStale:  // The detail is the server's incarnation, if that differs.
      return error.detail.empty() ? ErrorKind::kFinal : ErrorKind::kMisrouted;
    default:
      return ErrorKind::kFinal;
  }
}

Error attribute_disk_error(const ServerState& server, Error error) {
  const bool is_disk_error = error.code == ErrorCode::kIo || error.code == ErrorCode::kCorrupt ||
                             error.code == ErrorCode::kNoSpace;
  if (!is_disk_error) return error;
  return add_context(std::move(error), server.endpoint.name).error();
}

Result<> PendingCall::check_limit(const ClientState& client) const {
  if (pending_count_ <= client.options.max_pending_calls) return {};
  // The message is short enough to need no allocation.
  return std::unexpected(Error{.code = ErrorCode::kBusy, .message = "too many calls"});
}

Task<> await_call_capacity(ClientState& client, const VolumeState& volume,
                           const size_t& pending_count, const CallOptions& options) {
  for (Backoff backoff; client.options.waits_for_offline_volumes &&
                        pending_count >= client.options.max_pending_calls &&
                        !is_cancelled(options);) {
    const TimePoint deadline = get_deadline(client, volume, options);
    if (Clock::now() >= deadline) break;
    co_await sleep_until(
        client.loop, std::min(Clock::now() + backoff.compute_next_delay(client.random), deadline),
        options.cancellation);
  }
}

Result<> RetrySchedule::check_progress(TimePoint now) {
  if (is_cancelled(options_)) return make_error(ErrorCode::kCancelled, "interrupted");
  client_.poll_token_file(now);
  follow_location(client_, volume_);
  TRY(check_incarnation(volume_, incarnation_));
  const bool is_volume_gone =
      (first_offline_time_ && now - *first_offline_time_ >= kOfflineTimeout) ||
      (last_error_ && last_error_->code == ErrorCode::kNoSuchVolume &&
       volume_.location->is_removed);
  if (now >= options_.deadline) options_.deadline = get_deadline(client_, volume_, options_);
  if (now < options_.deadline && !is_volume_gone) return {};
  Error error = last_error_.value_or(
      Error{.code = ErrorCode::kTimeout, .message = "no server answered in time"});
  // Only the location database can say that a volume does not exist.
  const bool is_wrong_server =
      error.code == ErrorCode::kNoSuchVolume || error.code == ErrorCode::kMoved;
  if (is_wrong_server && !is_volume_gone) error.code = ErrorCode::kTimeout;
  return add_context(std::move(error), "volume " + volume_.location->name);
}

void RetrySchedule::log_wait(const Error& error, TimePoint now) {
  if (!client_.options.waits_for_offline_volumes) return;
  first_error_time_ = first_error_time_.value_or(now);
  if (now < std::max(*first_error_time_ + kWaitLogDelay, volume_.next_wait_log_time)) return;
  volume_.next_wait_log_time = now + kWaitLogInterval;
  log_warning("calls to volume {} are waiting: {}", volume_.location->name, error.message);
}

TimePoint RetrySchedule::record_error(ServerState& server, Error error, TimePoint now,
                                      bool has_other_copy) {
  log_wait(error, now);
  const ErrorKind kind = classify_error(error);
  bool skips_backoff = false;
  if (kind == ErrorKind::kBusy) {
    server.busy_time = now;
    if (client_.has_cache()) volume_.busy_server = &server;
    // Credits limit these retries.
    skips_backoff = error.code == ErrorCode::kBusy && error.retry_delay > 0ms &&
                    volume_.view.kind != pb::VIEW_KIND_RELEASE;
  } else if (kind == ErrorKind::kMisrouted) {
    skips_backoff = update_route(server, error) && !last_error_;
    if (!has_other_copy)
      client_.locations->start_refresh(volume_.view.volume, kMisroutedLookupInterval);
  } else if (kind == ErrorKind::kUnreachable && !has_other_copy) {
    skips_backoff = error.retry_delay > 0ms;  // The channel has its own.
    client_.locations->start_refresh(volume_.view.volume, volume_.location->standby
                                                              ? kHandoverLookupInterval
                                                              : kUnreachableLookupInterval);
  }

  const bool is_offline =
      error.code == ErrorCode::kOffline || error.code == ErrorCode::kNeedsRepair;
  if (is_offline && !client_.options.waits_for_offline_volumes &&
      volume_.view.kind != pb::VIEW_KIND_RELEASE) {
    first_offline_time_ = first_offline_time_.value_or(now);
  } else {
    first_offline_time_.reset();
  }

  Duration delay = error.retry_delay;
  if (!skips_backoff) delay = std::max(delay, backoff_.compute_next_delay(client_.random));
  if (kind == ErrorKind::kUnreachable && volume_.location->standby &&
      volume_.view.kind != pb::VIEW_KIND_RELEASE) {
    delay = std::min(delay, FailoverWatch::kLookupInterval);
  }
  // Only call_primary knows whether an unanswered attempt matters.
  if (error.code == ErrorCode::kOutcomeUnknown) error.code = ErrorCode::kTimeout;
  last_error_ = std::move(error);
  return now + delay;
}

bool RetrySchedule::update_route(const ServerState& server, const Error& error) {
  if (pb::Redirect redirect;
      error.code == ErrorCode::kMoved && redirect.ParseFromString(error.detail)) {
    client_.locations->apply_redirect(volume_.view.volume, redirect);
    if (volume_.location->server != server.endpoint) return true;
  }
  uint64_t detail = 0;
  std::from_chars(error.detail.data(), error.detail.data() + error.detail.size(), detail);
  if (error.code == ErrorCode::kNoSuchVolume && detail != 0)
    client_.locations->set_reported_database_id(volume_.view.volume, detail);
  if (error.code == ErrorCode::kStale) {
    const uint64_t incarnation = volume_.location->incarnation_offset + detail;
    if (incarnation > volume_.view.incarnation) adopt_incarnation(client_, volume_, incarnation);
  }
  return false;
}

void start_attempt(ClientState& client, ServerState& server, const pb::MethodDeclaration& method,
                   const rpc::Message& request, const CallOptions& options,
                   rpc::Channel::ReplyCallback on_reply, TimePoint execution_deadline) {
  if (options.trace != nullptr) {
    ++options.trace->call_count;
    options.trace->server = server.endpoint.name;
  }
  const TimePoint deadline = std::min(options.deadline, Clock::now() + kAttemptTimeout);
  if (const auto& intercept_call = client.options.call_interceptor) {
    intercept_call(server.channel, method, request, deadline, std::move(on_reply));
  } else {
    server.channel.start_call(method, request, deadline, std::move(on_reply), execution_deadline);
  }
}

void reserve_credit(ServerState& server, const Call& call, const CallOptions& options,
                    rpc::Channel::ReplyCallback on_credit) {
  // It ends early enough for another busy result to extend the operation's deadline.
  const TimePoint now = Clock::now();
  server.channel.reserve_credit(call.method, call.request,
                                now + std::min((options.deadline - now) / 2, kAttemptTimeout),
                                std::move(on_credit));
}

Result<> parse_reply(Result<std::string_view> payload, rpc::Message& reply) {
  if (!payload) return std::unexpected(std::move(payload).error());
  if (reply.ParseFromArray(payload->data(), payload->size())) return {};
  return make_error(ErrorCode::kOutcomeUnknown, "malformed {}", reply.GetTypeName());
}

Task<Result<>> call_server(ClientState& client, ServerState& server, const Call& call,
                           const CallOptions& options, TimePoint execution_deadline) {
  if (is_cancelled(options)) co_return make_error(ErrorCode::kCancelled, "interrupted");
  struct Exchange : Waiter {
    using Waiter::Waiter;
    rpc::Message* reply = nullptr;
    std::optional<Result<>> result;
  };
  const auto exchange = std::make_shared<Exchange>(client.loop, options.cancellation);
  exchange->reply = &call.reply;
  const bool can_poll =
      client.options.reply_poll_duration > 0ns && call.method.call_class() == pb::CALL_CLASS_USER;
  const TimePoint poll_end_time = Clock::now() + client.options.reply_poll_duration;
  if (can_poll && server.is_worth_polling) client.loop.poll_until(poll_end_time);
  start_attempt(
      client, server, call.method, call.request, options,
      [weak_exchange = std::weak_ptr(exchange)](Result<std::string_view> payload) {
        const auto exchange = weak_exchange.lock();
        if (!exchange || exchange->reply == nullptr) return;
        exchange->result = parse_reply(std::move(payload), *exchange->reply);
        exchange->wake();
      },
      execution_deadline);
  co_await exchange->wait_until(TimePoint::max());  // The channel enforces the deadline.
  // By then the channel has also failed a call that it could not send.
  if (!exchange->result && call.is_mutation && options.fences_cancelled_mutation)
    co_await exchange->wait_until(execution_deadline + kUnsentCallMargin);
  exchange->reply = nullptr;
  if (can_poll) server.is_worth_polling = Clock::now() < poll_end_time;
  if (!exchange->result) co_return make_error(ErrorCode::kOutcomeUnknown, "interrupted");
  // Writers may wait for a lease call, so it is sent as soon as a queued handshake has ended.
  if (call.method.call_class() == pb::CALL_CLASS_LEASE && !*exchange->result &&
      exchange->result->error().detail == rpc::Channel::kNoCreditDetail &&
      co_await wait_for_credit(server, call, options))
    co_return co_await call_server(client, server, call, options, execution_deadline);
  co_return *std::move(exchange->result);
}

Task<Result<Attempt>> call_primary(ClientState& client, VolumeState& volume, const Call& call,
                                   const CallOptions& initial_options) {
  RetrySchedule schedule(client, volume, initial_options);
  const CallOptions& options = schedule.get_options();
  FailoverWatch failover_watch(client, volume);
  std::optional<UnansweredAttempt> unanswered;
  // A large request may take any time to send, so only its timeout limits it.
  const size_t request_bytes = call.is_mutation ? call.request.ByteSizeLong() : 0;
  const bool has_execution_window =
      call.is_mutation &&
      (options.fences_cancelled_mutation || request_bytes <= rpc::kMaxSmallMessageBytes);
  Duration execution_window =
      kInitialExecutionWindow + static_cast<int64_t>(request_bytes / kKiB) * kExecutionWindowPerKiB;
  TimePoint fence_time;  // No unanswered attempt with a window can begin later.
  Result<> result;
  const auto awaits_login = [&] {
    return !result && client.needs_login(result.error(), options.login_wait);
  };
  if (volume.location->standby && has_failed_over(get_primary_server(client, volume))) {
    std::ignore = co_await client.locations->refresh_location(
        volume.view.volume,
        {.deadline = std::min(options.deadline, Clock::now() + FailoverWatch::kLookupInterval)});
  }
  while (true) {
    if (awaits_login()) {
      schedule.log_wait(result.error(), Clock::now());
      co_await sleep_until(client.loop,
                           std::min(Clock::now() + kLoginPollInterval, options.deadline),
                           options.cancellation);
    }
    // Renewals are exempt, because a client with many calls would lose its locks.
    const bool is_limited = call.method.call_class() != pb::CALL_CLASS_LEASE;
    if (const size_t& count = get_primary_server(client, volume).pending_call_count;
        is_limited && count >= client.options.max_pending_calls) {
      co_await await_call_capacity(client, volume, count, options);
    }
    const TimePoint send_time = Clock::now();
    result = schedule.check_progress(send_time);
    // An anonymous mutation would have another owner, and none of the user's locks.
    if (result && call.is_mutation) result = client.check_login();
    if (result && unanswered) result = check_duplicate_detection(client, *unanswered, send_time);
    ServerState& server = get_primary_server(client, volume);
    failover_watch.set_server(server);
    const PendingCall pending_call(server.pending_call_count);
    if (result && is_limited) result = pending_call.check_limit(client);
    // The volume has moved to a server that is at the limit too.
    if (!result && result.error().code == ErrorCode::kBusy &&
        client.options.waits_for_offline_volumes && send_time < options.deadline) {
      continue;
    }
    if (awaits_login()) continue;
    if (!result) break;

    const int32_t user = client.user;
    const TimePoint execution_deadline =
        has_execution_window ? std::min(send_time + execution_window, options.deadline)
                             : TimePoint::max();
    int* const mutation_count = call.is_mutation && !unanswered && options.cancellation != nullptr
                                    ? &options.cancellation->mutation_count
                                    : nullptr;
    if (mutation_count != nullptr) ++*mutation_count;
    client.sent_mutation_count += call.is_mutation ? 1 : 0;
    result = co_await call_server(client, server, call, options, execution_deadline);
    client.sent_mutation_count -= call.is_mutation ? 1 : 0;
    if (result && is_limited) server.success_time = Clock::now();
    if (result) co_return Attempt{&server, send_time, unanswered.has_value()};
    if (result.error().code == ErrorCode::kOutcomeUnknown) {
      if (has_execution_window) fence_time = execution_deadline;
    } else if (mutation_count != nullptr) {
      --*mutation_count;
    }
    if (result.error().detail == rpc::kLateCallDetail)
      execution_window = std::min(2 * execution_window, kAttemptTimeout);
    // Later mutations wait for this one's request ID, and the lease's holder may wait for those.
    // The server has found that it is no duplicate, so the caller sends it under a new ID.
    if (call.is_mutation && result.error().detail == kParkedCallDetail &&
        call.sequence < volume.abandoned_sequence) {
      co_return std::unexpected(std::move(result).error());
    }
    if (client.has_new_token(result.error(), send_time) || awaits_login()) continue;
    if (classify_error(result.error()) == ErrorKind::kFinal) {
      result = std::unexpected(attribute_disk_error(server, std::move(result).error()));
      break;
    }
    if (call.is_mutation && result.error().code == ErrorCode::kOutcomeUnknown && !unanswered) {
      unanswered = {send_time, user};
    }
    if (is_cancelled(options)) continue;

    const TimePoint retry_time = schedule.record_error(server, result.error(), Clock::now());
    if (result.error().detail == rpc::Channel::kNoCreditDetail &&
        co_await wait_for_credit(server, call, options))
      continue;
    co_await sleep_until(client.loop, std::min(retry_time, options.deadline), options.cancellation);
  }
  if (unanswered && !is_execution_error(result.error().code)) {
    if (Clock::now() < fence_time) {
      co_await sleep_until(client.loop, fence_time,
                           options.fences_cancelled_mutation ? nullptr : options.cancellation);
    }
    co_return make_error(ErrorCode::kOutcomeUnknown, "the change may have been executed: {}",
                         result.error().message);
  }
  co_return std::unexpected(std::move(result).error());
}

}  // namespace cellfs::client
