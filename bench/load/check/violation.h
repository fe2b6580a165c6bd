#pragma once

#include <array>
#include <string>
#include <string_view>
#include <utility>

#include "load/load.pb.h"

namespace cellfs::load {

enum class Violation {
  kWrongData,
  kLostWrite,
  kPartialWrite,
  kStaleRead,
  kMixedRelease,
  kReleaseRegression,
  kDoubleClaim,
  kUnexpectedExit,
};
inline constexpr auto kViolationNames =
    std::to_array({"wrong_data", "lost_write", "partial_write", "stale_read", "mixed_release",
                   "release_regression", "double_claim", "unexpected_exit"});
inline constexpr int kMaxViolationExamples = 5;

inline void add_violation(pb::RunReport& report, Violation kind, std::string description) {
  auto& violation = (*report.mutable_violations())[kViolationNames[std::to_underlying(kind)]];
  violation.set_count(violation.count() + 1);
  if (violation.examples_size() < kMaxViolationExamples) {
    violation.add_examples(std::move(description));
  }
}

}  // namespace cellfs::load
