#include "runtime/event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <array>
#include <atomic>
#include <boost/intrusive/set.hpp>
#include <deque>
#include <mutex>
#include <optional>
#include <span>
#include <unordered_map>

#include "base/file.h"
#include "base/poll_window.h"
#include "base/prefetch.h"

namespace cellfs {
namespace {

constexpr size_t kMaxEventCount = 256;
// A watcher is usually a member of a connection, which extends about this far on either side of it.
constexpr size_t kWatcherContextBytes = 384;

class CallbackWatcher : public Watcher, public std::enable_shared_from_this<CallbackWatcher> {
 public:
  explicit CallbackWatcher(Callback callback) : callback_(std::move(callback)) {}

  // The temporary reference lets the callback unwatch its own descriptor.
  void handle_events(uint32_t) override { shared_from_this()->callback_(); }

 private:
  Callback callback_;
};

}  // namespace

struct EventLoop::State {
  struct TimerOrder {
    bool operator()(const Timer& left, const Timer& right) const {
      return left.time_ < right.time_;
    }
  };
  using TimerSet = boost::intrusive::multiset<
      Timer, boost::intrusive::member_hook<Timer, Timer::Hook, &Timer::hook_>,
      boost::intrusive::compare<TimerOrder>, boost::intrusive::constant_time_size<false>>;
  struct Watch {
    Watcher* watcher = nullptr;
    std::shared_ptr<Watcher> owned_watcher;
  };

  void add_descriptor(int descriptor, uint32_t mask, Watcher* watcher) const {
    epoll_event event{.events = mask, .data = {.ptr = watcher}};
    CHECK(epoll_ctl(epoll.get(), EPOLL_CTL_ADD, descriptor, &event) == 0);
  }

  // Only the first caller during a sleep pays for a system call.
  void wake_up() {
    if (is_sleeping && is_sleeping.exchange(false)) eventfd_write(wakeup_event.get(), 1);
  }

  // Most timers are cancelled, so the kernel's timer is only ever moved earlier: an occasional
  // spurious wake-up costs less than a system call for each timer.
  void arm_kernel_timer(TimePoint now) {
    if (timers.empty()) return;
    const TimePoint time = std::max(timers.begin()->time_, now);
    if (armed_time > now && armed_time <= time) return;
    armed_time = time;
    const Duration offset = time.time_since_epoch();
    const itimerspec value{.it_value = {.tv_sec = offset / 1s, .tv_nsec = (offset % 1s).count()}};
    CHECK(timerfd_settime(kernel_timer.get(), TFD_TIMER_ABSTIME, &value, nullptr) == 0);
  }

  void wait_for_events() {
    const TimePoint now = Clock::now();
    const bool starts_polling = std::exchange(was_active, false) && busy_poll_duration > 0ns;
    if (starts_polling) poll_window.extend_until(now + busy_poll_duration);
    bool should_sleep = deferred.empty() && expensive.empty() &&
                        (timers.empty() || timers.begin()->time_ > now) && !starts_polling &&
                        !poll_window.continue_polling(now);
    if (should_sleep) {
      arm_kernel_timer(now);
      is_sleeping = true;
      should_sleep = !has_posted && !is_stopping;
    }
    const int count = epoll_wait(epoll.get(), events.data(), events.size(), should_sleep ? -1 : 0);
    CHECK(count >= 0 || errno == EINTR);
    is_sleeping.store(false, std::memory_order_relaxed);
    ready_events = std::span(events).first(std::max(count, 0));
  }

  void dispatch_events() {
    for (const epoll_event& event : ready_events) {
      if (const auto address = reinterpret_cast<uintptr_t>(event.data.ptr))
        prefetch_memory(address - kWatcherContextBytes, 2 * kWatcherContextBytes);
    }
    for (const epoll_event& event : ready_events) {
      was_active = true;
      if (auto* watcher = static_cast<Watcher*>(event.data.ptr)) {
        watcher->handle_events(event.events);
      }
    }
    ready_events = {};
  }

  void run_timers() {
    const TimePoint now = Clock::now();
    timer_pass_time = now;
    // Thousands of retries can be due at once, and must not delay I/O.
    for (size_t count = 0;
         count < kMaxEventCount && !timers.empty() && timers.begin()->time_ <= now; ++count) {
      Timer& timer = *timers.begin();
      timer.hook_.unlink();
      std::exchange(timer.callback_, nullptr)();
    }
  }

  void run_batch() {
    for (Callback& callback : batch) std::exchange(callback, nullptr)();
    was_active |= !batch.empty();
    batch.clear();
  }

  void run_posted() {
    if (!has_posted) return;
    {
      const std::scoped_lock lock(mutex);
      batch.swap(posted);
      has_posted = false;
    }
    run_batch();
  }

  void run_deferred() {
    batch.swap(deferred);
    run_batch();
  }

