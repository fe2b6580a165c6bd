#include "load/check/volume_checker.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "proto/file.pb.h"

namespace cellfs::load {
namespace {

constexpr uint32_t kInitialRelease = 1;

bool is_based_on(const Record& mutation, const Record& predecessor) {
  return mutation.version > predecessor.version &&
         mutation.previous_data_version >= predecessor.data_version;
}

class VolumeChecker {
 public:
  VolumeChecker(const VolumeCheckOptions& options, pb::RunReport& report)
      : options_(options), skew_ns_(options.clock_skew.count()), report_(report) {}

  void check_records(std::span<Record> records) {
    check_io_errors(records);
    check_damage_detection(records);
    check_release_order(records);
    backdate_release_reads(records);
    std::ranges::sort(records, {}, [](const Record& record) {
      return std::tuple(record.inode, record.has_version(), record.version, !record.is_mutation());
    });
    visit_runs(records, &Record::inode, [&](std::span<Record> run) { check_object(run); });
    check_release_bounds();
    auto& counts = *report_.mutable_verification_counts();
    counts["checked_result_count"] += checked_count_;
    counts["unverified_result_count"] += unverified_count_;
    counts["unknown_outcome_count"] += std::ranges::count_if(records, &Record::is_outcome_unknown);
  }

 private:
  // A release is the volume at one version. So it cannot include a change that is newer than one
  // that it omits.
  struct ReleaseBounds {
    const Record* newest_included = nullptr;
    const Record* oldest_omitted = nullptr;
  };

  void report_violation(Violation kind, const Record& record, std::string_view reason,
                        const Record* other = nullptr) {
    add_violation(report_, kind,
                  fmt::format("volume {}: {} {}{}", options_.volume_name, format_record(record),
                              reason, other ? format_record(*other) : ""));
  }

  bool ends_before(const Record& first, const Record& second) const {
    return first.end_ns + (first.shard == second.shard ? 0 : skew_ns_) < second.begin_ns;
  }

  void check_io_errors(std::span<const Record> records) {
    std::set<InodeId> damaged_inodes;
    for (const Record& record : records) {
      if (record.kind == RecordKind::kDamage) damaged_inodes.insert(record.inode);
    }
    if (damaged_inodes.contains(kUnknownInode)) return;
    for (const Record& record : records) {
      if (record.kind == RecordKind::kIoError && !damaged_inodes.contains(record.inode)) {
        report_violation(Violation::kLostWrite, record, "in a file that was not damaged");
      }
    }
  }

  // Damage that the final read-back finds has existed since its file's last kDamage record.
  void check_damage_detection(std::span<const Record> records) {
    std::map<InodeId, const Record*> last_damages;
    const Record* last_check = nullptr;
    for (const Record& record : records) {
      if (record.kind != RecordKind::kDamage && record.kind != RecordKind::kCheckPassed) continue;
      const Record*& last =
          record.kind == RecordKind::kDamage ? last_damages[record.inode] : last_check;
      if (!last || last->begin_ns < record.begin_ns) last = &record;
    }
    for (const Record& record : records) {
      if (record.kind != RecordKind::kIoError || !record.is_final || record.release != 0 ||
          record.value != pb::VIEW_KIND_READ_WRITE || !last_damages.contains(record.inode)) {
        continue;
      }
      ++(*report_.mutable_verification_counts())["remaining_damage_count"];
      if (last_check && ends_before(*last_damages[record.inode], *last_check)) {
        report_.add_problems(fmt::format(
            "volume {}: the check that began {:.3f} s after the start missed the damage of inode "
            "{}",
            options_.volume_name, last_check->begin_ns / 1e9, std::to_underlying(record.inode)));
      }
    }
  }

  void check_release_order(std::span<Record> records) {
    const std::span<Record> reads = std::ranges::partition(
        records, [](const Record& record) { return record.release == 0 || record.is_final; });
    std::ranges::sort(reads, std::greater(),
                      [](const Record& read) { return std::pair(read.client, read.release); });
    visit_runs(reads, &Record::client, [&](std::span<const Record> run) {
      const Record* first_finished = &run.front();  // Among reads of this release and newer ones.
      const Record* first_finished_newer = nullptr;
      for (const Record& read : run) {
        if (&read != &run.front() && (&read - 1)->release != read.release) {
          first_finished_newer = first_finished;
        }
        if (first_finished_newer && ends_before(*first_finished_newer, read)) {
          report_violation(Violation::kReleaseRegression, read, "follows ", first_finished_newer);
        }
        if (read.end_ns < first_finished->end_ns) first_finished = &read;
      }
    });
  }

