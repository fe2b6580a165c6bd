#include "rpc/client/channel_state.h"

#include "auth/token.h"
#include "proto/common.pb.h"
#include "rpc/refusal.h"

namespace cellfs::rpc {
namespace {

// Deadlines are found by a scan of the pending calls, at most this often.
constexpr Duration kDeadlineScanInterval = 500us;
constexpr Duration kUploadExtensionInterval = 10ms;

PrincipalId get_token_user(std::string_view token) {
  const auto claims = auth::decode_token(token);
  return claims ? PrincipalId{claims->user()} : auth::kAnonymousUser;
}

Error parse_error(std::string_view payload) {
  auto error = Channel::parse_payload<pb::Error>(payload);
  return error ? from_proto(*error) : std::move(error).error();
}

// The strings are short enough to need no allocation.
std::unexpected<Error> make_local_refusal() {
  return std::unexpected(Error{.code = ErrorCode::kBusy,
                               .message = "server busy",
                               .retry_delay = add_jitter(2 * sched::kBusyRetryDelay),
                               .detail = std::string(Channel::kNoCreditDetail)});
}

std::unexpected<Error> make_unsent_timeout(const Endpoint& endpoint) {
  return make_error(ErrorCode::kTimeout, "the deadline passed before the call was sent to {}",
                    endpoint.name);
}

}  // namespace

Channel::State::State(EventLoop& loop, Credentials credentials, Endpoint endpoint,
                      SessionId session)
    : loop(loop),
      endpoint(std::move(endpoint)),
      credentials_(std::move(credentials)),
      session_(session) {}

Result<> Channel::State::submit_call(QueuedCall& queued, const Message* request) {
  const TimePoint now = Clock::now();
  if (queued.call.get_server_deadline() <= now) return make_unsent_timeout(endpoint);
  const bool is_first = request != nullptr && (std::exchange(is_redeeming_reservation_, false) ||
                                               queued.header.needs_credit == 0 ||
                                               !queue_.has_calls_before(queued.header));
  const bool is_sendable = is_first && can_send(queued.header);
  if (request != nullptr) {
    if (!is_sendable && (queue_.has_reservations(queued.header) || queue_.is_full()))
      return make_local_refusal();
    TRY_ASSIGN(queued.frame, encode_frame(queued.header, request));
  }
  if (!connection) TRY(connect(now));
  if (sent_calls_.empty() && queue_.is_empty()) silence_.record_wait_start(now);
  start_timer(std::min(queued.call.get_server_deadline(), now + SilenceDetector::kPingDelay));
  queued.call.timeout = queued.call.deadline - now;
  queued.call.submit_time = now;
  if (is_sendable) {
    send_call(std::move(queued), now);
    return {};
  }
  queued.queue_time = now;
  queue_.push(std::move(queued));
  connection->schedule_transfer();  // For the demand.
  start_refusal_timer();
  return {};
}

bool Channel::State::can_send(const FrameHeader& header) const {
  return is_established && !is_paused_ && queue_.can_send(header, connection->get_output());
}

void Channel::State::send_call(QueuedCall queued, TimePoint now) {
  FrameHeader& header = queued.header;
  do {
    header.call_id = ++last_call_id_;
  } while (header.call_id == 0 || sent_calls_.contains(header.call_id));
  header.timeout_ms = server_clock_.convert_deadline(queued.call.get_server_deadline(), now);
  std::memcpy(queued.frame.get_data(), &header, sizeof(header));
  connection->send_frame(std::move(queued.frame));
  queue_.record_send(header);
  queued.call.send_time = now;
  queued.call.has_large_request = header.get_credit_bytes() > 0;
  sent_calls_.emplace(header.call_id, std::move(queued.call));
  ++sent_call_count;
}

void Channel::State::send_queued_calls() {
  for (int count = 0; !queue_.is_empty() && is_established && !is_paused_; ++count) {
    // Replies are read in between.
    if (count == 2 * sched::kMaxGrantCallCount) return connection->schedule_transfer();
    std::optional<QueuedCall> queued = queue_.pop_sendable(connection->get_output());
    if (!queued) return;
    if (queued->is_reservation()) {
      is_redeeming_reservation_ = true;
      queued->call.on_reply({});
      is_redeeming_reservation_ = false;
    } else {
      send_call(*std::move(queued), Clock::now());
    }
  }
}

// Tells the server of the extension that expire_calls will grant. A call that has timed out keeps
// its old deadline, so the server refuses it.
void Channel::State::extend_upload_deadlines(FrameQueue& output) {
  const TimePoint progress_time = connection->get_progress_time();
  if (progress_time < upload_extension_time_ + kUploadExtensionInterval) return;
  upload_extension_time_ = progress_time;
  output.update_headers([&](FrameHeader& header) {
    const auto entry = sent_calls_.find(header.call_id);
    if (entry == sent_calls_.end() || entry->second.deadline == TimePoint::max()) return;
    const PendingCall& call = entry->second;
    header.timeout_ms = server_clock_.convert_deadline(
        std::min(std::max(call.deadline, progress_time + call.timeout), call.execution_deadline),
        progress_time);
  });
}

void Channel::State::prepare_output(FrameQueue& output) {
  const auto self = shared_from_this();
  send_queued_calls();
  if (!is_established) return start_refusal_timer();
  extend_upload_deadlines(output);
  output.raise_limit(queue_.get_byte_limit());
  if (const auto demand = queue_.update_demand(output.get_sendable_size() > 0))
    output.push_credits(FrameType::kDemand, *demand);
}

Result<> Channel::State::connect(TimePoint now) {
  TRY(backoff.check_attempt(now));
  const auto digests =
      ClientDigests::compute(get_token_user(credentials_.token), session_, credentials_.token);
  connection = std::make_shared<ClientConnection>(loop, credentials_.tls, endpoint, digests, *this);
  connection->set_paused(is_paused_);
  last_call_id_ = 0;
  server_clock_ = {};
  send_hello();
  return {};
}

void Channel::State::send_hello() const {
  pb::Hello hello;
  hello.set_minimum_version(kMinimumProtocolVersion);
  hello.set_maximum_version(kMaximumProtocolVersion);
  hello.set_token(credentials_.token);
  hello.set_session(std::to_underlying(session_));
  auto frame = encode_frame({.type = FrameType::kHello}, &hello);
  if (frame) connection->send_frame(*std::move(frame));
}

void Channel::State::set_token(std::string token) {
  const bool is_same_user = get_token_user(token) == get_token_user(credentials_.token);
  credentials_.token = std::move(token);
  backoff.allow_attempt();
  if (connection && is_same_user) return send_hello();
  close_connection({.code = ErrorCode::kUnavailable, .message = "the client changed its user"});
}

void Channel::State::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (!connection) return;
  connection->set_paused(is_paused);
  start_timer(Clock::now());
  start_refusal_timer();
}

