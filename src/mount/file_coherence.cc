#include "mount/file_coherence.h"

#include <fuse_lowlevel.h>

#include <atomic>

#include "auth/acl.h"
#include "client/waiter.h"
#include "mount/notifications.h"
#include "mount/state.h"

namespace cellfs::mount {
namespace {

using Step = KernelFile::Step;

// A status has no callback if the file changed while the server read it.
constexpr int kMaxCallbackAttemptCount = 3;
constexpr Duration kWriterUpdateTimeout = 1s;
constexpr Duration kMinProbeTimeout = 250ms;
constexpr Duration kMaxProbeTimeout = 4s;
constexpr Duration kMinPollInterval = 500us;
constexpr Duration kMaxPollInterval = 50ms;
// At these intervals, a purge checks whether it waits for a READ that it should omit.
constexpr Duration kMinPurgeCheckInterval = 1ms;
constexpr Duration kMaxPurgeCheckInterval = 20ms;

Result<> check_options(const client::CallOptions& options) {
  if (is_cancelled(options)) return make_error(ErrorCode::kCancelled, "interrupted");
  if (options.deadline == TimePoint{} || Clock::now() < options.deadline) return {};
  return make_error(ErrorCode::kTimeout, "the kernel's cache was not updated before the deadline");
}

// The interval grows with the time since `start_time`.
Task<Result<>> wait_before_retry(EventLoop& loop, TimePoint start_time,
                                 client::CallOptions options) {
  const TimePoint now = Clock::now();
  const Duration interval = std::clamp((now - start_time) / 4, kMinPollInterval, kMaxPollInterval);
  co_await client::sleep_until(loop, now + interval, options.cancellation);
  co_return check_options(options);
}

Task<> run_check(MountState& mount, std::shared_ptr<OpenState> file) {
  co_await mount.file_coherence.protect_file(file);
  file->is_being_checked = false;
}

}  // namespace

FileCoherence::FileCoherence(MountState& mount, fuse_session* session)
    : mount_(mount), session_(session), check_timer_(mount.loop) {}

void FileCoherence::publish_expiry(OpenState& file) {
  const KernelFile& kernel = file.kernel;
  // Before its first coverage, the file's first OPEN has not returned.
  if (!kernel.has_readers() || kernel.get_lease_expiry() == TimePoint{})
    return mount_.page_expiries.remove_node(file.node->id);
  if (kernel.may_append()) mount_.inode_locks.cache_path(file);
  const TimePoint expiry = file.protection_expiries.empty() ? kernel.get_lease_expiry()
                                                            : *file.protection_expiries.begin();
  mount_.page_expiries.set_entry({file.node->id, expiry, kernel.may_have_pages(),
                                  kernel.needs_size_revocation(),
                                  kernel.may_append() && !file.inode_lock.restoration});
}

void FileCoherence::observe_watchdog() {
  const uint64_t count = mount_.page_expiries.get_size_revocation_count();
  if (std::exchange(watchdog_revocation_count_, count) == count) return;
  for (OpenState* file : mount_.open_states) {
    if (file->kernel.has_readers()) file->kernel.suspect_revoked_size();
  }
}

bool FileCoherence::refresh_coverage(OpenState& file) {
  const auto status = mount_.client->find_status(file.node->view, file.node->inode);
  if (!status) return false;
  file.observe_status(status->attributes, status->cache_expiry);
  // Only a READ checks the right.
  const bool has_read_right = (status->rights & auth::kReadRight) != 0;
  if (std::exchange(file.has_read_right, has_read_right) && !has_read_right)
    file.kernel.record_page_mismatch();
  publish_expiry(file);
  const TimePoint coverage_end = file.kernel.get_coverage_end();
  if (coverage_end < check_time_ && coverage_end > Clock::now()) {
    check_time_ = coverage_end;
    check_timer_.start_at(check_time_, [this] { check_all_files(); });
  }
  return true;
}

void FileCoherence::check_file(OpenState& file) {
  KernelFile& kernel = file.kernel;
  if (!kernel.has_readers() || mount_.shutdown.is_cancelled()) return;
  // Without a cached status, nothing would extend the coverage.
  const bool is_covered = refresh_coverage(file) && kernel.is_covered(Clock::now());
  const bool is_protected = is_covered
                                ? file.plan_update() == Step::kNone || has_queued_writes(*file.node)
                                : !kernel.may_have_pages() && !kernel.needs_size_revocation();
  if (is_protected || std::exchange(file.is_being_checked, true)) return;
  mount_.spawn(run_check(mount_, file.shared_from_this()));
}

void FileCoherence::check_all_files() {
  observe_watchdog();
  check_time_ = TimePoint::max();
  std::vector<std::shared_ptr<OpenState>> files;
  files.reserve(mount_.open_states.size());
  for (OpenState* file : mount_.open_states) files.push_back(file->shared_from_this());
  for (const auto& file : files) {
    file->kernel.check_unapplied_replies(Clock::now(), &ProgressCheck::read_progress);
    check_file(*file);
    if (file->inode_lock.restoration) mount_.inode_locks.block_appends(*file);  // After a suspend.
  }
}

Task<Result<client::Status>> FileCoherence::fetch_status(OpenState& file,
                                                         client::CallOptions options) {
  const TimePoint start_time = Clock::now();
  while (true) {
    options.requires_callback = file.kernel.needs_size();
    CO_TRY_ASSIGN(client::Status status,
                  co_await mount_.client->get_status(file.node->view, file.node->inode, options));
    file.observe_status(status.attributes);
    refresh_coverage(file);
    if (!file.kernel.needs_coverage(Clock::now())) co_return status;
    CO_TRY(co_await wait_before_retry(mount_.loop, start_time, options));
  }
}

Task<Result<client::Status>> FileCoherence::revalidate_file(OpenState& file,
                                                            client::CallOptions options) {
  while (true) {
    CO_TRY_ASSIGN(client::Status status, co_await fetch_status(file, options));
    if (file.plan_update() != Step::kNone) {
      CO_TRY(co_await update_file(file, options));
      status.cache_expiry = {};  // An invalidation may have arrived meanwhile.
    }
    // No probe lowers the size while appends are queued. A reply that did so instead would zero the
    // last page at an unknown time, like a probe's thread.
    if (file.write_back.writes.has_appends() && file.kernel.may_exceed_size(file.get_size())) {
      mount_.inode_locks.block_appends(file);
      CO_TRY(co_await file.write_back.drain_writes(options));
    } else if (!file.kernel.needs_coverage(Clock::now())) {
      co_return status;  // Without coverage, a reply would undo a revocation of the size.
    }
  }
}

Task<Result<>> FileCoherence::update_file(OpenState& file, client::CallOptions options,
                                          Caller caller) {
  const TimePoint start_time = Clock::now();
  observe_watchdog();
  // The cause may be a write of this mount whose reply has not arrived, which needs no step.
  if (caller != Caller::kInvalidation && file.plan_update() != Step::kNone) {
    CO_TRY(co_await file.write_back.drain_writes(options));
  }
  Duration probe_timeout = kMinProbeTimeout;
  const bool is_read = caller == Caller::kRead || caller == Caller::kShortRead;
  bool has_queried_size = false;
  for (Step step = file.plan_update(); step != Step::kNone; step = file.plan_update()) {
    if (is_read && !KernelFile::blocks_read(step)) break;
    if (caller == Caller::kRead && file.kernel.has_unfinished_resize()) break;
    if (caller == Caller::kShortRead && !file.kernel.may_exceed_size(file.get_size())) break;
    if (caller == Caller::kInvalidation && file.kernel.is_resizing() && step != Step::kPurgePages)
      co_return make_error(ErrorCode::kBusy, "the file is being resized");
    CO_TRY(check_options(options));
    if (file.node->lookup_count == 0) break;  // The kernel has forgotten the file.
    if (step == Step::kPurgePages) {
      CO_TRY(
          co_await (is_read ? purge_pages(file, {}, options) : purge_stale_pages(file, options)));
    } else if (step == Step::kRenewCallback) {
      if (caller == Caller::kInvalidation)
        co_return make_error(ErrorCode::kStale, "no callback covers the file");
      CO_TRY(co_await fetch_status(file, options));
    } else if (step == Step::kSetSize) {
      TimePoint deadline = Clock::now() + probe_timeout;
      if (options.deadline != TimePoint{}) deadline = std::min(deadline, options.deadline);
      has_queried_size = caller == Caller::kShortRead && !has_queried_size;
      if (has_queried_size) {
        co_await mount_.size_probes.query_size(file, deadline);
        publish_expiry(file);
        continue;
      }
      const auto probe = co_await mount_.size_probes.set_size(file, deadline, is_read);
      publish_expiry(file);
      if (probe) continue;
      if (probe.error() == 0 && caller == Caller::kRead) break;
      if (probe.error() == 0) probe_timeout = std::min(2 * probe_timeout, kMaxProbeTimeout);
      if (file.kernel.record_probe_timeout(Clock::now(), probe.error()) && is_read) {
        co_return make_error(ErrorCode::kIo, "the kernel ignores the size of node {}",
                             file.node->id);
      }
    } else {
      // After a remote truncation, each reply to a steady appender could undo a probe.
      if (step == Step::kWait && !is_read && Clock::now() > start_time + KernelFile::kReplyDelay) {
        mount_.inode_locks.block_appends(file);
      }
      CO_TRY(co_await wait_before_retry(mount_.loop, start_time, options));
    }
  }
  co_return {};
}

Task<Result<>> FileCoherence::purge_pages(OpenState& file, ByteRange range,
                                          client::CallOptions options, bool is_revocation) {
  return run_purge(read_threads_, file, range, options, is_revocation);
}

// Every pending invalidation runs an update, and each purge may block a thread on a READ's page.
Task<Result<>> FileCoherence::purge_stale_pages(OpenState& file, client::CallOptions options) {
  if (file.update_purge) co_return co_await file.update_purge->wait(mount_.loop, options);
  file.update_purge.emplace();
  const Result<> result = co_await run_purge(threads_, file, {}, options, false);
  std::exchange(file.update_purge, std::nullopt)->set_result({});
  co_return result;
}

Task<Result<>> FileCoherence::run_purge(ElasticThreadPool& threads, OpenState& file,
                                        ByteRange range, client::CallOptions options,
                                        bool is_revocation) {
  const KernelFile::Purge purge = file.kernel.start_purge();
  // Set by the first attempt whose notifications have all returned.
  const client::SharedResult done;
  // On Linux 6.1, a purge does not wait for a write-back that the kernel had started by itself. Its
  // WRITE may still be in the request queue.
  const auto finish_attempt = [this, done, node = file.node->id,
                               may_be_mapped = file.locks.mapping_handle_count > 0] {
    if (!may_be_mapped) return done.set_result({});
    mount_.request_fences.start_fence(fuse_session_fd(session_), node, done);
  };
  std::vector<ByteRange> sent_ranges;
  for (Duration interval = kMinPurgeCheckInterval;;
       interval = std::min(2 * interval, kMaxPurgeCheckInterval)) {
    const std::vector<ByteRange> ranges = file.kernel.list_purge_ranges(range, is_revocation);
    if (ranges.empty()) break;
    if (std::exchange(sent_ranges, ranges) != ranges) {
      const auto remaining_count = std::make_shared<std::atomic<size_t>>(ranges.size());
      for (const ByteRange part : ranges) {
        threads.post([this, node = file.node->id, part, remaining_count, finish_attempt] {
          send_purge(fuse_session_fd(session_), node, part);
          if (--*remaining_count == 0) mount_.loop.post(finish_attempt);
        });
      }
    }
    const client::CallOptions check{.deadline = Clock::now() + interval};
    if (co_await done.wait(mount_.loop, check)) break;
    CO_TRY(check_options(options));
  }
  if (range == ByteRange{}) file.kernel.finish_purge(purge);
  co_return {};
}

Task<bool> FileCoherence::try_update(OpenState& file, TimePoint coverage_end) {
  KernelFile& kernel = file.kernel;
  // A descriptor that cannot read has nothing to revoke, so it needs no coverage.
  const TimePoint deadline =
      kernel.has_readers() ? coverage_end : Clock::now() + kWriterUpdateTimeout;
  if (deadline <= Clock::now()) co_return false;
  const client::CallOptions options{
      .deadline = deadline, .cancellation = &mount_.shutdown, .requires_callback = true};
  const uint64_t ended_callback_count = kernel.get_ended_callback_count();
  for (int count = 1;; ++count) {
    const auto status =
        co_await mount_.client->get_status(file.node->view, file.node->inode, options);
    if (!status) co_return false;
    file.observe_status(status->attributes);
    refresh_coverage(file);
    // If an invalidation overtook the status, later changes wait for that invalidation's task.
    if (!kernel.needs_coverage(Clock::now()) ||
        kernel.get_ended_callback_count() != ended_callback_count) {
      break;
    }
    if (count == kMaxCallbackAttemptCount) co_return false;
  }
  if (kernel.has_readers() && !co_await file.write_back.await_sent_append(options)) co_return false;
  if (!co_await update_file(file, options, Caller::kInvalidation)) co_return false;
  co_await mount_.inode_locks.await_barrier(file, /*own_request_count=*/0);
  co_return true;
}

// False if an update has become possible.
Task<bool> FileCoherence::try_revocation(OpenState& file, TimePoint coverage_end) {
  KernelFile& kernel = file.kernel;
  const TimePoint start_time = Clock::now();
  if (kernel.may_append() && mount_.is_detached()) kernel.keep_size();
  co_await mount_.kernel_cache.invalidate_attributes(file.node);
  const client::CallOptions options{.cancellation = &mount_.shutdown};
  while (!mount_.shutdown.is_cancelled()) {
    const Step step = file.plan_revocation();
    if (kernel.has_readers()) mount_.inode_locks.block_appends(file);
    publish_expiry(file);
    if (step == Step::kNone) break;
    if (step == Step::kPurgePages) {
      std::ignore = co_await run_purge(threads_, file, {}, options, /*is_revocation=*/true);
    } else if (step == Step::kRevokeSize) {
      const uint64_t size_change_count = kernel.start_size_revocation();
      const Completion<> done;
      read_threads_.post([this, node = file.node->id, done] {
        send_size_revocation(fuse_session_fd(session_), node);
        mount_.loop.post([done] { done.set_value(); });
      });
      co_await done;
      kernel.finish_size_revocation(size_change_count);
    } else {
      std::ignore = co_await wait_before_retry(mount_.loop, start_time, options);
    }
    if (!kernel.is_covered(Clock::now())) continue;
    // Replies for a current file offer its size, so they would restart the revocation indefinitely.
    if (kernel.is_resizing() && file.plan_update() != Step::kNone) continue;
    if (Clock::now() < coverage_end) co_return false;
    if (file.plan_update() == Step::kNone) break;
  }
  co_return true;
}

// A restarted server grants a new lease, but waits for the update only until the old one ends.
Task<> FileCoherence::protect_file(std::shared_ptr<OpenState> file) {
  refresh_coverage(*file);
  const TimePoint coverage_end = file->kernel.get_coverage_end();
  const TimePoint expiry = file->kernel.get_lease_expiry();
  const bool has_lease = Clock::now() < expiry;
  if (has_lease) file->protection_expiries.insert(expiry);
  bool is_protected = false;
  while (!is_protected && file->kernel.needs_size() && !co_await try_update(*file, coverage_end)) {
    ++file->revocation_count;
    is_protected = co_await try_revocation(*file, coverage_end);
    --file->revocation_count;
  }
  if (has_lease) file->protection_expiries.extract(expiry);
  publish_expiry(*file);
}

}  // namespace cellfs::mount
