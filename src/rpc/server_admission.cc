// The admission and completion of a connection's calls.
#include "proto/common.pb.h"
#include "rpc/refusal.h"
#include "rpc/server_connection.h"
#include "rpc/socket.h"

namespace cellfs::rpc {
namespace {

constexpr Duration kOverloadDuration = 1s;
constexpr Duration kMaxRetryDelay = 1s;
constexpr Duration kRetryDelayPerMiB = 50ms;
constexpr Duration kRetryDelayPerConnection = 200us;
constexpr int64_t kMaxRetryDelayConnectionCount = 1000;
// Of one overdue read. Anyone may send lease calls, so a flood of them is shed like any other.
constexpr uint32_t kMaxExemptLeaseCallCount = 8;
constexpr uint32_t kMaxExemptLightCallCount = 4;
// Beyond this age only one call is exempt, because thousands of light users are an overload too.
constexpr Duration kMaxExemptLightCallAge = 90ms;
// Reading this much costs little more than refusing it unread.
constexpr size_t kMaxSheddingReadBytes = 16 * kKiB;

// An estimate of what a call occupies while its handler works on it.
int64_t get_memory_size(const FrameHeader& header) { return header.payload_size + 4 * kKiB; }

std::string format_roles(uint32_t role_mask) {
  std::string text;
  for (int role = pb::Role_MIN; role <= pb::Role_MAX; ++role) {
    if ((role_mask >> role & 1U) != 0) text += (text.empty() ? "" : " or ") + pb::Role_Name(role);
  }
  return text;
}

}  // namespace

Result<const ServerContext::Method*> ServerConnection::authorize_call(const FrameHeader& header,
                                                                      TimePoint now) {
  const auto& methods = shard_->get_context().methods;
  const auto entry = methods.find(header.method_id);
  if (entry == methods.end()) {
    return make_error(ErrorCode::kUnsupported, "the server has no method {}", header.method_id);
  }
  TRY(authenticate(now));
  const uint32_t role_mask = entry->second.role_mask;
  if ((identity_->role_mask & role_mask) == 0) {
    const bool is_anonymous = identity_->user == auth::kAnonymousUser;
    return make_error(is_anonymous ? ErrorCode::kUnauthenticated : ErrorCode::kAccessDenied,
                      "permission denied: the call needs {}, which user {} does not have",
                      format_roles(role_mask), identity_->name);
  }
  return &entry->second;
}

const ServerContext::Method* ServerConnection::admit_call(const FrameHeader& header,
                                                          bool should_shed, TimePoint now) {
  ++shard_->get_metrics().received_call_count;
  auto method = authorize_call(header, now);
  // The call may have arrived just before the last read, so its timeout is counted from there.
  if (method && now - get_receive_time() > header.timeout_ms * 1ms) {
    method = make_error(ErrorCode::kTimeout, "the deadline passed while the call was queued");
  }
  if (!method) {
    const pb::Error error = to_proto(method.error());
    send_frame(FrameType::kError, &error, header.call_id);
    return nullptr;
  }

  const pb::CallClass call_class = (*method)->call_class;
  if (is_discarding_ && !is_priority_class(call_class)) {
    record_refusal(pb::REFUSAL_REASON_FAIR_SHARE);
    return nullptr;
  }
  if (call_class != pb::CALL_CLASS_LEASE) last_call_class_ = call_class;
  const auto refuse = [&](pb::RefusalReason reason, Duration minimum_delay = 0s) {
    refuse_call(header.call_id, reason,
                std::max(minimum_delay, get_retry_delay(header.payload_size)));
    return nullptr;
  };
  const int64_t user_bytes = account_->memory_bytes + get_memory_size(header);
  if (!shard_->get_memory_budget().can_admit(user_bytes, call_class)) {
    return refuse(pb::REFUSAL_REASON_MEMORY_SHARE);
  }
  if (should_shed && !is_exempt_from_shedding(call_class, now))
    return refuse(pb::REFUSAL_REASON_FAIR_SHARE);
  if (is_priority_class(call_class)) return *method;
  if (const Duration delay = account_->cap ? account_->cap->try_admit_call(now) : 0s; delay > 0s) {
    return refuse(pb::REFUSAL_REASON_USER_CAP, delay);
  }
  if (account_->cap) account_->cap->consume_bytes(header.payload_size, now);
  return *method;
}

// A large request is uploaded again, and many connections would fill the thread with retries.
Duration ServerConnection::get_retry_delay(int64_t request_size) const {
  const int64_t connection_count =
      std::min<int64_t>(shard_->get_scheduler().get_waiting_count(), kMaxRetryDelayConnectionCount);
  return kBusyRetryDelay + kRetryDelayPerMiB * request_size / static_cast<int64_t>(kMiB) +
         kRetryDelayPerConnection * connection_count;
}

bool ServerConnection::is_exempt_from_shedding(pb::CallClass call_class, TimePoint now) const {
  // Refusing a light user's few calls would save little, and their retries would double the load.
  const bool is_old = now - wait_clock_.get_arrival_time(now) > kMaxExemptLightCallAge;
  if (executed_call_count_ < (is_old ? 1 : kMaxExemptLightCallCount) && is_light()) return true;
  if (call_class != pb::CALL_CLASS_LEASE) return call_class == pb::CALL_CLASS_CONTROL;
  return account_->user == auth::kServerUser || lease_call_count_ < kMaxExemptLeaseCallCount;
}

bool ServerConnection::update_user_load(TimePoint now) {
  const bool is_dominant = shard_->get_scheduler().is_dominant(account_->flow);
  // Without a dominant user, one long wait may be only a stall.
  if (is_dominant ? now - wait_clock_.get_arrival_time(now) > CreditWindow::kTargetWait
                  : credit_window_.is_minimal() && !is_light())
    account_->overload_end_time = now + kOverloadDuration;
  return is_dominant || now < account_->overload_end_time;
}

void ServerConnection::execute_call(const ServerContext::Method& method, const FrameHeader& header,
                                    std::string_view payload, TimePoint now) {
  ++executed_call_count_;
  if (method.call_class == pb::CALL_CLASS_LEASE) ++lease_call_count_;
  shard_->add_memory_usage(*account_, get_memory_size(header));
  account_->concurrency.add_credits(get_credit_cost(method.call_class, header.payload_size));
  method.handler(Call(std::make_unique<Call::State>(
                     shared_from_this(), identity_, header, method.call_class,
                     wait_clock_.get_arrival_time(now),
                     get_receive_time() + header.timeout_ms * 1ms, update_user_load(now))),
                 payload);
}

void ServerConnection::release_credits(const Call::State& call, TimePoint now) {
  const int32_t credit_cost = get_credit_cost(call.call_class, call.header.payload_size);
  if (call.is_parked) {
    parked_credit_count_ -= credit_cost;
    return;
  }
  account_->concurrency.add_credits(-credit_cost);
  if (call.is_refused) {
    account_->concurrency.record_refusal();
    record_refusal(pb::REFUSAL_REASON_RESOURCE_QUEUE);
    throttle_token();
  }
  if (is_in_turn_) return;  // The call was answered from memory.
  if (!call.is_refused) account_->concurrency.record_success(now);
  apply_backpressure(now);
}

void ServerConnection::finish_call(const Call::State& call, Buffer frame) {
  const size_t byte_count = sizeof(FrameHeader) + call.header.payload_size + frame.get_size();
  const TimePoint now = Clock::now();
  release_credits(call, now);
  if (call.call_class == pb::CALL_CLASS_USER && !call.is_parked && !call.is_refused) {
    shard_->get_metrics().user_waits.record_duration(now - call.arrival_time);
  }
  if (call.added_cost > 0s) shard_->get_scheduler().charge(get_call_flow(), call.added_cost);
  if (account_->cap) account_->cap->consume_bytes(frame.get_size(), now);

  const Usage usage{
      .call_count = !call.is_refused, .byte_count = byte_count, .cost = call.added_cost};
  record_usage(usage);
  record_volume_usage(call.volume, usage);
  if (is_in_turn_) last_volume_ = call.volume;

  wait_clock_.record_reply(call.arrival_time, now);
  const OutputKind reply_kind =
      call.call_class == pb::CALL_CLASS_USER ? OutputKind::kUserReply : OutputKind::kOther;
  queue_frame(std::move(frame), call.is_refused ? OutputKind::kRefusal : reply_kind);
  shard_->add_memory_usage(*account_, -get_memory_size(call.header));
}

void ServerConnection::refuse_call(uint32_t call_id, pb::RefusalReason reason,
                                   Duration retry_delay) {
  if (!refusals_) refusals_ = std::make_unique<pb::Busy>();
  refusals_->add_call_ids(call_id);
  refusals_->set_reason(reason);
  refusals_->set_retry_delay_ms(to_milliseconds(std::min(retry_delay, kMaxRetryDelay)));
  record_refusal(reason);
  throttle_token();
}

bool ServerConnection::should_reset() const {
  return protocol_version_ >= kFirstVersionWithReset && !is_discarding_ &&
         last_call_class_ != pb::CALL_CLASS_CONTROL &&
         get_unread_size(transport_->get_socket()) > kMaxSheddingReadBytes && !is_light();
}

void ServerConnection::refuse_unread_calls() {
  ++shard_->get_metrics().reset_count;
  is_discarding_ = true;
  pb::Busy refusal;
  refusal.set_retry_delay_ms(to_milliseconds(get_retry_delay(Transport::kChunkBytes)));
  send_frame(FrameType::kReset, &refusal, last_call_id_);
  throttle_token();
}

void ServerConnection::throttle_token() {
  // Tools share their token with an administrator's commands, which must still connect.
  if (last_call_class_ != pb::CALL_CLASS_USER || account_->user == auth::kServerUser) return;
  if (get_receive_time() < next_throttle_time_) return;
  next_throttle_time_ = get_receive_time() + ConnectionThrottle::kDuration / 10;
  shard_->get_context().clients.throttle_token(digests_.token);
}

void ServerConnection::record_refusal(pb::RefusalReason reason) {
  ++shard_->get_metrics().refusal_counts[reason];
  Usage usage;
  usage.refusal_counts[reason] = 1;
  record_usage(usage);
}

void ServerConnection::record_usage(const Usage& usage) {
  for (const auto& sample : shard_->get_samples()) {
    if (phase_ == Phase::kClosed) return;
    if (phase_ != Phase::kEstablished) {
      sample->get_handshake_usage() += usage;
      continue;
    }
    LoadSample::Client& client = sample->clients[id_];
    if (client.user.empty()) {
      client.user = identity_->name;
      client.address = format_peer_address(transport_->get_socket());
    }
    client.usage += usage;
  }
}

void ServerConnection::record_volume_usage(VolumeId volume, const Usage& usage) {
  if (volume == VolumeId{}) return;
  for (const auto& sample : shard_->get_samples()) sample->volumes[volume] += usage;
}

}  // namespace cellfs::rpc
