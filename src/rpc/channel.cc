#include "rpc/channel.h"

#include <boost/algorithm/string/trim.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <random>

#include "auth/token.h"
#include "base/random.h"
#include "proto/common.pb.h"
#include "rpc/client_connection.h"
#include "rpc/refusal.h"

namespace cellfs::rpc {
namespace {

// A connection with pending calls is pinged after kPingDelay of silence, and closed after
// kPingTimeout more.
constexpr Duration kPingDelay = 1s;
constexpr Duration kPingTimeout = 4s;
constexpr Duration kMinimumBackoff = 20ms;
constexpr Duration kMaximumBackoff = 1s;
// After the server has refused the connection.
constexpr Duration kMinimumBusyBackoff = 500ms;
constexpr Duration kMaximumBusyBackoff = 8s;
// Deadlines are found by a scan of the pending calls, at most this often.
constexpr Duration kDeadlineScanInterval = 500us;
// Calls that wait for a connection or for credits. The time limit keeps the clients of an
// overloaded server from building a backlog that would outlast the overload.
constexpr size_t kMaxQueuedCallCount = 1024;
constexpr Duration kMaxQueueWait = 100ms;

// Between half of `duration` and all of it.
Duration add_jitter(Duration duration) {
  thread_local std::minstd_rand generator(generate_random_id());
  return Duration(std::uniform_int_distribution(duration.count() / 2, duration.count())(generator));
}

std::chrono::milliseconds round_up(Duration duration) {
  return std::chrono::ceil<std::chrono::milliseconds>(duration);
}

PrincipalId get_token_user(std::string_view token) {
  const auto claims = auth::decode_token(token);
  return claims ? PrincipalId{claims->user()} : auth::kAnonymousUser;
}

Error parse_error(std::string_view payload) {
  auto error = Channel::parse_payload<pb::Error>(payload);
  return error ? from_proto(*error) : std::move(error).error();
}

struct PendingCall {
  Channel::ReplyCallback on_reply;
  TimePoint deadline;
  TimePoint send_time;
  uint64_t sequence = 0;  // The call ID is its low 32 bits.
  uint32_t credit_cost = 0;
};

struct QueuedCall {
  PendingCall call;
  Buffer frame;
  TimePoint queue_time;
};

}  // namespace

// Callbacks may start calls or destroy the Channel, so every method that runs them holds a
// reference to the state, and updates it first.
struct Channel::State : ClientConnection::Listener, std::enable_shared_from_this<State> {
  State(EventLoop& loop, Credentials credentials, Endpoint endpoint, SessionId session)
      : loop(loop),
        credentials(std::move(credentials)),
        endpoint(std::move(endpoint)),
        session(session) {}

  // Fills in `queued` and takes it, except on failure.
  Result<> submit_call(QueuedCall& queued, const pb::MethodDeclaration& method,
                       const Message& request) {
    TRY_ASSIGN(queued.frame,
               encode_frame({.type = FrameType::kCall, .method_id = method.id()}, &request));
    queued.call.credit_cost = get_credit_cost(method.call_class(), request.GetCachedSize());
    const TimePoint now = Clock::now();
    if (queued.call.deadline <= now) return make_unsent_timeout();
    if (!connection) TRY(connect(now));
    if (sent_calls.empty() && queue.empty()) wait_start_time = now;
    start_timer(std::min(queued.call.deadline, now + kPingDelay));

    const bool has_priority = queued.call.credit_cost == 0 || bypasses_queue;
    if ((has_priority || (queue.empty() && send_interval == 0s)) && can_send(queued.call)) {
      send_call(std::move(queued), now);
      return {};
    }
    if (is_queue_full(now)) {
      return std::unexpected(make_busy_error(pb::REFUSAL_REASON_FAIR_SHARE, kBusyRetryDelay));
    }
    queued.queue_time = now;
    queue.push_back(std::move(queued));
    if (send_interval > 0s) send_queued_calls();
    return {};
  }

  bool is_queue_full(TimePoint now) const {
    const bool awaits_credits = is_established && !is_paused && !ignores_credits && !queue.empty();
    return queue.size() >= kMaxQueuedCallCount ||
           (awaits_credits && now - queue.front().queue_time > kMaxQueueWait);
  }

  bool can_send(const PendingCall& call) const {
    if (!is_established || is_paused) return false;
    if (call.credit_cost == 0) return true;
    return !awaits_resume && (used_credit_count == 0 || ignores_credits ||
                              used_credit_count + call.credit_cost <= credit_count);
  }

