#include "maintenance/backup.h"

#include <nlohmann/json.hpp>
#include <ranges>

#include "base/checksum.h"
#include "base/log.h"
#include "base/snapshot_labels.h"
#include "maintenance/database_backup.h"
#include "maintenance/prune.h"
#include "maintenance/snapshot_names.h"
#include "maintenance/space_reserve.h"

namespace cellfs::maintenance {
namespace {

constexpr size_t kCloneBatchSize = 500;
constexpr size_t kCloneConcurrency = 4;
constexpr size_t kDumpConcurrency = 8;  // For each server.
constexpr Duration kCommitInterval = 2s;
// Retention keeps chains shorter than this. It bounds those of a repository that is never pruned.
constexpr size_t kMaxChainLength = 64;
constexpr uint64_t kMaxSnapshotCount = 100;  // The limit of snapshot_count in [nightly].

struct PlannedDump {
  pb::DumpEntry entry;
  pb::OpenDump::Request request;
  size_t chain_length = 1;
  bool has_data = true;  // False if the repository has the state.
  bool is_needed = true;
  bool has_base_label = false;
};

// Verifies a dump on its way into the repository.
class DumpReceiver {
 public:
  explicit DumpReceiver(PackBatcher& batcher) : writer_(batcher) {}

  Result<> write_chunk(std::string_view chunk) {
    TRY(decoder_.visit_chunk(chunk, [this](pb::StreamRecord& record) {
      if (record.has_inode()) inode_ = record.inode().attributes().inode();
      if (const pb::StreamRange& range = record.range(); range.damaged_length() != 0) {
        damaged_bytes_ += range.damaged_length();
        damage_checksum_ += compute_checksum(
            fmt::format("{} {} {}", inode_, range.offset(), range.damaged_length()));
      }
      if (record.has_header()) {
        const pb::StreamHeader& header = record.header();
        repair_id_ = header.repair_id();
        state_id_ =
            compute_state_id(header.volume_id(), header.volume_incarnation(), header.snapshot());
      }
      return Result<>();
    }));
    return writer_.write_chunk(chunk);
  }

  Result<> finish(pb::DumpEntry& entry) {
    TRY(decoder_.check_complete());
    if (state_id_ != entry.state_id()) {
      return make_error(ErrorCode::kStale,
                        "the volume was replaced between its clone and its dump");
    }
    entry.set_has_damage(damaged_bytes_ > 0);
    entry.set_damaged_bytes(damaged_bytes_);
    entry.set_damage_checksum(damage_checksum_);
    entry.set_repair_id(repair_id_);
    return writer_.finish(entry);
  }

 private:
  stream::Decoder decoder_;
  DumpWriter writer_;
  uint64_t state_id_ = 0;
  uint64_t repair_id_ = 0;
  uint64_t inode_ = 0;  // Of the ranges that follow.
  uint64_t damaged_bytes_ = 0;
  uint64_t damage_checksum_ = 0;
};

std::string make_nightly_label(int64_t time_ns) {
  return kNightlyLabelPrefix + get_due_night(0min, time_ns);
}

// A manual run does not know [nightly], so it applies the default count only where nothing shows
// that a backup host retains more.
uint64_t infer_snapshot_count(const Repository& repository,
                              std::span<const pb::LocalVolume> volumes) {
  if (std::filesystem::exists(repository.get_directory() / kNightlyReportFile))
    return kMaxSnapshotCount;
  const uint64_t default_count = NightlyConfig().snapshot_count;
  for (const pb::LocalVolume& volume : volumes) {
    uint64_t count = 0;
    for (const pb::Snapshot& snapshot : volume.snapshots()) {
      for (const std::string& label : snapshot.labels())
        count += label.starts_with(kNightlyLabelPrefix);
    }
    if (count > default_count) return kMaxSnapshotCount;
  }
  return default_count;
}

class Backup : public VolumeVisitor {
 public:
  Backup(Tool& tool, const Repository& repository, std::optional<uint64_t> snapshot_count,
         uint64_t run_number, uint64_t database_id, BackupReport& report)
      : tool_(tool),
        repository_(repository),
        batcher_(repository),
        reserve_(repository.get_directory()),
        snapshot_count_(snapshot_count),
        run_number_(run_number),
        database_id_(database_id),
        report_(report) {}

