#include "maintenance/standby_repair.h"

#include <set>

#include "base/log.h"
#include "base/repeated_field.h"
#include "maintenance/restore.h"
#include "maintenance/snapshot_names.h"

namespace cellfs::maintenance {
namespace {

constexpr Duration kProbeTimeout = 10s;

Task<Result<std::optional<pb::StoredCopyInfo>>> find_primary_copy(Tool& tool,
                                                                  const pb::VolumeEntry& entry) {
  pb::ListStoredCopies::Request request;
  request.set_volume_id(entry.id());
  CO_TRY_ASSIGN(const auto reply,
                co_await tool.call<pb::ListStoredCopies>(entry.server(), request, kProbeTimeout));
  const auto* copy = find_element(reply.copies(), false, &pb::StoredCopyInfo::is_standby);
  if (copy == nullptr) co_return std::nullopt;
  co_return *copy;
}

// A restore keeps a snapshot that the standby has, or whose contents are the current ones.
bool has_all_snapshots(const pb::StoredCopyInfo& primary, const pb::StoredCopyInfo& standby) {
  const std::set<SnapshotName> names = list_snapshot_names(standby.snapshots());
  return std::ranges::all_of(list_snapshot_names(primary.snapshots()), [&](const auto& name) {
    return name.second == primary.volume_version() || names.contains(name);
  });
}

// After a failover, the former primary can have other commits under the same versions. A move
// clears promoted_term, but changes the job ID.
bool is_prefix(const pb::VolumeEntry& entry, const pb::StoredCopyInfo& primary,
               const pb::StoredCopyInfo& standby) {
  return entry.promoted_term() == 0 && primary.job_id() == standby.job_id() &&
         primary.incarnation() == standby.incarnation();
}

Result<> check_range_is_intact(const pb::StreamRecord& record) {
  if (!record.range().has_damaged_length()) return {};
  return make_error(ErrorCode::kIo, "the standby has unreadable data");
}

Task<Result<>> forward_intact_chunk(stream::Decoder& decoder, ChunkSink sink, std::string chunk) {
  CO_TRY(decoder.visit_chunk(chunk, check_range_is_intact));
  co_return co_await sink(std::move(chunk));
}

}  // namespace

Task<Result<std::optional<RepairSource>>> find_repair_source(Tool& tool, VolumeId id) {
  using enum client::Consistency;
  client::LocationClient& location = tool.get_location();
  auto lookup =
      co_await location.lookup_volume(id, kLinearizable, tool.get_deadline(kProbeTimeout));
  const bool is_current = lookup.has_value();
  if (!is_current) lookup = co_await location.lookup_volume(id, kAnyMember, tool.get_deadline());
  CO_TRY(lookup);
  const pb::VolumeEntry& entry = lookup->volume();
  if (entry.standby().is_in_sync() || (!entry.has_standby() && !entry.has_former_standby()))
    co_return std::nullopt;
  const auto standby = co_await find_standby_copy(tool, entry);
  if (!standby && entry.has_standby()) {
    co_return make_error(ErrorCode::kOffline,
                         "the repair needs the volume's standby, which does not answer: start its "
                         "server with all partitions, or run `cellfs volume remove-standby {}`",
                         entry.name());
  }
  // At version 0, it is still receiving its first stream.
  if (!standby || !*standby || (*standby)->copy.volume_version() == 0) co_return std::nullopt;
  RepairSource source{entry, **standby, {}};
  CO_TRY_ASSIGN(const auto primary, co_await find_primary_copy(tool, entry));
  if (is_current && primary && is_prefix(entry, *primary, source.standby.copy))
    source.primary = primary;
  co_return source;
}

Task<Result<bool>> restore_from_current_standby(Tool& tool, const RepairSource& source) {
  const auto& [entry, standby, primary] = source;
  if (!primary || primary->volume_version() != standby.copy.volume_version() ||
      !has_all_snapshots(*primary, standby.copy)) {
    co_return false;
  }
  pb::OpenDump::Request request;
  request.set_volume_id(entry.id());
  request.set_is_standby(true);
  stream::Decoder decoder;
  const auto fetch_chunks = [&](ChunkSink sink) {
    return tool.fetch_dump(
        source.standby.server, request,
        std::bind_front(forward_intact_chunk, std::ref(decoder), std::move(sink)));
  };
  const uint64_t version = primary->volume_version();
  RestoreTarget target{.expected_version = version, .standby = standby};
  update_snapshot_names(target, primary->snapshots(), UINT64_MAX, version);
  CO_TRY_ASSIGN(auto started, co_await start_restore_job(tool, entry, {}));
  // The repair has succeeded even if the release cannot be renewed, so that is a separate step.
  started.clear_release();
  CO_TRY(co_await run_restore_job(tool, started, target, fetch_chunks));
  if (const Result<> finished = co_await finish_restore(tool, entry); !finished)
    log_warning("{}", finished.error().message);
  co_return true;
}

}  // namespace cellfs::maintenance
