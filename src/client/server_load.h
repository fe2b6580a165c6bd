// What one client knows of one server's load. No I/O.
#pragma once

#include <algorithm>
#include <cstdint>
#include <random>

#include "base/clock.h"

namespace cellfs::client {

// A load is a pb::ReadReplyHeader::server_load. journal/replica-load.md compares the designs.
class ServerLoad {
 public:
  // A backup and one heavy user stay below it, and delay nobody.
  static constexpr uint32_t kCongestedLoad = 3;

  void record_report(TimePoint now, uint32_t load, std::minstd_rand& random);
  // The server's large reply was slow, and another copy's came first. Unlike a report, this always
  // counts, and for longer: each further attempt would cost the server a reply that nobody uses.
  void record_wasted_reply(TimePoint now, std::minstd_rand& random);

  // By the latest report.
  bool is_congested(TimePoint now) const { return now < congestion_end_time_; }
  // For the choice among copies: 0, or the load of a congested server. Each client samples the
  // reports at random times and keeps a sample for a random time, so clients never move together.
  uint32_t get_sampled_load(TimePoint now) const {
    return std::max(now < sample_expiry_time_ ? sampled_load_ : 0,
                    now < avoidance_end_time_ ? kWastedReplyLoad : 0);
  }

 private:
  static constexpr uint32_t kWastedReplyLoad = 32;

  uint32_t sampled_load_ = 0;
  TimePoint report_time_;
  Duration report_interval_ = Duration::max();
  TimePoint congestion_end_time_;
  TimePoint sample_expiry_time_;
  TimePoint avoidance_end_time_;
};

}  // namespace cellfs::client