  Task<> visit_volumes(std::string server, std::vector<pb::LocalVolume> volumes,
                       size_t partition_count, ResultRecorder record_result) override {
    std::erase_if(volumes, [](const pb::LocalVolume& volume) { return volume.is_replica(); });
    Visit visit{.server = std::move(server), .record_result = std::move(record_result)};
    const TimePoint start_time = Clock::now();
    co_await run_in_batches<pb::LocalVolume>(
        volumes, kCloneBatchSize, divide_concurrency(kCloneConcurrency, partition_count),
        [&](auto batch) { return clone_volumes(visit, batch); });
    if (!visit.clones.empty())
      report_.clone_duration = std::max(report_.clone_duration, Clock::now() - start_time);

    auto plans = co_await tool_.run_on_worker([&] { return plan_dumps(visit.clones); });
    if (!plans) {
      for (const Clone& clone : visit.clones)
        visit.record_result(clone.volume->id(), std::unexpected(plans.error()));
      co_return;
    }
    co_await run_concurrently(
        plans->size(), divide_concurrency(kDumpConcurrency, partition_count),
        [&](size_t index) { return back_up_volume(visit, std::move((*plans)[index])); });
    co_await commit_dumps(visit);
    report_.bytes_written = batcher_.get_committed_bytes();
  }

 private:
  struct Clone {
    const pb::LocalVolume* volume;
    pb::CloneResult result;
    int64_t time_ns;
  };

  struct Visit {
    std::string server;
    ResultRecorder record_result;
    std::vector<Clone> clones;
    std::vector<PlannedDump> uncommitted_dumps;
    TimePoint next_commit_time = Clock::now() + kCommitInterval;
  };

  std::string get_base_label() const { return make_base_label(repository_.get_id()); }

  Task<> clone_volumes(Visit& visit, std::span<const pb::LocalVolume> volumes) {
    const int64_t time_ns = get_wall_time_ns();
    pb::CloneVolumes::Request request;
    for (const pb::LocalVolume& volume : volumes) request.add_volume_ids(volume.id());
    request.add_labels(kBackupLabel);
    request.add_labels(make_nightly_label(time_ns));
    request.add_labels(make_pending_label(repository_.get_id()));
    request.set_pruned_label_prefix(kNightlyLabelPrefix);
    request.set_retained_label_count(snapshot_count_ ? *snapshot_count_
                                                     : infer_snapshot_count(repository_, volumes));

    const auto reply = co_await tool_.call<pb::CloneVolumes>(visit.server, request);
    for (size_t index = 0; index < volumes.size(); ++index) {
      if (!reply) {
        visit.record_result(volumes[index].id(), std::unexpected(reply.error()));
      } else if (const pb::CloneResult& result = reply->results().at(index);
                 result.error().code() != 0) {
        visit.record_result(volumes[index].id(), std::unexpected(from_proto(result.error())));
      } else {
        visit.clones.push_back({&volumes[index], result, time_ns});
      }
    }
  }

  Result<std::vector<PlannedDump>> plan_dumps(const std::vector<Clone>& clones) {
    std::vector<uint64_t> ids(clones.size());
    std::ranges::transform(clones, ids.begin(),
                           [](const Clone& clone) { return clone.volume->id(); });
    TRY_ASSIGN(const std::vector<History> histories,
               repository_.get_catalog().list_volume_dumps(ids));
    std::vector<PlannedDump> plans(clones.size());
    std::ranges::transform(clones, histories, plans.begin(),
                           std::bind_front(&Backup::plan_dump, this));
    for (size_t index = 0; index < clones.size(); ++index)
      reserve_.add_volume(histories[index], clones[index].volume->used_bytes());
    // A name leads to the volume of its newest entry, and another volume may have had it meanwhile.
    for (size_t index = 0; index < clones.size(); ++index) {
      PlannedDump& plan = plans[index];
      if (plan.is_needed) continue;
      TRY_ASSIGN(const History others,
                 repository_.get_catalog().list_named_dumps(plan.entry.volume_name(), ids[index]));
      plan.is_needed = !others.empty() && !is_older(others.back(), histories[index].back());
    }
    reserve_.allocate_space();
    return plans;
  }

