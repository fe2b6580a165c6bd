#include "maintenance/check.h"

#include "maintenance/repair.h"

namespace cellfs::maintenance {
namespace {

// A batch shares one round trip, and is bounded in bytes so that a large volume delays no other.
constexpr size_t kMaxBatchVolumes = 64;
constexpr uint64_t kMaxBatchBytes = 16 << 20;
constexpr size_t kConcurrency = 4;  // For each server.

std::vector<std::string> list_problems(const pb::CheckResult& result) {
  std::vector<std::string> problems(result.structure_problems().begin(),
                                    result.structure_problems().end());
  for (const pb::DamagedRange& range : result.damaged_ranges()) {
    const std::string snapshot =
        range.snapshot_id() == 0 ? "" : fmt::format(" in snapshot {}", range.snapshot_label());
    problems.push_back(fmt::format("{}{}: {} bytes at offset {} are unreadable", range.path(),
                                   snapshot, range.length(), range.offset()));
  }
  if (const uint64_t count = result.omitted_problem_count() + result.omitted_range_count())
    problems.push_back(fmt::format("{} further problems are not listed", count));
  return problems;
}

std::string describe_copy(const pb::LocalVolume& volume, const std::string& server) {
  return volume.is_replica() ? make_replica_name(volume.name(), server) : volume.name();
}

class Check : public VolumeVisitor {
 public:
  Check(Tool& tool, const CheckOptions& options, CheckReport& report)
      : tool_(tool), options_(options), report_(report) {}

  Task<> visit_volumes(std::string server, std::vector<pb::LocalVolume> volumes,
                       size_t partition_count, ResultRecorder record_result) override {
    std::vector<Batch> batches;
    std::map<std::pair<bool, bool>, Batch> open_batches;
    for (const pb::LocalVolume& volume : volumes) {
      if (volume.is_replica() && volume.release() == 0) continue;
      Batch& batch = open_batches[{volume.is_replica(), is_scrub_due(volume)}];
      batch.volumes.push_back(&volume);
      batch.byte_count += volume.used_bytes() + volume.file_count() * 1024;
      if (batch.volumes.size() == kMaxBatchVolumes || batch.byte_count >= kMaxBatchBytes) {
        batches.push_back(std::exchange(batch, {}));
      }
    }
    for (auto& [kind, batch] : open_batches) {
      if (!batch.volumes.empty()) batches.push_back(std::move(batch));
    }
    co_await run_concurrently(
        batches.size(), divide_concurrency(kConcurrency, partition_count),
        [&](size_t index) { return check_batch(server, batches[index], record_result); });
  }

 private:
  struct Batch {
    std::vector<const pb::LocalVolume*> volumes;
    uint64_t byte_count = 0;
  };

  bool is_scrub_due(const pb::LocalVolume& volume) const {
    return is_due_today(volume.id(), options_.scrub_period_days, options_.missed_day_count) ||
           options_.suspect_volumes.contains(volume.name());
  }

  Task<> check_batch(const std::string& server, const Batch& batch,
                     const ResultRecorder& record_result) {
    pb::CheckVolumes::Request request;
    for (const pb::LocalVolume* volume : batch.volumes) request.add_volume_ids(volume->id());
    request.set_is_replica(batch.volumes.front()->is_replica());
    request.set_scrubs_data(is_scrub_due(*batch.volumes.front()));
    const auto reply = co_await tool_.call<pb::CheckVolumes>(server, request, kCheckTimeout);

    for (size_t index = 0; index < batch.volumes.size(); ++index) {
      const pb::LocalVolume& volume = *batch.volumes[index];
      Result<> result = reply ? Result<>() : std::unexpected(reply.error());
      if (result) result = co_await handle_result(server, volume, reply->results().at(index));
      if (!volume.is_replica()) {
        record_result(volume.id(), result);
      } else if (!result && result.error().code != ErrorCode::kNoSuchVolume) {
        report_.sweep.failures.push_back({describe_copy(volume, server), result.error().message});
      }
    }
  }

  Task<Result<>> handle_result(const std::string& server, const pb::LocalVolume& volume,
                               const pb::CheckResult& result) {
    if (result.error().code() != 0) co_return std::unexpected(from_proto(result.error()));
    report_.scrubbed_bytes += result.scrubbed_bytes() + result.standby().scrubbed_bytes();
    record_standby_result(volume, result);
    std::vector<std::string> problems = list_problems(result);
    if (problems.empty() && volume.state() == pb::VOLUME_STATE_NEEDS_REPAIR)
      problems = {"marked for repair"};

    const std::string name = describe_copy(volume, server);
    if (problems.empty() && !report_.damaged_volumes.contains(name)) co_return {};
    DamagedVolume& damage =
        report_.damaged_volumes.try_emplace(name, server, problems).first->second;
    damage.remaining_problems = problems;
    if (problems.empty()) co_return {};
    if (volume.is_replica()) {
      damage.actions = {"the server fetches the release again"};
      co_return {};
    }
    CO_TRY_ASSIGN(const RepairReport repair,
                  co_await repair_volume(tool_, options_.repository, server, volume, result));
    damage.actions.insert(damage.actions.end(), repair.actions.begin(), repair.actions.end());
    damage.remaining_problems = list_problems(repair.remaining_damage);
    co_return {};
  }

  void record_standby_result(const pb::LocalVolume& volume, const pb::CheckResult& result) {
    if (!result.has_standby()) return;
    const std::string name = fmt::format("{}.standby@{}", volume.name(), result.standby_server());
    if (result.standby().error().code() != 0)
      report_.sweep.failures.push_back({name, from_proto(result.standby().error()).message});
    const std::vector<std::string> problems = list_problems(result.standby());
    if (problems.empty()) return;
    DamagedVolume& damage =
        report_.damaged_volumes.try_emplace(name, result.standby_server(), problems).first->second;
    damage.remaining_problems = problems;
    damage.actions = {"the server fills the standby again, once the volume has no damage"};
  }

  Tool& tool_;
  const CheckOptions& options_;
  CheckReport& report_;
};

}  // namespace

Task<Result<CheckReport>> run_check(Tool& tool, CheckOptions options,
                                    ProgressCallback on_progress) {
  CheckReport report;
  Check check(tool, options, report);
  CO_TRY_ASSIGN(const SweepReport sweep,
                co_await sweep_volumes(tool, options.selection, check, std::move(on_progress)));
  report.sweep.volume_count = sweep.volume_count;
  std::ranges::copy(sweep.failures, std::back_inserter(report.sweep.failures));
  std::ranges::copy(sweep.unvisited_replicas, std::back_inserter(report.sweep.failures));
  co_return report;
}

}  // namespace cellfs::maintenance