Result<> Channel::State::handle_frame(const FrameHeader& header, std::string_view payload) {
  const auto self = shared_from_this();
  if (header.is_fragmented != 0) {
    assembler_.begin_message(header);
    if (const auto entry = sent_calls_.find(header.call_id); entry != sent_calls_.end())
      entry->second.reply_start_time = Clock::now();
  } else if (header.type == FrameType::kFragment) {
    TRY_ASSIGN(const auto message, assembler_.add_fragment(header.call_id, payload));
    if (message) handle_message(message->header, message->payload.get_view());
  } else if (header.type == FrameType::kCredit) {
    TRY_ASSIGN(const sched::Credits limit, parse_credits(payload));
    if (!ignores_credits) queue_.set_limit(limit);
    queue_.set_server_busy(header.call_id != kNotBusy);
    start_refusal_timer();
  } else if (header.type == FrameType::kProbe) {
    queue_.set_grant_fresh(true);
    send_queued_calls();
    queue_.set_grant_fresh(false);
    if (!is_established) return {};
    connection->get_output().raise_limit(queue_.get_byte_limit());
    connection->get_output().push_probe();
  } else {
    handle_message(header, payload);
  }
  return {};
}

void Channel::State::handle_message(const FrameHeader& header, std::string_view payload) {
  switch (header.type) {
    case FrameType::kReply:
    case FrameType::kError:
      record_timestamp(header);
      parked_duration = header.timeout_ms * 1ms;
      complete_call(header.call_id, header.type == FrameType::kReply
                                        ? Result<std::string_view>(payload)
                                        : std::unexpected(parse_error(payload)));
      parked_duration = 0s;
      return;
    case FrameType::kBusy: {
      const pb::Busy busy = parse_payload<pb::Busy>(payload).value_or(pb::Busy());
      if (busy.has_cap_delay_ms()) cap_end_time = Clock::now() + busy.cap_delay_ms() * 1ms;
      for (const uint32_t call_id : busy.call_ids()) {
        complete_call(call_id, std::unexpected(
                                   Error{.code = ErrorCode::kBusy,
                                         .message = describe_refusal(busy.reason()),
                                         .retry_delay = add_jitter(busy.retry_delay_ms() * 2ms)}));
      }
      return;
    }
    case FrameType::kAdmission:
      if (const auto entry = sent_calls_.find(header.call_id); entry != sent_calls_.end())
        entry->second.admission_time = Clock::now();
      return;
    case FrameType::kNotification:
      if (on_notification) on_notification(header.method_id, payload);
      return;
    case FrameType::kWelcome:
      record_timestamp(header);
      backoff.record_success();
      establish_time_ = Clock::now();
      credit_timeout_ = sched::kCreditTimeout + connection->get_min_round_trip();
      if (ignores_credits) queue_.set_limit({INT64_MAX, INT64_MAX});
      if (!std::exchange(is_established, true) && on_connect) on_connect();
      return start_refusal_timer();
    case FrameType::kClose:
      return handle_close(header.call_id, parse_error(payload));
    default:
      return;
  }
}

