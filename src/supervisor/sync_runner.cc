#include "supervisor/sync_runner.h"

namespace cellfs::supervisor {
namespace {

constexpr Duration kSyncTimeout = 2h;
constexpr Duration kMaxDelay = 1h;

}  // namespace

SyncRunner::SyncRunner(EventLoop& loop, const Path& config_path, const LdapConfig& ldap,
                       const Path& log_path)
    : interval_(ldap.interval),
      command_({"user", "sync", "--config", config_path, "--token-file", ldap.token_file}, log_path,
               ldap.interval, kSyncTimeout),
      timer_(loop) {
  timer_.start_at(Clock::now(), [this] { advance_state(); });
}

pb::ScheduledCommandStatus SyncRunner::get_status() const {
  pb::ScheduledCommandStatus status = command_.get_status();
  status.set_success_time_s(success_time_s_);
  status.set_is_overdue(Clock::now() - due_time_ > kMaxDelay);
  return status;
}

void SyncRunner::advance_state() {
  if (command_.advance_state(Clock::now() >= due_time_)) {
    due_time_ = Clock::now() + interval_;
    success_time_s_ = Duration(get_wall_time_ns()) / 1s;
  }
  timer_.start_at(Clock::now() + 500ms, [this] { advance_state(); });
}

}  // namespace cellfs::supervisor
