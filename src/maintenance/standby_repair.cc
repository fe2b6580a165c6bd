#include "maintenance/standby_repair.h"

#include <set>

#include "base/repeated_field.h"
#include "maintenance/restore.h"
#include "maintenance/snapshot_names.h"

namespace cellfs::maintenance {
namespace {

constexpr Duration kProbeTimeout = 10s;

Task<Result<std::optional<ServerCopy>>> find_copy(Tool& tool, std::string server, VolumeId id,
                                                  bool is_standby) {
  pb::ListStoredCopies::Request request;
  request.set_volume_id(std::to_underlying(id));
  CO_TRY_ASSIGN(const auto reply,
                co_await tool.call<pb::ListStoredCopies>(server, request, kProbeTimeout));
  const auto* copy = find_element(reply.copies(), is_standby, &pb::StoredCopyInfo::is_standby);
  if (copy == nullptr) co_return std::nullopt;
  co_return ServerCopy{server, *copy};
}

// A restore keeps a snapshot that the standby has, or whose contents are the current ones.
bool has_all_snapshots(const pb::StoredCopyInfo& primary, const pb::StoredCopyInfo& standby) {
  const std::set<SnapshotName> names = list_snapshot_names(standby.snapshots());
  return std::ranges::all_of(list_snapshot_names(primary.snapshots()), [&](const auto& name) {
    return name.second == primary.volume_version() || names.contains(name);
  });
}

bool has_same_state(const pb::VolumeEntry& entry, const pb::StoredCopyInfo& primary,
                    const pb::StoredCopyInfo& standby) {
  // After a failover, the former primary can have other commits under the same versions. A move
  // clears promoted_term, but changes the job ID.
  if (entry.promoted_term() != 0 || primary.job_id() != standby.job_id()) return false;
  return primary.incarnation() == standby.incarnation() &&
         primary.volume_version() == standby.volume_version() &&
         has_all_snapshots(primary, standby);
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

Task<Result<std::optional<std::string>>> restore_from_current_standby(Tool& tool, VolumeId id) {
  CO_TRY_ASSIGN(const auto lookup,
                co_await tool.get_location().lookup_volume(id, client::Consistency::kLinearizable,
                                                           tool.get_deadline(kProbeTimeout)));
  const pb::VolumeEntry& entry = lookup.volume();
  if (!entry.has_standby() || entry.standby().is_in_sync()) co_return std::nullopt;
  CO_TRY_ASSIGN(const auto primary,
                co_await find_copy(tool, entry.server(), id, /*is_standby=*/false));
  CO_TRY_ASSIGN(const auto standby,
                co_await find_copy(tool, entry.standby().server(), id, /*is_standby=*/true));
  if (!primary || !standby || !has_same_state(entry, primary->copy, standby->copy))
    co_return std::nullopt;

  pb::OpenDump::Request request;
  request.set_volume_id(entry.id());
  request.set_is_standby(true);
  stream::Decoder decoder;
  const auto fetch_chunks = [&](ChunkSink sink) {
    return tool.fetch_dump(
        standby->server, request,
        std::bind_front(forward_intact_chunk, std::ref(decoder), std::move(sink)));
  };
  const uint64_t version = primary->copy.volume_version();
  RestoreTarget target{.expected_version = version, .standby = standby};
  update_snapshot_names(target, primary->copy.snapshots(), UINT64_MAX, version);
  CO_TRY_ASSIGN(const auto started, co_await start_restore_job(tool, entry, {}));
  CO_TRY(co_await run_restore_job(tool, started, target, fetch_chunks));
  co_return standby->server;
}

}  // namespace cellfs::maintenance
