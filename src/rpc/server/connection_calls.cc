#include "rpc/server/connection_calls.h"

#include "proto/common.pb.h"
#include "rpc/refusal.h"
#include "rpc/server/server_connection.h"

namespace cellfs::rpc {
namespace {

constexpr Duration kHeavyDuration = 1s;
// Of one overdue read. Anyone may send lease calls, so a flood of them is shed like any other.
constexpr uint32_t kMaxExemptLeaseCallCount = 8;

// A parked call builds no reply, and may wait for a call that needs the memory.
int64_t get_parked_memory_size(const FrameHeader& header) { return header.payload_size + 4 * kKiB; }

void record_volume_usage(Shard& shard, VolumeId volume, const Usage& usage) {
  if (volume == VolumeId{}) return;
  for (const auto& sample : shard.get_samples()) sample->volumes[volume] += usage;
}

}  // namespace

void ConnectionCalls::begin_input(TimePoint arrival_time) {
  arrival_time_ = arrival_time;
  lease_call_count_ = 0;
}

Result<> ConnectionCalls::handle_frame(const Transport::Frame& frame, bool should_shed,
                                       TimePoint now) {
  const auto& [header, payload] = frame;
  const bool is_fragment = header.type == FrameType::kFragment;
  if (is_fragment ? header.needs_credit != 0 : header.get_credit_bytes() > 0)
    ledger_.record_request_bytes(payload.size());
  if (is_fragment) {
    TRY_ASSIGN(auto message, assembler_.add_fragment(header.call_id, payload));
    if (message) message->header.timeout_ms = header.timeout_ms;  // It extends during an upload.
    // The token may have expired during the upload.
    if (const auto* method = message ? authorize_call(message->header, now) : nullptr)
      execute_call(*method, message->header, message->payload.get_view(), message->is_admitted,
                   now);
    return {};
  }
  // A call is admitted by its header, so the fragments of a refused call are never stored.
  TRY_ASSIGN(const ServerContext::Method* method, admit_call(header, should_shed, now));
  if (method == nullptr) return {};
  if (header.is_fragmented == 0) {
    execute_call(*method, header, payload, /*is_admitted=*/false, now);
    return {};
  }
  // The rest moves at its user's share of the link, so the reply can be seconds away.
  const bool is_admitted = header.needs_credit != 0 && ledger_.has_uncovered_request();
  assembler_.begin_message(header, is_admitted);
  if (is_admitted) connection_.send_frame(FrameType::kAdmission, nullptr, header.call_id);
  return {};
}

const ServerContext::Method* ConnectionCalls::authorize_call(const FrameHeader& header,
                                                             TimePoint now) {
  const auto& methods = connection_.get_shard().get_context().methods;
  const auto entry = methods.find(header.method_id);
  Result<> result =
      entry == methods.end()
          ? make_error(ErrorCode::kUnsupported, "the server has no method {}", header.method_id)
          : connection_.get_identity().authorize(entry->second.role_mask, now);
  // Its caller may have reported the failure, so a late call could undo a later change.
  if (result) result = check_call_deadline(decode_deadline(header, now), now);
  if (result) return &entry->second;
  const pb::Error error = to_proto(result.error());
  connection_.send_frame(FrameType::kError, &error, header.call_id);
  return nullptr;
}

Result<const ServerContext::Method*> ConnectionCalls::admit_call(const FrameHeader& header,
                                                                 bool should_shed, TimePoint now) {
  Shard& shard = connection_.get_shard();
  Account& account = *connection_.get_account();
  ++shard.get_metrics().received_call_count;
  if (static_cast<int32_t>(header.call_id - last_call_id_) > 0) last_call_id_ = header.call_id;
  if (header.needs_credit != 0) ledger_.record_call(header.get_credit_bytes());
  const ServerContext::Method* method = authorize_call(header, now);
  if (method == nullptr) return nullptr;
  const pb::CallClass call_class = method->call_class;
  if (header.needs_credit == 0 && !is_priority_class(call_class))
    return make_error(ErrorCode::kInvalidArgument, "method {} needs credit", header.method_id);
  if (call_class != pb::CALL_CLASS_LEASE) call_class_ = call_class;
  ledger_.set_maintenance(call_class_ == pb::CALL_CLASS_MAINTENANCE);

  const auto refuse = [&](pb::RefusalReason reason) {
    refuse_call(header, reason, now);
    return nullptr;
  };
  const int64_t user_bytes = account.memory_bytes + estimate_memory_size(header);
  if (!shard.get_memory_budget().can_admit(user_bytes, call_class))
    return refuse(pb::REFUSAL_REASON_MEMORY_SHARE);
  if (should_shed && !is_exempt_from_shedding(call_class))
    return refuse(pb::REFUSAL_REASON_FAIR_SHARE);
  if (is_priority_class(call_class) || !account.cap) return method;
  if (const Duration delay = account.cap->try_admit_call(now); delay > 0s) {
    account.cap_end_time = now + delay;
    return refuse(pb::REFUSAL_REASON_USER_CAP);
  }
  account.cap->consume_bytes(header.payload_size, now);
  return method;
}

TimePoint ConnectionCalls::decode_deadline(const FrameHeader& header, TimePoint now) const {
  return now - (now - clock_origin_) % 1ms +
         static_cast<int32_t>(header.timeout_ms - get_timestamp_ms(now)) * 1ms;
}

bool ConnectionCalls::is_exempt_from_shedding(pb::CallClass call_class) const {
  if (call_class != pb::CALL_CLASS_LEASE) return call_class == pb::CALL_CLASS_CONTROL;
  return connection_.get_account()->user == auth::kServerUser ||
         lease_call_count_ < kMaxExemptLeaseCallCount;
}

// What a call occupies while its handler works on it.
int64_t ConnectionCalls::estimate_memory_size(const FrameHeader& header) const {
  return get_parked_memory_size(header) + ledger_.get_mean_reply_bytes();
}

void ConnectionCalls::execute_call(const ServerContext::Method& method, const FrameHeader& header,
                                   std::string_view payload, bool is_admitted, TimePoint now) {
  Shard& shard = connection_.get_shard();
  Account& account = *connection_.get_account();
  if (method.call_class == pb::CALL_CLASS_LEASE) ++lease_call_count_;
  has_executed_call_ |= header.needs_credit != 0;
  if (connection_.is_over_share()) account.heavy_end_time = now + kHeavyDuration;
  const int64_t memory_size = estimate_memory_size(header);
  shard.add_memory_usage(account, memory_size);
  add_active_calls(header, arrival_time_, 1);
  ++unanswered_call_count_;
  is_in_handler_ = true;
  auto call = std::make_unique<Call::State>(
      connection_.shared_from_this(), connection_.get_identity().get_identity(), header,
      method.call_class, arrival_time_, decode_deadline(header, now), memory_size,
      now < account.heavy_end_time);
  call->is_admitted = is_admitted;
  call->trace = begin_trace(header, now);
  method.handler(Call(std::move(call)), payload);
  is_in_handler_ = false;
  const VolumeId volume = std::exchange(answered_volume_, {});
  if (!shard.get_samples().empty())
    record_volume_usage(shard, volume, {.cost = Clock::now() - now});
}

void ConnectionCalls::add_active_calls(const FrameHeader& header, TimePoint queue_time,
                                       int change) {
  if (header.needs_credit != 0)
    connection_.get_account()->call_limit.add_active_calls(change, queue_time);
}

void ConnectionCalls::park_call(const FrameHeader& header, TimePoint queue_time,
                                int64_t memory_size) {
  add_active_calls(header, queue_time, -1);
  if (const int64_t reply_size = memory_size - get_parked_memory_size(header))
    connection_.get_shard().add_memory_usage(*connection_.get_account(), -reply_size);
}

void ConnectionCalls::requeue_call(Call::State& call, TimePoint now) {
  connection_.get_account()->call_limit.record_timeout(now);
  const TimePoint previous_time = std::exchange(call.queue_time, now);
  if (call.park_time) return;
  add_active_calls(call.header, previous_time, -1);
  add_active_calls(call.header, now, 1);
}

void ConnectionCalls::finish_call(const Call::State& call, Buffer frame) {
  Shard& shard = connection_.get_shard();
  Account& account = *connection_.get_account();
  const TimePoint now = Clock::now();
  --unanswered_call_count_;
  if (!call.park_time) add_active_calls(call.header, call.queue_time, -1);
  if (call.is_refused) {
    connection_.record_refusal(pb::REFUSAL_REASON_RESOURCE_QUEUE);
    throttle_token();
  }
  if (!call.park_time && call.call_class == pb::CALL_CLASS_USER) {
    if (!call.is_refused) shard.get_metrics().user_waits.record_duration(now - call.arrival_time);
    if (!is_in_handler_ && now >= call.queue_time + sched::kQueueTimeout) {
      if (call.is_refused && call.is_user_heavy) {
        account.call_limit.record_heavy_refusal(now);
      } else {
        account.call_limit.record_timeout(now);
      }
    }
    if (!is_in_handler_ && now >= call.arrival_time + sched::kCongestionDelay)
      connection_.record_delay(sched::Resource::kDisk);
  }
  if (call.added_cost > 0s) connection_.charge_cost(call.added_cost);
  // Lease renewals alone would keep a user over a low cap forever.
  if (account.cap && !is_priority_class(call.call_class))
    account.cap->consume_bytes(frame.get_size(), now);
  if (call.header.needs_credit != 0)
    ledger_.record_reply(parse_frame_header(frame.get_view()).get_credit_bytes());
  if (call.is_replicated && shard.get_context().credits.get_load(now) >= sched::kYieldingLoad)
    ledger_.record_yielding_call(frame.get_size());

  Usage usage{.call_count = !call.is_refused,
              .byte_count = sizeof(FrameHeader) + call.header.payload_size + frame.get_size()};
  connection_.record_usage(usage);
  usage.cost = call.added_cost;
  record_volume_usage(shard, call.volume, usage);
  if (is_in_handler_) answered_volume_ = call.volume;
  if (call.trace) finish_trace(*call.trace, now);
  connection_.send_frame(std::move(frame));
  shard.add_memory_usage(account,
                         call.park_time ? -get_parked_memory_size(call.header) : -call.memory_size);
}

std::unique_ptr<CallTrace> ConnectionCalls::begin_trace(const FrameHeader& header,
                                                        TimePoint now) const {
  const ConnectionTrace* connection_trace = connection_.get_trace();
  if (connection_trace == nullptr) return nullptr;
  CallTrace trace = connection_trace->begin_trace(header.call_id);
  trace.method_id = header.method_id;
  trace.set_time(CallStage::kServerReceive, connection_.get_kernel_arrival_time());
  trace.set_time(CallStage::kPoll, arrival_time_);
  trace.set_time(CallStage::kExecute, now);
  return std::make_unique<CallTrace>(trace);
}

void ConnectionCalls::finish_trace(CallTrace trace, TimePoint now) const {
  trace.set_time(CallStage::kAnswer, now);
  if (ConnectionTrace* connection_trace = connection_.get_trace())
    connection_trace->write_after_send(trace);
}

void ConnectionCalls::refuse_call(const FrameHeader& header, pb::RefusalReason reason,
                                  TimePoint now) {
  if (const auto trace = begin_trace(header, now)) finish_trace(*trace, now);
  if (!refusals_) refusals_ = std::make_unique<pb::Busy>();
  refusals_->add_call_ids(header.call_id);
  refusals_->set_reason(reason);
  connection_.record_refusal(reason);
}

void ConnectionCalls::send_refusals() {
  if (!refusals_) return;
  refusals_->set_retry_delay_ms(sched::kBusyRetryDelay.count());
  connection_.send_frame(FrameType::kBusy, std::exchange(refusals_, nullptr).get());
  throttle_token();
}

void ConnectionCalls::send_cap_delay(TimePoint now) {
  const TimePoint end_time = connection_.get_account()->cap_end_time;
  if (!has_executed_call_ || std::exchange(sent_cap_end_time_, end_time) == end_time) return;
  pb::Busy notice;
  notice.set_cap_delay_ms(std::clamp<int64_t>((end_time - now) / 1ms, 0, UINT32_MAX));
  connection_.send_frame(FrameType::kBusy, &notice);
}

void ConnectionCalls::throttle_token() {
  // Tools share their token with an administrator's commands, which must still connect.
  if (call_class_ != pb::CALL_CLASS_USER || connection_.get_account()->user == auth::kServerUser ||
      arrival_time_ < next_throttle_time_)
    return;
  next_throttle_time_ = arrival_time_ + sched::kThrottleDuration / 10;
  connection_.get_shard().get_context().clients.throttle_token(connection_.get_digests().token);
}

}  // namespace cellfs::rpc