void Channel::State::record_timestamp(const FrameHeader& header) {
  const auto entry = sent_calls_.find(header.call_id);
  server_clock_.record_timestamp(
      header.method_id, entry == sent_calls_.end() ? establish_time_ : entry->second.send_time,
      connection->get_activity_time());
}

void Channel::State::handle_close(uint32_t last_call_id, Error error) {
  std::vector<PendingCall> refused_calls;
  if (is_established && error.code == ErrorCode::kBusy) {
    backoff.record_failure(error, Clock::now());
    boost::unordered::erase_if(sent_calls_, [&](auto& entry) {
      const bool is_refused = static_cast<int32_t>(entry.first - last_call_id) > 0;
      if (is_refused) refused_calls.push_back(std::move(entry.second));
      return is_refused;
    });
  }
  handle_failure(error);
  for (PendingCall& call : refused_calls) report_result(std::move(call), std::unexpected(error));
}

// Ignores a call that has already timed out.
void Channel::State::complete_call(uint32_t call_id, Result<std::string_view> reply) {
  const auto entry = sent_calls_.find(call_id);
  if (entry == sent_calls_.end()) return;
  PendingCall call = std::move(entry->second);
  sent_calls_.erase(entry);
  if (const Transport& transport = connection->get_transport(); transport.get_trace() != nullptr) {
    const TimePoint now = Clock::now();
    CallTrace trace = transport.get_trace()->begin_trace(call_id);
    trace.set_time(CallStage::kClientReceive, std::min(transport.get_kernel_receive_time(), now));
    trace.is_refused = !reply && reply.error().code == ErrorCode::kBusy;
    trace.set_time(CallStage::kSubmit, call.submit_time);
    trace.set_time(CallStage::kSend, call.send_time);
    trace.set_time(CallStage::kComplete, now);
    ConnectionTrace::write_trace(trace);
  }
  report_result(std::move(call), std::move(reply));
}

void Channel::State::report_result(PendingCall call, Result<std::string_view> reply) {
  const bool is_refused = !reply && reply.error().code == ErrorCode::kBusy;
  if (on_busy && is_refused) on_busy(Clock::now() - call.send_time);
  admission_time = is_refused ? TimePoint() : call.admission_time;
  reply_start_time = call.reply_start_time;
  call.on_reply(std::move(reply));
  reply_start_time = admission_time = {};
}

void Channel::State::handle_failure(Error error) {
  error.message = fmt::format("{} ({}): {}", endpoint.name, endpoint.address, error.message);
  if (!is_established) backoff.record_failure(error, Clock::now());
  close_connection(error);
}

