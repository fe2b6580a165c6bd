#include "load/report/result.h"

#include <cmath>
#include <map>

#include "load/check/violation.h"
#include "load/report/statistics.h"

namespace cellfs::load {
namespace {

constexpr double kMinOfferedFraction = 0.95;

template <typename Key, typename Value>
std::map<Key, Value> sort_by_key(const google::protobuf::Map<Key, Value>& map) {
  return {map.begin(), map.end()};
}

Json convert_histogram(const Histogram& histogram) {
  return {{"count", get_sample_count(histogram)},
          {"p50_ms", get_percentile_ms(histogram, 50)},
          {"p99_ms", get_percentile_ms(histogram, 99)},
          {"p999_ms", get_percentile_ms(histogram, 99.9)},
          {"max_ms", histogram.max_us() / 1e3}};
}

Json convert_statistics(const Statistics& statistics, double duration_s) {
  Json result;
  for (size_t index = 0; index < kCounterNames.size(); ++index) {
    result[kCounterNames[index]] = get_count(statistics, Counter(index));
  }
  result["goodput_per_s"] = get_count(statistics, Counter::kGood) / duration_s;
  result["read"] = convert_histogram(statistics.read());
  result["mutation"] = convert_histogram(statistics.mutation());
  result["first_response_p99_ms"] = get_percentile_ms(statistics.first_response(), 99);
  result["first_response_max_ms"] = statistics.first_response().max_us() / 1e3;
  return result;
}

// Each element of `series` covers `step_s`, of which `window_s` is a multiple.
Json convert_windows(const TimeSeries& series, int step_s, int window_s, double duration_s) {
  Json windows = Json::array();
  for (int begin_s = 0; begin_s < duration_s; begin_s += window_s) {
    Statistics total;
    const int end_index = std::min(series.size(), (begin_s + window_s) / step_s);
    for (int index = begin_s / step_s; index < end_index; ++index) {
      merge_statistics(total, series[index]);
    }
    windows.push_back(convert_statistics(total, std::min<double>(window_s, duration_s - begin_s)));
  }
  return windows;
}

void add_ratios(Json& result, const Statistics& total) {
  const auto divide = [&](double count, Counter divisor) {
    return count / std::max<uint64_t>(1, get_count(total, divisor));
  };
  const uint64_t call_count = get_count(total, Counter::kServerCalls);
  result["calls_per_operation"] = divide(call_count, Counter::kOperations);
  result["calls_per_miss"] = divide(call_count, Counter::kMisses);
  result["bytes_per_operation"] =
      divide(get_count(total, Counter::kRequestBytes) + get_count(total, Counter::kReplyBytes),
             Counter::kOperations);
}

Json convert_series(const TimeSeries& series, int step_s, const Workload& workload) {
  Statistics total;
  for (const Statistics& statistics : series) merge_statistics(total, statistics);
  Json result = convert_statistics(total, workload.duration_s);
  add_ratios(result, total);
  for (const auto& [name, window_s] : {std::pair("second", 1), {"window", workload.window_s}}) {
    if (window_s < step_s) continue;
    Json windows = convert_windows(series, step_s, window_s, workload.duration_s);
    for (const char* kind : {"read", "mutation"}) {
      double worst_ms = 0;
      for (const Json& window : windows)
        worst_ms = std::max<double>(worst_ms, window[kind]["p99_ms"]);
      result[kind][fmt::format("worst_{}_p99_ms", name)] = worst_ms;
    }
    result[fmt::format("by_{}", name)] = std::move(windows);
  }
  return result;
}

Json convert_group(const pb::RunReport::Group& group, const Workload& workload) {
  Json result = convert_series(group.by_second(), 1, workload);
  const double offered_count = result["operation_count"];
  result["offered_fraction"] =
      group.scheduled_count() == 0 ? 1 : offered_count / group.scheduled_count();
  result["generator_lag"] = convert_histogram(group.generator_lag());
  result["failures"] = sort_by_key(group.failure_counts());
  result["by_server"] = Json::object();
  for (const auto& [name, series] : sort_by_key(group.by_server())) {
    result["by_server"][name] =
        convert_series(series.steps(), workload.get_server_step_s(), workload);
  }
  for (const auto& [key, map] : {std::pair("by_operation", &group.by_operation()),
                                 std::pair("by_method", &group.by_method())}) {
    result[key] = Json::object();
    for (const auto& [name, statistics] : sort_by_key(*map)) {
      result[key][name] = convert_statistics(statistics, workload.duration_s);
    }
  }
  return result;
}

Json convert_event(const Workload& workload, const Event& event,
                   const pb::RunReport::Event& outcome) {
  Json result = {{"action", kActionNames[std::to_underlying(event.action)]},
                 {"started_s", outcome.started_s()},
                 {"finished_s", outcome.finished_s()},
                 {"succeeded", outcome.run_count() > 0 && outcome.error().empty()},
                 {"run_count", outcome.run_count()}};
  if (is_node_action(event.action)) {
    result["target"] = outcome.node().empty() ? event.node : outcome.node();
  } else if (event.action == Action::kKillTool) {
    result["target"] = kActionNames[std::to_underlying(event.tool)];
  } else {
    result["target"] = is_client_action(event.action) ? workload.client_groups[event.group].name
                                                      : workload.volume_groups[event.group].name;
  }
  if (!outcome.error().empty()) result["error"] = outcome.error();
  if (!outcome.failures().empty()) result["first_failure"] = outcome.failures(0).message();
  if (!outcome.first_tool_result().empty()) {
    result["first_tool_result"] = sort_by_key(outcome.first_tool_result());
    result["last_tool_result"] = sort_by_key(outcome.last_tool_result());
  }
  return result;
}

Json convert_server(const pb::RunReport::Server& server) {
  std::map<std::string, uint64_t> totals;
  for (const pb::RunReport::Server::Second& second : server.by_second()) {
    for (const auto& [key, count] : second.counters()) totals[key] += count;
  }
  Json result = {{"cpu_s", server.cpu_s()},
                 {"max_rss_bytes", server.max_rss_bytes()},
                 {"max_connections", server.max_connections()},
                 {"control_reply_max_ms", server.control_reply_max_ms()}};
  result.update(Json(totals));
  Json& by_second = result["by_second"] = Json::array();
  for (pb::RunReport::Server::Second second : server.by_second()) {
    by_second.push_back({{"max_rss_bytes", second.max_rss_bytes()}});
    for (const auto& [key, total] : totals)
      by_second.back()[key] = (*second.mutable_counters())[key];
  }
  return result;
}

}  // namespace

Json build_result(const Workload& workload, double rate_scale, pb::RunReport report) {
  Json groups;
  double offered_fraction = 1;  // The least of any group, so that a large group hides no other.
  double goodput_per_s = 0;
  pb::RunReport::Group ordinary_users;
  for (const ClientGroup& group : workload.client_groups) {
    const pb::RunReport::Group& measured = (*report.mutable_groups())[group.name];
    if (!group.is_heavy) merge_group(ordinary_users, measured);
    Json entry = {{"is_heavy", group.is_heavy}};
    entry.update(convert_group(measured, workload));
    if (const uint64_t count = entry["unexplained_failure_count"]; count > 0) {
      report.add_problems(fmt::format("{} operations of group {} failed without a fault: {}", count,
                                      group.name, entry["failures"].dump()));
    }
    const double fraction = entry["offered_fraction"];
    if (fraction < kMinOfferedFraction) {
      report.add_problems(
          fmt::format("group {} offered only {:.1f}% of its schedule", group.name, fraction * 100));
    }
    offered_fraction = std::min(offered_fraction, fraction);
    goodput_per_s += entry["goodput_per_s"].get<double>();
    groups[group.name] = std::move(entry);
  }

  Json violations;
  Json examples = Json::array();
  for (const char* name : kViolationNames) {
    const pb::RunReport::Violation& violation = (*report.mutable_violations())[name];
    violations[name] = violation.count();
    for (const std::string& text : violation.examples()) {
      examples.push_back(fmt::format("{}: {}", name, text));
    }
  }

  Json disk_errors = Json::array();
  for (const pb::RunReport::DiskError& error : report.disk_errors()) {
    disk_errors.push_back({{"kind", error.kind()},
                           {"message", error.message()},
                           {"begin_s", error.begin_ns() / 1e9},
                           {"end_s", error.end_ns() / 1e9}});
  }

  Json events = Json::array();
  for (const Event& event : workload.events) {
    events.push_back(convert_event(workload, event, (*report.mutable_events())[events.size()]));
  }

  Json servers = Json::object();
  double control_reply_max_ms = 0;
  for (const auto& [name, server] : sort_by_key(report.servers())) {
    servers[name] = convert_server(server);
    control_reply_max_ms = std::max(control_reply_max_ms, server.control_reply_max_ms());
  }

  return {{"name", workload.name},
          {"duration_s", workload.duration_s},
          {"window_s", workload.window_s},
          {"rate_scale", rate_scale},
          {"offered_fraction", offered_fraction},
          {"is_valid", report.problems().empty()},
          {"problems", std::vector(report.problems().begin(), report.problems().end())},
          {"violations", std::move(violations)},
          {"violation_examples", std::move(examples)},
          {"disk_errors", std::move(disk_errors)},
          {"verification", sort_by_key(report.verification_counts())},
          {"phase_durations_s", sort_by_key(report.phase_durations_s())},
          {"goodput_per_s", goodput_per_s},
          {"busy_reply_count", get_sample_count(report.busy_replies())},
          {"busy_reply_p99_ms", get_percentile_ms(report.busy_replies(), 99)},
          {"busy_reply_max_ms", report.busy_replies().max_us() / 1e3},
          {"control_reply_max_ms", control_reply_max_ms},
          {"events", std::move(events)},
          {"servers", std::move(servers)},
          {"ordinary_users", convert_group(ordinary_users, workload)},
          {"groups", std::move(groups)}};
}

uint64_t get_violation_count(const Json& result) {
  uint64_t total = 0;
  for (const Json& count : result.at("violations")) total += count.get<uint64_t>();
  return total;
}

bool is_valid_run(const Json& result) { return result.at("is_valid"); }

double get_worst_p99_ms(const Json& result) {
  double worst_ms = 0;
  for (const Json& group : result.at("groups")) {
    for (const char* kind : {"read", "mutation"}) {
      worst_ms = std::max<double>(worst_ms, group.at(kind).at("p99_ms"));
    }
  }
  return worst_ms;
}

}  // namespace cellfs::load
