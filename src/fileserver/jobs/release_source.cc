#include "base/busy_error.h"
#include "fileserver/jobs/cancellation.h"
#include "fileserver/jobs/pull.h"
#include "fileserver/jobs/release.h"
#include "fileserver/jobs/release_quorum.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kRetryInterval = 20ms;
constexpr Duration kTemporaryStagingTimeout = 500ms;

// Shared with the calls to the copies, which can outlast the release.
struct StagingRound {
  ReleaseQuorum quorum;
  Signal changed;
};

// A resumed job keeps its snapshot, because an earlier process may already have reported it.
Task<Result<SnapshotId>> take_snapshot(Context& context, StoredCopy copy,
                                       const pb::VolumeEntry& entry) {
  const std::string label = make_job_label(entry.job().id());
  const uint64_t source_release = entry.job().source_release();
  const auto add_label = [&](volume::Transaction& transaction) -> Result<> {
    const pb::VolumeMetadata& metadata = transaction.get_metadata();
    if (volume::find_snapshot(metadata, label) != nullptr) return {};
    if (source_release == 0) {
      if (volume::find_snapshot(metadata, kUnfinishedRestoreLabel) != nullptr) {
        return make_error(ErrorCode::kConflict,
                          "the restore of volume {} has not added the release's mount points. {}",
                          entry.name(), kUnfinishedRestoreRemedy);
      }
      TRY(context.files.recall_backlog(VolumeId{entry.id()}, transaction));
      TRY_ASSIGN(const volume::SnapshotPin pin, transaction.create_snapshot());
      return transaction.set_label(label, SnapshotId{pin->id()});
    }
    const bool is_former =
        source_release == entry.release() && entry.release_incarnation() != entry.incarnation();
    const SnapshotId earlier = get_labelled_snapshot(
        metadata, is_former ? kFormerReleaseLabel : make_release_label(source_release));
    if (earlier != SnapshotId{}) return transaction.set_label(label, earlier);
    return make_error(ErrorCode::kStale, "release {} of volume {} is not retained", source_release,
                      entry.name());
  };
  CO_TRY_ASSIGN(const ScopedClaim claim,
                co_await context.claims.acquire_scoped_claim(make_job_claim(entry, "release")));
  CO_TRY(check_online(copy.get_status()));
  CO_TRY(co_await context.volumes.commit(copy, context.claims.make_guard(*claim, add_label)));
  co_return get_labelled_snapshot(*copy.get_metadata(), label);
}

// Retries only while the release needs this copy. Otherwise the copy catches up by itself.
Task<Result<>> stage_on_copy(Context& context, std::string server,
                             pb::StageRelease::Request request, const ReleaseQuorum& quorum) {
  const LocalVolume& local = context.volumes.get_volume(VolumeId{request.entry().id()});

  CO_TRY_ASSIGN(rpc::Channel* const channel, context.peers.get_channel(server));
  while (true) {
    auto reply = co_await channel->call_until_admitted<pb::StageRelease>(
        request, Clock::now() + kTransferTimeout);
    if (reply) co_return {};
    co_await context.loop.sleep_for(kRetryInterval);
    // Stopping just before the quorum does puts the cause in the job's error.
    const bool is_last_attempt =
        quorum.get_decision(Clock::now() + 1s) != ReleaseQuorum::Decision::kWait;
    if (!is_transient(reply.error()) || !quorum.needs_second_holder() || is_last_attempt ||
        !local.is_job_active(request.entry().job().id())) {
      co_return std::unexpected(reply.error());
    }
  }
}

