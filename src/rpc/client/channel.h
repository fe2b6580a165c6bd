// The calling side of RPC.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/cell_config.h"
#include "base/ids.h"
#include "rpc/method.h"
#include "runtime/event_loop.h"

namespace cellfs::rpc {

// Trusts one cell's certificate authority. Thread-safe, and shared by any number of channels.
class ClientTlsContext;
Result<std::shared_ptr<ClientTlsContext>> create_client_tls_context(std::string_view authority_pem);

struct PendingCall;

struct Credentials {
  std::shared_ptr<ClientTlsContext> tls;
  std::string token;  // Empty: anonymous.
};

// Reads the cell's certificate authority and, unless the path is empty, `token_file`.
Result<Credentials> load_credentials(const CellConfig& cell, const Path& token_file);

// One multiplexed connection to one server, used only on its loop's thread. It connects on first
// use and reconnects with jittered backoff. The destructor fails the pending calls inline.
class Channel {
 public:
  // A server accepts one connection for each `session`.
  Channel(EventLoop& loop, Credentials credentials, Endpoint endpoint, SessionId session);
  ~Channel();

  // Makes one attempt. If there is no reply, the error is kUnavailable, kBusy or kTimeout when the
  // request was certainly not sent, and kOutcomeUnknown otherwise. During the backoff after a
  // failed connection attempt, a call fails at once with that attempt's error and a retry_delay.
  // While large calls or replies move, such a call's timeout runs from get_progress_time. Small
  // calls and replies overtake larger ones.
  template <typename Method>
  Task<Result<typename Method::Reply>> call(const Method::Request& request, TimePoint deadline) {
    const Completion<Result<typename Method::Reply>> completion;
    start_call(get_declaration<Method>(), request, deadline,
               [completion](Result<std::string_view> payload) {
                 completion.set_value(parse_payload<typename Method::Reply>(std::move(payload)));
               });
    co_return co_await completion;
  }

  // Repeats `call` after the retry delay of each kBusy, until `deadline` or `retry_deadline`.
  template <typename Method>
  Task<Result<typename Method::Reply>> call_until_admitted(
      const Method::Request& request, TimePoint deadline,
      TimePoint retry_deadline = TimePoint::max()) {
    while (true) {
      auto reply = co_await call<Method>(request, deadline);
      if (reply || reply.error().code != ErrorCode::kBusy ||
          Clock::now() + reply.error().retry_delay >= std::min(deadline, retry_deadline)) {
        co_return reply;
      }
      co_await get_loop().sleep_for(reply.error().retry_delay);
    }
  }

  // Serializes `request` before it returns. `on_reply` runs exactly once, never inside start_call,
  // and its payload is valid only while it runs. The server does not begin to execute the call
  // after `deadline` or `execution_deadline`, but answers kTimeout with kLateCallDetail.
  using ReplyCallback = std::move_only_function<void(Result<std::string_view>)>;
  void start_call(const pb::MethodDeclaration& method, const Message& request, TimePoint deadline,
                  ReplyCallback on_reply, TimePoint execution_deadline = TimePoint::max());

  // A call for which a busy server withholds credit fails with kBusy and this detail.
  static constexpr std::string_view kNoCreditDetail = "no credit";
  // Waits in order for the credit for such a call, without a copy of `request`. `on_credit` runs
  // like a ReplyCallback. If it gets no error, the call that it starts is sent at once.
  void reserve_credit(const pb::MethodDeclaration& method, const Message& request,
                      TimePoint deadline, ReplyCallback on_credit);

  using NotificationHandler = std::function<void(uint32_t method_id, std::string_view payload)>;
  void set_notification_handler(NotificationHandler handler);
  // Runs when a connection is established. Lease calls that it starts precede the queued ones.
  void set_connect_handler(std::function<void()> handler);
  // Runs when an established connection ends. Notifications may have been lost.
  void set_disconnect_handler(std::function<void()> handler);

  // Later calls use `token`. The connection stays open if the token is for the same user.
  void set_token(std::string token);
  // The tls-exporter value (RFC 9266) of the current connection. Empty if there is none.
  std::string get_channel_binding() const;
  // When bytes of a large call or reply last moved.
  TimePoint get_progress_time() const;
  // When the user's cap last delayed calls, after others on the same connection had executed.
  TimePoint get_capped_time() const;
  // When the server last showed that it is alive. It is pinged while calls wait.
  TimePoint get_activity_time() const;
  // Closes the connection and fails the pending calls. The next call connects again.
  void disconnect();

  // For load generators. A paused channel keeps its connection, and neither reads nor sends.
  void pause();
  void resume();
  void ignore_credits();
  // `observer` gets the time from the send to each busy reply of the server.
  void set_busy_observer(std::function<void(Duration)> observer);
  uint64_t get_sent_call_count() const;
  // In a ReplyCallback: when the reply began to arrive, less the time that the call has waited for
  // another client's lease or lock. For an upload that was not refused, when it was admitted.
  TimePoint get_admission_time() const;

  EventLoop& get_loop() const;
  const Endpoint& get_endpoint() const;

  template <typename T>
  static Result<T> parse_payload(Result<std::string_view> payload) {
    if (!payload) return std::unexpected(std::move(payload).error());
    Result<T> message;
    if (!message->ParseFromArray(payload->data(), payload->size())) {
      return make_error(ErrorCode::kOutcomeUnknown, "malformed {}", message->GetTypeName());
    }
    return message;
  }

 private:
  struct State;

  void submit_call(const pb::MethodDeclaration& method, const Message& request, bool is_reservation,
                   PendingCall call);

  std::shared_ptr<State> state_;
};

}  // namespace cellfs::rpc
