#include "mount/elastic_thread_pool.h"

#include <system_error>
#include <utility>

#include "base/log.h"
#include "base/thread_pool.h"

namespace cellfs::mount {
namespace {

// Started in advance, because the user's other programs can later reach the limit of threads.
constexpr size_t kMinThreadCount = 2;

}  // namespace

ElasticThreadPool::ElasticThreadPool(std::string name) : name_(std::move(name)) {
  for (size_t count = 0; count < kMinThreadCount; ++count) add_thread();
}

void ElasticThreadPool::add_thread() try {
  threads_.emplace_back([this](const std::stop_token& stop) { run_worker(stop); });
  has_logged_refusal_ = false;
} catch (const std::system_error& error) {
  if (!std::exchange(has_logged_refusal_, true))
    log_warning("cannot add a thread to {}: {}", name_, error.what());
}

void ElasticThreadPool::post(std::move_only_function<void()> work) {
  {
    const std::scoped_lock lock(mutex_);
    queue_.push_back(std::move(work));
    if (threads_.size() < std::min(running_count_ + queue_.size(), kMaxThreadCount)) add_thread();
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