  void send_call(QueuedCall queued, TimePoint now) {
    FrameHeader header = parse_frame_header(queued.frame.get_view());
    do {
      header.call_id = static_cast<uint32_t>(++last_sequence);
    } while (sent_calls.contains(header.call_id));
    header.timeout_ms = std::clamp<int64_t>((queued.call.deadline - now) / 1ms + 1, 0, UINT32_MAX);
    std::memcpy(queued.frame.get_data(), &header, sizeof(header));
    connection->send_frame(std::move(queued.frame));
    queued.call.send_time = now;
    queued.call.sequence = last_sequence;
    used_credit_count += queued.call.credit_cost;
    sent_calls.emplace(header.call_id, std::move(queued.call));
    ++sent_call_count;
  }

  void send_queued_calls() {
    if (send_interval == 0s) return send_batch();
    if (queue.empty() || !can_send(queue.front().call)) return;
    batch_timer.start_at(batch_time + send_interval, [this] {
      batch_time = Clock::now();
      send_batch();
    });
  }

  void send_batch() {
    while (!queue.empty() && can_send(queue.front().call)) {
      send_call(std::move(queue.front()), Clock::now());
      queue.pop_front();
    }
  }

  Result<> connect(TimePoint now) {
    if (now < reconnect_time) {
      connect_error.retry_delay = round_up(std::min(reconnect_time - now, kMaximumBackoff));
      return std::unexpected(connect_error);
    }
    const auto digests =
        ClientDigests::compute(get_token_user(credentials.token), session, credentials.token);
    connection =
        std::make_shared<ClientConnection>(loop, credentials.tls, endpoint, digests, *this);
    connection->set_paused(is_paused);
    credit_count = kMaxCreditCount;
    send_interval = 0s;
    last_sequence = 0;
    awaits_resume = false;
    send_hello();
    return {};
  }

  void send_hello() const {
    pb::Hello hello;
    hello.set_minimum_version(kMinimumProtocolVersion);
    hello.set_maximum_version(kMaximumProtocolVersion);
    hello.set_token(credentials.token);
    hello.set_session(std::to_underlying(session));
    connection->send_frame(encode_frame({.type = FrameType::kHello}, &hello).value_or(Buffer()));
  }

  void handle_frame(const FrameHeader& header, std::string_view payload) override {
    const auto self = shared_from_this();
    credit_count = std::max<uint32_t>(header.credit_count, 1);
    if (!ignores_credits)
      send_interval = std::min<Duration>(header.timeout_ms * 1ms, kMaxSendInterval);
    switch (header.type) {
      case FrameType::kReply:
        complete_call(header.call_id, payload);
        break;
      case FrameType::kError:
        complete_call(header.call_id, std::unexpected(parse_error(payload)));
        break;
      case FrameType::kBusy:
        handle_busy(parse_payload<pb::Busy>(payload).value_or(pb::Busy()));
        break;
      case FrameType::kReset:
        handle_reset(header.call_id, parse_payload<pb::Busy>(payload).value_or(pb::Busy()));
        break;
      case FrameType::kResume:
        awaits_resume = false;
        break;
      case FrameType::kProbe:
        connection->answer_probe();
        break;
      case FrameType::kNotification:
        if (on_notification) on_notification(header.method_id, payload);
        break;
      case FrameType::kWelcome:
        backoff = kMinimumBackoff;
        if (!std::exchange(is_established, true) && on_connect) run_connect_handler();
        break;
      case FrameType::kClose:
        handle_failure(parse_error(payload));
        break;
      default:
        break;
    }
    send_queued_calls();
  }

  void run_connect_handler() {
    bypasses_queue = true;
    on_connect();
    bypasses_queue = false;
  }

  void handle_busy(const pb::Busy& busy) {
    for (const uint32_t call_id : busy.call_ids()) {
      complete_call(call_id,
                    std::unexpected(make_busy_error(busy.reason(), busy.retry_delay_ms() * 1ms)));
    }
  }

  // The server has refused the calls after `last_call_id` that need credits.
  void handle_reset(uint32_t last_call_id, pb::Busy busy) {
    const uint32_t later_call_count = static_cast<uint32_t>(last_sequence) - last_call_id;
    const auto is_refused = [&](const PendingCall& call) {
      return call.credit_cost > 0 && last_sequence - call.sequence < later_call_count;
    };
    connection->remove_unsent_frames([&](const FrameHeader& header) {
      const auto entry = sent_calls.find(header.call_id);
      return header.type == FrameType::kCall && entry != sent_calls.end() &&
             is_refused(entry->second);
    });
    connection->send_frame(*encode_frame({.type = FrameType::kResume}));
    awaits_resume = true;
    for (const auto& [call_id, call] : sent_calls) {
      if (is_refused(call)) busy.add_call_ids(call_id);
    }
    // Callers retry in the order of the refusals.
    std::ranges::sort(*busy.mutable_call_ids());
    handle_busy(busy);
  }

