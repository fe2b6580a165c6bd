#pragma once

#include "base/ldap_config.h"
#include "runtime/event_loop.h"
#include "supervisor/scheduled_command.h"

namespace cellfs::supervisor {

// Starts `cellfs user sync` at once, and again an interval after each success. Used only on its
// loop's thread.
class SyncRunner {
 public:
  SyncRunner(EventLoop& loop, const Path& config_path, const LdapConfig& ldap,
             const Path& log_path);

  pb::ScheduledCommandStatus get_status() const;

 private:
  void advance_state();

  Duration interval_;
  ScheduledCommand command_;
  TimePoint due_time_ = Clock::now();
  int64_t success_time_s_ = 0;
  Timer timer_;
};

}  // namespace cellfs::supervisor
