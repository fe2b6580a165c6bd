#include "proto/common.pb.h"
#include "rpc/refusal.h"
#include "rpc/server/server_connection.h"

namespace cellfs::rpc {
namespace {

ServerConnection& get_connection(const Call::State& call) {
  return static_cast<ServerConnection&>(*call.peer);
}

// For a connection with an unanswered call, which keeps it on its shard.
template <typename Function>
void run_on_shard(ServerConnection& connection, Function function) {
  if (connection.get_shard().is_current_thread()) return function();
  connection.get_mailbox().post([function = std::move(function)](Shard&) mutable { function(); });
}

// Serializes on the calling thread, which spares the connection's loop.
void send_answer(std::unique_ptr<Call::State> call, FrameType type, const Message& message) {
  CHECK(call != nullptr);
  const uint32_t parked_ms = call->park_time ? (Clock::now() - *call->park_time) / 1ms : 0;
  auto frame = encode_frame({.type = type,
                             .needs_credit = call->header.needs_credit,
                             .call_id = call->header.call_id,
                             .timeout_ms = parked_ms},
                            &message);
  if (!frame) return send_answer(std::move(call), FrameType::kError, to_proto(frame.error()));
  ServerConnection& connection = get_connection(*call);
  run_on_shard(connection,
               [&connection, call = std::move(call), frame = *std::move(frame)]() mutable {
                 connection.get_calls().finish_call(*call, std::move(frame));
               });
}

}  // namespace

Call::Call(std::unique_ptr<State> state) : state_(std::move(state)) {}
Call::Call(Call&&) noexcept = default;

Call& Call::operator=(Call&& other) noexcept {
  const Call replaced(std::exchange(state_, std::move(other.state_)));
  return *this;
}

Call::~Call() {
  if (!state_) return;
  send_error({.code = ErrorCode::kOutcomeUnknown, .message = "the server abandoned the call"});
}

const std::shared_ptr<const auth::Identity>& Call::get_shared_identity() const {
  return state_->identity;
}

const std::shared_ptr<Peer>& Call::get_peer() const { return state_->peer; }
pb::CallClass Call::get_class() const { return state_->call_class; }
TimePoint Call::get_arrival_time() const { return state_->arrival_time; }
EventLoop& Call::get_loop() const { return get_connection(*state_).get_shard().get_loop(); }

TimePoint Call::get_deadline() const {
  // A large request has no execution window, so only the connection's end withdraws it. After a
  // pause of the process, the loop can read that request before it sees the end.
  const ServerConnection& connection = get_connection(*state_);
  const bool has_ended = state_->header.payload_size > kMaxSmallMessageBytes
                             ? connection.poll_for_end()
                             : connection.has_ended();
  return has_ended ? state_->arrival_time : state_->deadline;
}

TimePoint Call::get_queue_time() const { return state_->queue_time; }
bool Call::is_admitted() const { return state_->is_admitted; }
bool Call::is_user_heavy() const { return state_->is_user_heavy; }

double Call::get_server_load() const {
  return get_connection(*state_).get_shard().get_context().credits.get_load(state_->arrival_time);
}

void Call::mark_replicated() { state_->is_replicated = true; }
void Call::add_cost(Duration cost) { state_->added_cost += cost; }
void Call::set_volume(VolumeId volume) { state_->volume = volume; }

void Call::record_stage(CallStage stage) {
  if (state_->trace) state_->trace->set_time(stage, Clock::now());
}

void Call::mark_parked() {
  if (state_->park_time) return;
  state_->park_time = Clock::now();
  ServerConnection& connection = get_connection(*state_);
  run_on_shard(connection, [&connection, peer = state_->peer, header = state_->header,
                            queue_time = state_->queue_time, memory_size = state_->memory_size] {
    connection.get_calls().park_call(header, queue_time, memory_size);
  });
}

Result<> Call::restart_queue_timeout() {
  const TimePoint now = Clock::now();
  TRY(check_call_deadline(get_deadline(), now));
  get_connection(*state_).get_calls().requeue_call(*state_, now);
  return {};
}

void Call::send_reply(const Message& reply) {
  send_answer(std::move(state_), FrameType::kReply, reply);
}

void Call::send_error(const Error& error) {
  pb::Error message = to_proto(error);
  state_->is_refused = error.code == ErrorCode::kBusy;
  if (state_->is_refused && error.retry_delay == 0s) {
    message.set_retry_delay_ms(sched::kBusyRetryDelay.count());
  }
  send_answer(std::move(state_), FrameType::kError, message);
}

}  // namespace cellfs::rpc
