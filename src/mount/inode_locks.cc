#include "mount/inode_locks.h"

#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <iterator>
#include <utility>

#include "mount/state.h"

namespace cellfs::mount {
namespace {

// The kernel checks no permission for system.* attributes.
constexpr char kHoldName[] = "system.cellfs.hold";
constexpr char kBarrierName[] = "system.cellfs.barrier";
constexpr char kReleaseWaitName[] = "system.cellfs.wait";

constexpr Duration kPollInterval = 50ms;
constexpr Duration kRestorationAttemptTimeout = 10s;
constexpr Duration kRestorationRetryDelay = 1s;
// A wait that outlasts this many holders is not for their lock.
constexpr int kMaxYieldCount = 3;
// A successor joins the queue of the lock within this time, unless the pool is exhausted.
constexpr Duration kSuccessorTimeout = 3s;
constexpr Duration kMaxScanInterval = 1s;
constexpr Duration kBarrierPollInterval = 1ms;
constexpr Duration kBarrierTimeout = 1s;

}  // namespace

void hold_inode_lock(const Path& mount_directory, NodeId node) {
  close_range(0, UINT_MAX, CLOSE_RANGE_UNSHARE);
  removexattr(make_node_path(mount_directory, node).c_str(), kHoldName);
}

void InodeLocks::cache_path(OpenState& file) {
  if (std::exchange(file.inode_lock.is_path_cached, true)) return;
  threads_.post([path = make_node_path(mount_.root.get_path(), file.node->id)] {
    struct statx status = {};
    statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &status);
  });
}

void InodeLocks::block_appends(OpenState& file) {
  if (!file.kernel.may_append() || mount_.shutdown.is_cancelled()) return;
  start_restoration(file);
  const InodeLockState& lock = file.inode_lock;
  const bool has_holder = lock.holders && lock.holders->count > 0;
  if (!has_holder && !lock.has_restoration_failed) start_holder(file);
}

// The kernel cannot freeze a thread that waits for a reply, so a holder would abort a suspend.
void InodeLocks::start_holder(OpenState& file) {
  if (mount_.kernel_cache.is_suspend_pending()) return;
  std::shared_ptr<InodeLockState::Holders>& holders = file.inode_lock.holders;
  if (!holders) holders = std::make_shared<InodeLockState::Holders>();
  ++holders->count;
  holders->newest_thread = 0;
  holder_threads_.post([path = mount_.root.get_path(), node = file.node->id, holders] {
    holders->newest_thread = gettid();
    hold_inode_lock(path, node);
    --holders->count;
  });
}

void InodeLocks::start_restoration(OpenState& file) {
  if (file.inode_lock.restoration) return;
  file.inode_lock.restoration.emplace();
  mount_.spawn(run_restoration(file.shared_from_this()));
}

Task<> InodeLocks::run_restoration(std::shared_ptr<OpenState> file) {
  InodeLockState& lock = file->inode_lock;
  FileCoherence& coherence = mount_.file_coherence;
  while (file->kernel.may_append() && !mount_.shutdown.is_cancelled()) {
    const client::CallOptions options{.deadline = Clock::now() + kRestorationAttemptTimeout,
                                      .cancellation = &mount_.shutdown,
                                      .login_wait = client::LoginWait::kAfterExpiryOrLogout};
    bool is_current = false;
    if (file->kernel.has_readers()) {
      is_current = (co_await coherence.revalidate_file(*file, options)).has_value();
    } else {
      is_current = (co_await coherence.update_file(*file, options)).has_value();
    }
    if (is_current && file->revocation_count == 0) break;
    // An error before the deadline is a refusal, which appends get too.
    lock.has_restoration_failed = !is_current && Clock::now() < options.deadline;
    const Duration delay = lock.has_restoration_failed ? kRestorationRetryDelay : kPollInterval;
    co_await client::sleep_until(mount_.loop, Clock::now() + delay, &mount_.shutdown);
  }
  lock.has_restoration_failed = lock.has_timed_out = false;
  lock.yield_counts.clear();
  std::exchange(lock.restoration, std::nullopt)->set_result({});
}

Task<> InodeLocks::restore_size(OpenState& file, client::CallOptions options) {
  mount_.file_coherence.observe_watchdog();
  if (!file.kernel.may_append() || !file.kernel.may_be_revoked()) co_return;
  std::ignore = co_await mount_.file_coherence.revalidate_file(file, options);
}

