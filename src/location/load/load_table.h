#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/clock.h"
#include "proto/placement.pb.h"

namespace cellfs::location {

// The file servers' recent load. Each member has its own, which is not replicated. No I/O, and not
// thread-safe.
class LoadTable {
 public:
  struct ServerLoad {
    pb::ReportLoad::Request report;
    TimePoint report_time;
    TimePoint saturation_time = TimePoint::min();  // Of the last saturated report.
    double mean_load = 0;                          // Over minutes.
  };

  void record_report(const std::string& server, pb::ReportLoad::Request report, TimePoint now);
  // Null unless the server has reported recently.
  const ServerLoad* find_load(const std::string& server, TimePoint now) const;
  // Those that are saturated, have a stuck partition, or whose mean load is far above the median
  // server's.
  std::vector<std::string> list_busy_servers(TimePoint now) const;

 private:
  std::map<std::string, ServerLoad> loads_;
};

}  // namespace cellfs::location
