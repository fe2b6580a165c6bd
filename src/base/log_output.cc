#include "base/log_output.h"

#include <unistd.h>

#include <atomic>
#include <cerrno>

#include "base/detached_worker.h"
#include "base/io_process.h"
#include "base/limits.h"

namespace cellfs {
namespace {

// Callers wait for a healthy disk, so that a crash loses no record.
constexpr Duration kMaxWriteDelay = 100ms;
constexpr Duration kMaxFlushDelay = 5s;
constexpr size_t kMaxBacklogBytes = kMiB;

// Never destroyed, because other threads may log during exit.
std::atomic<DetachedWorker*> log_worker = nullptr;
std::atomic<size_t> backlog_bytes = 0;

// Avoids stdio, whose lock a blocked write would hold.
Result<> write_standard_error(std::string_view text) {
  while (!text.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(write(STDERR_FILENO, text.data(), text.size()));
    if (size <= 0) break;
    text.remove_prefix(size);
  }
  return {};
}

IoProcess& get_log_process() {
  static auto& process = *new IoProcess(write_standard_error);
  return process;
}

}  // namespace

void start_log_process() { get_log_process().start("cellfs-log"); }

void start_log_thread() { log_worker = new DetachedWorker("log"); }

bool write_log_record(std::string record) {
  DetachedWorker* const worker = log_worker;
  if (worker == nullptr) {
    std::ignore = write_standard_error(record);
    return true;
  }
  if (backlog_bytes >= kMaxBacklogBytes) return false;
  backlog_bytes += record.size();
  worker->post([record = std::move(record)] {
    std::ignore = get_log_process().execute(record);
    backlog_bytes -= record.size();
  });
  worker->wait_for_work(kMaxWriteDelay);
  return true;
}

void flush_log() {
  if (DetachedWorker* const worker = log_worker) worker->wait_for_work(kMaxFlushDelay);
}

Duration get_log_delay() {
  const DetachedWorker* const worker = log_worker;
  return worker == nullptr ? 0s : worker->get_delay();
}

}  // namespace cellfs
