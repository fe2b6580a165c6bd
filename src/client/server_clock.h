// The servers' wall clock as a client estimates it, for the times of calls that reach a server
// later. No I/O. See journal/write-times.md.
#pragma once

#include <algorithm>
#include <optional>

#include "base/clock.h"

namespace cellfs::client {

// It follows the local wall clock until a reply proves that wrong, and then takes the earliest time
// that the replies allow. So their varying delays do not reorder the times of consecutive calls.
class ServerClock {
 public:
  // A server has read `server_time_ns` between `send_time` and `receive_time`.
  void observe_reply(int64_t server_time_ns, TimePoint send_time, TimePoint receive_time) {
    if (get_time_ns(send_time) > server_time_ns) offset_ = Duration::min();
    observe_past_time(server_time_ns, receive_time);
  }
  // A server has given a change that time, so later calls need a later one.
  void observe_past_time(int64_t server_time_ns, TimePoint now) {
    offset_ = std::max(get_offset(), Duration(server_time_ns) - now.time_since_epoch());
  }

  int64_t get_time_ns(TimePoint now) const {
    return (now.time_since_epoch() + get_offset()).count();
  }

 private:
  Duration get_offset() const {
    return offset_ ? *offset_ : Duration(get_wall_time_ns()) - Clock::now().time_since_epoch();
  }

  std::optional<Duration> offset_;  // From Clock, which does not jump.
};

}  // namespace cellfs::client
