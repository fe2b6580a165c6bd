#include "rpc/fair_semaphore.h"

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <condition_variable>
#include <mutex>
#include <vector>

#include "base/cpu_affinity.h"
#include "rpc/fair_queue.h"
#include "rpc/refusal.h"

namespace cellfs::rpc {
namespace {

// In time for which the whole resource is held.
constexpr Duration kBurstCost = 200us;
// A user may add waiters until they equal what is left of this number, and may always have one.
constexpr size_t kMaxWaiterCount = 4096;
// Work that was admitted cannot be overtaken, so while others are active, one user is admitted only
// up to this fraction of the capacity.
constexpr double kContendedUserShare = 1.0 / 6;
constexpr Duration kContentionDuration = 100ms;

struct Holder {
  FairQueue::Flow flow;
  uint64_t held_unit_count = 0;
};

struct Waiter : FairQueue::Entry {
  Holder* holder = nullptr;
  uint64_t unit_count = 0;
  FairSemaphore::PermitCallback on_permit;
};

}  // namespace

struct FairSemaphore::Permit::Grant {
  ~Grant();

  std::shared_ptr<State> semaphore;
  Holder& holder;
  uint64_t unit_count;
  bool uses_reserve;
  TimePoint start_time = Clock::now();
};

// The queue owns its waiters. The methods need `mutex`.
struct FairSemaphore::State : std::enable_shared_from_this<State> {
  // Holders are never removed: they are small, and there is at most one for each user of the cell.
  Holder& get_holder(const Demand& demand) {
    if (demand.call_class == pb::CALL_CLASS_MAINTENANCE) return maintenance;
    std::unique_ptr<Holder>& holder = users[demand.user];
    if (!holder) holder = std::make_unique<Holder>();
    return *holder;
  }

  // A grant may overshoot its part of the capacity, so a large demand never waits for the
  // semaphore to drain. The two parts are counted apart, so an overshoot leaves the reserve intact.
  bool has_shared_capacity() const {
    return held_unit_count - reserve_unit_count < capacity - capacity / 4;
  }
  bool can_use_reserve(const Holder& holder) const {
    return holder.held_unit_count <= capacity / 64 && holder.flow.get_entry_count() <= 1 &&
           reserve_unit_count < capacity / 4 && queue.is_light(holder.flow);
  }
  bool is_at_user_limit(const Holder& holder) const {
    return holder.held_unit_count >= kContendedUserShare * capacity &&
           Clock::now() < contention_end_time;
  }
  void update_suspension(Holder& holder) {
    queue.set_suspended(holder.flow, is_at_user_limit(holder));
  }

  void record_demand(const Holder& holder, TimePoint time) {
    const Holder* previous = std::exchange(last_holder, &holder);
    if (previous != nullptr && previous != &holder)
      contention_end_time = time + kContentionDuration;
  }

  bool can_grant_next() {
    return queue.has_next() && (has_shared_capacity() || can_use_reserve(*peek_waiter().holder));
  }
  Waiter& peek_waiter() { return static_cast<Waiter&>(queue.peek_next()); }

  Permit grant_permit(Holder& holder, uint64_t unit_count, bool uses_reserve) {
    if (uses_reserve) reserve_unit_count += unit_count;
    holder.held_unit_count += unit_count;
    held_unit_count += unit_count;
    update_suspension(holder);
    return Permit(
        std::make_unique<Permit::Grant>(shared_from_this(), holder, unit_count, uses_reserve));
  }

  void run_dispatcher() {
    std::unique_lock lock(mutex);
    while (!is_stopping || !queue.is_empty()) {
      const TimePoint now = is_stopping ? TimePoint::max() : Clock::now();
      if (queue.is_empty()) {
        wakeup.wait(lock);
      } else if (queue.get_next_expiry_time() > now && !can_grant_next()) {
        wakeup.wait_for(lock, queue.get_next_expiry_time() - now);
      } else {
        // Refusals are cheap, so all that are due precede each grant. Neither starves the other.
        refuse_expired_waiters(lock, now);
        if (can_grant_next()) grant_next_waiter(lock);
      }
    }
  }

  // These two release `lock` during the callbacks.
  void refuse_expired_waiters(std::unique_lock<std::mutex>& lock, TimePoint now) {
    std::vector<std::unique_ptr<Waiter>> waiters;
    while (FairQueue::Entry* entry = queue.pop_expired(now))
      waiters.emplace_back(static_cast<Waiter*>(entry));
    if (waiters.empty()) return;
    waiting_count -= waiters.size();
    refusal_count += waiters.size();
    lock.unlock();
    for (auto& waiter : waiters)
      std::exchange(waiter, nullptr)->on_permit(std::unexpected(busy_error));
    lock.lock();
  }

  void grant_next_waiter(std::unique_lock<std::mutex>& lock) {
    auto* waiter = &static_cast<Waiter&>(queue.pop_next());
    Permit permit = grant_permit(*waiter->holder, waiter->unit_count, !has_shared_capacity());
    --waiting_count;
    lock.unlock();
    std::unique_ptr<Waiter>(waiter)->on_permit(std::move(permit));
    // The callbacks can fill a CPU, of which its pinned loop would then get only a tenth.
    rotate_thread_cpu();
    lock.lock();
  }

