#pragma once

#include <algorithm>
#include <optional>

#include "base/clock.h"

namespace cellfs::rpc {

// Measures how long a connection's input and output have waited for the server. Time in which they
// wait for the client or the network does not count. No I/O or clock.
class WaitClock {
 public:
  // The arrival times of the bytes of a backlog are unknown. What one transfer leaves behind is
  // taken to be this much younger, so a backlog ages unless its transfers are at least as frequent.
  static constexpr Duration kTimePerTransfer = 500us;

  // What the server could do now.
  struct Work {
    bool can_receive = false;
    bool can_process = false;  // A frame that was received earlier.
    bool can_send = false;
  };

  // Returns when the oldest part of `work` began to wait, or nothing if there is no work.
  std::optional<TimePoint> update_work(Work work, TimePoint now) {
    const TimePoint start_time = std::min({unread_.set_running(work.can_receive, now),
                                           received_.set_running(work.can_process, now),
                                           unsent_.set_running(work.can_send, now)});
    return start_time == TimePoint::max() ? std::nullopt : std::optional(start_time);
  }

  // Returns how long the received bytes have waited.
  Duration record_receive(bool has_backlog, TimePoint now) {
    received_ = unread_;
    unread_.record_transfer(has_backlog, now);
    return received_.get_elapsed(now);
  }
  void record_send(bool has_backlog, TimePoint now) { unsent_.record_transfer(has_backlog, now); }

  // A reply is as old as its call, so it is sent before newer calls add more output.
  void record_reply(TimePoint arrival_time, TimePoint now) {
    unsent_.start_before(arrival_time, now);
  }

  // Of the next frame to process, which is still unread unless `has_received_frame`.
  Duration get_input_age(bool has_received_frame, TimePoint now) const {
    return (has_received_frame ? received_ : unread_).get_elapsed(now);
  }
  // Of the frames that were received last.
  TimePoint get_arrival_time(TimePoint now) const { return now - received_.get_elapsed(now); }

 private:
  class Stopwatch {
   public:
    Duration get_elapsed(TimePoint now) const {
      return start_time_ ? now - *start_time_ : elapsed_;
    }

    // Returns `now` less the elapsed time, or TimePoint::max() if it is stopped.
    TimePoint set_running(bool is_running, TimePoint now) {
      elapsed_ = get_elapsed(now);
      start_time_ = is_running ? std::optional(now - elapsed_) : std::nullopt;
      return start_time_.value_or(TimePoint::max());
    }

    void start_before(TimePoint time, TimePoint now) {
      start_time_ = std::min(time, now - get_elapsed(now));
    }

    void record_transfer(bool has_backlog, TimePoint now) {
      const Duration age = std::max<Duration>(get_elapsed(now) - kTimePerTransfer, 0s);
      *this = {};
      if (has_backlog) start_time_ = now - age;
    }

   private:
    std::optional<TimePoint> start_time_;  // Empty while it is stopped.
    Duration elapsed_{0};                  // When it was stopped.
  };

  Stopwatch unread_;
  Stopwatch received_;
  Stopwatch unsent_;
};

}  // namespace cellfs::rpc
