#include "maintenance/restore.h"

#include "base/log.h"
#include "base/snapshot_labels.h"
#include "location_client/identity_calls.h"
#include "maintenance/held_claim.h"
#include "maintenance/partitions.h"
#include "maintenance/released_mount_points.h"

namespace cellfs::maintenance {
namespace {

// A call can wait while the server copies the replaced volume's snapshots.
constexpr Duration kRestoreCallTimeout = 24h;
constexpr Duration kProbeTimeout = 5s;

Task<Result<>> send_chunk(Tool& tool, std::string server, pb::WriteRestore::Request request) {
  CO_TRY(co_await tool.call<pb::WriteRestore>(std::move(server), std::move(request),
                                              kRestoreCallTimeout));
  co_return {};
}

Task<Result<>> refuse_old_server(std::string server) {
  co_return make_error(
      ErrorCode::kUnsupported,
      "{} cannot keep revoked access revoked: upgrade it, or pass --restore-access", server);
}

// The claim blocks writes, so the result holds until the commit.
Task<Result<>> check_version(Tool& tool, std::string server, pb::Claim claim,
                             uint64_t expected_version) {
  CO_TRY_ASSIGN(auto volumes, co_await list_read_write_volumes(tool, server, {claim.volume_id()}));
  if (volumes[claim.volume_id()].volume_version() == expected_version) co_return {};
  co_return make_error(ErrorCode::kStale, "volume {} was changed meanwhile", claim.volume_name());
}

Task<Result<>> send_stream(Tool& tool, std::string server, pb::Claim claim,
                           std::optional<uint64_t> expected_version, ChunkProducer produce_chunks,
                           RestoreReport& report) {
  if (expected_version) CO_TRY(co_await check_version(tool, server, claim, *expected_version));
  uint64_t chunk_index = 0;
  Result<> sent = co_await produce_chunks([&](std::string chunk) {
    auto request = make_claimed_request<pb::WriteRestore>(claim);
    request.set_chunk_index(chunk_index++);
    request.set_chunk(std::move(chunk));
    return send_chunk(tool, server, std::move(request));
  });
  // Nothing is visible before the commit, whatever happened to a chunk.
  if (!sent && sent.error().code == ErrorCode::kOutcomeUnknown)
    sent.error().code = ErrorCode::kUnavailable;
  CO_TRY(sent);
  CO_TRY_ASSIGN(const auto reply,
                co_await tool.call<pb::CommitRestore>(
                    server, make_claimed_request<pb::CommitRestore>(claim), kRestoreCallTimeout));
  report.snapshot_problem = reply.snapshot_problem();
  report.restricted_count = reply.restricted_inode_count();
  co_return {};
}

Task<Result<pb::VolumeEntry>> create_empty_volume(Tool& tool, std::string name, std::string server,
                                                  pb::VolumeSettings settings) {
  pb::NewVolume volume;
  volume.set_name(std::move(name));
  volume.set_server(std::move(server));
  *volume.mutable_settings() = std::move(settings);
  volume.set_awaits_restore(true);
  co_return (co_await tool.get_location().create_volumes({volume}, tool.get_deadline())).front();
}

// Nothing if the restore creates the volume.
Task<Result<std::optional<pb::VolumeEntry>>> find_target_volume(Tool& tool,
                                                                const RestoreTarget& target) {
  if (target.expected_entry) co_return target.expected_entry;
  const auto existing = co_await tool.get_location().lookup_volume(
      target.name, client::Consistency::kLinearizable, tool.get_deadline());
  if (!existing && existing.error().code == ErrorCode::kNoSuchVolume) co_return std::nullopt;
  CO_TRY(existing);
  if (target.must_be_new) {
    co_return make_error(ErrorCode::kExists, "volume {} exists: choose another name", target.name);
  }
  co_return existing->volume();
}

class DamageCountingSource : public stream::RecordSource {
 public:
  explicit DamageCountingSource(stream::RecordSource& source) : source_(source) {}

  Result<std::optional<pb::StreamRecord>> read_record() override {
    TRY_ASSIGN(auto record, source_.read_record());
    if (record) damaged_bytes_ += record->range().damaged_length();
    return record;
  }

  uint64_t get_damaged_bytes() const { return damaged_bytes_; }