  std::string name;
  uint64_t capacity = 0;
  Error busy_error;

  std::mutex mutex;
  std::condition_variable wakeup;
  boost::unordered_flat_map<PrincipalId, std::unique_ptr<Holder>> users;
  Holder maintenance{FairQueue::Flow(kMaintenanceShare)};
  FairQueue queue{kBurstCost};
  uint64_t reserve_unit_count = 0;  // The held units that come from the reserve.
  const Holder* last_holder = nullptr;
  TimePoint contention_end_time;
  bool is_stopping = false;

  // The control thread reads these without the mutex.
  std::atomic<uint64_t> held_unit_count = 0;
  std::atomic<uint64_t> waiting_count = 0;
  std::atomic<uint64_t> refusal_count = 0;
};

FairSemaphore::Permit::Grant::~Grant() {
  const Duration cost = (Clock::now() - start_time) * unit_count / semaphore->capacity;
  std::unique_lock lock(semaphore->mutex);
  holder.held_unit_count -= unit_count;
  semaphore->held_unit_count -= unit_count;
  if (uses_reserve) semaphore->reserve_unit_count -= unit_count;
  semaphore->queue.charge(holder.flow, cost);
  semaphore->update_suspension(holder);
  const bool has_work = semaphore->can_grant_next();
  lock.unlock();
  if (has_work) semaphore->wakeup.notify_one();
}

FairSemaphore::Permit::Permit() = default;
FairSemaphore::Permit::Permit(std::unique_ptr<Grant> grant) : grant_(std::move(grant)) {}
FairSemaphore::Permit::Permit(Permit&&) noexcept = default;
FairSemaphore::Permit& FairSemaphore::Permit::operator=(Permit&&) noexcept = default;
FairSemaphore::Permit::~Permit() = default;

FairSemaphore::FairSemaphore(std::string name, uint64_t capacity)
    : state_(std::make_shared<State>()) {
  CHECK(capacity > 0);
  state_->busy_error = {.code = ErrorCode::kBusy,
                        .message = fmt::format("server busy: the wait for {} timed out", name),
                        .retry_delay = kBusyRetryDelay};
  state_->name = std::move(name);
  state_->capacity = capacity;
  dispatcher_ = std::jthread([state = state_] {
    set_thread_name("q-" + state->name);
    // Admitted calls must not wait for a CPU behind the loops, which only add more of them.
    set_thread_priority(ThreadPriority::kHigh);
    state->run_dispatcher();
  });
}

FairSemaphore::~FairSemaphore() {
  const std::scoped_lock lock(state_->mutex);
  state_->is_stopping = true;
  state_->wakeup.notify_one();
}

void FairSemaphore::acquire(const Demand& demand, PermitCallback on_permit) {
  std::unique_lock lock(state_->mutex);
  Holder& holder = state_->get_holder(demand);
  state_->record_demand(holder, demand.arrival_time);
  const bool is_next = !state_->queue.has_next() && state_->has_shared_capacity() &&
                       !state_->is_at_user_limit(holder);
  const size_t backlog_size = holder.flow.get_entry_count();
  if (backlog_size == 0 && (is_next || state_->can_use_reserve(holder))) {
    if (is_next) state_->queue.record_service(holder.flow);
    Permit permit = state_->grant_permit(holder, demand.unit_count, !is_next);
    lock.unlock();
    return on_permit(std::move(permit));
  }
  if (backlog_size > 0 && backlog_size + state_->waiting_count > kMaxWaiterCount) {
    lock.unlock();
    ++state_->refusal_count;
    return on_permit(std::unexpected(state_->busy_error));
  }
  const TimePoint expiry_time = demand.arrival_time + kResourceQueueTimeout;
  auto* waiter = new Waiter{{}, &holder, demand.unit_count, std::move(on_permit)};
  state_->update_suspension(holder);
  state_->queue.push(holder.flow, *waiter, expiry_time);
  ++state_->waiting_count;
  const bool needs_wakeup = state_->queue.get_next_expiry_time() == expiry_time;
  lock.unlock();
  if (needs_wakeup) state_->wakeup.notify_one();
}

void FairSemaphore::collect_status(pb::ServerStatus& status) const {
  const MetricLabels labels{{"queue", state_->name}};
  add_metric(status, "cellfs_queue_held_units", state_->held_unit_count, labels);
  add_metric(status, "cellfs_queue_waiting_calls", state_->waiting_count, labels);
  add_metric(status, "cellfs_queue_refusals_total", state_->refusal_count, labels);
}

FairExecutor::FairExecutor(const std::string& name, size_t thread_count,
                           std::optional<ThreadPriority> priority)
    : priority_(priority), pool_(name, thread_count), semaphore_(name, thread_count) {}

void FairExecutor::submit(const Demand& demand, std::move_only_function<void(Result<>)> work) {
  semaphore_.acquire(demand, [this, work = std::move(work)](auto permit) mutable {
    if (!permit) return work(std::unexpected(std::move(permit).error()));
    pool_.post([this, work = std::move(work), permit = *std::move(permit)]() mutable {
      if (priority_) set_thread_priority(*priority_);
      work({});
    });
  });
}

}  // namespace cellfs::rpc
