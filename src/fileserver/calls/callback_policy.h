// Who gets a callback. After a refusal, the client asks the server each time.
// No I/O and no shared state: time is an argument.
#pragma once

#include "base/clock.h"
#include "base/ids.h"

namespace cellfs::fileserver {

// How often an object's changes break callbacks, and who makes them.
class ChangeHistory {
 public:
  // An object is volatile after this many changes in quick succession that each broke a callback.
  static constexpr int kVolatileChangeCount = 5;

  void record_change(SessionId writer, bool broke_callback, TimePoint now);

  bool is_volatile(TimePoint now) const;
  bool is_sole_writer(SessionId session) const {
    return session == last_writer_ && last_writer_change_count_ == kVolatileChangeCount;
  }
  bool is_empty(TimePoint now) const { return drain_time_ <= now; }

 private:
  TimePoint drain_time_;  // When the leaky bucket of changes is empty.
  SessionId last_writer_{};
  uint8_t last_writer_change_count_ = 0;
};

// What a call contributes to the decision.
struct CallbackRequest {
  bool is_required = false;  // ReadHeader.requires_callback.
  // The caller's user is heavy, so its confirmations are late, and another user writes the volume.
  bool delays_other_writers = false;
};

bool should_grant_callback(SessionId session, const CallbackRequest& request,
                           const ChangeHistory& history, Duration time_since_change, TimePoint now);

}  // namespace cellfs::fileserver
