// What the planner has tried for each volume, so that it does not repeat a failure at full speed.
// A new sync site starts with an empty one, and so at worst tries once more.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <string>
#include <vector>

#include "base/clock.h"

namespace cellfs::location {

class AttemptHistory {
 public:
  // `server` could not be filled with the volume's standby.
  void record_failed_fill(uint64_t volume_id, const std::string& server, TimePoint now);
  void record_handover(uint64_t volume_id, const std::string& source, TimePoint now);
  void drop_expired(TimePoint now);

  // 0 unless `server` has failed. Highest for the one that failed last.
  size_t get_failure_rank(uint64_t volume_id, const std::string& server) const;
  bool has_failed_fills(uint64_t volume_id) const { return fills_.contains(volume_id); }
  bool may_retry_fill(uint64_t volume_id, TimePoint now) const;
  // False shortly after a handover from `source` that has left the volume there.
  bool may_hand_over(uint64_t volume_id, const std::string& source, TimePoint now) const;

 private:
  struct Attempts {
    void add_attempt(TimePoint now);
    bool is_due(Duration first_delay, TimePoint now) const;

    int count = 0;
    TimePoint last_time{};
    std::vector<std::string> servers;  // Oldest first.
  };

  boost::unordered_flat_map<uint64_t, Attempts> fills_;
  boost::unordered_flat_map<uint64_t, Attempts> handovers_;
  TimePoint next_expiry_time_{};
};

}  // namespace cellfs::location