  // They get as much time as the rest of the iteration took, so neither starves the other.
  void run_expensive() {
    if (expensive.empty()) return;
    TimePoint now = Clock::now();
    const TimePoint end_time = now + (now - expensive_wait_start_time.value_or(now));
    do {
      Callback callback = std::move(expensive.front());
      expensive.pop_front();
      callback();
      now = Clock::now();
    } while (!expensive.empty() && now < end_time);
    expensive_wait_start_time = expensive.empty() ? std::nullopt : std::optional(now);
  }

  FileDescriptor epoll{epoll_create1(EPOLL_CLOEXEC)};
  FileDescriptor wakeup_event{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  FileDescriptor kernel_timer{timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK)};

  TimerSet timers;
  TimePoint armed_time;
  TimePoint timer_pass_time;

  std::unordered_map<int, Watch> watches;
  std::array<epoll_event, kMaxEventCount> events{};
  std::span<epoll_event> ready_events;

  Duration busy_poll_duration{0};
  PollWindow poll_window;
  bool was_active = false;

  std::vector<Callback> deferred;
  std::deque<Callback> expensive;
  std::optional<TimePoint> expensive_wait_start_time;
  std::vector<Callback> batch;

  // Shared with other threads.
  alignas(64) std::mutex mutex;
  std::vector<Callback> posted;
  std::atomic<bool> has_posted = false;
  std::atomic<bool> is_sleeping = false;
  std::atomic<bool> is_stopping = false;
};

EventLoop::EventLoop() : state_(std::make_unique<State>()) {
  // Edge-triggered, so that neither descriptor has to be read.
  state_->add_descriptor(state_->wakeup_event.get(), EPOLLIN | EPOLLET, nullptr);
  state_->add_descriptor(state_->kernel_timer.get(), EPOLLIN | EPOLLET, nullptr);
}

EventLoop::~EventLoop() {
  // The destructors of callbacks that never ran may use the loop.
  while (true) {
    std::unique_lock lock(state_->mutex);
    const auto posted = std::exchange(state_->posted, {});
    lock.unlock();
    const auto deferred = std::exchange(state_->deferred, {});
    const auto expensive = std::exchange(state_->expensive, {});
    if (posted.empty() && deferred.empty() && expensive.empty()) return;
  }
}

void EventLoop::run() {
  bool is_last_iteration = false;
  while (!is_last_iteration) {
    state_->wait_for_events();
    // Read before the callbacks, so that everything posted before stop still runs.
    is_last_iteration = state_->is_stopping;
    state_->dispatch_events();
    state_->run_posted();
    state_->run_timers();
    state_->run_deferred();
    state_->run_expensive();
  }
  state_->is_stopping = false;
}

void EventLoop::stop() {
  const std::scoped_lock lock(state_->mutex);
  state_->is_stopping = true;
  state_->wake_up();
}

void EventLoop::post(Callback callback) {
  // The lock covers the wake-up, because the callback may cause the loop's destruction.
  const std::scoped_lock lock(state_->mutex);
  state_->posted.push_back(std::move(callback));
  state_->has_posted = true;
  state_->wake_up();
}

void EventLoop::defer(Callback callback) { state_->deferred.push_back(std::move(callback)); }

void EventLoop::defer_expensive(Callback callback) {
  state_->expensive.push_back(std::move(callback));
}

void EventLoop::set_busy_poll(Duration duration) { state_->busy_poll_duration = duration; }

void EventLoop::poll_until(TimePoint time) { state_->poll_window.extend_until(time); }

Task<> EventLoop::sleep_for(Duration duration) {
  const Completion<> expiry;
  Timer timer(*this);
  timer.start_at(Clock::now() + duration, [expiry] { expiry.set_value(); });
  co_await expiry;
}

void EventLoop::watch_descriptor(int descriptor, Callback on_readable) {
  auto watcher = std::make_shared<CallbackWatcher>(std::move(on_readable));
  watch_descriptor(descriptor, EPOLLIN, *watcher);
  state_->watches[descriptor].owned_watcher = std::move(watcher);
}

void EventLoop::watch_descriptor(int descriptor, uint32_t events, Watcher& watcher) {
  state_->add_descriptor(descriptor, events, &watcher);
  state_->watches[descriptor] = {.watcher = &watcher};
}

void EventLoop::unwatch_descriptor(int descriptor) {
  const auto watch = state_->watches.extract(descriptor);
  if (!watch) return;
  epoll_ctl(state_->epoll.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  for (epoll_event& event : state_->ready_events) {
    if (event.data.ptr == watch.mapped().watcher) event.data.ptr = nullptr;
  }
}

void Timer::start_at(TimePoint time, Callback callback) {
  hook_.unlink();
  // A time in the past waits for the next pass, so a timer that restarts itself cannot starve I/O.
  time_ = std::max(time, loop_.state_->timer_pass_time + 1ns);
  callback_ = std::move(callback);
  loop_.state_->timers.insert(*this);
}

void Timer::cancel() {
  hook_.unlink();
  callback_ = nullptr;
}

LoopThread::LoopThread(const std::string& name)
    : thread_([this, name] {
        set_thread_name(name);
        loop_.run();
      }) {}

LoopThread::~LoopThread() { loop_.stop(); }

}  // namespace cellfs
