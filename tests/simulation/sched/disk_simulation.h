// The production DiskScheduler in virtual time, with models of disks and their users.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <vector>

#include "sched/disk_scheduler.h"
#include "sched/read_batch_size.h"

namespace cellfs::sched {

// Serves one request at a time, in arrival order.
struct DiskModel {
  double bytes_per_second = 250e6;
  Duration operation_time = 20us;
  Duration latency = 200us;  // Overlaps with other requests.
  // If not 0, a budget is refilled at this rate every 100 ms, and requests stall without it.
  double provisioned_bytes_per_second = 0;
  // The disk pauses for this long, about three times a second, whatever its load.
  Duration pause_duration{};
  // One request in 300 waits this long for a CPU.
  Duration preemption_duration{};
};

class DiskSimulation {
 public:
  struct Usage {
    int64_t byte_count = 0;
    int refusal_count = 0;
    Duration max_wait{};
    Duration max_response_time{};  // Until a refusal or the end.
  };

  explicit DiskSimulation(DiskModel model) : disk(model) {}
  ~DiskSimulation() {
    while (auto* request = scheduler_.pop_expired(TimePoint::max()))
      delete static_cast<Request*>(request);
  }

  // 500 users, whose requests of 16 KiB arrive at random.
  void add_light_users(double requests_per_second, DiskDirection direction = DiskDirection::kRead,
                       MirrorId mirror = 0) {
    const double gap_seconds = std::exponential_distribution(requests_per_second)(random_);
    events_.emplace(now_ + to_duration(gap_seconds), [=, this] {
      const DiskDemand demand{static_cast<DiskAccountId>(1000 + random_() % 500), direction,
                              16 * kKiB, false, mirror};
      submit(make_request(demand, demand.byte_count),
             [this, start_time = now_] { light_latencies_.push_back(now_ - start_time); });
      add_light_users(requests_per_second, direction, mirror);
    });
  }

  // Keeps `request_count` requests outstanding, each of which transfers `device_bytes`.
  void add_closed_loop(const DiskDemand& demand, int64_t device_bytes, int request_count) {
    for (int index = 0; index < request_count; ++index)
      submit(make_request(demand, device_bytes),
             [=, this] { add_closed_loop(demand, device_bytes, 1); });
  }

  // A maintenance thread that waits for a CPU, with its permit, after each batch.
  void add_batch_reader(int64_t read_bytes, Duration max_cpu_wait, ReadBatchSize batch_size = {}) {
    const auto count = static_cast<int64_t>(batch_size.get_read_count());
    const DiskDemand demand{kMaintenanceAccount, DiskDirection::kRead, count * read_bytes};
    Request* request = make_request(demand, demand.byte_count);
    request->read_count = count;
    request->cpu_wait = max_cpu_wait * static_cast<int>(random_() % 100) / 100;
    submit(request, [=, this]() mutable {
      batch_size.record_batch(count, now_ - request->start_time);
      add_batch_reader(read_bytes, max_cpu_wait, batch_size);
    });
  }

  // Resets the results first.
  void run_for(Duration duration) {
    usage.clear();
    light_latencies_.clear();
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      const TimePoint event_time = events_.empty() ? end_time : events_.begin()->first;
      now_ = std::max(now_, std::min({end_time, event_time, scheduler_.get_wakeup_time(now_)}));
      if (!events_.empty() && event_time <= now_) events_.extract(events_.begin()).mapped()();
      while (auto* expired = scheduler_.pop_expired(now_)) {
        const std::unique_ptr<Request> request(static_cast<Request*>(expired));
        ++record_wait(*request).refusal_count;
        request->on_done();
      }
      while (auto* request = scheduler_.start_next(now_)) execute(static_cast<Request*>(request));
    }
  }

  double get_light_p99_ms() {
    std::ranges::sort(light_latencies_);
    return 1000 * to_seconds(light_latencies_.at(light_latencies_.size() * 99 / 100));
  }

  DiskModel disk;
  bool are_writes_stuck = false;
  // Each mirror confirms heavy requests in order at this rate, and light ones at once. At 0, it
  // confirms nothing.
  std::map<MirrorId, double> mirror_bytes_per_second;
  std::map<DiskAccountId, Usage> usage;

