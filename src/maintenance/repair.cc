#include "maintenance/repair.h"

#include <ranges>

#include "base/limits.h"
#include "base/log.h"
#include "maintenance/held_claim.h"
#include "maintenance/standby_repair.h"

namespace cellfs::maintenance {
namespace {

// Further damage waits for the next pass over the same source.
constexpr uint64_t kMaxCollectedBytes = 256 * kMiB;
constexpr uint64_t kMaxRequestBytes = 4 * kMiB;
constexpr uint32_t kClaimWaitMilliseconds = 15000;
constexpr char kStandbySourceLabel[] = "repair-source";

// Picks the bytes of damaged ranges out of a stream.
class ReplacementCollector {
 public:
  // Takes as many of `ranges` as kMaxCollectedBytes allows.
  explicit ReplacementCollector(std::ranges::range auto ranges) {
    uint64_t byte_count = 0;
    for (const pb::DamagedRange& range : ranges) {
      if (byte_count >= kMaxCollectedBytes) break;
      ++range_count_;
      const bool has_blob = range.blob_length() > 0;
      const uint64_t length = has_blob ? range.blob_length() : range.length();
      if (length > kMaxRequestBytes) continue;
      byte_count += length;
      pb::ReplacementData& replacement =
          replacements_.emplace(range.inode(), pb::ReplacementData())->second;
      replacement.set_inode(range.inode());
      replacement.set_offset(has_blob ? range.blob_offset() : range.offset());
      replacement.mutable_data()->resize(length);
    }
  }

  uint64_t get_range_count() const { return range_count_; }

  Result<> operator()(const pb::StreamRecord& record) {
    if (record.has_inode()) inode_ = record.inode().attributes().inode();
    const pb::StreamRange& range = record.range();
    for (auto [item, last] = replacements_.equal_range(inode_); item != last; ++item) {
      pb::ReplacementData& replacement = item->second;
      const uint64_t start = std::max(range.offset(), replacement.offset());
      const uint64_t end = std::min(range.offset() + range.data().size(),
                                    replacement.offset() + replacement.data().size());
      if (start >= end) continue;
      range.data().copy(replacement.mutable_data()->data() + (start - replacement.offset()),
                        end - start, start - range.offset());
      found_.insert(&replacement);
    }
    return {};
  }

  std::vector<pb::ReplacementData> take_replacements() {
    std::vector<pb::ReplacementData> replacements;
    for (pb::ReplacementData* replacement : std::exchange(found_, {}))
      replacements.push_back(std::move(*replacement));
    return replacements;
  }

 private:
  std::multimap<uint64_t, pb::ReplacementData> replacements_;
  std::set<pb::ReplacementData*> found_;
  uint64_t inode_ = 0;
  uint64_t range_count_ = 0;
};

class Repair {
 public:
  Repair(Tool& tool, std::string server, pb::LocalVolume volume, pb::CheckResult damage)
      : tool_(tool),
        server_(std::move(server)),
        volume_(std::move(volume)),
        report_{.remaining_damage = std::move(damage)} {}

  Task<Result<RepairReport>> run(const Repository* repository) {
    if (!get_damage().structure_problems().empty() ||
        volume_.state() == pb::VOLUME_STATE_NEEDS_REPAIR) {
      CO_TRY(co_await repair_structure());
    }
    if (repository && has_damaged_data()) CO_TRY(co_await repair_from_repository(*repository));
    if (has_damaged_data()) CO_TRY(co_await repair_from_copies());
    co_return report_;
  }

 private:
  const pb::CheckResult& get_damage() const { return report_.remaining_damage; }
  uint64_t count_damaged_ranges() const {
    return get_damage().damaged_ranges_size() + get_damage().omitted_range_count();
  }
  bool has_damaged_data() const { return count_damaged_ranges() > 0; }
  bool is_listed(uint64_t range_index) const {
    const uint64_t first_index = get_damage().first_range_index();
    return range_index >= first_index &&
           range_index < first_index + get_damage().damaged_ranges_size();
  }

  Task<Result<>> repair_structure() {
    if (get_damage().structure_problems().empty()) co_return co_await apply_repair({});
    CO_TRY_ASSIGN(source_, co_await find_repair_source(tool_, VolumeId{volume_.id()}));
    if (!source_) co_return co_await apply_repair({});
    const Result<bool> is_restored = co_await restore_from_current_standby(tool_, *source_);
    if (!is_restored)
      log_warning("cannot restore {} from its standby: {}", volume_.name(),
                  is_restored.error().message);
    if (is_restored.value_or(false)) {
      report_.actions.push_back(
          fmt::format("restored from the standby on {}", source_->standby.server));
      CO_TRY(co_await refresh_damage(0));
      if (get_damage().structure_problems().empty()) co_return {};
    }
    co_return co_await apply_repair({});
  }

