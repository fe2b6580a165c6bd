#include "fileserver/standby/send_queue.h"

#include <utility>

#include "base/log.h"
#include "fileserver/jobs/pull.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kConfirmationTimeout = 1600ms;
constexpr Duration kDeadlineCheckInterval = 20ms;
constexpr Duration kShipTimeout = 10s;
// A batch is then repeated without credit, because a busy link must not get the standby evicted.
constexpr Duration kMaxCreditWait = kConfirmationTimeout / 4;
constexpr Duration kRetryDelay = 20ms;
constexpr size_t kMaxBatchBytes = 2 * kMiB;
// Credit costs a round trip. A smaller batch does without, because it is no burst: its commits have
// just arrived at the pace of their users' credit.
constexpr size_t kMaxCreditFreeBytes = 256 * kKiB;
constexpr size_t kMaxLightBatchCount = 64;  // In flight.
constexpr size_t kMaxHeavyBatchCount = 16;
// While a heavy batch is in flight, the next one collects commits for at most this long. A batch
// costs both servers more CPU time than several commits do.
constexpr Duration kHeavyBatchInterval = 2ms;
// Light commits wait too, but only after a batch of several. From 4,000 commits a second on one
// thread, these intervals grow to their maximum.
constexpr Duration kBatchIntervalPerLightRun = 250us;
constexpr Duration kMaxLightBatchInterval = 1ms;

Duration get_batch_interval(bool is_heavy, int64_t run_count) {
  if (is_heavy && run_count > 0) return kHeavyBatchInterval;
  return run_count > 1 ? std::min(run_count * kBatchIntervalPerLightRun, kMaxLightBatchInterval)
                       : 0s;
}

Result<> get_run_result(const Result<pb::ShipCommits::Reply>& reply, int index) {
  if (!reply) return std::unexpected(reply.error());
  if (index >= reply->errors_size()) {
    return make_error(ErrorCode::kInvalidArgument, "the reply has only {} results",
                      reply->errors_size());
  }
  if (reply->errors(index).code() == 0) return {};
  return std::unexpected(from_proto(reply->errors(index)));
}

}  // namespace

void SendQueue::add_stream(ReplicationStreamPtr stream) {
  {
    const std::scoped_lock lock(mutex_);
    added_streams_.push_back(std::move(stream));
    if (std::exchange(is_collection_scheduled_, true)) return;
  }
  loop_.post([this] { collect_streams(); });
}

void SendQueue::open_connection() {
  if (is_connected_ || is_connecting_.exchange(true)) return;
  loop_.post([this] { spawn_task(send_empty_batch()); });
}

rpc::Channel& SendQueue::get_channel() {
  if (channel_) return *channel_;
  channel_.emplace(loop_, options_.credentials, options_.server, SessionId{});
  channel_->set_connect_handler([this] { is_connected_ = true; });
  channel_->set_disconnect_handler([this] {
    is_connected_ = false;
    uses_credit_ = options_.is_heavy;
  });
  return *channel_;
}

Task<> SendQueue::send_empty_batch() {
  const pb::ShipCommits::Request request;
  std::ignore = co_await get_channel().call<pb::ShipCommits>(request, Clock::now() + kShipTimeout);
  is_connecting_ = false;
}

void SendQueue::collect_streams() {
  std::unique_lock lock(mutex_);
  std::vector<ReplicationStreamPtr> streams = std::exchange(added_streams_, {});
  const Duration interval = get_batch_interval(options_.is_heavy, std::ssize(streams));
  is_collection_scheduled_ = interval > 0s;
  lock.unlock();
  collection_timer_.cancel();
  if (streams.empty()) return;
  const TimePoint now = Clock::now();
  for (ReplicationStreamPtr& stream : streams) {
    if (!stream->is_active) continue;
    if (stream->mirror->has_failed()) {
      options_.on_change(stream->volume);
    } else if (!options_.is_heavy && stream->mirror->is_backlog_heavy()) {
      options_.on_backlog(std::move(stream));
    } else if (try_add_run(*stream)) {
      queue_.push_back(runs_.insert(runs_.end(), {std::move(stream), now + kConfirmationTimeout}));
    }
  }
  if (interval > 0s) collection_timer_.start_at(now + interval, [this] { collect_streams(); });
  start_batches();
  if (deadline_timer_.get_expiry_time() == TimePoint::max()) check_deadlines();
}

// A second light run repeats the commits of the first, and spares its own a round trip of waiting.
bool SendQueue::try_add_run(ReplicationStream& stream) const {
  const uint64_t last_sequence = stream.mirror->get_last_sequence();
  const bool may_overlap = !options_.is_heavy && last_sequence > stream.sent_sequence;
  for (int count = stream.run_count; count < (may_overlap ? 2 : 1);) {
    if (!stream.run_count.compare_exchange_weak(count, count + 1)) continue;
    stream.sent_sequence = last_sequence;
    return true;
  }
  return false;
}

