#include "client/calls.h"

#include <charconv>

#include "client/views.h"

namespace cellfs::client {
namespace {

// How long a volume may be offline before that is the answer. It covers a handoff.
constexpr Duration kOfflineTimeout = 3s;
// The least time between location lookups that errors cause.
constexpr Duration kMisroutedLookupInterval = 100ms;
constexpr Duration kUnreachableLookupInterval = 2s;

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
      return true;
    default:
      return false;
  }
}

}  // namespace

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

Result<> RetrySchedule::check_progress(TimePoint now) {
  if (is_cancelled(options_)) return make_error(ErrorCode::kCancelled, "interrupted");
  client_.poll_token_file(now);
  follow_location(client_, volume_);
  TRY(check_incarnation(volume_, incarnation_));
  const bool is_volume_gone =
      (first_offline_time_ && now - *first_offline_time_ >= kOfflineTimeout) ||
      (last_error_ && last_error_->code == ErrorCode::kNoSuchVolume &&
       volume_.location->is_removed);
  if (now < options_.deadline && !is_volume_gone) return {};
  Error error = last_error_.value_or(
      Error{.code = ErrorCode::kTimeout, .message = "no server answered in time"});
  // Only the location database can say that a volume does not exist.
  const bool is_wrong_server =
      error.code == ErrorCode::kNoSuchVolume || error.code == ErrorCode::kMoved;
  if (is_wrong_server && !is_volume_gone) error.code = ErrorCode::kTimeout;
  return add_context(std::move(error), "volume " + volume_.location->name);
}

void RetrySchedule::extend_deadline(TimePoint now) {
  if (options_.extends_deadline_while_busy) options_.deadline = now + client_.options.timeout;
}

TimePoint RetrySchedule::record_error(ServerState& server, Error error, TimePoint now) {
  const ErrorKind kind = classify_error(error);
  bool skips_backoff = false;
  if (kind == ErrorKind::kBusy) {
    extend_deadline(now);
    // A BusyQueue limits these retries.
    skips_backoff = error.code == ErrorCode::kBusy && error.retry_delay > 0ms &&
                    volume_.view.kind != pb::VIEW_KIND_RELEASE;
  } else if (kind == ErrorKind::kMisrouted) {
    skips_backoff = update_route(server, error) && !last_error_;
  } else if (kind == ErrorKind::kUnreachable) {
    client_.locations->start_refresh(volume_.view.volume, kUnreachableLookupInterval);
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
  if (error.code == ErrorCode::kStale) {
    uint64_t incarnation = 0;
    std::from_chars(error.detail.data(), error.detail.data() + error.detail.size(), incarnation);
    if (incarnation > volume_.view.incarnation) adopt_incarnation(client_, volume_, incarnation);
  }
  client_.locations->start_refresh(volume_.view.volume, kMisroutedLookupInterval);
  return false;
}

void start_attempt(ClientState& client, ServerState& server, const pb::MethodDeclaration& method,
                   const rpc::Message& request, const CallOptions& options,
                   rpc::Channel::ReplyCallback on_reply) {
  if (options.trace != nullptr) {
    ++options.trace->call_count;
    options.trace->server = server.endpoint.name;
  }
  if (const auto& intercept_call = client.options.call_interceptor) {
    intercept_call(server.channel, method, request, options.deadline, std::move(on_reply));
  } else {
    server.channel.start_call(method, request, options.deadline, std::move(on_reply));
  }
}

Result<> parse_reply(Result<std::string_view> payload, rpc::Message& reply) {
  if (!payload) return std::unexpected(std::move(payload).error());
  if (reply.ParseFromArray(payload->data(), payload->size())) return {};
  return make_error(ErrorCode::kOutcomeUnknown, "malformed {}", reply.GetTypeName());
}

Task<Result<>> call_server(ClientState& client, ServerState& server, const Call& call,
                           const CallOptions& options) {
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
  start_attempt(client, server, call.method, call.request, options,
                [weak_exchange = std::weak_ptr(exchange)](Result<std::string_view> payload) {
                  const auto exchange = weak_exchange.lock();
                  if (!exchange || exchange->reply == nullptr) return;
                  exchange->result = parse_reply(std::move(payload), *exchange->reply);
                  exchange->wake();
                });
  co_await exchange->wait_until(TimePoint::max());  // The channel enforces the deadline.
  exchange->reply = nullptr;
  if (can_poll) server.is_worth_polling = Clock::now() < poll_end_time;
  if (!exchange->result) co_return make_error(ErrorCode::kOutcomeUnknown, "interrupted");
  co_return *std::move(exchange->result);
}

Task<Result<Attempt>> call_primary(ClientState& client, VolumeState& volume, const Call& call,
                                   const CallOptions& initial_options) {
  RetrySchedule schedule(client, volume, initial_options);
  const CallOptions& options = schedule.get_options();
  const uint32_t user_change_count = client.user_change_count;
  bool may_have_executed = false;
  bool is_retry = false;
  BusyQueue* releasing_queue = nullptr;  // Has just given this call its turn.
  Result<> result;
  while (true) {
    const TimePoint send_time = Clock::now();
    result = schedule.check_progress(send_time);
    // A server does not recognize another user's request ID as a duplicate.
    if (may_have_executed && client.user_change_count != user_change_count) {
      result = make_error(ErrorCode::kUnauthenticated, "the token is now another user's");
    }
    ServerState& server = get_primary_server(client, volume);
    const PendingCall pending_call(server.pending_call_count);
    if (result) result = pending_call.check_limit(client);
    BusyQueue& queue = call.is_mutation ? server.mutation_queue : server.read_queue;
    const bool has_turn = result && releasing_queue == &queue;
    if (releasing_queue != nullptr && !has_turn) releasing_queue->yield_turn();
    releasing_queue = nullptr;
    if (!result) break;

    if (!has_turn && call.method.call_class() == pb::CALL_CLASS_USER &&
        !queue.try_pass(send_time)) {
      if (co_await queue.wait_for_turn(options, is_retry)) releasing_queue = &queue;
      schedule.extend_deadline(Clock::now());
      continue;
    }
    result = co_await call_server(client, server, call, options);
    if (!result && result.error().code == ErrorCode::kBusy) {
      queue.record_refusal(Clock::now(), result.error().retry_delay);
    } else {
      queue.record_answer();
    }
    if (result) co_return Attempt{&server, send_time, may_have_executed};
    if (client.reload_token_after(result.error())) continue;
    if (classify_error(result.error()) == ErrorKind::kFinal) {
      result = std::unexpected(attribute_disk_error(server, std::move(result).error()));
      break;
    }
    may_have_executed |= call.is_mutation && result.error().code == ErrorCode::kOutcomeUnknown;
    if (is_cancelled(options)) continue;
    is_retry = true;

    const TimePoint retry_time = schedule.record_error(server, result.error(), Clock::now());
    co_await sleep_until(client.loop, std::min(retry_time, options.deadline), options.cancellation);
  }
  if (may_have_executed && !is_execution_error(result.error().code)) {
    co_return make_error(ErrorCode::kOutcomeUnknown, "the change may have been executed: {}",
                         result.error().message);
  }
  co_return std::unexpected(std::move(result).error());
}

}  // namespace cellfs::client
