// When to start, stop and kill one server. A state machine without I/O, for one thread.
#pragma once

#include <optional>

#include "base/server_config.h"
#include "proto/supervisor.pb.h"

namespace cellfs::supervisor {

class RestartPolicy {
 public:
  enum class Action { kNone, kStart, kTerminate, kKill };

  RestartPolicy(RestartLimits limits, bool is_marked_down)
      : limits_(limits), is_marked_down_(is_marked_down) {}

  void request_action(pb::ServerAction action, bool is_forced, TimePoint now);
  // The control channel answered. An overloaded server does too, and its loops still run, so
  // `stall` (the time for which a loop has not run) separates it from a frozen one.
  void record_answer(Duration stall, TimePoint now);
  // Also for a start that failed. Returns whether the exit was requested.
  bool record_exit(TimePoint now);

  // The driver must perform the result.
  Action take_action(TimePoint now);
  pb::ProcessState get_state(TimePoint now) const;

 private:
  struct Run {
    TimePoint start_time;
    TimePoint last_progress_time;
    bool has_answered = false;
    std::optional<TimePoint> kill_time;  // Set once a stop was requested.
    Action last_signal = Action::kNone;
  };

  RestartLimits limits_;
  bool is_marked_down_;
  std::optional<Run> run_;
  Duration backoff_{};
  TimePoint next_start_time_;
};

}  // namespace cellfs::supervisor
