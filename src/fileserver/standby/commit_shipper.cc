#include "fileserver/standby/commit_shipper.h"

#include <algorithm>
#include <vector>

#include "base/log.h"
#include "fileserver/jobs/pull.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kConfirmationTimeout = 1600ms;
constexpr Duration kDeadlineCheckInterval = 20ms;
constexpr Duration kShipTimeout = 10s;
constexpr Duration kRetryDelay = 20ms;
constexpr size_t kMaxBatchBytes = 2 * kMiB;
constexpr size_t kMaxLightBatchCount = 64;  // In flight.
constexpr size_t kMaxHeavyBatchCount = 16;
// While a batch is in flight, the next one collects commits for at most this long. A batch costs
// both servers more CPU time than several commits do.
constexpr Duration kLightBatchInterval = 400us;
constexpr Duration kHeavyBatchInterval = 2ms;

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

CommitShipper::ShipmentPtr CommitShipper::create_shipment(VolumeId volume, uint64_t attachment_id,
                                                          Endpoint standby) {
  auto shipment = std::make_shared<Shipment>(volume, attachment_id, std::move(standby));
  const std::scoped_lock lock(mutex_);
  const auto [id, is_new] =
      ids_.try_emplace({shipment->standby.name, shipment->standby.address}, ids_.size() + 1);
  if (is_new) destinations_.emplace_back(loop_, shipment->standby);
  shipment->mirror = std::make_shared<volume::CommitMirror>(
      [this, weak_shipment = std::weak_ptr(shipment)] {
        if (ShipmentPtr notifier = weak_shipment.lock()) mark_ready(std::move(notifier));
      },
      id->second);
  return shipment;
}

void CommitShipper::start_shipment(ShipmentPtr shipment) {
  shipment->is_active = true;
  mark_ready(std::move(shipment));
}

CommitShipper::Lane& CommitShipper::choose_lane(const Shipment& shipment) {
  const bool is_heavy = shipment.mirror->is_backlog_heavy();
  const std::scoped_lock lock(mutex_);
  Destination& destination = destinations_[shipment.mirror->get_id() - 1];
  return is_heavy ? destination.heavy_lane : destination.light_lane;
}

void CommitShipper::mark_ready(ShipmentPtr shipment) {
  Lane& lane = choose_lane(*shipment);
  {
    const std::scoped_lock lock(lane.mutex);
    lane.ready_shipments.push_back(std::move(shipment));
    if (std::exchange(lane.is_scheduled, true)) return;
  }
  loop_.post([this, &lane] { run_lane(lane); });
}

void CommitShipper::run_lane(Lane& lane) {
  std::vector<ShipmentPtr> shipments;
  {
    const std::scoped_lock lock(lane.mutex);
    shipments.swap(lane.ready_shipments);
    lane.is_scheduled = !shipments.empty() || !lane.queue.empty();
    if (!lane.is_scheduled) return lane.timer.cancel();
  }
  const TimePoint now = Clock::now();
  lane.timer.start_at(now + (lane.is_heavy ? kHeavyBatchInterval : kLightBatchInterval),
                      [this, &lane] { run_lane(lane); });
  for (const ShipmentPtr& shipment : shipments) {
    if (!shipment->is_active) continue;
    if (shipment->mirror->has_failed()) {
      on_change_(shipment->volume);
    } else if (deadlines_.try_emplace(shipment, now + kConfirmationTimeout).second) {
      queue_shipment(shipment, lane);
    }
  }
  if (deadline_timer_.get_expiry_time() == TimePoint::max()) check_deadlines();
  while (!lane.queue.empty() &&
         lane.batch_count < (lane.is_heavy ? kMaxHeavyBatchCount : kMaxLightBatchCount)) {
    ++lane.batch_count;
    spawn_task(ship_batch(lane), [this, &lane] {
      if (--lane.batch_count == 0) run_lane(lane);  // A lone writer does not wait for the timer.
    });
  }
}

// A heavy commit may have joined the backlog since the choice of `lane`.
void CommitShipper::queue_shipment(const ShipmentPtr& shipment, Lane& lane) {
  if (lane.is_heavy || !shipment->mirror->is_backlog_heavy()) return lane.queue.push_back(shipment);
  Lane& heavy_lane = choose_lane(*shipment);
  heavy_lane.queue.push_back(shipment);
  if (heavy_lane.timer.get_expiry_time() == TimePoint::max()) run_lane(heavy_lane);
}

Task<> CommitShipper::ship_batch(Lane& lane) {
  pb::ShipCommits::Request request;
  request.set_is_heavy(lane.is_heavy);
  std::vector<ShipmentPtr> batch;
  for (size_t byte_count = 0; !lane.queue.empty() && byte_count < kMaxBatchBytes;
       lane.queue.pop_front()) {
    const Shipment& shipment = *batch.emplace_back(std::move(lane.queue.front()));
    auto [first_sequence, commits] = shipment.mirror->copy_backlog(kMaxBatchBytes);
    pb::ShipCommits::Run& run = *request.add_runs();
    run.set_volume_id(std::to_underlying(shipment.volume));
    run.set_attachment_id(shipment.attachment_id);
    run.set_first_sequence(first_sequence);
    for (std::string& commit : commits) {
      byte_count += commit.size();
      run.add_commits(std::move(commit));
    }
  }
  if (!lane.channel) lane.channel.emplace(loop_, credentials_, lane.server, SessionId{});
  const auto reply =
      co_await lane.channel->call<pb::ShipCommits>(request, Clock::now() + kShipTimeout);
  std::vector<ShipmentPtr> repeated;
  for (int index = 0; index < request.runs_size(); ++index) {
    const Result<> result = get_run_result(reply, index);
    if (!result && is_transient(result.error()) && batch[index]->is_active) {
      repeated.push_back(batch[index]);
    } else {
      finish_run(batch[index], request.runs(index), result);
    }
  }
  if (repeated.empty()) co_return;
  co_await loop_.sleep_for(kRetryDelay);
  for (const ShipmentPtr& shipment : repeated) queue_shipment(shipment, lane);
  run_lane(lane);
}

void CommitShipper::finish_run(const ShipmentPtr& shipment, const pb::ShipCommits::Run& run,
                               const Result<>& result) {
  deadlines_.erase(shipment);
  if (!shipment->is_active) return;
  volume::CommitMirror& mirror = *shipment->mirror;
  if (!result) {
    log_warning("{} refused a commit of volume {}: {}", shipment->standby.name, run.volume_id(),
                result.error().message);
    return mirror.mark_failed();
  }
  const auto progress = mirror.confirm_commits(run.first_sequence() + run.commits_size() - 1);
  if (shipment->is_overdue.exchange(false) || progress.has_caught_up) on_change_(shipment->volume);
  if (progress.has_backlog) mark_ready(shipment);
}

void CommitShipper::check_deadlines() {
  const TimePoint now = Clock::now();
  for (const auto& [shipment, deadline] : deadlines_) {
    if (now < deadline || shipment->is_overdue.exchange(true)) continue;
    log_warning("{} has not confirmed a commit of volume {} in {} ms", shipment->standby.name,
                std::to_underlying(shipment->volume), to_milliseconds(kConfirmationTimeout));
    on_change_(shipment->volume);
  }
  if (!deadlines_.empty())
    deadline_timer_.start_at(now + kDeadlineCheckInterval, [this] { check_deadlines(); });
}

}  // namespace cellfs::fileserver