 private:
  struct Request : DiskScheduler::Request {
    DiskDemand transfer;
    TimePoint arrival_time;
    TimePoint start_time{};
    int64_t read_count = 1;
    Duration cpu_wait{};
    std::function<void()> on_done{};
  };

  static Duration to_duration(double seconds) {
    return std::chrono::duration_cast<Duration>(1s * seconds);
  }

  Request* make_request(const DiskDemand& demand, int64_t device_bytes) const {
    DiskDemand transfer = demand;
    transfer.byte_count = device_bytes;
    return new Request{DiskScheduler::Request(demand), transfer, now_};
  }

  void submit(Request* request, std::function<void()> on_done) {
    request->on_done = std::move(on_done);
    const TimePoint expiry_time = now_ + (request->transfer.account < 0 ? 1h : kQueueTimeout);
    if (scheduler_.submit_request(*request, expiry_time, now_)) execute(request);
  }

  Usage& record_wait(const Request& request) {
    Usage& result = usage[request.transfer.account];
    result.max_wait = std::max(result.max_wait, now_ - request.arrival_time);
    result.max_response_time = std::max(result.max_response_time, result.max_wait);
    return result;
  }

  void execute(Request* started) {
    const std::shared_ptr<Request> request(started);
    record_wait(*request);
    request->start_time = now_;
    DiskDemand part = request->transfer;
    part.byte_count /= request->read_count;
    for (int64_t index = 1; index < request->read_count; ++index) schedule_transfer(part);
    events_.emplace(schedule_transfer(part) + request->cpu_wait, [this, request] {
      if (request->transfer.direction == DiskDirection::kWrite)
        scheduler_.record_device_write(request->start_time, request->transfer.byte_count, now_);
      scheduler_.finish_transfer(*request, request->transfer.byte_count, now_);
      if (request->transfer.mirror == 0) return finish(*request);
      events_.emplace(schedule_confirmation(*request), [this, request] { finish(*request); });
    });
  }

  void finish(Request& request) {
    scheduler_.finish_request(request, request.transfer.byte_count, now_);
    Usage& result = usage[request.transfer.account];
    result.byte_count += request.transfer.byte_count;
    result.max_response_time = std::max(result.max_response_time, now_ - request.arrival_time);
    request.on_done();
  }

  TimePoint schedule_confirmation(const Request& request) {
    const double bytes_per_second = mirror_bytes_per_second.at(request.transfer.mirror);
    if (bytes_per_second == 0) return TimePoint::max();
    if (request.is_light()) return now_;
    TimePoint& time = mirror_idle_times_[request.transfer.mirror];
    time = std::max(time, now_) + to_duration(request.transfer.byte_count / bytes_per_second);
    return time + 2ms;
  }

  // Returns its completion time.
  TimePoint schedule_transfer(const DiskDemand& transfer) {
    if (are_writes_stuck && transfer.direction == DiskDirection::kWrite) return TimePoint::max();
    if (transfer.byte_count == 0) return now_ + 100us;
    idle_time_ = std::max(idle_time_, now_);
    for (; pause_time_ <= idle_time_; pause_time_ += 1ms * (random_() % 666))
      idle_time_ = std::max(idle_time_, pause_time_ + disk.pause_duration);
    if (const double refill_bytes = disk.provisioned_bytes_per_second / 10; refill_bytes > 0) {
      for (; refill_time_ <= idle_time_ || budget_bytes_ < 0; refill_time_ += 100ms) {
        idle_time_ = std::max(idle_time_, refill_time_);
        budget_bytes_ = std::min(budget_bytes_, refill_bytes) + refill_bytes;
      }
      budget_bytes_ -= transfer.byte_count;
    }
    idle_time_ += disk.operation_time + to_duration(transfer.byte_count / disk.bytes_per_second);
    return idle_time_ + disk.latency + (random_() % 300 == 0 ? disk.preemption_duration : 0ms);
  }

  DiskScheduler scheduler_;
  std::mt19937_64 random_{1};
  TimePoint now_{1h};
  std::multimap<TimePoint, std::function<void()>> events_;
  std::vector<Duration> light_latencies_;
  std::map<MirrorId, TimePoint> mirror_idle_times_;
  TimePoint idle_time_ = now_;
  TimePoint pause_time_ = now_;
  TimePoint refill_time_ = now_;
  double budget_bytes_ = 0;
};

}  // namespace cellfs::sched
