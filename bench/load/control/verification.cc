#include "load/control/verification.h"

#include <atomic>
#include <mutex>
#include <unordered_map>

#include "load/check/volume_checker.h"
#include "load/control/parallel_clients.h"
#include "load/report/statistics.h"
#include "tree_copy/transfer.h"

namespace cellfs::load {
namespace {

constexpr size_t kConcurrentVolumes = 8;
constexpr size_t kCallsPerVolume = 8;
// How long a volume may stay unavailable after the verification has begun.
constexpr Duration kRecoveryTimeout = 30s;
constexpr Duration kProbeTimeout = 10s;

// Finds what an inode contained after the fill.
class InitialStates {
 public:
  InitialStates(const RunPlan& plan, uint32_t volume) : plan_(plan), volume_(volume) {
    const InitialVolume& initial = plan.dataset.volumes[volume];
    for (size_t index = 0; index < initial.directories.size(); ++index) {
      entry_sums_[kRootInode] += hash_entry(get_directory_name(index), initial.directories[index]);
    }
    for (size_t index = 0; index < initial.files.size(); ++index) {
      const InitialFile& file = initial.files[index];
      entry_sums_[initial.directories[file.directory_index]] +=
          hash_entry(get_file_name(index), file.inode);
      file_indexes_[file.inode] = index;
    }
  }

  ObjectState operator()(InodeId inode) const {
    const auto file = file_indexes_.find(inode);
    if (file == file_indexes_.end()) return {.entry_sum = entry_sums_.at(inode)};
    return {.bytes = generate_content(get_content_seed(plan_.workload, volume_, file->second),
                                      plan_.dataset.volumes[volume_].files[file->second].size)};
  }

 private:
  const RunPlan& plan_;
  uint32_t volume_;
  std::unordered_map<InodeId, uint64_t> entry_sums_;
  std::unordered_map<InodeId, size_t> file_indexes_;
};

// Thread-safe. Each thread takes one partition at a time.
class Verifier {
 public:
  Verifier(const RunPlan& plan, const VerificationOptions& options)
      : plan_(plan), options_(options), next_partition_(plan.shard_index) {}

  Task<Result<>> verify_partitions(client::Client& client) {
    while (true) {
      const uint32_t partition = next_partition_.fetch_add(plan_.shard_count);
      if (partition >= partition_count_) co_return Result<>{};
      CO_TRY_ASSIGN(const pb::RunReport part, co_await verify_partition(client, partition));
      const std::scoped_lock lock(mutex_);
      merge_report(report_, part);
    }
  }

  const pb::RunReport& get_report() const { return report_; }

 private:
  Task<Result<pb::RunReport>> verify_partition(client::Client& client, uint32_t partition) {
    std::vector<Record> records;
    for (const Path& directory : options_.history_directories) {
      CO_TRY(read_partition(get_partition_path(directory, partition), records));
    }
    pb::RunReport report;
    Recorder recorder{plan_, report, [&](const Record& record) { records.push_back(record); }};
    std::set<uint32_t> replaced_volumes;
    const size_t volume_count =
        (plan_.dataset.volumes.size() + partition_count_ - 1 - partition) / partition_count_;
    co_await run_concurrently(volume_count, kConcurrentVolumes, [&](size_t index) {
      return read_back_volume(client, recorder, partition + index * partition_count_,
                              replaced_volumes);
    });

    std::ranges::sort(records, {}, &Record::volume);
    visit_runs(records, &Record::volume, [&](std::span<Record> run) {
      const uint32_t volume = run.front().volume;
      if (replaced_volumes.contains(volume)) return;
      check_volume(run,
                   {.volume_name = plan_.workload.get_volume_name(volume),
                    .clock_skew = options_.clock_skew,
                    .get_initial_state = InitialStates(plan_, volume)},
                   report);
    });
    co_return report;
  }

