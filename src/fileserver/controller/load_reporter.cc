#include "fileserver/controller/load_reporter.h"

#include <algorithm>
#include <cmath>
#include <string>
#include <utility>

#include "fileserver/volumes/volume_status.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kReportInterval = 500ms;
constexpr Duration kReportTimeout = 2s;
// One heavy user and maintenance can always wait, without delaying anybody else.
constexpr double kMinSaturatedUserCount = 3;
constexpr int kMaxReportedReleaseCount = 32;
constexpr double kSaturationWeight = 0.07;  // The mean reaches kMinProblemFraction in 5 s.
constexpr double kMinProblemFraction = 0.5;
constexpr uint64_t kMinHotVolumePercent = 20;

std::string describe_remedy(const pb::VolumeEntry& entry, bool is_release) {
  if (!is_release) {
    return fmt::format(
        "Run `cellfs balance --load`, or give it an idle server with `cellfs volume move {} "
        "SERVER`.",
        entry.name());
  }
  const auto temporary_count =
      std::ranges::count(entry.replicas(), true, &pb::ReplicaEntry::is_temporary);
  return fmt::format(
      "It has {} configured and {} temporary copies. If this recurs, run `cellfs volume "
      "add-replica {} SERVER`.",
      entry.replicas_size() - temporary_count, temporary_count, entry.name());
}

}  // namespace

Task<> LoadReporter::send_reports(const rpc::Server& server) {
  for (TimePoint start_time = Clock::now();;) {
    co_await context_.loop.sleep_for(kReportInterval);
    const TimePoint now = Clock::now();
    update_loads(now - std::exchange(start_time, now));
    probes_.start_probes();
    pb::ServerStatus status;
    server.collect_status(status);
    const bool is_saturated =
        sum_metric(status, "cellfs_rpc_waiting_users") >= kMinSaturatedUserCount;
    saturated_fraction_ = std::lerp(saturated_fraction_, is_saturated ? 1 : 0, kSaturationWeight);

    const pb::ReportLoad::Request report = make_report(is_saturated);
    for (const Endpoint& member : link_.get_members()) {
      const Result<rpc::Channel*> channel = context_.peers.get_channel(member.name);
      if (!channel) continue;
      // The next report replaces a lost one.
      (*channel)->start_call(rpc::get_declaration<pb::ReportLoad>(), report, now + kReportTimeout,
                             [](const Result<std::string_view>&) {});
    }
  }
}

void LoadReporter::update_loads(Duration interval) {
  loads_.clear();
  total_load_ = 0;
  const TimePoint now = Clock::now();
  for (const auto& [key, cost] : context_.table.get_load_meter().take_costs()) {
    const Result<LocalVolume*> local = context_.volumes.find_volume(std::to_underlying(key.volume));
    if (!local) continue;
    (key.is_release ? (*local)->release_call_cost : (*local)->read_write_call_cost) += cost;
    if (!key.is_release) {
      (*local)->read_write_load.add_cost(cost, now);
      controllers_.share_cost(key.volume, cost);
    }
    const auto load = static_cast<uint64_t>(cost / to_seconds(interval));
    loads_.push_back({*local, key.is_release, load});
    total_load_ += load;
  }
  std::ranges::sort(loads_, std::greater(), &VolumeLoad::load);
}

pb::ReportLoad::Request LoadReporter::make_report(bool is_saturated) const {
  pb::ReportLoad::Request report;
  report.set_load(total_load_);
  report.set_is_saturated(is_saturated);
  report.set_has_stuck_partition(
      std::ranges::any_of(context_.volumes.get_partitions(), is_partition_stuck));
  for (const auto& [local, is_release, load] : loads_) {
    if (!is_release || !local->replica) continue;
    pb::ReleaseLoad& release = *report.add_releases();
    release.set_volume_id(std::to_underlying(local->id));
    release.set_load(load);
    release.set_used_bytes(local->replica.volume->get_info().usage.used_bytes);
    if (report.releases_size() == kMaxReportedReleaseCount) break;
  }
  for (const ServedPartition* partition : context_.volumes.get_partitions()) {
    if (partition->is_retired()) continue;
    const pb::StoreEntry store = partition->make_store_entry();
    pb::PartitionReport& described = *report.add_partitions();
    described.set_store_id(store.store_id());
    described.set_capacity_bytes(store.capacity_bytes());
    described.set_used_bytes(store.used_bytes());
    described.set_write_latency_us(
        std::chrono::ceil<std::chrono::microseconds>(probes_.get_write_latency(*partition))
            .count());
    described.set_is_failed(!partition->check_usable() || is_partition_stuck(partition));
  }
  probes_.add_peers(report);
  controllers_.add_fills(report);
  return report;
}

void LoadReporter::collect_status(pb::ServerStatus& status) const {
  if (saturated_fraction_ < kMinProblemFraction || total_load_ == 0) return;
  const int problem_count = status.problems_size();
  for (const auto& [local, is_release, load] : loads_) {
    if (100 * load < kMinHotVolumePercent * total_load_) break;
    if (!local->entry) continue;
    // Without figures, `cellfs status` merges the problems of a volume's copies.
    add_problem(status,
                fmt::format("users wait for the CPU or the link, and volume {}{} is hot",
                            local->get_name(), is_release ? ".readonly" : ""),
                describe_remedy(*local->entry, is_release));
  }
  if (status.problems_size() > problem_count) return;
  add_problem(status, "users wait for the CPU or the link, and no single volume is hot",
              "Run `cellfs balance --load`, or add file servers.");
}

}  // namespace cellfs::fileserver
