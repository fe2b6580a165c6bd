#include "load/report/statistics.h"

#include <bit>
#include <cmath>
#include <numeric>

#include "load/check/violation.h"

namespace cellfs::load {
namespace {

constexpr uint32_t kReportVersion = 2;
constexpr int kPrecisionBits = 6;  // Each power of two of microseconds has 64 buckets.

int get_bucket_index(uint64_t microseconds) {
  const int shift =
      std::max<int>(std::bit_width(microseconds), kPrecisionBits + 1) - (kPrecisionBits + 1);
  return (shift << kPrecisionBits) + (microseconds >> shift);
}

uint64_t get_bucket_maximum(int index) {
  const int shift = std::max(0, (index >> kPrecisionBits) - 1);
  return (static_cast<uint64_t>(index - (shift << kPrecisionBits) + 1) << shift) - 1;
}

void add_at_index(google::protobuf::RepeatedField<uint64_t>& counts, int index, uint64_t count) {
  if (index >= counts.size()) counts.Resize(index + 1, 0);
  counts[index] += count;
}

void merge_counts(google::protobuf::RepeatedField<uint64_t>& total,
                  const google::protobuf::RepeatedField<uint64_t>& part) {
  for (int index = 0; index < part.size(); ++index) add_at_index(total, index, part[index]);
}

void merge_histogram(Histogram& total, const Histogram& part) {
  merge_counts(*total.mutable_bucket_counts(), part.bucket_counts());
  total.set_max_us(std::max(total.max_us(), part.max_us()));
}

template <typename Map, typename Merge>
void merge_map(Map* total, const Map& part, Merge merge) {
  for (const auto& [key, value] : part) merge((*total)[key], value);
}

void merge_sum(uint64_t& total, uint64_t part) { total += part; }

void merge_series(TimeSeries& total, const TimeSeries& part) {
  for (int index = 0; index < part.size(); ++index) {
    if (index == total.size()) total.Add();
    merge_statistics(total[index], part[index]);
  }
}

// The tool shards work in parallel: their counts add, and the longest duration is the total's.
void merge_tool_result(google::protobuf::Map<std::string, double>& total,
                       const google::protobuf::Map<std::string, double>& part) {
  for (const auto& [key, value] : part) {
    double& merged = total[key];
    merged = key.ends_with("_s") ? std::max(merged, value) : merged + value;
  }
}

void merge_event(pb::RunReport::Event& total, const pb::RunReport::Event& part) {
  if (total.run_count() == 0 || part.started_s() < total.started_s()) {
    total.set_started_s(part.started_s());
  }
  total.set_finished_s(std::max(total.finished_s(), part.finished_s()));
  total.set_run_count(std::max(total.run_count(), part.run_count()));
  if (total.error().empty()) total.set_error(part.error());
  total.mutable_failures()->MergeFrom(part.failures());
  if (total.node().empty()) total.set_node(part.node());
  merge_tool_result(*total.mutable_first_tool_result(), part.first_tool_result());
  merge_tool_result(*total.mutable_last_tool_result(), part.last_tool_result());
}

void merge_violation(pb::RunReport::Violation& total, const pb::RunReport::Violation& part) {
  total.set_count(total.count() + part.count());
  for (const std::string& example : part.examples()) {
    if (total.examples_size() < kMaxViolationExamples) total.add_examples(example);
  }
}

}  // namespace

void add_count(Statistics& statistics, Counter counter, uint64_t count) {
  add_at_index(*statistics.mutable_counters(), std::to_underlying(counter), count);
}

uint64_t get_count(const Statistics& statistics, Counter counter) {
  const int index = std::to_underlying(counter);
  return index < statistics.counters_size() ? statistics.counters(index) : 0;
}

void add_sample(Histogram& histogram, Duration latency) {
  const uint64_t microseconds = std::chrono::ceil<std::chrono::microseconds>(latency).count();
  add_at_index(*histogram.mutable_bucket_counts(), get_bucket_index(microseconds), 1);
  histogram.set_max_us(std::max(histogram.max_us(), microseconds));
}

uint64_t get_sample_count(const Histogram& histogram) {
  return std::reduce(histogram.bucket_counts().begin(), histogram.bucket_counts().end());
}

double get_percentile_ms(const Histogram& histogram, double percent) {
  const double rank = std::ceil(get_sample_count(histogram) * percent / 100);
  uint64_t count = 0;
  for (int index = 0; index < histogram.bucket_counts_size(); ++index) {
    count += histogram.bucket_counts(index);
    if (count >= rank) return std::min(get_bucket_maximum(index), histogram.max_us()) / 1e3;
  }
  return 0;
}

void merge_statistics(Statistics& total, const Statistics& part) {
  merge_counts(*total.mutable_counters(), part.counters());
  merge_histogram(*total.mutable_read(), part.read());
  merge_histogram(*total.mutable_mutation(), part.mutation());
  merge_histogram(*total.mutable_first_response(), part.first_response());
}

void merge_group(pb::RunReport::Group& total, const pb::RunReport::Group& part) {
  merge_series(*total.mutable_by_second(), part.by_second());
  merge_map(total.mutable_by_server(), part.by_server(), [](auto& merged, const auto& series) {
    merge_series(*merged.mutable_steps(), series.steps());
  });
  merge_map(total.mutable_by_operation(), part.by_operation(), merge_statistics);
  merge_map(total.mutable_by_method(), part.by_method(), merge_statistics);
  merge_map(total.mutable_failure_counts(), part.failure_counts(), merge_sum);
  total.set_scheduled_count(total.scheduled_count() + part.scheduled_count());
  merge_histogram(*total.mutable_generator_lag(), part.generator_lag());
}

void merge_report(pb::RunReport& total, const pb::RunReport& part) {
  merge_map(total.mutable_groups(), part.groups(), merge_group);
  merge_map(total.mutable_violations(), part.violations(), merge_violation);
  merge_map(total.mutable_verification_counts(), part.verification_counts(), merge_sum);
  merge_map(total.mutable_phase_durations_s(), part.phase_durations_s(),
            [](double& longest_s, double part_s) { longest_s = std::max(longest_s, part_s); });
  merge_map(total.mutable_events(), part.events(), merge_event);
  total.mutable_servers()->insert(part.servers().begin(), part.servers().end());
  merge_histogram(*total.mutable_busy_replies(), part.busy_replies());
  total.mutable_disk_errors()->MergeFrom(part.disk_errors());
  total.mutable_problems()->MergeFrom(part.problems());
}

Result<> save_report(pb::RunReport report, const Path& path) {
  report.set_format_version(kReportVersion);
  return write_file_atomically(path, report.SerializeAsString());
}

Result<pb::RunReport> load_report(const Path& path) {
  TRY_ASSIGN(const std::string bytes, read_file(path));
  pb::RunReport report;
  if (!report.ParseFromString(bytes) || report.format_version() != kReportVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "{} is not a version {} report",
                      path.string(), kReportVersion);
  }
  return report;
}

}  // namespace cellfs::load
