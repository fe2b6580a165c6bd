#include "rpc/client/channel.h"

#include <boost/algorithm/string/trim.hpp>

#include "rpc/client/channel_state.h"
#include "rpc/tls/tls.h"

namespace cellfs::rpc {

Result<Credentials> load_credentials(const CellConfig& cell, const Path& token_file) {
  TRY_ASSIGN(const std::string authority_pem, read_file(cell.certificate_authority_file));
  auto tls = create_client_tls_context(authority_pem);
  if (!tls) return add_context(std::move(tls).error(), cell.certificate_authority_file.string());
  (*tls)->follow_authority_file(cell.certificate_authority_file);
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
  const Error error{.code = ErrorCode::kCancelled, .message = "the channel was destroyed"};
  state_->on_busy = nullptr;
  state_->backoff.forbid_attempts(error);
  state_->close_connection(error);
}

void Channel::start_call(const pb::MethodDeclaration& method, const Message& request,
                         TimePoint deadline, ReplyCallback on_reply, TimePoint execution_deadline) {
  submit_call(method, request, /*is_reservation=*/false,
              {.on_reply = std::move(on_reply),
               .deadline = deadline,
               .execution_deadline = execution_deadline});
}

void Channel::reserve_credit(const pb::MethodDeclaration& method, const Message& request,
                             TimePoint deadline, ReplyCallback on_credit) {
  submit_call(method, request, /*is_reservation=*/true,
              {.on_reply = std::move(on_credit), .deadline = deadline});
}

void Channel::submit_call(const pb::MethodDeclaration& method, const Message& request,
                          bool is_reservation, PendingCall call) {
  QueuedCall queued{
      .call = std::move(call),
      .header = {.payload_size = static_cast<uint32_t>(request.ByteSizeLong()),
                 .type = FrameType::kCall,
                 .needs_credit = !is_priority_class(method.call_class()),
                 .method_id = method.id()},
      .is_client_lease_call = method.call_class() == pb::CALL_CLASS_LEASE &&
                              std::ranges::count(method.roles(), pb::ROLE_ANYONE) > 0};
  Result<> result = state_->submit_call(queued, is_reservation ? nullptr : &request);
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

void Channel::set_token(std::string token) { state_->set_token(std::move(token)); }

std::string Channel::get_channel_binding() const {
  return state_->connection ? state_->connection->get_channel_binding() : "";
}

TimePoint Channel::get_progress_time() const {
  return state_->connection && state_->is_established
             ? std::max(state_->connection->get_progress_time(), state_->progress_time)
             : state_->progress_time;
}

TimePoint Channel::get_capped_time() const { return std::min(state_->cap_end_time, Clock::now()); }

TimePoint Channel::get_activity_time() const {
  return state_->is_established ? state_->connection->get_activity_time() : TimePoint();
}

void Channel::disconnect() {
  state_->close_connection(
      {.code = ErrorCode::kUnavailable, .message = "the client closed the connection"});
}

void Channel::pause() { state_->set_paused(true); }
void Channel::resume() { state_->set_paused(false); }
void Channel::ignore_credits() { state_->ignores_credits = true; }

void Channel::set_busy_observer(std::function<void(Duration)> observer) {
  state_->on_busy = std::move(observer);
}

TimePoint Channel::get_admission_time() const {
  if (state_->admission_time != TimePoint()) return state_->admission_time;
  const TimePoint time = state_->reply_start_time;
  return (time == TimePoint() ? Clock::now() : time) - state_->parked_duration;
}

uint64_t Channel::get_sent_call_count() const { return state_->sent_call_count; }
EventLoop& Channel::get_loop() const { return state_->loop; }
const Endpoint& Channel::get_endpoint() const { return state_->endpoint; }

}  // namespace cellfs::rpc
