// What the client, the connection's ledger and the pool tell each other about credit.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "sched/link_window.h"

namespace cellfs::sched {

// Counts since the start of a connection, so a repeated or overtaken message does no harm.
struct Credits {
  bool operator==(const Credits&) const = default;
  bool exceeds(const Credits& other) const {
    return call_count > other.call_count || byte_count > other.byte_count;
  }

  int64_t call_count = 0;
  int64_t byte_count = 0;  // Of the requests that are not small.
};

inline Credits operator+(const Credits& left, const Credits& right) {
  return {left.call_count + right.call_count, left.byte_count + right.byte_count};
}
inline Credits get_maximum(const Credits& left, const Credits& right) {
  return {std::max(left.call_count, right.call_count), std::max(left.byte_count, right.byte_count)};
}
inline Credits get_minimum(const Credits& left, const Credits& right) {
  return {std::min(left.call_count, right.call_count), std::min(left.byte_count, right.byte_count)};
}

// Follows the bytes of a grant to the client, which returns it behind the calls that it then sends.
struct Probe {
  TimePoint send_time;
  int64_t link_position = 0;
  int64_t light_position = 0;
  int64_t route_position = 0;
  bool is_unqueued = false;  // Its user was alone, and had next to nothing in flight.
};

struct Confirmation {
  Probe probe;
  DelaySample sample;
};

// From a connection to the pool.
struct CreditReport {
  Credits used;
  Credits demand;
  int64_t announced_bytes = 0;  // The part of demand.byte_count in calls that have begun.
  int64_t output_bytes = 0;     // Of the replies that are not small, sent or not.
  int64_t mean_reply_bytes = 0;
  int64_t cost = 0;  // Since the last report, beyond what grants were charged for.
  bool is_maintenance = false;
  std::vector<Confirmation> confirmations;
};

// From the pool to a connection.
struct Grant {
  Credits input;
  int64_t output_bytes = 0;
  std::optional<Probe> probe;
};

}  // namespace cellfs::sched