void SendQueue::start_batches() {
  const size_t max_batch_count = options_.is_heavy ? kMaxHeavyBatchCount : kMaxLightBatchCount;
  while (!queue_.empty() && batch_count_ < max_batch_count) {
    ++batch_count_;
    spawn_task(ship_batch(), [this] {
      --batch_count_;
      start_batches();
      if (batch_count_ == 0) collect_streams();  // A lone writer does not wait for the timer.
    });
  }
}

Task<> SendQueue::ship_batch() {
  pb::ShipCommitsWithCredit::Request message;
  pb::ShipCommits::Request& request = *message.mutable_batch();
  request.set_is_heavy(options_.is_heavy);
  std::vector<RunIterator> batch;
  size_t byte_count = 0;
  for (; !queue_.empty() && byte_count < kMaxBatchBytes; queue_.pop_front()) {
    ReplicationStream& stream = *batch.emplace_back(queue_.front())->stream;
    auto [first_sequence, commits] = stream.mirror->copy_backlog(kMaxBatchBytes - byte_count);
    stream.sent_sequence = first_sequence + commits.size() - 1;
    pb::ShipCommits::Run& run = *request.add_runs();
    run.set_volume_id(std::to_underlying(stream.volume));
    run.set_attachment_id(stream.attachment_id);
    run.set_first_sequence(first_sequence);
    for (std::string& commit : commits) {
      byte_count += commit.size();
      run.add_commits(std::move(commit));
    }
  }
  const auto reply = co_await send_batch(message, uses_credit_ && byte_count > kMaxCreditFreeBytes);
  std::vector<RunIterator> repeated;
  for (int index = 0; index < request.runs_size(); ++index) {
    const Result<> result = get_run_result(reply, index);
    if (!result && is_transient(result.error()) && batch[index]->stream->is_active) {
      repeated.push_back(batch[index]);
    } else {
      finish_run(batch[index], request.runs(index), result);
    }
  }
  if (repeated.empty()) co_return;
  co_await loop_.sleep_for(kRetryDelay);
  queue_.insert(queue_.end(), repeated.begin(), repeated.end());
}

Task<Result<pb::ShipCommits::Reply>> SendQueue::send_batch(
    const pb::ShipCommitsWithCredit::Request& request, bool needs_credit) {
  if (needs_credit) {
    const Completion<Result<pb::ShipCommits::Reply>> completion;
    const TimePoint deadline = Clock::now() + kMaxCreditWait;
    // The call's own deadline extends while its bytes move.
    Timer timer(loop_);
    timer.start_at(deadline, [completion] {
      completion.set_value(make_error(ErrorCode::kTimeout, "the batch lacks credit"));
    });
    get_channel().start_call(
        rpc::get_declaration<pb::ShipCommitsWithCredit>(), request, deadline,
        [completion](Result<std::string_view> payload) {
          completion.set_value(
              rpc::Channel::parse_payload<pb::ShipCommits::Reply>(std::move(payload)));
        });
    Result<pb::ShipCommits::Reply> reply = co_await completion;
    if (reply) co_return reply;
    if (reply.error().code == ErrorCode::kUnsupported) uses_credit_ = false;
  }
  co_return co_await get_channel().call<pb::ShipCommits>(request.batch(),
                                                         Clock::now() + kShipTimeout);
}

void SendQueue::finish_run(RunIterator run, const pb::ShipCommits::Run& message,
                           const Result<>& result) {
  const ReplicationStreamPtr stream = std::move(run->stream);
  runs_.erase(run);
  --stream->run_count;  // First, so that no notification of the mirror is ignored.
  if (!stream->is_active) return;
  volume::CommitMirror& mirror = *stream->mirror;
  if (!result) {
    log_warning("{} refused a commit of volume {}: {}", stream->standby.name, message.volume_id(),
                result.error().message);
    return mirror.mark_failed();
  }
  const auto progress =
      mirror.confirm_commits(message.first_sequence() + message.commits_size() - 1);
  if (stream->is_overdue.exchange(false) || progress.has_caught_up)
    options_.on_change(stream->volume);
  if (progress.has_backlog) options_.on_backlog(stream);
}

void SendQueue::check_deadlines() {
  const TimePoint now = Clock::now();
  std::vector<VolumeId> volumes;
  for (const auto& [stream, deadline] : runs_) {
    if (now < deadline) break;
    if (!stream->is_overdue.exchange(true)) volumes.push_back(stream->volume);
  }
  for (const VolumeId volume : volumes) options_.on_change(volume);
  if (!volumes.empty()) {
    log_warning("{} has not confirmed a commit of volume {}{} in {} ms", options_.server.name,
                std::to_underlying(volumes.front()),
                volumes.size() > 1 ? fmt::format(" and of {} more", volumes.size() - 1) : "",
                to_milliseconds(kConfirmationTimeout));
  }
  if (!runs_.empty())
    deadline_timer_.start_at(now + kDeadlineCheckInterval, [this] { check_deadlines(); });
}

}  // namespace cellfs::fileserver
