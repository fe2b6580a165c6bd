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
constexpr size_t kMaxSmallBatchCount = 16;  // In flight.
constexpr size_t kMaxBulkBatchCount = 4;
// While a batch is in flight, the next one collects commits for this long. A batch costs both
// servers more CPU time than several commits do.
constexpr Duration kBatchIntervalPerRun = 250us;
constexpr Duration kMaxBatchInterval = 1500us;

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
  shipment->mirror =
      std::make_shared<volume::CommitMirror>([this, weak_shipment = std::weak_ptr(shipment)] {
        if (ShipmentPtr notifier = weak_shipment.lock()) mark_ready(std::move(notifier));
      });
  return shipment;
}

void CommitShipper::start_shipment(ShipmentPtr shipment) {
  shipment->is_active = true;
  mark_ready(std::move(shipment));
}

CommitShipper::Lane& CommitShipper::get_lane(const Shipment& shipment, bool is_bulk) {
  const auto key = std::tie(shipment.standby.name, shipment.standby.address, is_bulk);
  if (const auto found = lanes_.find(key); found != lanes_.end()) return found->second;
  return lanes_.try_emplace(key, loop_, credentials_, shipment.standby, is_bulk).first->second;
}

void CommitShipper::mark_ready(ShipmentPtr shipment) {
  {
    const std::scoped_lock lock(mutex_);
    ready_shipments_.push_back(std::move(shipment));
    if (std::exchange(is_collection_scheduled_, true)) return;
  }
  loop_.post([this] { collect_shipments(); });
}

void CommitShipper::collect_shipments() {
  std::vector<ShipmentPtr> shipments;
  {
    const std::scoped_lock lock(mutex_);
    shipments.swap(ready_shipments_);
    is_collection_scheduled_ = !shipments.empty();
  }
  if (shipments.empty()) return collection_timer_.cancel();
  const TimePoint now = Clock::now();
  collection_timer_.start_at(
      now + std::min(std::ssize(shipments) * kBatchIntervalPerRun, kMaxBatchInterval),
      [this] { collect_shipments(); });
  for (const ShipmentPtr& shipment : shipments) {
    if (!shipment->is_active) continue;
    if (shipment->mirror->has_failed()) {
      on_change_(shipment->volume);
    } else if (deadlines_.try_emplace(shipment, now + kConfirmationTimeout).second) {
      queue_shipment(shipment);
    }
  }
  if (deadline_timer_.get_expiry_time() == TimePoint::max()) check_deadlines();
}

void CommitShipper::queue_shipment(const ShipmentPtr& shipment) {
  Lane& lane = get_lane(*shipment, shipment->mirror->get_backlog_bytes() > kMaxSmallRunBytes);
  lane.queue.push_back(shipment);
  if (lane.queue.size() == 1) loop_.defer([this, &lane] { start_batches(lane); });
}

void CommitShipper::start_batches(Lane& lane) {
  const size_t max_batch_count = lane.is_bulk ? kMaxBulkBatchCount : kMaxSmallBatchCount;
  while (!lane.queue.empty() && lane.batch_count < max_batch_count) {
    ++lane.batch_count;
    spawn_task(ship_batch(lane), [this, &lane] {
      --lane.batch_count;
      start_batches(lane);
      if (deadlines_.empty()) collect_shipments();  // A lone writer does not wait for the timer.
    });
  }
}

Task<> CommitShipper::ship_batch(Lane& lane) {
  pb::ShipCommits::Request request;
  std::vector<ShipmentPtr> batch;
  // The standby paces each volume by itself, so bulk runs share no reply.
  for (size_t byte_count = 0;
       !lane.queue.empty() && byte_count < kMaxBatchBytes && (!lane.is_bulk || batch.empty());
       lane.queue.pop_front()) {
    const Shipment& shipment = *batch.emplace_back(std::move(lane.queue.front()));
    auto [first_sequence, commits] =
        shipment.mirror->copy_backlog(lane.is_bulk ? kMaxBatchBytes : kMaxSmallRunBytes);
    pb::ShipCommits::Run& run = *request.add_runs();
    run.set_volume_id(std::to_underlying(shipment.volume));
    run.set_attachment_id(shipment.attachment_id);
    run.set_first_sequence(first_sequence);
    for (std::string& commit : commits) {
      byte_count += commit.size();
      run.add_commits(std::move(commit));
    }
  }
  const auto reply =
      co_await lane.channel.call<pb::ShipCommits>(request, Clock::now() + kShipTimeout);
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
  for (const ShipmentPtr& shipment : repeated) queue_shipment(shipment);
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