  Task<> read_back_volume(client::Client& client, Recorder& recorder, uint32_t volume,
                          std::set<uint32_t>& replaced_volumes) {
    if (plan_.workload.get_volume_group(volume).is_for_mounts) co_return;
    auto& counts = *recorder.report.mutable_verification_counts();
    const VolumeId id = plan_.dataset.volumes[volume].id;
    const auto location =
        co_await client.get_locations().get_location(id, {.deadline = get_probe_deadline()});
    if (location && (*location)->incarnation > 1 && !plan_.lost_servers.empty()) {
      // An operator restored it to an earlier state, so its history has no single order.
      ++counts["replaced_volume_count"];
      replaced_volumes.insert(volume);
      co_return;
    }
    if (location && plan_.lost_servers.contains((*location)->server.name) &&
        !plan_.workload.get_volume_group(volume).has_standby) {
      ++counts["wiped_volume_count"];
    } else {
      co_await read_back_view(client, recorder, volume, {id});
    }
    if (plan_.workload.get_volume_group(volume).replica_count > 0) {
      co_await read_back_view(client, recorder, volume, {id, pb::VIEW_KIND_RELEASE});
    }
  }

  Task<> read_back_view(client::Client& client, Recorder& recorder, uint32_t volume,
                        client::View view) {
    RecordedAccess access{.recorder = recorder,
                          .client = client,
                          .view = view,
                          .options = {.deadline = get_probe_deadline()},
                          .prototype = {.volume = volume, .is_final = true}};
    Result<> result = co_await access.list_directory(kRootInode);
    access.options = {};
    if (result) result = co_await read_whole_volume(access);
    if (result) {
      ++(*recorder.report.mutable_verification_counts())["read_back_view_count"];
      co_return;
    }
    has_unreadable_volume_ = true;
    add_violation(
        recorder.report, Violation::kLostWrite,
        fmt::format("volume {}{} is unreadable after the run: {}",
                    plan_.workload.get_volume_name(volume),
                    view.kind == pb::VIEW_KIND_RELEASE ? ".readonly" : "", result.error().message));
  }

  // Once the run has failed anyway, a dead server's volumes do not each wait for the timeout.
  TimePoint get_probe_deadline() const {
    return std::max(recovery_deadline_,
                    Clock::now() + (has_unreadable_volume_ ? 200ms : kProbeTimeout));
  }

  const RunPlan& plan_;
  const VerificationOptions& options_;
  const uint32_t partition_count_ = get_partition_count(plan_.shard_count);
  const TimePoint recovery_deadline_ = Clock::now() + kRecoveryTimeout;
  std::atomic<uint32_t> next_partition_;
  std::atomic<bool> has_unreadable_volume_ = false;
  std::mutex mutex_;
  pb::RunReport report_;
};

}  // namespace

Task<Result<>> read_whole_volume(RecordedAccess& access) {
  const InitialVolume& volume = access.recorder.plan.dataset.volumes[access.prototype.volume];
  CO_TRY(co_await client::run_until_error(
      volume.directories.size(), kCallsPerVolume,
      [&](size_t index) { return access.list_directory(volume.directories[index]); }));
  const auto read_whole_file = [](RecordedAccess& access, InodeId inode) -> Task<Result<>> {
    Result<> result = co_await access.read_file(inode, 0, kMaxFileBytes);
    // The history decides whether the file was damaged on purpose.
    co_return result || is_damage_error(result.error().code) ? Result<>{} : result;
  };
  co_return co_await client::run_until_error(
      volume.files.size(), kCallsPerVolume,
      [&](size_t index) { return read_whole_file(access, volume.files[index].inode); });
}

Result<pb::RunReport> verify_volumes(const RunPlan& plan, const VerificationOptions& options) {
  Verifier verifier(plan, options);
  TRY(run_on_parallel_clients(
      plan, [&](client::Client& client) { return verifier.verify_partitions(client); }));
  return verifier.get_report();
}

}  // namespace cellfs::load
