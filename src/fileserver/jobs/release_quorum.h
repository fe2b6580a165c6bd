#pragma once

#include <string>
#include <vector>

#include "base/clock.h"
#include "base/result.h"

namespace cellfs::fileserver {

// Decides when a release may commit: every responsive copy has sealed it, and two servers hold it
// where two are configured. The source counts as a holder. No I/O.
class ReleaseQuorum {
 public:
  // A copy that has neither replied nor pulled data for this long is not responsive.
  static constexpr Duration kSilenceLimit = 1s;
  // The same, while no second server holds the release.
  static constexpr Duration kFailureTimeout = 10s;

  enum class Decision { kWait, kCommit, kFail };

  ReleaseQuorum(std::string source, const std::vector<std::string>& copies, TimePoint now)
      : source_(std::move(source)), pending_count_(copies.size()), progress_time_(now) {
    for (const std::string& copy : copies) needs_second_holder_ |= copy != source_;
  }

  void record_progress(TimePoint now) { progress_time_ = now; }

  // At most once for each copy.
  void record_reply(const std::string& copy, const Result<>& result, TimePoint now) {
    --pending_count_;
    record_progress(now);
    if (!result) {
      failures_ += fmt::format("; {}: {}", copy, result.error().message);
      return;
    }
    sealed_copies_.push_back(copy);
    if (copy != source_) needs_second_holder_ = false;
  }

  Decision get_decision(TimePoint now) const {
    const Duration limit = needs_second_holder_ ? kFailureTimeout : kSilenceLimit;
    if (pending_count_ > 0 && now - progress_time_ < limit) return Decision::kWait;
    return needs_second_holder_ ? Decision::kFail : Decision::kCommit;
  }

  bool needs_second_holder() const { return needs_second_holder_; }
  const std::vector<std::string>& get_sealed_copies() const { return sealed_copies_; }
  std::string describe_failure() const {
    return "no second server could store the release" + failures_;
  }

 private:
  std::string source_;
  size_t pending_count_;
  TimePoint progress_time_;
  bool needs_second_holder_ = false;
  std::vector<std::string> sealed_copies_;
  std::string failures_;
};

}  // namespace cellfs::fileserver
