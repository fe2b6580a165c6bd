#include "base/detached_worker.h"

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>

#include "base/thread_pool.h"

namespace cellfs {

struct DetachedWorker::State {
  struct Entry {
    std::move_only_function<void()> work;
    TimePoint post_time;
  };

  void run_entries() {
    std::unique_lock lock(mutex);
    while (true) {
      entry_posted.wait(lock, [&] { return is_closed || !entries.empty(); });
      if (entries.empty()) return;
      auto work = std::move(entries.front().work);
      lock.unlock();
      std::exchange(work, nullptr)();
      lock.lock();
      entries.pop_front();
      ++finished_count;
      entry_finished.notify_all();
    }
  }

  std::mutex mutex;
  std::condition_variable entry_posted;
  std::condition_variable entry_finished;
  std::deque<Entry> entries;  // Includes the one that is running.
  size_t finished_count = 0;
  bool is_closed = false;
};

DetachedWorker::DetachedWorker(const std::string& thread_name) : state_(std::make_shared<State>()) {
  std::thread([state = state_, thread_name] {
    set_thread_name(thread_name);
    state->run_entries();
  }).detach();
}

DetachedWorker::~DetachedWorker() {
  const std::scoped_lock lock(state_->mutex);
  state_->is_closed = true;
  state_->entry_posted.notify_one();
}

void DetachedWorker::post(std::move_only_function<void()> work) {
  const std::scoped_lock lock(state_->mutex);
  state_->entries.push_back({std::move(work), Clock::now()});
  state_->entry_posted.notify_one();
}

void DetachedWorker::wait_for_work(Duration max_delay) {
  std::unique_lock lock(state_->mutex);
  const size_t posted_count = state_->finished_count + state_->entries.size();
  while (state_->finished_count < posted_count) {
    const Duration timeout = state_->entries.front().post_time + max_delay - Clock::now();
    if (timeout <= 0s) return;
    state_->entry_finished.wait_for(lock, timeout);
  }
}

Duration DetachedWorker::get_delay() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->entries.empty() ? 0s : Clock::now() - state_->entries.front().post_time;
}

}  // namespace cellfs