 private:
  stream::RecordSource& source_;
  uint64_t damaged_bytes_ = 0;
};

// Encodes the next chunk while the previous one is in transit.
Task<Result<>> encode_records(Tool& tool, stream::RecordSource& source, stream::Encoder& encoder,
                              ChunkSink sink) {
  const auto encode_chunk = [&] { return stream::encode_next_chunk(source, encoder); };
  Result<stream::Chunk> chunk = co_await tool.run_on_worker(encode_chunk);
  while (chunk && !chunk->is_last) {
    const auto sent = start_task(sink(std::move(chunk->bytes)));
    chunk = co_await tool.run_on_worker(encode_chunk);
    CO_TRY(co_await sent);
  }
  if (!chunk) co_return std::unexpected(chunk.error());
  co_return co_await sink(std::move(chunk->bytes));
}

// The entry decides only for a server that does not answer, because a disk may just have been lost.
Task<bool> holds_release(Tool& tool, const pb::VolumeEntry& entry,
                         const pb::ReplicaEntry& replica) {
  const auto server = tool.find_server(replica.server());
  if (replica.is_temporary() || (server && is_retired(**server))) co_return false;
  pb::ListLocalVolumes::Request request;
  request.add_volume_ids(entry.id());
  const auto reply =
      co_await tool.call<pb::ListLocalVolumes>(replica.server(), request, kProbeTimeout);
  if (!reply) co_return replica.release() >= entry.release() || entry.exported_incarnation() != 0;
  co_return std::any_of(reply->volumes().begin(), reply->volumes().end(),
                        [&](const pb::LocalVolume& copy) {
                          return copy.is_replica() && copy.release() >= entry.release();
                        });
}

Task<bool> has_release_copy(Tool& tool, const pb::VolumeEntry& entry) {
  for (const pb::ReplicaEntry& replica : entry.replicas()) {
    if (co_await holds_release(tool, entry, replica)) co_return true;
  }
  co_return false;
}

// Runs under the restore's claim, which blocks further revocations. Lost contents show none.
Task<Result<>> restrict_and_produce(Tool& tool, pb::VolumeEntry entry,
                                    ReleasedMountPoints& mount_points, ChunkProducer produce_chunks,
                                    ChunkSink sink) {
  CO_TRY_ASSIGN(auto volumes,
                co_await list_read_write_volumes(tool, entry.job().server(), {entry.id()}));
  if (volumes[entry.id()].state() == pb::VOLUME_STATE_CLAIMED)
    CO_TRY(co_await mount_points.apply_revocations(entry));
  co_return co_await produce_chunks(std::move(sink));
}

}  // namespace

Task<Result<>> renew_lost_release(Tool& tool, VolumeId id) {
  CO_TRY_ASSIGN(const auto lookup,
                co_await tool.get_location().lookup_volume(id, client::Consistency::kLinearizable,
                                                           tool.get_deadline()));
  const pb::VolumeEntry& entry = lookup.volume();
  if (entry.release() == 0 || entry.release_incarnation() == entry.incarnation()) co_return {};
  if (co_await has_release_copy(tool, entry)) co_return {};
  const Result<> renewed = co_await tool.release_volume(id, entry.release(), entry.release());
  if (renewed || renewed.error().code != ErrorCode::kStale) co_return renewed;
  log_warning("release {} of volume {} is lost; releasing the restored contents", entry.release(),
              entry.name());
  CO_TRY(co_await remove_unfinished_label(tool, entry));
  co_return co_await tool.release_volume(id, entry.release());
}

Task<Result<>> finish_restore(Tool& tool, const pb::VolumeEntry& entry) {
  if (entry.release() == 0) co_return {};
  const Result<> renewed = co_await renew_lost_release(tool, VolumeId{entry.id()});
  if (renewed) co_return {};
  co_return make_error(ErrorCode::kOutcomeUnknown,
                       "volume {0} is restored, but may need `cellfs volume release {0}`, after "
                       "`cellfs server remove` if a copy's server is dead: {1}",
                       entry.name(), renewed.error().message);
}

Task<Result<>> check_pair_is_lost(Tool& tool, const pb::VolumeEntry& entry) {
  bool has_copy = false;
  if (find_live_store(tool.find_server(entry.server()).value_or(nullptr), entry) != nullptr) {
    pb::ListLocalVolumes::Request request;
    request.add_volume_ids(entry.id());
    CO_TRY_ASSIGN(const auto reply,
                  co_await tool.call<pb::ListLocalVolumes>(entry.server(), request, kProbeTimeout));
    has_copy = std::ranges::any_of(reply.volumes(), [](const pb::LocalVolume& copy) {
      return !copy.is_replica() && copy.incarnation() != 0;
    });
  }
  if (!has_copy) {
    CO_TRY_ASSIGN(const auto standby, co_await find_standby_copy(tool, entry));
    if (!standby) co_return {};
  }
  co_return make_error(ErrorCode::kConflict,
                       "its standby on {} is in sync, and takes over; if it does not, run "
                       "`cellfs partition retire` for the lost partition",
                       entry.standby().server());
}

Task<Result<pb::VolumeEntry>> start_restore_job(Tool& tool, pb::VolumeEntry entry,
                                                std::string server) {
  pb::StartJob::Request request;
  request.set_volume_id(entry.id());
  request.set_kind(pb::JOB_KIND_RESTORE);
  request.set_target_server(std::move(server));
  request.set_expected_incarnation(entry.incarnation());
  if (entry.standby().is_in_sync() && co_await check_pair_is_lost(tool, entry))
    request.set_lost_standby_term(entry.standby_term());
  CO_TRY_ASSIGN(const auto reply,
                co_await tool.get_location().write<pb::StartJob>(request, tool.get_deadline()));
  co_return reply.volume();
}

Task<> cancel_restore_job(Tool& tool, uint64_t job_id) {
  pb::CancelJob::Request request;
  request.set_job_id(job_id);
  (void)co_await tool.get_location().write<pb::CancelJob>(request, tool.get_deadline(5s));
}

Task<Result<RestoreReport>> run_restore_job(Tool& tool, pb::VolumeEntry entry, RestoreTarget target,
                                            ChunkProducer produce_chunks) {
  const pb::Job& job = entry.job();
  pb::BeginRestore::Request request;
  request.set_volume_id(entry.id());
  request.set_job_id(job.id());
  request.set_holder(tool.get_holder_name());
  request.set_discards_replaced(target.discards_current);
  request.set_requires_lost(target.requires_lost);
  request.set_keeps_revocations(target.keeps_revocations);
  request.mutable_content_labels()->Assign(target.content_labels.begin(),
                                           target.content_labels.end());
  if (target.standby) {
    request.set_standby_server(target.standby->server);
    *request.mutable_standby() = target.standby->copy;
  }
  const auto begun = co_await tool.call<pb::BeginRestore>(job.server(), request);
  Result<> result = begun ? Result<>() : std::unexpected(begun.error());
  RestoreReport report{.server = job.server()};
  if (begun && target.keeps_revocations && !begun->keeps_revocations()) {
    produce_chunks = [server = job.server()](ChunkSink) { return refuse_old_server(server); };
  }
  if (begun) {
    result = co_await run_under_claim(
        tool, job.server(), begun->claim(),
        send_stream(tool, job.server(), begun->claim(), target.expected_version,
                    std::move(produce_chunks), report));
  } else {
    co_await cancel_restore_job(tool, job.id());
  }
  // After a failure too, so that the volume is free when the command returns.
  const auto completion =
      co_await tool.get_location().wait_for_job(job.id(), tool.get_deadline(result ? 2min : 5s));
  if (!completion) co_return std::unexpected(result ? completion.error() : result.error());
  report.replaced_volume_name = completion->replaced_volume_name();
  if (target.standby && !report.snapshot_problem.empty()) {
    log_warning("volume {} lacks snapshots of its standby: {}", entry.name(),
                report.snapshot_problem);
  }
  CO_TRY(co_await finish_restore(tool, entry));
  co_return report;
}

Task<Result<RestoreReport>> replace_contents(Tool& tool, pb::VolumeEntry entry,
                                             RestoreTarget target, VolumePosition position,
                                             ChunkProducer produce_chunks) {
  ReleasedMountPoints mount_points(tool, position);
  bool has_newer_release =
      target.keeps_released_mount_points && may_have_newer_release(entry, position);
  if (has_newer_release) has_newer_release = co_await has_release_copy(tool, entry);
  // The job would expire during a long listing. A later step repeats a failed one, and reports it.
  if (has_newer_release) std::ignore = co_await mount_points.read_release(entry);
  const bool needs_label = !mount_points.is_empty();
  if (needs_label) target.content_labels.emplace_back(kUnfinishedRestoreLabel);
  CO_TRY_ASSIGN(entry, co_await start_restore_job(tool, entry, target.server));
  if (has_newer_release && target.keeps_revocations) {
    produce_chunks = std::bind_front(restrict_and_produce, std::ref(tool), entry,
                                     std::ref(mount_points), std::move(produce_chunks));
  }
  CO_TRY_ASSIGN(RestoreReport report,
                co_await run_restore_job(tool, entry, target, produce_chunks));
  if (target.keeps_released_mount_points) CO_TRY(co_await mount_points.add_to_volume(entry));
  if (needs_label) CO_TRY(co_await remove_unfinished_label(tool, entry));
  co_return report;
}

Task<Result<>> check_backup_owner(client::LocationClient& location, std::string volume_name,
                                  stream::RecordSource& source, TimePoint deadline) {
  CO_TRY_ASSIGN(const auto record, source.read_record());
  const pb::StreamHeader header = record.value_or(pb::StreamRecord()).header();
  using enum client::Consistency;
  auto current = co_await location.lookup_volume(volume_name, kLinearizable, deadline);
  // Restoring files needs no majority.
  if (!current && current.error().code == ErrorCode::kNoMajority)
    current = co_await location.lookup_volume(volume_name, kAnyMember, deadline);
  if (!current && current.error().code == ErrorCode::kNoSuchVolume) co_return {};
  CO_TRY(current);
  const pb::VolumeEntry& entry = current->volume();
  if (entry.id() == header.volume_id() || entry.settings().owner() == header.settings().owner())
    co_return {};
  const auto owners = co_await client::get_principal_names(
      location, {header.settings().owner(), entry.settings().owner()}, deadline);
  co_return make_error(ErrorCode::kConflict,
                       "this backup is of another volume named {}, which {} owned; the present one "
                       "belongs to {}. Restore it under another name",
                       volume_name, owners[0], owners[1]);
}

Task<Result<RestoreReport>> restore_volume(Tool& tool, RestoreTarget target,
                                           stream::RecordSource& source) {
  CO_TRY_ASSIGN(const auto header,
                co_await tool.run_on_worker([&] { return source.read_record(); }));
  CO_TRY_ASSIGN(const auto existing, co_await find_target_volume(tool, target));

  stream::Encoder encoder;
  encoder.add_record(*header);
  DamageCountingSource counting_source(source);
  const auto produce_chunks = [&](ChunkSink sink) {
    return encode_records(tool, counting_source, encoder, std::move(sink));
  };
  RestoreReport report;
  if (existing) {
    const VolumePosition position = get_position(header->header(), existing->id());
    CO_TRY_ASSIGN(report,
                  co_await replace_contents(tool, *existing, target, position, produce_chunks));
  } else {
    CO_TRY_ASSIGN(const auto created, co_await create_empty_volume(tool, target.name, target.server,
                                                                   header->header().settings()));
    CO_TRY_ASSIGN(report, co_await run_restore_job(tool, created, target, produce_chunks));
  }
  report.damaged_bytes = counting_source.get_damaged_bytes();
  co_return report;
}

Result<> check_no_damage(uint64_t damaged_bytes) {
  if (damaged_bytes == 0) return {};
  return make_error(ErrorCode::kOutcomeUnknown,
                    "done, except for {} bytes that were unreadable when the dump was made; "
                    "`cellfs check run` names the files",
                    damaged_bytes);
}

Task<Result<std::map<uint64_t, pb::LocalVolume>>> list_read_write_volumes(
    Tool& tool, std::string server, std::vector<uint64_t> ids) {
  CO_TRY_ASSIGN(auto volumes, co_await tool.list_volumes(std::move(server), std::move(ids)));
  std::map<uint64_t, pb::LocalVolume> volumes_by_id;
  for (pb::LocalVolume& volume : volumes) {
    const uint64_t id = volume.id();
    if (!volume.is_replica()) volumes_by_id[id] = std::move(volume);
  }
  co_return volumes_by_id;
}

}  // namespace cellfs::maintenance