void Channel::State::close_connection(const Error& error) {
  if (!connection) return;
  const auto self = shared_from_this();
  // Repeated handshakes with a refused token would otherwise extend stall timeouts forever.
  if (is_established) progress_time = std::max(progress_time, connection->get_progress_time());
  cap_end_time = std::min(cap_end_time, Clock::now());
  std::exchange(connection, nullptr)->close();
  assembler_ = {};
  auto unanswered_calls = std::exchange(sent_calls_, {});
  queue_.reset_credits();
  const bool was_established = std::exchange(is_established, false);
  // Callers that wait for credit keep their order, instead of all retrying.
  const bool keeps_reservations =
      was_established && queue_.has_reservations() && connect(Clock::now());
  std::list<QueuedCall> unsent_calls = queue_.pop_all(keeps_reservations);
  if (was_established && on_disconnect) on_disconnect();
  for (auto& [call_id, call] : unanswered_calls) {
    report_result(std::move(call), make_error(ErrorCode::kOutcomeUnknown, "{}", error.message));
  }
  for (QueuedCall& queued : unsent_calls) queued.call.on_reply(std::unexpected(error));
}

// One timer serves all calls and only ever moves earlier, so most calls do not touch it.
void Channel::State::start_timer(TimePoint time) {
  if (time >= timer_.get_expiry_time()) return;
  timer_.start_at(time, [this] {
    const auto self = shared_from_this();
    check_silence(Clock::now());
    expire_calls(Clock::now());
  });
}

void Channel::State::check_silence(TimePoint now) {
  if (!connection || is_paused_) return;
  const auto decision = silence_.check_connection(connection->get_activity_time(),
                                                  !sent_calls_.empty() || !queue_.is_empty(), now);
  start_timer(decision.next_check_time);
  if (decision.should_ping) connection->send_frame(*encode_frame({.type = FrameType::kPing}));
  if (!decision.should_close) return;
  handle_failure(make_error(ErrorCode::kUnavailable, "no response for {} s",
                            (SilenceDetector::kPingDelay + SilenceDetector::kPingTimeout) / 1s)
                     .error());
  // Reservations continue on a new connection, which may be silent too.
  if (connection) start_timer(now + SilenceDetector::kPingDelay);
}

void Channel::State::expire_calls(TimePoint now) {
  TimePoint next_deadline = TimePoint::max();
  std::vector<uint32_t> unanswered_ids;
  for (auto& [call_id, call] : sent_calls_) {
    const bool is_transfer = call.has_large_request || call.reply_start_time != TimePoint();
    if (call.deadline <= now && is_transfer) {
      call.deadline = connection->get_progress_time() + call.timeout;
      // Otherwise other transfers would keep an unanswered call alive forever.
      call.has_large_request = connection->get_output().has_payload(call_id);
    }
    if (call.deadline <= now) {
      unanswered_ids.push_back(call_id);
    } else {
      next_deadline = std::min(next_deadline, call.deadline);
    }
  }
  std::list<QueuedCall> unsent_calls = queue_.pop_expired(now, next_deadline);
  start_timer(std::max(next_deadline, now + kDeadlineScanInterval));
  if (!unanswered_ids.empty() || !unsent_calls.empty()) silence_.record_call_timeout(now);

  for (const uint32_t call_id : unanswered_ids) {
    complete_call(call_id, make_error(ErrorCode::kOutcomeUnknown,
                                      "{} did not reply before the deadline", endpoint.name));
  }
  for (QueuedCall& queued : unsent_calls) queued.call.on_reply(make_unsent_timeout(endpoint));
}

// Once the server has answered, calls stay queued only while it withholds their credit.
bool Channel::State::is_credit_withheld() const {
  return !is_paused_ && (is_established || (connection && connection->was_queued()));
}

void Channel::State::start_refusal_timer() {
  if (!is_credit_withheld() || refusal_timer_.get_expiry_time() != TimePoint::max()) return;
  const TimePoint queue_time = queue_.get_oldest_queue_time();
  if (queue_time == TimePoint::max()) return;
  refusal_timer_.start_at(std::max(queue_time, establish_time_) + credit_timeout_, [this] {
    if (!is_credit_withheld()) return;
    const auto self = shared_from_this();
    for (QueuedCall& queued : queue_.pop_withheld(Clock::now() - credit_timeout_)) {
      // Otherwise each retry would restart the silence, and a dead connection get no ping.
      if (is_established) silence_.record_call_timeout(Clock::now());
      queued.call.on_reply(make_local_refusal());
    }
    start_refusal_timer();
  });
}

}  // namespace cellfs::rpc
