#pragma once

#include <random>

#include "base/random.h"
#include "rpc/client/channel.h"
#include "rpc/frame.h"

namespace cellfs::rpc {

// A call that a Channel has yet to complete.
struct PendingCall {
  TimePoint get_server_deadline() const { return std::min(deadline, execution_deadline); }

  Channel::ReplyCallback on_reply;
  TimePoint deadline;
  TimePoint execution_deadline = TimePoint::max();  // See Channel::start_call.
  Duration timeout{0};
  TimePoint submit_time;
  TimePoint send_time;
  TimePoint reply_start_time;  // Of a reply that comes in fragments.
  TimePoint admission_time;    // Of a request whose remaining bytes waited for credit.
  bool has_large_request = false;
};

// Between half of `duration` and all of it.
inline std::chrono::milliseconds add_jitter(Duration duration) {
  thread_local std::minstd_rand generator(generate_random_id());
  return std::chrono::ceil<std::chrono::milliseconds>(
      Duration(std::uniform_int_distribution(duration.count() / 2, duration.count())(generator)));
}

}  // namespace cellfs::rpc