  // Ignores a call that has already timed out.
  void complete_call(uint32_t call_id, Result<std::string_view> reply) {
    const auto entry = sent_calls.find(call_id);
    if (entry == sent_calls.end()) return;
    PendingCall call = std::move(entry->second);
    sent_calls.erase(entry);
    used_credit_count -= call.credit_cost;
    if (on_busy && !reply && reply.error().code == ErrorCode::kBusy) {
      on_busy(Clock::now() - call.send_time);
    }
    call.on_reply(std::move(reply));
  }

  void handle_failure(Error error) override {
    error.message = fmt::format("{} ({}): {}", endpoint.name, endpoint.address, error.message);
    if (!is_established) {
      backoff = error.code == ErrorCode::kBusy
                    ? std::clamp(backoff, kMinimumBusyBackoff, kMaximumBusyBackoff)
                    : std::min(backoff, kMaximumBackoff);
      error.retry_delay = round_up(add_jitter(backoff));
      reconnect_time = Clock::now() + error.retry_delay;
      backoff *= 2;
      connect_error = error;
    }
    close_connection(error);
  }

  // Calls that were not sent fail with `error`.
  void close_connection(const Error& error) {
    if (!connection) return;
    const auto self = shared_from_this();
    std::exchange(connection, nullptr)->close();
    used_credit_count = 0;
    auto unanswered_calls = std::exchange(sent_calls, {});
    auto unsent_calls = std::exchange(queue, {});
    if (std::exchange(is_established, false) && on_disconnect) on_disconnect();
    for (auto& [call_id, call] : unanswered_calls) {
      call.on_reply(make_error(ErrorCode::kOutcomeUnknown, "{}", error.message));
    }
    for (QueuedCall& queued : unsent_calls) queued.call.on_reply(std::unexpected(error));
  }

  // One timer serves all calls and only ever moves earlier, so most calls do not touch it.
  void start_timer(TimePoint time) {
    if (time >= timer.get_expiry_time()) return;
    timer.start_at(time, [this] {
      const auto self = shared_from_this();
      check_silence(Clock::now());
      expire_calls(Clock::now());
    });
  }

  void check_silence(TimePoint now) {
    if (!connection) return;
    const bool is_ping_unanswered = !is_paused && ping_time > connection->get_activity_time();
    if (is_ping_unanswered) {
      if (now < ping_time + kPingTimeout) return start_timer(ping_time + kPingTimeout);
      return handle_failure(make_error(ErrorCode::kUnavailable, "no response for {} s",
                                       (kPingDelay + kPingTimeout) / 1s)
                                .error());
    }
    if (sent_calls.empty() && queue.empty() && timeout_time <= connection->get_activity_time()) {
      return;
    }
    const TimePoint due_time = get_silence_start_time() + kPingDelay;
    if (now < due_time) return start_timer(due_time);
    if (!is_paused) connection->send_frame(*encode_frame({.type = FrameType::kPing}));
    ping_time = now;
    start_timer(now + kPingTimeout);
  }

  // Idle time is not silence, unless a call has timed out since the peer was last active.
  TimePoint get_silence_start_time() const {
    const TimePoint activity_time = connection->get_activity_time();
    return timeout_time > activity_time ? activity_time : std::max(activity_time, wait_start_time);
  }

  void expire_calls(TimePoint now) {
    TimePoint next_deadline = TimePoint::max();
    const auto is_expired = [&](const PendingCall& call) {
      if (call.deadline > now) next_deadline = std::min(next_deadline, call.deadline);
      return call.deadline <= now;
    };
    std::vector<uint32_t> unanswered_ids;
    for (const auto& [call_id, call] : sent_calls) {
      if (is_expired(call)) unanswered_ids.push_back(call_id);
    }
    std::vector<ReplyCallback> unsent_callbacks;
    queue.remove_if([&](QueuedCall& queued) {
      if (!is_expired(queued.call)) return false;
      unsent_callbacks.push_back(std::move(queued.call.on_reply));
      return true;
    });
    start_timer(std::max(next_deadline, now + kDeadlineScanInterval));
    if (!unanswered_ids.empty() || !unsent_callbacks.empty()) timeout_time = now;

    for (const uint32_t call_id : unanswered_ids) {
      complete_call(call_id, make_error(ErrorCode::kOutcomeUnknown,
                                        "{} did not reply before the deadline", endpoint.name));
    }
    for (ReplyCallback& on_reply : unsent_callbacks) on_reply(make_unsent_timeout());
    send_queued_calls();
  }

  std::unexpected<Error> make_unsent_timeout() const {
    return make_error(ErrorCode::kTimeout, "the deadline passed before the call was sent to {}",
                      endpoint.name);
  }

