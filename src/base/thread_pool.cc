#include "base/thread_pool.h"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <thread>
#include <vector>

#include "base/result.h"

namespace cellfs {

void set_thread_name(const std::string& name) {
  pthread_setname_np(pthread_self(), name.substr(0, 15).c_str());
}

size_t get_cpu_count() {
  cpu_set_t cpus;
  CHECK(sched_getaffinity(getpid(), sizeof(cpus), &cpus) == 0);
  return CPU_COUNT(&cpus);
}

// Destruction order matters: the guard ends, the threads drain the queue, the context goes last.
struct ThreadPool::State {
  boost::asio::io_context context;
  std::vector<std::jthread> threads;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> guard{
      context.get_executor()};
};

ThreadPool::ThreadPool(const std::string& name, size_t thread_count)
    : state_(std::make_unique<State>()) {
  while (state_->threads.size() < thread_count) {
    state_->threads.emplace_back([name, &context = state_->context] {
      set_thread_name(name);
      context.run();
    });
  }
}

ThreadPool::~ThreadPool() = default;

void ThreadPool::post(std::move_only_function<void()> work) {
  boost::asio::post(state_->context, std::move(work));
}

}  // namespace cellfs
