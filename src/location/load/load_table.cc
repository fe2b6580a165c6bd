#include "location/load/load_table.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace cellfs::location {
namespace {

constexpr Duration kReportLifetime = 1500ms;
constexpr Duration kMeanTimeConstant = 5min;
constexpr double kMinBusyLoad = 20e6;  // About 5,000 small calls a second.
constexpr double kBusyLoadFactor = 2;

}  // namespace

void LoadTable::record_report(const std::string& server, pb::ReportLoad::Request report,
                              TimePoint now) {
  ServerLoad& load = loads_.try_emplace(server, ServerLoad{.report_time = now}).first->second;
  const Duration interval = std::min<Duration>(now - load.report_time, kReportLifetime);
  load.mean_load = std::lerp(load.mean_load, static_cast<double>(report.load()),
                             to_seconds(interval) / to_seconds(kMeanTimeConstant));
  if (report.is_saturated()) load.saturation_time = now;
  load.report = std::move(report);
  load.report_time = now;
}

const LoadTable::ServerLoad* LoadTable::find_load(const std::string& server, TimePoint now) const {
  const auto found = loads_.find(server);
  if (found == loads_.end() || now > found->second.report_time + kReportLifetime) return nullptr;
  return &found->second;
}

std::vector<std::string> LoadTable::list_busy_servers(TimePoint now) const {
  std::vector<double> means;
  for (const auto& [server, load] : loads_) {
    if (find_load(server, now)) means.push_back(load.mean_load);
  }
  if (means.empty()) return {};
  std::ranges::sort(means);
  const double limit = std::max(kMinBusyLoad, kBusyLoadFactor * means[(means.size() - 1) / 2]);
  std::vector<std::string> servers;
  for (const auto& [server, load] : loads_) {
    if (find_load(server, now) &&
        (load.report.is_saturated() || load.report.has_stuck_partition() || load.mean_load > limit))
      servers.push_back(server);
  }
  return servers;
}

}  // namespace cellfs::location
