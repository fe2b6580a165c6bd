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
  return result;
}

Json convert_group(const pb::RunReport::Group& group, double duration_s) {
  Statistics total;
  for (const Statistics& statistics : group.by_second()) merge_statistics(total, statistics);
  Json result = convert_statistics(total, duration_s);
  const double offered_count = get_count(total, Counter::kOperations);
  result["offered_fraction"] =
      group.scheduled_count() == 0 ? 1 : offered_count / group.scheduled_count();
  result["generator_lag"] = convert_histogram(group.generator_lag());
  result["failures"] = sort_by_key(group.failure_counts());
  result["by_second"] = Json::array();
  for (int second = 0; second < group.by_second_size(); ++second) {
    result["by_second"].push_back(
        convert_statistics(group.by_second(second), std::min(1.0, duration_s - second)));
  }
  for (const auto& [key, map] : {std::pair("by_server", &group.by_server()),
                                 std::pair("by_operation", &group.by_operation())}) {
    result[key] = Json::object();
    for (const auto& [name, statistics] : sort_by_key(*map)) {
      result[key][name] = convert_statistics(statistics, duration_s);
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
  if (!outcome.first_tool_result().empty()) {
    result["first_tool_result"] = sort_by_key(outcome.first_tool_result());
    result["last_tool_result"] = sort_by_key(outcome.last_tool_result());
  }
  return result;
}

Json convert_server(const pb::RunReport::Server& server) {
  Json by_second = Json::array();
  for (const pb::RunReport::Server::Second& second : server.by_second()) {
    by_second.push_back({{"received_call_count", second.received_call_count()},
                         {"max_rss_bytes", second.max_rss_bytes()}});
  }
  return {{"cpu_s", server.cpu_s()},
          {"max_rss_bytes", server.max_rss_bytes()},
          {"max_connections", server.max_connections()},
          {"control_reply_max_ms", server.control_reply_max_ms()},
          {"by_second", std::move(by_second)}};
}

}  // namespace

Json build_result(const Workload& workload, double rate_scale, pb::RunReport report) {
  Json groups;
  double offered_fraction = 1;  // The least of any group, so that a large group hides no other.
  double goodput_per_s = 0;
  for (const ClientGroup& group : workload.client_groups) {
    Json entry = convert_group((*report.mutable_groups())[group.name], workload.duration_s);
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