  Task<Result<>> repair_from_repository(const Repository& repository) {
    CO_TRY_ASSIGN(const History history, co_await tool_.run_on_worker([&] {
      return repository.get_catalog().list_volume_dumps(volume_.id());
    }));
    // Unchanged data is in the newest dump, unless that dump or an earlier one met the damage.
    const History points = select_retained_points(history, {1, 0, 0});
    for (const pb::DumpEntry& point : points | std::views::reverse) {
      CO_TRY(co_await repair_from_source([&](ReplacementCollector& collector) {
        return tool_.run_on_worker([&]() -> Result<> {
          TRY_ASSIGN(const Chain chain, find_chain(history, point.state_id()));
          TRY_ASSIGN(const auto source, repository.open_chain(chain));
          return stream::visit_records(*source, std::ref(collector));
        });
      }));
    }
    // Data that was overwritten or removed since is in the dump that followed its write.
    for (const pb::DumpEntry& dump : history | std::views::reverse) {
      if (dump.length() == 0) continue;
      CO_TRY(co_await repair_from_source([&](ReplacementCollector& collector) {
        return tool_.run_on_worker([&] {
          stream::Decoder decoder;
          return repository.read_chunks(dump, [&](std::string_view chunk) {
            return decoder.visit_chunk(chunk, std::ref(collector));
          });
        });
      }));
    }
    co_return {};
  }

  Task<Result<>> repair_from_copies() {
    CO_TRY_ASSIGN(const auto lookup, co_await tool_.get_location().lookup_volume(
                                         VolumeId{volume_.id()}, client::Consistency::kAnyMember,
                                         tool_.get_deadline()));
    for (const pb::ReplicaEntry& replica : lookup.volume().replicas()) {
      CO_TRY(co_await repair_from_source([&](ReplacementCollector& collector) {
        return read_copy(replica.server(), /*is_replica=*/true, 0, 0, collector);
      }));
      CO_TRY(co_await repair_from_snapshots(replica.server(), /*is_replica=*/true));
    }
    for (const auto* standby : {&lookup.volume().standby(), &lookup.volume().former_standby()}) {
      if (standby->server().empty()) continue;
      // The server verifies each replacement's checksum, so an out-of-sync copy is safe too.
      CO_TRY(co_await repair_from_source([&](ReplacementCollector& collector) {
        return standby->is_in_sync()
                   ? read_standby(standby->server(), collector)
                   : read_copy(standby->server(), /*is_replica=*/false, 0, 0, collector);
      }));
      CO_TRY(co_await repair_from_snapshots(standby->server(), /*is_replica=*/false));
    }
    co_return {};
  }

  // Reads each labelled snapshot of a read-only copy or standby as a difference from the one
  // before.
  Task<Result<>> repair_from_snapshots(std::string server, bool is_replica) {
    if (!has_damaged_data()) co_return {};
    pb::ListLocalVolumes::Request request;
    request.add_volume_ids(volume_.id());
    request.set_includes_snapshots(true);
    // The standby has the snapshots of the primary.
    const auto listing =
        co_await tool_.call<pb::ListLocalVolumes>(is_replica ? server : server_, request);
    if (!listing) co_return {};
    for (const pb::LocalVolume& copy : listing->volumes()) {
      if (copy.is_replica() != is_replica) continue;
      uint64_t base_id = 0;
      for (const pb::Snapshot& snapshot : copy.snapshots()) {
        if (snapshot.labels().empty()) continue;
        CO_TRY(co_await repair_from_source([&](ReplacementCollector& collector) {
          return read_copy(server, is_replica, base_id, snapshot.id(), collector);
        }));
        base_id = snapshot.id();
      }
    }
    co_return {};
  }

  // The standby gets its snapshots from the primary.
  Task<Result<>> read_standby(std::string server, ReplacementCollector& collector) {
    pb::CloneVolumes::Request clone;
    clone.add_volume_ids(volume_.id());
    clone.add_labels(kStandbySourceLabel);
    CO_TRY_ASSIGN(const auto cloned, co_await tool_.call<pb::CloneVolumes>(server_, clone));
    const pb::CloneResult& result = cloned.results().at(0);
    if (result.error().code() != 0) co_return std::unexpected(from_proto(result.error()));
    const Result<> read = co_await read_copy(std::move(server), /*is_replica=*/false, 0,
                                             result.snapshot().id(), collector);
    pb::SetSnapshotLabels::Request removal;
    pb::SnapshotLabel& label = *removal.add_labels();
    label.set_volume_id(volume_.id());
    label.set_label(kStandbySourceLabel);
    CO_TRY(co_await tool_.call<pb::SetSnapshotLabels>(server_, removal));
    co_return read;
  }

  // Reads a read-only copy or a standby. The snapshot IDs are those of pb::OpenDump.
  Task<Result<>> read_copy(std::string server, bool is_replica, uint64_t base_snapshot_id,
                           uint64_t snapshot_id, ReplacementCollector& collector) {
    pb::OpenDump::Request request;
    request.set_volume_id(volume_.id());
    request.set_is_replica(is_replica);
    request.set_is_standby(!is_replica);
    request.set_base_snapshot_id(base_snapshot_id);
    request.set_snapshot_id(snapshot_id);
    stream::Decoder decoder;
    co_return co_await tool_.read_dump(server, request, [&](std::string_view chunk) {
      return decoder.visit_chunk(chunk, std::ref(collector));
    });
  }