  // A command makes at most one release, so the snapshot of the Nth new release was taken after
  // the Nth command began. Its reads must show what was acknowledged by then.
  void backdate_release_reads(std::span<Record> records) const {
    std::vector<Record> starts;
    std::ranges::copy_if(records, std::back_inserter(starts), [](const Record& record) {
      return record.kind == RecordKind::kReleaseStart;
    });
    std::ranges::sort(starts, {}, &Record::begin_ns);
    starts.insert(starts.begin(), {.begin_ns = 0});
    for (Record& record : records) {
      if (record.release == 0 || record.release >= kFirstDumpView) continue;
      const Record& start =
          starts[std::min<size_t>(record.release - kInitialRelease, starts.size() - 1)];
      record.begin_ns = start.begin_ns - (start.shard == record.shard ? 0 : skew_ns_);
    }
  }

  void check_object(std::span<Record> records) {
    std::vector<const Record*> unknown_mutations;
    for (Record& record : records) {
      if (!record.is_outcome_unknown) continue;
      record.begin_ns -= skew_ns_;
      unknown_mutations.push_back(&record);
    }
    const std::span<const Record> results(std::ranges::find_if(records, &Record::has_version),
                                          records.end());
    if (results.empty()) return;
    check_contents(results, std::move(unknown_mutations));
    check_visibility(results);
  }

  void check_contents(std::span<const Record> results,
                      std::vector<const Record*> unknown_mutations) {
    ObjectModel model(options_.get_initial_state(results.front().inode),
                      std::move(unknown_mutations));
    const Record* last_mutation = nullptr;
    for (const Record& result : results) {
      const ObjectModel::Verdict verdict = model.apply_result(result);
      ++(verdict == ObjectModel::Verdict::kUnverified ? unverified_count_ : checked_count_);
      if (verdict == ObjectModel::Verdict::kNotAtomic) {
        report_violation(Violation::kPartialWrite, result,
                         "matches no combination of whole unacknowledged mutations");
      } else if (verdict == ObjectModel::Verdict::kInconsistent) {
        const bool is_loss = result.is_final && result.release == 0;
        report_violation(
            is_loss ? Violation::kLostWrite : Violation::kWrongData, result,
            last_mutation ? "differs from the state after " : "differs from the initial state",
            last_mutation);
      } else if (last_mutation && result.is_mutation() && !is_based_on(result, *last_mutation)) {
        report_violation(Violation::kLostWrite, result, "was applied to a state without ",
                         last_mutation);
      } else if (last_mutation && !result.is_mutation() && ends_before(result, *last_mutation)) {
        report_violation(Violation::kWrongData, result, "shows the later ", last_mutation);
      }
      if (result.is_mutation()) last_mutation = &result;
    }
  }

  // No result may omit a mutation that was acknowledged before it began.
  void check_visibility(std::span<const Record> results) {
    // Of the mutations that the current result omits: the oldest, and the first to be acknowledged
    // on any shard and on each.
    const Record* oldest = nullptr;
    const Record* first = nullptr;
    std::map<uint32_t, const Record*> first_by_shard;
    for (auto result = results.rbegin(); result != results.rend(); ++result) {
      const Record*& first_local = first_by_shard[result->shard];
      for (const Record* omitted : {first, first_local}) {
        if (!omitted || !ends_before(*omitted, *result)) continue;
        const bool is_loss = result->is_final || result->is_mutation();
        report_violation(is_loss ? Violation::kLostWrite : Violation::kStaleRead, *result,
                         "omits the acknowledged ", omitted);
        break;
      }
      if (result->release != 0) narrow_release_bounds(*result, oldest);
      if (!result->is_mutation()) continue;
      oldest = &*result;
      if (!first || oldest->end_ns < first->end_ns) first = oldest;
      if (!first_local || oldest->end_ns < first_local->end_ns) first_local = oldest;
    }
  }

  void narrow_release_bounds(const Record& read, const Record* omitted) {
    auto& [newest_included, oldest_omitted] = release_bounds_[read.release];
    if (!newest_included || read.version > newest_included->version) newest_included = &read;
    if (omitted && (!oldest_omitted || omitted->version < oldest_omitted->version)) {
      oldest_omitted = omitted;
    }
  }

  void check_release_bounds() {
    for (const auto& [release, bounds] : release_bounds_) {
      const auto [included, omitted] = bounds;
      if (omitted && included->version >= omitted->version) {
        report_violation(Violation::kMixedRelease, *included,
                         "is in a release from which another read omits ", omitted);
      }
    }
  }

  const VolumeCheckOptions& options_;
  int64_t skew_ns_;
  pb::RunReport& report_;
  std::map<uint32_t, ReleaseBounds> release_bounds_;
  uint64_t checked_count_ = 0;
  uint64_t unverified_count_ = 0;
};

}  // namespace

void check_volume(std::span<Record> records, const VolumeCheckOptions& options,
                  pb::RunReport& report) {
  VolumeChecker(options, report).check_records(records);
}

}  // namespace cellfs::load
