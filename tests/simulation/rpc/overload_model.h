// One server and its clients in virtual time. The pool, the credit exchange and the queues of
// turns, calls and frames are the product's. Links, CPU time and handlers are models.
#pragma once

#include <vector>

#include "base/clock.h"
#include "base/limits.h"

namespace cellfs::rpc {

// A first-in, first-out queue without a bound.
struct LinkModel {
  double bytes_per_second = 1e12;  // In each direction.
  double packets_per_second = 0;   // If set, for both directions together.
  // The mean time between deliveries in each direction, as on a host that withholds CPU time.
  Duration jitter{0};
};

struct ClientGroupModel {
  int client_count = 1;
  int user_count = client_count;
  int machine_count = client_count;
  double calls_per_second = 0;          // Open loop, for the whole group.
  size_t max_pending_call_count = 256;  // Of one client.
  size_t request_bytes = 100;
  size_t reply_bytes = 100;
  bool has_mixed_sizes = false;  // Log-uniform, up to the two sizes above.
  Duration cpu_time = 8us;
  bool is_maintenance = false;
  bool ignores_credits = false;
  double reservation_probability = 1;  // Of a call that is refused locally. The others end.
  // Reconnects, cancellations, paused clients, suspended users and stalled loops, until end_time.
  double faults_per_second = 0;
  Duration start_time{0};
  Duration end_time = Duration::max();
  // From start_time until then, the rate is three times as high.
  Duration peak_end_time{0};
  Duration stall_duration{0};  // Of one loop, 300 ms after start_time.
  Duration freeze_time = Duration::max();
  Duration round_trip = 200us;
  Duration later_round_trip = round_trip;  // From 1 s. The kernel's minimum does not rise.
  size_t tcp_window_bytes = kGiB;          // Of each connection's replies.
  LinkModel uplink;                        // Shared by the group.
  int uplink_group = -1;                   // If set, the group uses that group's uplink.
};

struct GroupResult {
  Duration p99{0};  // Of the calls that were submitted in the second half of the run.
  Duration max_latency{0};
  Duration max_first_response{0};
  Duration late_first_response{0};  // The maximum in the second half.
  double calls_per_second = 0;      // Since the group's start.
  double bytes_per_second = 0;
  int disconnect_count = 0;
  size_t pending_call_count = 0;  // At the end.
  size_t unsent_reply_bytes = 0;  // In the server, at the end.
};

std::vector<GroupResult> simulate_overload(const LinkModel& link,
                                           const std::vector<ClientGroupModel>& groups,
                                           Duration duration = 1500ms, uint64_t seed = 1);

}  // namespace cellfs::rpc
