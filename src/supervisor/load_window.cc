#include "supervisor/load_window.h"

#include "base/metrics.h"
#include "base/repeated_field.h"

namespace cellfs::supervisor {
namespace {

constexpr Duration kWindowDuration = 10s;

// The upper bound of the bucket that holds the quantile of what was counted between two readings.
// As in Prometheus, the last finite bound stands for the infinite one.
double compute_quantile(double quantile, const pb::Metric& first, const pb::Metric& last) {
  const auto get_count = [&](int index) {
    return last.buckets(index).cumulative_count() - first.buckets(index).cumulative_count();
  };
  const int infinite_index = last.buckets_size() - 1;
  if (infinite_index < 1 || get_count(infinite_index) == 0) return 0;
  int index = 0;
  while (index + 1 < infinite_index && get_count(index) < quantile * get_count(infinite_index)) {
    ++index;
  }
  return last.buckets(index).upper_bound();
}

}  // namespace

void LoadWindow::add_sample(const pb::ServerStatus& status, TimePoint now) {
  const pb::Metric* waits =
      find_element(status.metrics(), std::string("cellfs_rpc_wait_seconds"), &pb::Metric::name);
  samples_.push_back({now, sum_metric(status, "cellfs_rpc_received_calls_total"),
                      sum_metric(status, "cellfs_rpc_refusals_total"),
                      sum_metric(status, "process_cpu_seconds_total"),
                      waits ? *waits : pb::Metric()});
  while (now - samples_.front().time > kWindowDuration) samples_.pop_front();
}

pb::RecentLoad LoadWindow::get_load() const {
  pb::RecentLoad load;
  if (samples_.size() < 2) return load;
  const Sample& first = samples_.front();
  const Sample& last = samples_.back();
  const double duration_s = to_seconds(last.time - first.time);
  load.set_calls_per_s((last.call_count - first.call_count) / duration_s);
  load.set_refusals_per_s((last.refusal_count - first.refusal_count) / duration_s);
  load.set_cpu_cores((last.cpu_seconds - first.cpu_seconds) / duration_s);
  load.set_wait_p99_s(compute_quantile(0.99, first.waits, last.waits));
  return load;
}

}  // namespace cellfs::supervisor