  // Offers the source's data for every damaged range, in as many passes as the limits of memory and
  // messages require. An unreadable source is skipped.
  Task<Result<>> repair_from_source(
      std::function<Task<Result<>>(ReplacementCollector&)> read_source) {
    // The source cannot repair the ranges before `index`.
    for (uint64_t index = 0; index < count_damaged_ranges();) {
      if (!is_listed(index)) CO_TRY(co_await refresh_damage(index));
      if (!is_listed(index)) break;
      ReplacementCollector collector(get_damage().damaged_ranges() |
                                     std::views::drop(index - get_damage().first_range_index()));
      const Result<> read = co_await read_source(collector);
      if (!read) {
        log_warning("cannot read replacement data for {}: {}", volume_.name(),
                    read.error().message);
      }
      const uint64_t previous_count = count_damaged_ranges();
      auto replacements = collector.take_replacements();
      if (!read && replacements.empty()) break;
      if (!replacements.empty()) CO_TRY(co_await apply_repair(std::move(replacements), index));
      const uint64_t repaired_count =
          previous_count - std::min(previous_count, count_damaged_ranges());
      index += collector.get_range_count() - std::min(collector.get_range_count(), repaired_count);
    }
    co_return {};
  }

  // Without replacements, rebuilds the structure. After a change, checks the volume again.
  Task<Result<>> apply_repair(std::vector<pb::ReplacementData> replacements,
                              uint64_t first_range_index = 0) {
    const bool rebuilds_structure = replacements.empty();
    const size_t action_count = report_.actions.size();
    pb::AcquireClaim::Request claim_request;
    claim_request.set_volume_id(volume_.id());
    claim_request.set_holder(tool_.get_holder_name());
    claim_request.set_purpose("repair");
    claim_request.set_max_wait_ms(kClaimWaitMilliseconds);
    CO_TRY_ASSIGN(const auto granted,
                  co_await tool_.call<pb::AcquireClaim>(server_, claim_request));
    CO_TRY(co_await run_under_claim(tool_, server_, granted.claim(),
                                    send_repair(granted.claim(), std::move(replacements))));
    if (!rebuilds_structure && report_.actions.size() == action_count) co_return {};
    co_return co_await refresh_damage(first_range_index);
  }

  Task<Result<>> refresh_damage(uint64_t first_range_index) {
    pb::CheckVolumes::Request request;
    request.add_volume_ids(volume_.id());
    request.set_scrubs_data(true);
    request.set_first_range_index(first_range_index);
    CO_TRY_ASSIGN(const auto reply,
                  co_await tool_.call<pb::CheckVolumes>(server_, request, kCheckTimeout));
    const pb::CheckResult& result = reply.results().at(0);
    if (result.error().code() != 0) co_return std::unexpected(from_proto(result.error()));
    report_.remaining_damage = result;
    co_return {};
  }

  Task<Result<>> send_repair(pb::Claim claim, std::vector<pb::ReplacementData> replacements) {
    do {
      auto request = make_claimed_request<pb::RepairVolume>(claim);
      request.set_rebuilds_structure(replacements.empty());
      if (replacements.empty() && source_) {
        request.set_standby_server(source_->standby.server);
        *request.mutable_standby() = source_->standby.copy;
        request.set_is_standby_prefix(source_->primary.has_value());
      }
      for (size_t byte_count = 0;
           !replacements.empty() &&
           byte_count + replacements.back().data().size() <= kMaxRequestBytes;
           replacements.pop_back()) {
        byte_count += replacements.back().data().size();
        *request.add_replacements() = std::move(replacements.back());
      }
      CO_TRY_ASSIGN(const auto reply,
                    co_await tool_.call<pb::RepairVolume>(server_, std::move(request),
                                                          get_scan_timeout(volume_.used_bytes())));
      report_.actions.insert(report_.actions.end(), reply.actions().begin(), reply.actions().end());
      if (reply.replaced_count() > 0)
        report_.actions.push_back(fmt::format("replaced {} ranges", reply.replaced_count()));
    } while (!replacements.empty());
    co_return {};
  }

  Tool& tool_;
  std::string server_;
  pb::LocalVolume volume_;
  RepairReport report_;
  std::optional<RepairSource> source_;
};

}  // namespace

Task<Result<RepairReport>> repair_volume(Tool& tool, const Repository* repository,
                                         std::string server, pb::LocalVolume volume,
                                         pb::CheckResult damage) {
  Repair repair(tool, std::move(server), std::move(volume), std::move(damage));
  co_return co_await repair.run(repository);
}

}  // namespace cellfs::maintenance