// Waits for the lock are uninterruptible and have no timeout. So a holder lets the waiters pass
// when one of them must end, after it has queued its successor behind them.
Task<> InodeLocks::hold_lock(OpenState& file, client::Cancellation* cancellation) {
  InodeLockState& lock = file.inode_lock;
  const TimePoint start_time = Clock::now();
  std::optional<TimePoint> successor_deadline;
  start_restoration(file);
  while (lock.restoration && !lock.has_restoration_failed && file.kernel.may_append() &&
         !cancellation->is_cancelled()) {
    const client::CallOptions poll{.deadline = Clock::now() + kPollInterval,
                                   .cancellation = cancellation};
    if (co_await lock.restoration->wait(mount_.loop, poll)) continue;
    lock.has_timed_out = Clock::now() - start_time >= mount_.options.outage_timeout;
    if (!lock.has_timed_out && !should_yield(file, start_time)) continue;
    if (mount_.kernel_cache.is_suspend_pending()) break;
    if (!successor_deadline) {
      successor_deadline = Clock::now() + kSuccessorTimeout;
      start_holder(file);
    } else if (lock.has_timed_out || Clock::now() >= *successor_deadline ||
               blocked_threads_.thread_ids.contains(lock.holders->newest_thread)) {
      for (const BlockedThreads::Wait& wait : lasting_waits_) ++lock.yield_counts[wait];
      break;
    }
  }
}

// An append that passes fails. So as in any outage, a waiting writer keeps later calls waiting.
bool InodeLocks::should_yield(OpenState& file, TimePoint min_scan_time) {
  if (Clock::now() >= next_scan_time_) start_scan();
  const auto may_wait_for_lock = [&](const BlockedThreads::Wait& wait) {
    return file.inode_lock.yield_counts[wait] < kMaxYieldCount;
  };
  return scan_time_ >= min_scan_time &&
         (std::ranges::any_of(lasting_waits_, may_wait_for_lock) ||
          mount_.kernel_cache.is_suspend_pending()) &&
         !blocked_threads_.written_inode_numbers.contains(file.node->attributes.st_ino);
}

void InodeLocks::start_scan() {
  next_scan_time_ = TimePoint::max();
  threads_.post([this, start_time = Clock::now(), device = mount_.root.get_device()] {
    mount_.loop.post([this, start_time, threads = scan_blocked_threads(device)] {
      lasting_waits_.clear();
      std::ranges::set_intersection(blocked_threads_.closing_waits, threads.closing_waits,
                                    std::back_inserter(lasting_waits_));
      if (threads.closing_waits.size() > lasting_waits_.size())
        fast_scan_end_time_ = Clock::now() + kMaxScanInterval;
      blocked_threads_ = threads;
      scan_time_ = start_time;
      // Scans take a twentieth of a core, or a third after a new closing wait.
      const Duration pause =
          (Clock::now() - start_time) * (Clock::now() < fast_scan_end_time_ ? 2 : 19);
      next_scan_time_ = Clock::now() + std::min(pause, kMaxScanInterval);
    });
  });
}

void InodeLocks::start_barrier(OpenState& file) {
  EndOffsets& end_offsets = file.kernel.get_end_offsets();
  if (!file.kernel.has_writers()) end_offsets.record_inode_lock();
  std::optional<client::SharedResult>& barrier = file.inode_lock.barrier;
  if (!end_offsets.has_former_sizes() || (barrier && !barrier->has_result())) return;
  pass_through_lock(file.node->id, kBarrierName, barrier.emplace());
}

void InodeLocks::pass_through_lock(NodeId node, const char* name,
                                   const client::SharedResult& done) {
  threads_.post([this, path = make_node_path(mount_.root.get_path(), node), name, done] {
    removexattr(path.c_str(), name);
    mount_.loop.post([done] { done.set_result({}); });
  });
}

Task<Result<>> InodeLocks::await_release(const OpenState& file, client::CallOptions options) {
  const client::SharedResult done;
  pass_through_lock(file.node->id, kReleaseWaitName, done);
  return done.wait(mount_.loop, options);
}

Task<> InodeLocks::await_barrier(OpenState& file, int own_request_count) {
  const TimePoint deadline = Clock::now() + kBarrierTimeout;
  const std::optional<client::SharedResult> barrier = file.inode_lock.barrier;
  while (barrier && !barrier->has_result() && file.node->request_count <= own_request_count &&
         Clock::now() < deadline) {
    std::ignore =
        co_await barrier->wait(mount_.loop, {.deadline = Clock::now() + kBarrierPollInterval});
  }
}

Task<> InodeLocks::handle_request(NodePointer node, std::string name,
                                  client::Cancellation* cancellation) {
  const std::shared_ptr<OpenState> file = find_mutable_file(*node);
  if (!file) co_return;
  file->kernel.record_locking_request();
  if (name == kHoldName) co_await hold_lock(*file, cancellation);
  file->kernel.get_end_offsets().record_inode_lock();
  if (const auto barrier = file->inode_lock.barrier; barrier && name == kBarrierName)
    barrier->set_result({});
}

}  // namespace cellfs::mount