  // The base is the newest state that both the repository and the server have. A dump that met
  // damage is never a base: a repair is not a change, so no difference would bring the lost range.
  PlannedDump plan_dump(const Clone& clone, const History& history) const {
    const pb::LocalVolume& volume = *clone.volume;
    const auto get_state_id = [&](const pb::Snapshot& snapshot) {
      return compute_state_id(volume.id(), clone.result.incarnation(), snapshot);
    };
    PlannedDump plan;
    plan.request.set_volume_id(volume.id());
    plan.request.set_snapshot_id(clone.result.snapshot().id());
    plan.entry.set_volume_id(volume.id());
    plan.entry.set_volume_name(volume.name());
    plan.entry.set_is_nightly(snapshot_count_.has_value());
    plan.entry.set_incarnation(clone.result.incarnation());
    plan.entry.set_snapshot_id(clone.result.snapshot().id());
    plan.entry.set_state_id(get_state_id(clone.result.snapshot()));

    const auto snapshot =
        std::ranges::find(volume.snapshots(), plan.entry.snapshot_id(), &pb::Snapshot::id);
    plan.has_base_label = snapshot != volume.snapshots().end() &&
                          std::ranges::count(snapshot->labels(), get_base_label()) > 0;
    plan.entry.set_time_ns(clone.time_ns);
    plan.entry.set_run_number(run_number_);
    plan.entry.set_database_id(database_id_);
    pb::Snapshot labelled_clone = clone.result.snapshot();
    labelled_clone.add_labels(kBackupLabel);
    labelled_clone.add_labels(make_nightly_label(clone.time_ns));
    record_snapshot_names(volume, labelled_clone, plan.entry);
    if (const Result<Chain> chain = find_intact_chain(history, plan.entry.state_id())) {
      plan.entry.set_repair_id(chain->back().repair_id());
      plan.has_data = false;
      plan.is_needed = history.back().state_id() != plan.entry.state_id() ||
                       history.back().is_unreadable() ||
                       history.back().volume_name() != volume.name() ||
                       may_record_deletion(plan.entry, history.back());
      return plan;
    }
    for (const pb::DumpEntry& dump : history | std::views::reverse) {
      const auto base = std::ranges::find(volume.snapshots(), dump.state_id(), get_state_id);
      if (base == volume.snapshots().end()) continue;
      const Result<Chain> chain = find_intact_chain(history, dump.state_id());
      if (!chain) continue;
      plan.request.set_base_snapshot_id(base->id());
      plan.entry.set_base_state_id(dump.state_id());
      plan.chain_length += chain->size();
      break;
    }
    return plan;
  }

  Task<Result<>> write_dump(std::string server, PlannedDump& plan) {
    if (plan.has_data) {
      DumpReceiver receiver(batcher_);
      CO_TRY(co_await tool_.read_dump(server, plan.request, [&](std::string_view chunk) {
        return receiver.write_chunk(chunk);
      }));
      CO_TRY(co_await tool_.run_on_worker([&] { return receiver.finish(plan.entry); }));
    } else if (plan.is_needed) {
      CO_TRY(co_await tool_.run_on_worker([&] { return batcher_.add_dump(plan.entry, {}); }));
    }
    co_return {};
  }

  Task<> back_up_volume(Visit& visit, PlannedDump plan) {
    Result<> written = co_await write_dump(visit.server, plan);
    // The base is gone, or precedes a repair of the volume's structure.
    if (!written && written.error().code == ErrorCode::kStale && plan.entry.base_state_id() != 0) {
      plan.request.clear_base_snapshot_id();
      plan.entry.clear_base_state_id();
      plan.chain_length = 1;
      written = co_await write_dump(visit.server, plan);
    }
    if (!written) co_return visit.record_result(plan.entry.volume_id(), written);
    visit.uncommitted_dumps.push_back(std::move(plan));
    if (Clock::now() >= visit.next_commit_time) co_await commit_dumps(visit);
  }

