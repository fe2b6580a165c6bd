#include "supervisor/monitoring.h"

#include <prometheus/text_serializer.h>

#include <algorithm>

namespace cellfs::supervisor {
namespace {

using prometheus::MetricType;

MetricType get_metric_type(const pb::Metric& metric) {
  if (!metric.buckets().empty()) return MetricType::Histogram;
  return metric.name().ends_with("_total") ? MetricType::Counter : MetricType::Gauge;
}

// The serializer reads only the member for the family's type.
prometheus::ClientMetric convert_metric(const pb::Metric& metric) {
  prometheus::ClientMetric result{.counter = {metric.value()},
                                  .gauge = {metric.value()},
                                  .histogram = {.sample_sum = metric.value()}};
  for (const auto& [name, value] : metric.labels()) result.label.push_back({name, value});
  std::sort(result.label.begin(), result.label.end());  // NOLINT(modernize-use-ranges): has no <=>.
  for (const auto& bucket : metric.buckets()) {
    result.histogram.bucket.push_back({bucket.cumulative_count(), bucket.upper_bound()});
    result.histogram.sample_count = bucket.cumulative_count();
  }
  return result;
}

std::string format_metrics(const pb::ServerStatus& node) {
  std::vector<prometheus::MetricFamily> families;
  for (const pb::Metric& metric : node.metrics()) {
    auto family = std::ranges::find(families, metric.name(), &prometheus::MetricFamily::name);
    if (family == families.end()) {
      family = families.insert(family, {.name = metric.name(), .type = get_metric_type(metric)});
    }
    family->metric.push_back(convert_metric(metric));
  }
  return prometheus::TextSerializer().Serialize(families);
}

// The endpoint is unauthenticated, so it does not describe the problems.
HttpReply make_health_reply(bool is_ok) {
  return is_ok ? HttpReply{200, "ok\n"} : HttpReply{503, "failing: see `cellfs status`\n"};
}

}  // namespace

HttpReply answer_monitoring_request(std::string_view path, const pb::ServerStatus& node) {
  if (path == "/metrics") return {200, format_metrics(node)};
  if (path == "/ready") return make_health_reply(node.is_ready());
  if (path == "/health") return make_health_reply(node.is_ready() && node.problems().empty());
  return {404, "expected /metrics, /ready or /health\n"};
}

}  // namespace cellfs::supervisor
