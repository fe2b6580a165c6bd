#include "base/units.h"
#include "load/report/result.h"

namespace cellfs::load {
namespace {

double get_number(const Json& object, const char* key) { return object.value(key, 0.0); }

std::string format_latencies(const Json& histogram) {
  if (histogram["count"] == 0) return fmt::format("{0:>9}{0:>9}{0:>9}", "-");
  return fmt::format("{:9.2f}{:9.2f}{:9.1f}", get_number(histogram, "p50_ms"),
                     get_number(histogram, "p99_ms"), get_number(histogram, "max_ms"));
}

void print_groups(const Json& result) {
  fmt::print("{:55}{:^27}{:^27}\n", "", "read wait, ms", "mutation wait, ms");
  fmt::print("{0:12}{1:>10}{2:>10}{3:>10}{4:>10}{5:>9}{6:>9}{7:>9}{5:>9}{6:>9}{7:>9}\n", "group",
             "offered/s", "calls/s", "goodput/s", "failed", "p50", "p99", "max");
  const double duration_s = result["duration_s"];
  for (const auto& [name, group] : result["groups"].items()) {
    fmt::print("{:12}{:10.0f}{:10.0f}{:10.0f}{:10.0f}{}{}\n", name,
               get_number(group, "operation_count") / duration_s,
               get_number(group, "server_call_count") / duration_s,
               get_number(group, "goodput_per_s"), get_number(group, "failed_count"),
               format_latencies(group["read"]), format_latencies(group["mutation"]));
  }
}

void print_calls(const Json& result) {
  fmt::print("\n{:32}{:^20}{:^20}{:>16}\n", "", "refused/s by", "worst second's p99",
             "first response");
  fmt::print("{:12}{:>12}{:>8}{:>10}{:>10}{:>10}{:>10}{:>16}\n", "group", "completed/s", "MB/s",
             "server", "library", "read", "mutation", "max, ms");
  const double duration_s = result["duration_s"];
  for (const auto& [name, group] : result["groups"].items()) {
    fmt::print("{:12}{:12.0f}{:8.1f}{:10.0f}{:10.0f}{:10.1f}{:10.1f}{:16.1f}{}\n", name,
               get_number(group, "completed_count") / duration_s,
               get_number(group, "data_bytes") / duration_s / 1e6,
               get_number(group, "server_refusal_count") / duration_s,
               get_number(group, "local_refusal_count") / duration_s,
               get_number(group["read"], "worst_second_p99_ms"),
               get_number(group["mutation"], "worst_second_p99_ms"),
               get_number(group, "first_response_max_ms"), group["is_heavy"] ? "  heavy" : "");
  }
}

std::string format_event_result(const Json& event) {
  if (event["succeeded"] == false) return event.value("error", "not run");
  std::string text = "succeeded";
  const Json counts = event.value("last_tool_result", Json::object());
  for (const char* key : {"failed_count", "damaged", "repaired"}) {
    const double count = get_number(counts, key);
    if (count > 0) text += fmt::format(", {} {:.0f}", key, count);
  }
  return text;
}

void print_events(const Json& events) {
  if (events.empty()) return;
  fmt::print("\n{:18}{:14}{:>8}{:>8}{:>6}  result\n", "event", "target", "start s", "end s",
             "runs");
  for (const Json& event : events) {
    fmt::print("{:18}{:14}{:8.1f}{:8.1f}{:6.0f}  {}\n", event.value("action", ""),
               event.value("target", ""), get_number(event, "started_s"),
               get_number(event, "finished_s"), get_number(event, "run_count"),
               format_event_result(event));
  }
}

void print_servers(const Json& result) {
  fmt::print("\n{:12}{:>8}{:>12}{:>13}{:>12}{:>18}\n", "server", "CPU s", "memory", "connections",
             "received/s", "maintenance MB/s");
  const double duration_s = result["duration_s"];
  for (const auto& [name, server] : result["servers"].items()) {
    fmt::print("{:12}{:8.1f}{:>12}{:13.0f}{:12.0f}{:18.1f}\n", name, get_number(server, "cpu_s"),
               format_size(server["max_rss_bytes"]), get_number(server, "max_connections"),
               get_number(server, "received_call_count") / duration_s,
               get_number(server, "maintenance_bytes") / duration_s / 1e6);
  }
}

void print_verdict(const Json& result) {
  fmt::print("\nGoodput: {:.0f} correct results per second within 20 ms.\n",
             get_number(result, "goodput_per_s"));
  fmt::print("Busy replies: {:.0f}, slowest {:.1f} ms. Slowest control reply: {:.1f} ms.\n",
             get_number(result, "busy_reply_count"), get_number(result, "busy_reply_max_ms"),
             get_number(result, "control_reply_max_ms"));
  const Json& counts = result["verification"];
  fmt::print(
      "Checked {:.0f} results and {:.0f} restored dumps; {:.0f} results were unverifiable.\n",
      get_number(counts, "checked_result_count"), get_number(counts, "restored_dump_count"),
      get_number(counts, "unverified_result_count"));
  fmt::print("Violations: {}\n", get_violation_count(result));
  for (const Json& text : result["violation_examples"]) fmt::print("  {}\n", std::string(text));
  for (const Json& text : result["problems"]) fmt::print("Invalid run: {}\n", std::string(text));
}

}  // namespace

void print_summary(const Json& result) {
  fmt::print("\n{}: {:g} s at rate scale {:.3g}, {:.1f}% of the schedule offered\n\n",
             result.value("name", ""), get_number(result, "duration_s"),
             get_number(result, "rate_scale"), get_number(result, "offered_fraction") * 100);
  print_groups(result);
  print_calls(result);
  print_events(result["events"]);
  print_servers(result);
  print_verdict(result);
}

}  // namespace cellfs::load
