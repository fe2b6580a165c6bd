#include "mount/elastic_thread_pool.h"

#include "base/thread_pool.h"

namespace cellfs::mount {

void ElasticThreadPool::post(std::move_only_function<void()> work) {
  {
    const std::scoped_lock lock(mutex_);
    queue_.push_back(std::move(work));
    if (threads_.size() < std::min(running_count_ + queue_.size(), kMaxThreadCount)) {
      threads_.emplace_back([this](const std::stop_token& stop) { run_worker(stop); });
    }
  }
  has_work_.notify_one();
}

void ElasticThreadPool::run_worker(const std::stop_token& stop) {
  set_thread_name(name_);
  std::unique_lock lock(mutex_);
  while (has_work_.wait(lock, stop, [this] { return !queue_.empty(); })) {
    std::move_only_function<void()> work = std::move(queue_.front());
    queue_.pop_front();
    ++running_count_;
    lock.unlock();
    work();
    lock.lock();
    --running_count_;
  }
}

}  // namespace cellfs::mount
