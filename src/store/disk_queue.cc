#include "store/disk_queue.h"

#include <atomic>
#include <condition_variable>
#include <future>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "base/busy_error.h"
#include "base/thread_pool.h"
#include "base/thread_priority.h"
#include "sched/disk_scheduler.h"
#include "store/spinning_lock.h"

namespace cellfs::store {
namespace {

constexpr Duration kBlockingTimeout = 1s;

}  // namespace

struct DiskQueue::State {
  // The scheduler owns it while it waits.
  struct Request final : Permit, sched::DiskScheduler::Request {
    Request(const DiskDemand& demand, PermitCallback callback)
        : sched::DiskScheduler::Request(demand), on_permit(std::move(callback)) {
      transferred_bytes = demand.byte_count;
    }
    ~Request() override {
      if (granting_queue != nullptr) granting_queue->finish_request(*this);
    }
    bool is_for_light_user() const override { return is_light(); }
    void finish_transfer() override { granting_queue->finish_transfer(*this); }

    PermitCallback on_permit;
    State* granting_queue = nullptr;
  };

  void submit_request(const DiskDemand& demand, TimePoint expiry_time, bool waits_for_stuck_disk,
                      PermitCallback on_permit) {
    auto* request = new Request(demand, std::move(on_permit));
    std::unique_lock lock = lock_spinning(mutex);
    const TimePoint now = Clock::now();
    if (scheduler.submit_request(*request, expiry_time, now)) {
      lock.unlock();
      grant_permit(request);
    } else if (waits_for_stuck_disk || !scheduler.is_stuck(demand.direction, now)) {
      ++waiting_count;
      request->has_waited = true;
      wake_dispatcher(std::move(lock), now);
    } else {
      scheduler.cancel_request(*request);
      lock.unlock();
      refuse_request(request, "the disk does not respond", kStuckDetail);
    }
  }

  void refuse_request(Request* request, std::string_view reason, std::string_view detail = "") {
    ++refusal_count;
    auto refusal = make_busy_error(sched::kBusyRetryDelay, fmt::format("server busy: {}", reason));
    refusal.error().detail = detail;
    std::unique_ptr<Request>(request)->on_permit(std::move(refusal));
  }

  void grant_permit(Request* request) {
    request->granting_queue = this;
    std::exchange(request->on_permit, nullptr)(PermitPtr(request));
  }

  void finish_transfer(Request& request) {
    std::unique_lock lock = lock_spinning(mutex);
    const TimePoint now = Clock::now();
    scheduler.finish_transfer(request, request.transferred_bytes, now);
    wake_dispatcher(std::move(lock), now);
  }

  void finish_request(Request& request) {
    std::unique_lock lock = lock_spinning(mutex);
    const TimePoint now = Clock::now();
    scheduler.finish_request(request, request.transferred_bytes, now);
    wake_dispatcher(std::move(lock), now);
  }

  // Does so only if it would otherwise sleep for too long.
  void wake_dispatcher(std::unique_lock<std::mutex> lock, TimePoint now) {
    if (scheduler.get_wakeup_time(now) >= wakeup_time) return;
    wakeup_time = TimePoint::min();
    lock.unlock();
    wakeup.notify_one();
  }

  void run_dispatcher() {
    std::unique_lock lock(mutex);
    while (!is_stopping) {
      const TimePoint now = Clock::now();
      // Each pass takes all refusals and all grants that are due, so neither starves the other.
      std::vector<Request*> expired;
      while (auto* request = scheduler.pop_expired(now))
        expired.push_back(static_cast<Request*>(request));
      std::vector<Request*> started;
      while (auto* request = scheduler.start_next(now))
        started.push_back(static_cast<Request*>(request));
      if (started.empty() && expired.empty()) {
        wait_for_work(lock, now);
        continue;
      }
      waiting_count -= expired.size() + started.size();
      lock.unlock();
      for (Request* request : started) grant_permit(request);
      for (Request* request : expired) refuse_request(request, "the wait for the disk timed out");
      lock.lock();
    }
  }

  void wait_for_work(std::unique_lock<std::mutex>& lock, TimePoint now) {
    paced_read_rate = scheduler.get_paced_bytes_per_second(DiskDirection::kRead);
    paced_write_rate = scheduler.get_paced_bytes_per_second(DiskDirection::kWrite);
    const TimePoint time = wakeup_time = scheduler.get_wakeup_time(now);
    if (time == TimePoint::max()) {
      wakeup.wait(lock);
    } else {
      wakeup.wait_for(lock, time - now);
    }
    wakeup_time = TimePoint::min();
  }

  std::mutex mutex;
  std::condition_variable wakeup;
  sched::DiskScheduler scheduler;
  TimePoint wakeup_time = TimePoint::min();  // While the dispatcher sleeps.
  bool is_stopping = false;

  std::atomic<uint64_t> waiting_count = 0;
  std::atomic<uint64_t> refusal_count = 0;
  std::atomic<double> paced_read_rate = 0;
  std::atomic<double> paced_write_rate = 0;
  std::atomic<uint64_t> written_bytes = 0;

  std::jthread dispatcher{[this] {
    set_thread_name("disk-queue");
    // Admitted calls must not wait for a CPU behind the loops, which only add more of them.
    set_thread_priority(ThreadPriority::kHigh);
    run_dispatcher();
  }};
};

DiskQueue::DiskQueue() : state_(std::make_unique<State>()) {}

DiskQueue::~DiskQueue() {
  const std::scoped_lock lock(state_->mutex);
  state_->is_stopping = true;
  state_->wakeup.notify_one();
}

void DiskQueue::request_permit(const DiskDemand& demand, TimePoint arrival_time,
                               PermitCallback on_permit) {
  state_->submit_request(demand, arrival_time + sched::kQueueTimeout,
                         /*waits_for_stuck_disk=*/false, std::move(on_permit));
}

DiskQueue::PermitPtr DiskQueue::wait_for_permit(const DiskDemand& demand) {
  std::promise<PermitPtr> promise;
  std::future<PermitPtr> future = promise.get_future();
  state_->submit_request(demand, Clock::now() + kBlockingTimeout, /*waits_for_stuck_disk=*/true,
                         [promise = std::move(promise)](Result<PermitPtr> permit) mutable {
                           promise.set_value(std::move(permit).value_or(nullptr));
                         });
  return future.get();
}

void DiskQueue::charge_transfer(const DiskDemand& transfer) {
  if (transfer.byte_count == 0) return;
  std::unique_lock lock = lock_spinning(state_->mutex);
  const TimePoint now = Clock::now();
  state_->scheduler.charge_transfer(transfer, now);
  state_->wake_dispatcher(std::move(lock), now);
}

void DiskQueue::record_device_write(TimePoint start_time, int64_t byte_count) {
  const TimePoint now = Clock::now();
  const auto lock = lock_spinning(state_->mutex);
  state_->written_bytes += byte_count;
  state_->scheduler.record_device_write(start_time, byte_count, now);
}

DiskQueue::Statistics DiskQueue::get_statistics() const {
  return {state_->waiting_count, state_->refusal_count, state_->paced_read_rate,
          state_->paced_write_rate, state_->written_bytes};
}

}  // namespace cellfs::store
