#include "mount/mapping_lease.h"

#include "base/log.h"
#include "mount/locks.h"

namespace cellfs::mount {
namespace {

// Failed writes are reported to their own writers.
Task<> flush_file(std::shared_ptr<OpenState> file) {
  std::ignore =
      co_await file->write_back.flush_writes(UINT64_MAX, file->mount.get_persistent_options());
}

Task<> flush_volume(MountState& mount, VolumeId volume) {
  std::vector<Task<>> flushes;
  for (OpenState* file : mount.open_states) {
    if (file->node->view.volume == volume && file->write_back.queued_write_count > 0)
      flushes.push_back(flush_file(file->shared_from_this()));
  }
  return wait_for_all(std::move(flushes));
}

}  // namespace

MappingLease::User::~User() {
  lease_.state_.remove_user(id_, Clock::now());
  lease_.start_actions();
}

MappingLease::MappingLease(OpenState& file) : file_(file), timer_(file.mount.loop) {}

// The timer is late after a freeze or a suspend.
const client::ExclusiveLease& MappingLease::get_state() {
  if (state_.has_tenure())
    state_.advance_time(Clock::now(), client::Client::get_lock_grant(file_.file).expiry);
  return state_;
}

Task<Result<>> MappingLease::await_change(client::CallOptions options) {
  return file_.mount.client->await_result(file_.node->view, change_, options);
}

Task<Result<>> MappingLease::await_acquisition(client::CallOptions options) {
  Task<Result<>> change = await_change(options);  // Before an acquisition that fails at once.
  state_.request_acquisition();
  start_actions();
  return change;
}

void MappingLease::surrender() {
  state_.surrender();
  start_actions();
  notify_waiters();
}

void MappingLease::notify_waiters(Result<> result) {
  std::exchange(change_, {}).set_result(std::move(result));
}

bool MappingLease::request_delegation() {
  if (!state_.request_delegation(Clock::now())) return false;
  install_handlers();
  return true;
}

void MappingLease::handle_delegation_reply(bool is_granted) {
  if (is_granted) file_.locks.locks_at_delegation = file_.locks.held.list_program_locks();
  state_.handle_delegation_reply(is_granted, Clock::now());
  // The request was interrupted, and the file has been closed.
  if (file_.writer_count == 0 && file_.size_user_count == 0) state_.surrender();
  start_actions();
}

void MappingLease::record_local_lock() {
  state_.record_local_lock(Clock::now());
  notify_waiters();
}

void MappingLease::record_change(const pb::FileStatus& status) {
  state_.record_change(status.previous_data_version(), status.attributes().data_version());
}

void MappingLease::start_actions() {
  if (!get_state().has_tenure()) return timer_.cancel();
  const std::shared_ptr<OpenState> owner = file_.shared_from_this();
  while (const auto action = state_.take_action(Clock::now()))
    file_.mount.spawn(run_action(owner, *action));
  const TimePoint time = state_.get_wake_time(client::Client::get_lock_grant(file_.file).expiry);
  if (time == TimePoint::max()) return;
  timer_.start_at(time, [this] {
    const std::shared_ptr<OpenState> timer_owner = file_.shared_from_this();
    start_actions();
    notify_waiters();
  });
}

Task<> MappingLease::run_action(std::shared_ptr<OpenState> /*owner*/, Action action) {
  const Result<> result = co_await perform_action(action);
  if (action == Action::kAcquire && result) {
    const pb::Attributes& attributes = client::Client::get_lock_grant(file_.file).attributes;
    file_.observe_status(attributes);
    state_.handle_grant(attributes.data_version(), Clock::now());
    was_granted_ = true;
    if (file_.mapper_count == 0) state_.surrender();
  } else {
    state_.finish_action(action);
  }
  start_actions();
  notify_waiters(action == Action::kAcquire ? result : Result<>());
}

Task<Result<>> MappingLease::perform_action(Action action) {
  switch (action) {
    case Action::kAcquire:
      co_return co_await acquire_lease();
    case Action::kPurge:
      if (file_.node->pages.end > 0)
        CO_TRY(co_await file_.mount.page_cache.purge_pages(file_, {}, {}));
      file_.quota_exposure.clear();
      co_return {};
    case Action::kFlushVolume:
      co_await flush_volume(file_.mount, file_.node->view.volume);
      co_return {};
    case Action::kFlushFile:
      co_return co_await file_.write_back.drain_writes(file_.mount.get_persistent_options());
    case Action::kDowngrade:
      co_return co_await set_lease_lock(file_, pb::LOCK_MODE_SHARED);
    case Action::kRelease:
      co_return co_await set_lease_lock(file_, pb::LOCK_MODE_UNLOCKED);
  }
  std::unreachable();
}

void MappingLease::install_handlers() {
  client::Client::set_recall_handler(file_.file,
                                     [weak_file = file_.weak_from_this()](bool is_cycle) {
                                       if (const auto file = weak_file.lock()) {
                                         file->lease.state_.handle_recall(is_cycle);
                                         file->lease.start_actions();
                                         file->lease.notify_waiters();
                                       }
                                     });
  client::Client::set_lock_loss_handler(file_.file, [weak_file = file_.weak_from_this()] {
    const auto file = weak_file.lock();
    if (file) file->lease.surrender();
    return file && !file->locks.has_program_locks();
  });
}

Task<Result<>> MappingLease::acquire_lease() {
  install_handlers();
  if (file_.node->pages.end > 0) CO_TRY(co_await file_.mount.page_cache.purge_pages(file_, {}, {}));
  const Result<> result = co_await set_lease_lock(file_, pb::LOCK_MODE_EXCLUSIVE);
  if (!result && result.error().code == ErrorCode::kLocked) {
    log_warning("cannot map {:?}: it is open in LMDB on another machine, or on a mount of 0.4",
                file_.node->name);
  } else if (!result && result.error().code == ErrorCode::kInvalidArgument) {
    log_warning("cannot map {:?}: upgrade its file server to 0.5 or later", file_.node->name);
  }
  co_return result;
}

}  // namespace cellfs::mount
