#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/pause_history.h"

namespace cellfs::location {

// Which file servers are running, as their long polls to any member show. It is not replicated, so
// an idle cell writes nothing. Thread-safe.
class ServerActivity {
 public:
  // This member's own pauses are not silence: see PauseHistory::record_tick.
  void record_tick(TimePoint now) { pauses_.record_tick(now); }
  void record_poll(const std::string& server, TimePoint now);
  // Records a poll that another member reports.
  void record_report(const std::string& server, TimePoint now);
  // The servers to report to the other members.
  std::vector<std::string> list_polling(TimePoint now) const;
  // The silence of an unknown server starts with the first call.
  bool is_unresponsive(const std::string& server, TimePoint now);

 private:
  struct Times {
    TimePoint poll;
    TimePoint report;
  };

  PauseHistory pauses_;
  mutable std::mutex mutex_;
  std::map<std::string, Times> times_by_server_;
};

}  // namespace cellfs::location
