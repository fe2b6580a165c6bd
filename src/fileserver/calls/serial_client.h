#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/clock.h"
#include "base/ids.h"

namespace cellfs::fileserver {

// Recognizes a client that is its loop's only writer and sends each mutation right after the last
// reply, as tar and rm do. Wake-ups are a quarter of its time, so the server polls for it
// (journal/serial-mutations.md). No I/O, and not thread-safe.
class SerialClientDetector {
 public:
  static constexpr Duration kMaxGap = 4ms;
  static constexpr Duration kPollDuration = 5ms;
  static constexpr int kMinSeriesLength = 4;

  // Returns whether the mutation continues a series of at least kMinSeriesLength earlier ones.
  bool record_mutation(SessionId session, TimePoint now) {
    const bool continues_series =
        std::exchange(session_, std::nullopt) == session && now - commit_time_ < kMaxGap;
    series_length_ = continues_series ? std::min(series_length_ + 1, kMinSeriesLength) : 0;
    return series_length_ == kMinSeriesLength;
  }

  void record_commit(SessionId session, TimePoint now) {
    session_ = session;
    commit_time_ = now;
  }

 private:
  std::optional<SessionId> session_;  // Of the last commit, until the next mutation.
  TimePoint commit_time_;
  int series_length_ = 0;
};

}  // namespace cellfs::fileserver
