#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "rpc/client/call_queue.h"
#include "rpc/client/client_connection.h"
#include "rpc/client/reconnect_backoff.h"
#include "rpc/client/server_clock.h"
#include "rpc/client/silence_detector.h"
#include "rpc/message_assembler.h"

namespace cellfs::rpc {

// Matches a Channel's calls with the frames of its connections. Callbacks may start calls or
// destroy the Channel, so every method that runs them holds a reference to the state, and updates
// it first.
struct Channel::State : ClientConnection::Listener, std::enable_shared_from_this<State> {
  State(EventLoop& loop, Credentials credentials, Endpoint endpoint, SessionId session);

  // Takes `queued`, except on failure. A null `request` makes it a reservation.
  Result<> submit_call(QueuedCall& queued, const Message* request);
  void set_token(std::string token);
  void set_paused(bool is_paused);
  // Calls that were not sent fail with `error`.
  void close_connection(const Error& error);

  EventLoop& loop;
  std::shared_ptr<ClientConnection> connection;
  bool is_established = false;  // The server has accepted the hello.
  bool ignores_credits = false;
  uint64_t sent_call_count = 0;
  TimePoint reply_start_time;   // Of the call whose callback runs.
  Duration parked_duration{0};  // Of the same call.
  TimePoint admission_time;     // Of the same call.
  TimePoint progress_time;      // Of the earlier connections.
  TimePoint cap_end_time;       // As the server has last announced it.
  ReconnectBackoff backoff;
  Endpoint endpoint;
  NotificationHandler on_notification;
  std::function<void()> on_connect;
  std::function<void()> on_disconnect;
  std::function<void(Duration)> on_busy;

 private:
  Result<> connect(TimePoint now);
  void send_hello() const;
  bool can_send(const FrameHeader& header) const;
  void send_call(QueuedCall queued, TimePoint now);
  void send_queued_calls();
  void extend_upload_deadlines(FrameQueue& output);

  void prepare_output(FrameQueue& output) override;
  Result<> handle_frame(const FrameHeader& header, std::string_view payload) override;
  void handle_message(const FrameHeader& header, std::string_view payload);
  void record_timestamp(const FrameHeader& header);
  void handle_close(uint32_t last_call_id, Error error);
  void handle_failure(Error error) override;
  void complete_call(uint32_t call_id, Result<std::string_view> reply);
  void report_result(PendingCall call, Result<std::string_view> reply);

  void start_timer(TimePoint time);
  void check_silence(TimePoint now);
  void expire_calls(TimePoint now);
  bool is_credit_withheld() const;
  void start_refusal_timer();

  Credentials credentials_;
  SessionId session_;
  bool is_paused_ = false;
  bool is_redeeming_reservation_ = false;
  uint32_t last_call_id_ = 0;  // On this connection.
  CallQueue queue_;
  boost::unordered_flat_map<uint32_t, PendingCall> sent_calls_;
  MessageAssembler assembler_;
  SilenceDetector silence_;
  ServerClock server_clock_;
  TimePoint upload_extension_time_;
  Timer timer_{loop};
  Timer refusal_timer_{loop};
  TimePoint establish_time_;
  Duration credit_timeout_ = sched::kCreditTimeout;
};

}  // namespace cellfs::rpc
