#include "mount/request.h"

#include <csignal>

#include "base/log.h"

namespace cellfs::mount {
namespace {

// The kernel sends one interrupt for a request, so later signals are found by polling.
constexpr Duration kSignalPollInterval = 100ms;
// The kernel's default read-ahead has this size. Copying it would take a third of the loop's time.
constexpr size_t kMinThreadedReplyBytes = 128 * kKiB;

constexpr uint64_t get_signal_bit(int signal_number) { return uint64_t{1} << (signal_number - 1); }

// Any fatal signal appears as SIGKILL.
constexpr uint64_t kTerminationSignals = get_signal_bit(SIGKILL) | get_signal_bit(SIGINT) |
                                         get_signal_bit(SIGTERM) | get_signal_bit(SIGQUIT) |
                                         get_signal_bit(SIGHUP);

// True also if the thread cannot be inspected, so that no caller becomes unkillable.
bool has_termination_signal(pid_t thread_id) {
  const Result<std::string> status = read_file(fmt::format("/proc/{}/status", thread_id));
  if (!status) return true;
  uint64_t pending_signals = 0;
  for (const std::string_view field : {"\nSigPnd:", "\nShdPnd:"}) {
    const size_t position = status->find(field);
    if (position == std::string::npos) return true;
    pending_signals |= std::strtoull(status->c_str() + position + field.size(), nullptr, 16);
  }
  return (pending_signals & kTerminationSignals) != 0;
}

// Whether the errno alone does not tell the user what happened.
bool needs_log_record(const Error& error, int error_number) {
  return error_number == EIO || error_number == ETIMEDOUT || error_number == ENODEV ||
         error_number == ENOSPC || error.code == ErrorCode::kUnauthenticated;
}

}  // namespace

Request::Request(fuse_req_t request, NodeId node_id)
    : mount(get_mount_state(request)),
      client(*mount.client),
      node(mount.nodes.find_node(node_id)),
      request_(request),
      caller_(*fuse_req_ctx(request)),
      interrupt_timer_(mount.loop) {
  mount.kernel_cache.record_request();
  mount.request_cancellations.insert(&cancellation_);
  // libfuse holds the request's mutex during the callback, so the reply must come later.
  const auto schedule_interrupt = [](fuse_req_t, void* data) {
    auto* self = static_cast<Request*>(data);
    const Duration delay = self->allows_any_interrupt_ ? 0ms : kSignalPollInterval;
    self->interrupt_timer_.start_at(Clock::now() + delay, [self] { self->handle_interrupt(); });
  };
  fuse_req_interrupt_func(request, schedule_interrupt, this);
}

void Request::handle_interrupt() {
  if (request_ == nullptr) return;
  if (allows_any_interrupt_ || has_termination_signal(caller_.pid)) {
    cancellation_.cancel();
  } else {
    interrupt_timer_.start_at(Clock::now() + kSignalPollInterval, [this] { handle_interrupt(); });
  }
}

Task<Result<>> Request::send_data(std::string_view data) {
  const auto send = [request = std::exchange(request_, nullptr), data] {
    return fuse_reply_buf(request, data.data(), data.size());
  };
  if (data.size() < kMinThreadedReplyBytes) {
    send();
  } else {
    co_await rpc::run_on_pool(mount.loop, mount.reply_threads, send);
  }
  co_return {};
}

void Request::finish(const Result<>& result) {
  int error_number = result ? 0 : to_errno(result.error().code);
  if (!result && result.error().code == ErrorCode::kOutcomeUnknown) {
    error_number = cancellation_.is_cancelled() ? EINTR : ETIMEDOUT;
  }
  if (!result && needs_log_record(result.error(), error_number)) {
    log_warning("a request of process {} failed: {}", caller_.pid, result.error().message);
  }
  if (request_ != nullptr) fuse_reply_err(std::exchange(request_, nullptr), error_number);
}

Result<> Request::check_access(const client::Status& status, int access) const {
  if ((access & W_OK) != 0 && status.view.kind != pb::VIEW_KIND_READ_WRITE) {
    return make_error(ErrorCode::kReadOnly, "releases and snapshots are read-only");
  }
  // On a shared mount the kernel has already applied the mode bits.
  const int permitted = get_permitted_access(status, caller_.uid == 0 || mount.options.is_shared);
  if ((access & ~permitted) == 0) return {};
  return make_error(ErrorCode::kAccessDenied, "access {} exceeds {}", access, permitted);
}

}  // namespace cellfs::mount