  static Error make_busy_error(pb::RefusalReason reason, Duration minimum_delay) {
    return {.code = ErrorCode::kBusy,
            .message = describe_refusal(reason),
            .retry_delay = round_up(add_jitter(2 * minimum_delay))};
  }

  EventLoop& loop;
  std::shared_ptr<ClientConnection> connection;
  bool is_established = false;  // The server has accepted the hello.
  bool awaits_resume = false;   // The server is discarding calls.
  bool is_paused = false;
  bool ignores_credits = false;
  bool bypasses_queue = false;

  boost::unordered_flat_map<uint32_t, PendingCall> sent_calls;
  std::list<QueuedCall> queue;
  uint64_t last_sequence = 0;  // On this connection.
  uint32_t credit_count = kMaxCreditCount;
  uint32_t used_credit_count = 0;
  uint64_t sent_call_count = 0;

  // A server with a congested link asks for calls in batches, which take fewer packets.
  Duration send_interval{0};
  TimePoint batch_time;  // Of the last one.
  Timer batch_timer{loop};

  Timer timer{loop};
  TimePoint wait_start_time;  // When the channel last stopped being idle.
  TimePoint timeout_time;     // When a call last timed out.
  TimePoint ping_time;

  Duration backoff = kMinimumBackoff;
  TimePoint reconnect_time;
  Error connect_error;  // What calls fail with until reconnect_time.

  Credentials credentials;
  Endpoint endpoint;
  SessionId session;
  NotificationHandler on_notification;
  std::function<void()> on_connect;
  std::function<void()> on_disconnect;
  std::function<void(Duration)> on_busy;
};

Result<Credentials> load_credentials(const CellConfig& cell, const Path& token_file) {
  TRY_ASSIGN(const std::string authority_pem, read_file(cell.certificate_authority_file));
  auto tls = create_client_tls_context(authority_pem);
  if (!tls) return add_context(std::move(tls).error(), cell.certificate_authority_file.string());
  Credentials credentials{.tls = *std::move(tls)};
  if (!token_file.empty()) {
    TRY_ASSIGN(credentials.token, read_text_file(token_file));
    boost::trim(credentials.token);
  }
  return credentials;
}

Channel::Channel(EventLoop& loop, Credentials credentials, Endpoint endpoint, SessionId session)
    : state_(std::make_shared<State>(loop, std::move(credentials), std::move(endpoint), session)) {}

Channel::~Channel() {
  state_->is_established = false;  // Suppresses the disconnect handler.
  state_->reconnect_time = TimePoint::max();
  state_->connect_error = {.code = ErrorCode::kCancelled, .message = "the channel was destroyed"};
  state_->close_connection(state_->connect_error);
}

void Channel::start_call(const pb::MethodDeclaration& method, const Message& request,
                         TimePoint deadline, ReplyCallback on_reply) {
  QueuedCall queued{.call = {.on_reply = std::move(on_reply), .deadline = deadline}};
  Result<> result = state_->submit_call(queued, method, request);
  if (result) return;
  state_->loop.defer(
      [on_reply = std::move(queued.call.on_reply), error = std::move(result).error()]() mutable {
        on_reply(std::unexpected(std::move(error)));
      });
}

void Channel::set_notification_handler(NotificationHandler handler) {
  state_->on_notification = std::move(handler);
}

void Channel::set_connect_handler(std::function<void()> handler) {
  state_->on_connect = std::move(handler);
}

void Channel::set_disconnect_handler(std::function<void()> handler) {
  state_->on_disconnect = std::move(handler);
}

void Channel::set_token(std::string token) {
  const bool is_same_user = get_token_user(token) == get_token_user(state_->credentials.token);
  state_->credentials.token = std::move(token);
  state_->reconnect_time = {};
  if (state_->connection && is_same_user) {
    state_->send_hello();
  } else {
    disconnect();
  }
}

std::string Channel::get_channel_binding() const {
  return state_->connection ? state_->connection->get_channel_binding() : "";
}

void Channel::disconnect() {
  state_->close_connection(
      {.code = ErrorCode::kUnavailable, .message = "the client closed the connection"});
}

void Channel::pause() {
  state_->is_paused = true;
  if (state_->connection) state_->connection->set_paused(true);
}

void Channel::resume() {
  state_->is_paused = false;
  if (state_->connection) state_->connection->set_paused(false);
  state_->send_queued_calls();
}

void Channel::ignore_credits() { state_->ignores_credits = true; }

void Channel::set_busy_observer(std::function<void(Duration)> observer) {
  state_->on_busy = std::move(observer);
}

uint64_t Channel::get_sent_call_count() const { return state_->sent_call_count; }
EventLoop& Channel::get_loop() const { return state_->loop; }
const Endpoint& Channel::get_endpoint() const { return state_->endpoint; }

}  // namespace cellfs::rpc
