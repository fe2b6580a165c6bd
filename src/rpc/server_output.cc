// When, and in which order, a connection sends its frames.
#include "rpc/server_connection.h"

namespace cellfs::rpc {
namespace {

// Leaves room in a record for an invalidation, which must not wait for a turn.
constexpr size_t kMaxPostponedBytes = 4 * kKiB;

}  // namespace

void ServerConnection::send_notification(const pb::MethodDeclaration& method,
                                         const Message& message) {
  Buffer frame =
      encode_frame({.type = FrameType::kNotification, .method_id = method.id()}, &message).value();
  // Posted even on the shard's thread, to stay behind replies that other threads have posted.
  shard_->post([self = shared_from_this(), frame = std::move(frame)]() mutable {
    self->queue_frame(std::move(frame), OutputKind::kOther);
  });
}

void ServerConnection::send_frame(FrameType type, const Message* payload, uint32_t call_id) {
  const bool is_refusal = type == FrameType::kBusy || type == FrameType::kReset;
  queue_frame(encode_frame({.type = type, .call_id = call_id}, payload).value(),
              is_refusal ? OutputKind::kRefusal : OutputKind::kOther);
}

void ServerConnection::queue_frame(Buffer frame, OutputKind kind) {
  if (phase_ == Phase::kClosed) return;
  const bool is_refusal = kind == OutputKind::kRefusal;
  const uint16_t credit_count = get_credit_count();
  std::memcpy(frame.get_data() + offsetof(FrameHeader, credit_count), &credit_count,
              sizeof(credit_count));
  // The client ends up with the count of the frames that a refusal overtakes, if there are any.
  granted_credit_count_ = is_refusal ? std::min(granted_credit_count_, credit_count) : credit_count;
  if (pacer_) pacer_->write_send_interval(frame);
  const bool was_idle = transport_->get_unsent_size() == 0;
  is_refusal ? transport_->queue_urgent_frame(std::move(frame))
             : transport_->queue_frame(std::move(frame));
  if (is_in_turn_) return;
  update_buffer_size();
  const size_t unsent_size = transport_->get_unsent_size();
  // A heavy user's reply shares the send of the turn that its connection is waiting for.
  if (kind == OutputKind::kUserReply && unsent_size <= kMaxPostponedBytes && is_queued() &&
      !is_light())
    return;
  if (was_idle || unsent_size <= kMaxRecordContentBytes) schedule_flush();
  if (is_refusal && transport_->has_urgent_frame()) schedule_turn();
}

void ServerConnection::schedule_flush() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  shard_->get_loop().defer([self = shared_from_this()] { self->flush_output(); });
}

void ServerConnection::flush_output() {
  is_flush_scheduled_ = false;
  if (phase_ == Phase::kClosed) return;
  // Short output, such as an invalidation or a busy reply, does not wait for the user's turn.
  if (transport_->get_unsent_size() <= kMaxRecordContentBytes) {
    const TimePoint start_time = Clock::now();
    if (!send_output(start_time)) return close();
    if (pacer_) pacer_->finish_transfers(start_time);
    update_buffer_size();
    const Duration cost = std::min(Clock::now() - start_time, kTurnQuantum);
    charge_cost(get_flow(), cost);
  }
  schedule_turn();
}

Result<> ServerConnection::send_output(TimePoint now) {
  if (pacer_ && pacer_->try_start_probe(now)) send_frame(FrameType::kProbe);
  TRY_ASSIGN(const size_t sent_size, transport_->send());
  if (pacer_) pacer_->record_send(sent_size, now);
  transferred_bytes_ += sent_size;
  wait_clock_.record_send(transport_->get_unsent_size() > 0, now);
  return {};
}

uint16_t ServerConnection::get_credit_count() const {
  return std::min<uint32_t>(credit_window_.get_credit_count() + std::max(parked_credit_count_, 0),
                            UINT16_MAX);
}

}  // namespace cellfs::rpc