std::shared_ptr<StagingRound> start_staging(Context& context, const pb::VolumeEntry& entry,
                                            const pb::SnapshotSource& source,
                                            bool selects_temporary) {
  std::vector<std::string> servers;
  for (const pb::ReplicaEntry& replica : entry.replicas()) {
    // A temporary copy that is being filled catches up afterwards.
    if (replica.is_temporary() && replica.release() == 0) continue;
    if (replica.is_temporary() == selects_temporary) servers.push_back(replica.server());
  }
  auto round =
      std::make_shared<StagingRound>(ReleaseQuorum(context.self.name, servers, Clock::now()));
  pb::StageRelease::Request request;
  *request.mutable_source() = source;
  *request.mutable_entry() = entry;
  for (const std::string& server : servers) {
    spawn_task(stage_on_copy(context, server, request, round->quorum),
               [round, server](const Result<>& result) {
                 round->quorum.record_reply(server, result, Clock::now());
                 round->changed.notify();
               });
  }
  return round;
}

// They follow the configured copies, so that they take none of the source's link from those. A
// small release thus keeps them in service. Returns those that have sealed it in time.
Task<std::vector<std::string>> stage_on_temporary_copies(Context& context,
                                                         const pb::VolumeEntry& entry,
                                                         const pb::SnapshotSource& source) {
  const auto round = start_staging(context, entry, source, /*selects_temporary=*/true);
  const TimePoint deadline = Clock::now() + kTemporaryStagingTimeout;
  while (Clock::now() < deadline &&
         round->quorum.get_decision(Clock::now()) == ReleaseQuorum::Decision::kWait) {
    co_await round->changed.wait_for(context.loop, deadline - Clock::now());
  }
  co_return round->quorum.get_sealed_copies();
}

}  // namespace

Task<StepResult> release_volume(Context& context, LocalVolume& local,
                                const pb::VolumeEntry& entry) {
  const StoredCopy copy = local.read_write;
  CO_TRY_ASSIGN(
      const ScopeGuard permit,
      co_await acquire_job_permit(context, local, entry.job().id(), &SourcePermits::releases));
  Result<SnapshotId> snapshot = co_await take_snapshot(context, copy, entry);
  // After the controller's growing delay, the mount could have its lease again.
  while (!snapshot && snapshot.error().detail == kParkedCallDetail) {
    co_await context.loop.sleep_for(kRetryInterval);
    if (!local.is_job_active(entry.job().id())) co_return std::nullopt;
    snapshot = co_await take_snapshot(context, copy, entry);
  }
  if (!snapshot) {
    if (is_transient(snapshot.error())) co_return std::unexpected(snapshot.error());
    co_return make_completion(entry, std::unexpected(snapshot.error()));
  }

  const pb::SnapshotSource source = make_source(context, copy, *snapshot);
  const auto round = start_staging(context, entry, source, /*selects_temporary=*/false);
  ReleaseQuorum& quorum = round->quorum;
  while (quorum.get_decision(Clock::now()) == ReleaseQuorum::Decision::kWait) {
    const uint64_t progress = local.get_progress();
    const uint64_t transit_count = local.transit_count;
    co_await round->changed.wait_for(context.loop, kProgressCheckInterval);
    // A copy that needs seconds for a chunk is awaited only if the release would otherwise fail.
    if (local.get_progress() != progress ||
        (local.transit_count != transit_count && quorum.needs_second_holder()))
      quorum.record_progress(Clock::now());
    if (!local.is_job_active(entry.job().id())) co_return std::nullopt;
  }
  if (quorum.get_decision(Clock::now()) == ReleaseQuorum::Decision::kFail) {
    co_return make_completion(entry,
                              make_error(ErrorCode::kUnavailable, "{}", quorum.describe_failure()));
  }
  pb::JobCompletion completion = make_completion(entry);
  completion.set_snapshot_id(std::to_underlying(*snapshot));
  completion.set_incarnation(source.incarnation());
  completion.set_last_release(get_current_release(*copy.get_metadata()));
  for (const std::string& server : quorum.get_sealed_copies())
    completion.add_sealed_servers(server);
  for (const std::string& server : co_await stage_on_temporary_copies(context, entry, source))
    completion.add_sealed_servers(server);
  co_return completion;
}

}  // namespace cellfs::fileserver
