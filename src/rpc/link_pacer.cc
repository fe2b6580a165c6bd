#include "rpc/link_pacer.h"

#include "rpc/socket.h"

namespace cellfs::rpc {
namespace {

// Some links are limited in packets, so a transfer costs more than its bytes.
constexpr size_t kTransferOverheadBytes = 1000;
constexpr size_t kLargeTransferBytes = 32 * kKiB;
constexpr size_t kMinBulkBytes = 4 * kKiB;
// Grants that are due within this time share a timer event.
constexpr Duration kResumeTolerance = 200us;
constexpr Duration kSteadyPause = 20ms;

// Moves any wait beyond kSteadyPause into the client, so that the server reads every call soon.
Duration adjust_send_interval(Duration interval, Duration pause_duration) {
  if (pause_duration == 0s) return interval * 7 / 8;
  return std::min(std::max(interval + (pause_duration - kSteadyPause) / 2, pause_duration),
                  kMaxSendInterval);
}

}  // namespace

LinkPacer::LinkPacer(LinkQueue& queue, Transport& transport, std::function<void()> on_resume)
    : queue_(queue), transport_(transport), on_resume_(std::move(on_resume)) {}

LinkPacer::~LinkPacer() {
  if (is_linked()) queue_.remove_pacer(*this);
}

void LinkPacer::request_grant(TimePoint now) {
  if (queue_.get_rate_limit() == kUnlimitedRate || is_linked() || grant_size_ > 0) return;
  if (!transport_.can_receive() && !transport_.can_send()) return;
  if (queue_.pacers_.empty() && !queue_.share_->is_over_limit(now)) return start_grant(0, 0s);
  transport_.set_transfer_limit(0);
  if (!is_window_limited_) update_receive_window();
  pause_start_time_ = now;
  if (probe_) probe_->was_paused = true;
  queue_.add_pacer(*this, now);
}

void LinkPacer::start_grant(size_t reserved_cost, Duration pause_duration) {
  reserved_cost_ = reserved_cost;
  pause_duration_ = pause_duration;
  send_interval_ = adjust_send_interval(send_interval_, pause_duration);
  grant_size_ = queue_.share_->get_grant_size(queue_.get_rate_limit());
  transport_.set_transfer_limit(grant_size_);
}

void LinkPacer::write_send_interval(Buffer& frame) const {
  const uint32_t interval_ms = to_milliseconds(send_interval_);
  std::memcpy(frame.get_data() + offsetof(FrameHeader, timeout_ms), &interval_ms,
              sizeof(interval_ms));
}

void LinkPacer::record_receive(size_t byte_count) {
  record_transfer(byte_count);
  if (is_window_limited_ &&
      (byte_count > kMinBulkBytes || queue_.get_rate_limit() == kUnlimitedRate)) {
    update_receive_window();
  }
}

void LinkPacer::record_send(size_t byte_count, TimePoint now) {
  record_transfer(byte_count);
  // Smaller sends are acknowledged late, which inflates the kernel's average.
  const bool is_large =
      byte_count >= (grant_size_ > 0 ? std::max(grant_size_, kMinBulkBytes) : kLargeTransferBytes);
  if (is_large && queue_.monitor_.try_start_tcp_sample(now)) {
    const TcpTimes times = get_tcp_times(transport_.get_socket());
    queue_.record_sample(DelaySample::Source::kTcp, times.mean_round_trip - times.min_round_trip);
  }
}

void LinkPacer::record_transfer(size_t byte_count) {
  if (byte_count == 0) return;
  if (probe_) probe_->byte_count += byte_count;
  cost_ += byte_count + kTransferOverheadBytes;
  queue_.traffic_counter_.record_traffic(queue_.user_, byte_count + kTransferOverheadBytes);
}

void LinkPacer::finish_transfers(TimePoint now) {
  if (cost_ == 0 || is_linked() || (cost_ < grant_size_ && transport_.peek_payload())) return;
  if (const double rate_limit = queue_.get_rate_limit(); rate_limit != kUnlimitedRate) {
    queue_.share_->charge_cost(static_cast<int64_t>(cost_ - reserved_cost_), rate_limit, now);
  } else {
    send_interval_ = 0s;
  }
  previous_cost_ = cost_;
  cost_ = grant_size_ = reserved_cost_ = 0;
  pause_duration_ = 0s;
  transport_.set_transfer_limit(Transport::kChunkBytes);
}

// A pause stops an upload only when the receive buffer is full, and a large window would fill it at
// the speed of the client's link.
void LinkPacer::update_receive_window() {
  const double rate = queue_.share_->get_connection_rate(queue_.get_rate_limit());
  const Duration round_trip_time =
      get_tcp_times(transport_.get_socket()).min_round_trip + 2 * LinkController::kMinTargetDelay;
  const double size = 2 * rate * to_seconds(round_trip_time);
  limit_receive_window(transport_.get_socket(), static_cast<size_t>(std::min<double>(size, kGiB)));
  is_window_limited_ = rate != kUnlimitedRate;
}

bool LinkPacer::try_start_probe(TimePoint now) {
  // A client that does not know probes gets only one.
  if (probe_ || !transport_.can_send() || transport_.get_unsent_size() > kMaxRecordContentBytes ||
      !queue_.monitor_.try_start_probe(*queue_.share_, now)) {
    return false;
  }
  probe_ = Probe{Clock::now(), get_unacknowledged_size(transport_.get_socket())};
  return true;
}

void LinkPacer::record_probe_reply(TimePoint ready_time, Duration client_wait) {
  const std::optional<Probe> probe = std::exchange(probe_, std::nullopt);
  if (!probe || probe->was_paused || probe->byte_count > kLargeTransferBytes) return;
  const TcpTimes times = get_tcp_times(transport_.get_socket());
  const TimePoint arrival_time = std::min(ready_time, Clock::now() - times.input_age);
  queue_.record_sample(DelaySample::Source::kProbe,
                       arrival_time - probe->send_time - client_wait - times.min_round_trip);
}

LinkQueue::LinkQueue(EventLoop& loop, LinkMonitor& monitor, TrafficCounter& traffic_counter,
                     PrincipalId user)
    : monitor_(monitor),
      traffic_counter_(traffic_counter),
      user_(user),
      share_(monitor.get_share(user)),
      timer_(loop) {}

void LinkQueue::add_pacer(LinkPacer& pacer, TimePoint now) {
  monitor_.record_pause();
  pacers_.push_back(pacer);
  share_->add_paused_connections(1);
  if (pacers_.size() == 1) timer_.start_at(reserve_first_grant(now), [this] { resume_pacers(); });
}

void LinkQueue::remove_pacer(LinkPacer& pacer) {
  pacers_.erase(pacers_.iterator_to(pacer));
  share_->add_paused_connections(-1);
  // The last connection may destroy the queue on another thread.
  if (pacers_.empty()) timer_.cancel();
}

void LinkQueue::resume_pacers() {
  const TimePoint now = Clock::now();
  while (!pacers_.empty()) {
    LinkPacer& pacer = pacers_.front();
    remove_pacer(pacer);
    pacer.start_grant(reserved_cost_, now - pacer.pause_start_time_);
    pacer.on_resume_();
    if (pacers_.empty()) return;
    if (const TimePoint time = reserve_first_grant(now); time > now + kResumeTolerance) {
      return timer_.start_at(time, [this] { resume_pacers(); });
    }
  }
}

// Only one grant is reserved at a time, so a new rate limit takes effect at once.
TimePoint LinkQueue::reserve_first_grant(TimePoint now) {
  const LinkPacer& pacer = pacers_.front();
  const double rate_limit = get_rate_limit();
  reserved_cost_ = std::min(pacer.previous_cost_, share_->get_grant_size(rate_limit));
  return std::min(share_->charge_cost(reserved_cost_, rate_limit, now),
                  pacer.pause_start_time_ + LinkShare::kMaxPause);
}

void LinkQueue::record_sample(DelaySample::Source source, Duration delay) {
  monitor_.record_sample({user_, source, std::max<Duration>(delay, 0s)}, Clock::now());
}

}  // namespace cellfs::rpc
