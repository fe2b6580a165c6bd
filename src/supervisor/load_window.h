#pragma once

#include <deque>

#include "base/clock.h"
#include "proto/control.pb.h"
#include "proto/supervisor.pb.h"

namespace cellfs::supervisor {

// Turns a server's counters into rates over the last 10 s, so that `cellfs status` needs one round
// trip instead of two samples.
class LoadWindow {
 public:
  // All samples must come from one process.
  void add_sample(const pb::ServerStatus& status, TimePoint now);
  pb::RecentLoad get_load() const;

 private:
  struct Sample {
    TimePoint time;
    double call_count = 0;
    double refusal_count = 0;
    double cpu_seconds = 0;
    pb::Metric waits;
  };

  std::deque<Sample> samples_;
};

}  // namespace cellfs::supervisor
