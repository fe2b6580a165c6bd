// Latency histograms and counters that merge exactly.
#pragma once

#include <array>

#include "base/clock.h"
#include "base/file.h"
#include "load/load.pb.h"

namespace cellfs::load {

using Histogram = pb::RunReport::Histogram;
using Statistics = pb::RunReport::Statistics;
using TimeSeries = google::protobuf::RepeatedPtrField<Statistics>;

inline constexpr Duration kLatencyLimit = 20ms;

enum class Counter {
  kOperations,
  kFailed,
  kServerCalls,
  kGood,  // Correct within kLatencyLimit.
  kLeaseWaits,
  kDamagedData,
  kPaused,     // Outstanding while their own client was paused. They have no latency.
  kCompleted,  // Correct results, in the second in which they arrived.
  kDataBytes,  // That those results read or wrote.
  kLate,       // Arrivals that were not offered. Each has kFailureLatency.
  kUnexplainedFailures,
  kMisses,  // Operations that made a call.
  kSubmittedCalls,
  kServerRefusals,
  kLocalRefusals,  // By the library, without sending the call.
  kRequestBytes,
  kReplyBytes,
};
inline constexpr auto kCounterNames = std::to_array(
    {"operation_count", "failed_count", "server_call_count", "good_count", "lease_wait_count",
     "damaged_data_count", "paused_count", "completed_count", "data_bytes", "late_count",
     "unexplained_failure_count", "miss_count", "submitted_call_count", "server_refusal_count",
     "local_refusal_count", "request_bytes", "reply_bytes"});

void add_count(Statistics& statistics, Counter counter, uint64_t count);
uint64_t get_count(const Statistics& statistics, Counter counter);

void add_sample(Histogram& histogram, Duration latency);
uint64_t get_sample_count(const Histogram& histogram);
// Never below the exact value, and at most 1/64 above it. 0 without samples.
double get_percentile_ms(const Histogram& histogram, double percent);

void merge_statistics(Statistics& total, const Statistics& part);
void merge_group(pb::RunReport::Group& total, const pb::RunReport::Group& part);
void merge_report(pb::RunReport& total, const pb::RunReport& part);

[[nodiscard]] Result<> save_report(pb::RunReport report, const Path& path);
Result<pb::RunReport> load_report(const Path& path);

}  // namespace cellfs::load
