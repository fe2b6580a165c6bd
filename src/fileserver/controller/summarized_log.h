// Limits the records about single volumes. Each record waits for the log's disk, so one for each
// volume of a failed server would delay the other volumes and the leases. Not thread-safe.
#pragma once

#include <cstddef>
#include <map>
#include <string>
#include <utility>

#include "base/clock.h"
#include "base/log.h"

namespace cellfs::fileserver {

class SummarizedLog {
 public:
  // Writes the first few records of each `kind` in an interval, and counts the rest.
  void add_record(LogLevel level, std::pair<int, int> kind, std::string text) {
    Summary& summary = summaries_[kind];
    if (++summary.record_count <= kMaxRecordCount)
      return write_log(level, "{}", fmt::make_format_args(text));
    summary.level = level;
    summary.last_text = std::move(text);
  }

  void advance_time(TimePoint now) {
    if (now < end_time_) return;
    end_time_ = now + kInterval;
    for (const auto& [kind, summary] : std::exchange(summaries_, {})) {
      if (summary.record_count <= kMaxRecordCount) continue;
      const size_t omitted_count = summary.record_count - kMaxRecordCount;
      write_log(summary.level, "{} more records like: {}",
                fmt::make_format_args(omitted_count, summary.last_text));
    }
  }

 private:
  static constexpr Duration kInterval = 1s;
  static constexpr size_t kMaxRecordCount = 10;

  struct Summary {
    size_t record_count = 0;
    LogLevel level{};
    std::string last_text;
  };

  std::map<std::pair<int, int>, Summary> summaries_;
  TimePoint end_time_{};
};

}  // namespace cellfs::fileserver
