// A server's status. One set of collectors feeds the control channel and the Prometheus endpoint.
#pragma once

#include <functional>
#include <initializer_list>
#include <string>
#include <utility>

#include "proto/control.pb.h"

namespace cellfs {

// Runs on the control thread. It must not take a lock that the data path holds, so it reads atomics
// or a published copy.
using StatusCollector = std::function<void(pb::ServerStatus&)>;

using MetricLabels = std::initializer_list<std::pair<std::string, std::string>>;

inline void add_metric(pb::ServerStatus& status, std::string name, double value,
                       MetricLabels labels = {}) {
  pb::Metric& metric = *status.add_metrics();
  metric.set_name(std::move(name));
  metric.set_value(value);
  for (const auto& [key, text] : labels) (*metric.mutable_labels())[key] = text;
}

// The sum over all label values. 0 if `status` has no such metric.
inline double sum_metric(const pb::ServerStatus& status, std::string_view name) {
  double sum = 0;
  for (const pb::Metric& metric : status.metrics()) {
    if (metric.name() == name) sum += metric.value();
  }
  return sum;
}

inline void add_problem(pb::ServerStatus& status, std::string description, std::string remedy) {
  pb::Problem& problem = *status.add_problems();
  problem.set_description(std::move(description));
  problem.set_remedy(std::move(remedy));
}

}  // namespace cellfs