  // The server may drop a volume's previous base only after the new dump is durable.
  Task<> commit_dumps(Visit& visit) {
    visit.next_commit_time = Clock::now() + kCommitInterval;
    const std::vector<PlannedDump> dumps = std::exchange(visit.uncommitted_dumps, {});
    const Result<> flushed = co_await tool_.run_on_worker([&] { return flush_dumps(dumps); });
    if (flushed) {
      co_await run_in_batches<PlannedDump>(
          dumps, kCloneBatchSize, kCloneConcurrency,
          [&](auto batch) { return move_base_labels(visit.server, batch); });
    }
    for (const PlannedDump& dump : dumps) {
      if (flushed && dump.has_data) ++report_.changed_count;
      if (flushed && dump.entry.has_damage())
        report_.damaged_volumes.push_back(dump.entry.volume_name());
      visit.record_result(dump.entry.volume_id(), flushed);
    }
  }

  Result<> flush_dumps(std::span<const PlannedDump> dumps) {
    TRY(batcher_.flush());
    reserve_.allocate_space();
    for (const PlannedDump& dump : dumps) {
      if (dump.chain_length < kMaxChainLength) continue;
      if (const Result<> shortened = shorten_chain(dump.entry); !shortened) {
        log_warning("cannot shorten the chain of {}: {}", dump.entry.volume_name(),
                    shortened.error().message);
      }
    }
    return batcher_.flush();
  }

  Result<> shorten_chain(const pb::DumpEntry& dump) {
    TRY_ASSIGN(const History history,
               repository_.get_catalog().list_volume_dumps(dump.volume_id()));
    TRY_ASSIGN(const Chain chain, find_chain(history, dump.state_id()));
    return chain.size() > 2 ? merge_dumps(batcher_, std::span(chain).subspan(1)) : Result<>();
  }

  // A failure costs only time: the next dump starts from the previous base.
  Task<> move_base_labels(std::string server, std::span<const PlannedDump> dumps) {
    pb::SetSnapshotLabels::Request request;
    for (const PlannedDump& dump : dumps) {
      if (dump.has_base_label || dump.entry.has_damage()) continue;
      pb::SnapshotLabel& label = *request.add_labels();
      label.set_volume_id(dump.request.volume_id());
      label.set_label(get_base_label());
      label.set_snapshot_id(dump.request.snapshot_id());
    }
    if (request.labels().empty()) co_return;
    const auto reply = co_await tool_.call<pb::SetSnapshotLabels>(server, request);
    if (!reply) log_warning("cannot record the base snapshots: {}", reply.error().message);
  }

  Tool& tool_;
  const Repository& repository_;
  PackBatcher batcher_;
  SpaceReserve reserve_;
  std::optional<uint64_t> snapshot_count_;
  uint64_t run_number_;
  uint64_t database_id_;
  BackupReport& report_;
};

}  // namespace

Shard read_nightly_shard(const Repository& repository) {
  const auto report = nlohmann::json::parse(
      read_file(repository.get_directory() / kNightlyReportFile).value_or(""), nullptr,
      /*allow_exceptions=*/false);
  const auto index = report.find("shard_index");
  const auto count = report.find("shard_count");
  if (index == report.end() || count == report.end() || !index->is_number_unsigned() ||
      !count->is_number_unsigned() || *index >= *count) {
    return {};
  }
  return {.index = *index, .count = *count};
}

Task<Result<BackupReport>> run_backup(Tool& tool, const Repository& repository,
                                      BackupOptions options, ProgressCallback on_progress) {
  const TimePoint start_time = Clock::now();
  if (repository.get_id().empty()) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} is a read-only copy of a repository",
                         repository.get_directory().string());
  }
  CO_TRY_ASSIGN(const uint64_t database_id, co_await check_not_awaiting_restore(tool, repository));
  CO_TRY_ASSIGN(const uint64_t last_run_number, repository.get_catalog().get_last_run_number());
  BackupReport report;
  Backup backup(tool, repository, options.snapshot_count, last_run_number + 1, database_id, report);
  Result<uint64_t> written = 0;
  if (!options.selection.names)
    written = co_await back_up_database(tool, repository, last_run_number + 1);
  CO_TRY_ASSIGN(report.sweep,
                co_await sweep_volumes(tool, options.selection, backup, std::move(on_progress)));
  if (!written) report.sweep.failures.push_back({"(location database)", written.error().message});
  report.bytes_written += written.value_or(0);
  report.total_duration = Clock::now() - start_time;
  co_return report;
}

}  // namespace cellfs::maintenance
