#include "maintenance/restore.h"

#include "maintenance/held_claim.h"

namespace cellfs::maintenance {
namespace {

// A call can wait while the server copies the replaced volume's snapshots.
constexpr Duration kRestoreCallTimeout = 24h;

Task<Result<>> send_chunk(Tool& tool, std::string server, pb::WriteRestore::Request request) {
  CO_TRY(co_await tool.call<pb::WriteRestore>(std::move(server), std::move(request),
                                              kRestoreCallTimeout));
  co_return {};
}

Task<Result<>> send_stream(Tool& tool, std::string server, pb::Claim claim,
                           ChunkProducer produce_chunks, RestoreReport& report) {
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

}  // namespace

Task<Result<RestoreReport>> run_restore_job(Tool& tool, pb::VolumeEntry entry,
                                            bool discards_current, ChunkProducer produce_chunks) {
  const pb::Job& job = entry.job();
  pb::BeginRestore::Request request;
  request.set_volume_id(entry.id());
  request.set_job_id(job.id());
  request.set_holder(tool.get_holder_name());
  request.set_discards_replaced(discards_current);
  const auto begun = co_await tool.call<pb::BeginRestore>(job.server(), request);
  Result<> result = begun ? Result<>() : std::unexpected(begun.error());
  RestoreReport report{.server = job.server()};
  if (begun) {
    result = co_await run_under_claim(
        tool, job.server(), begun->claim(),
        send_stream(tool, job.server(), begun->claim(), std::move(produce_chunks), report));
  } else {
    pb::CancelJob::Request cancel_request;
    cancel_request.set_job_id(job.id());
    (void)co_await tool.get_location().write<pb::CancelJob>(cancel_request, tool.get_deadline(5s));
  }
  // After a failure too, so that the volume is free when the command returns.
  const auto completion =
      co_await tool.get_location().wait_for_job(job.id(), tool.get_deadline(result ? 2min : 5s));
  if (!completion) co_return std::unexpected(result ? completion.error() : result.error());
  report.replaced_volume_name = completion->replaced_volume_name();
  co_return report;
}

Task<Result<RestoreReport>> restore_volume(Tool& tool, RestoreTarget target,
                                           stream::RecordSource& source) {
  CO_TRY_ASSIGN(const auto header,
                co_await tool.run_on_worker([&] { return source.read_record(); }));
  client::LocationClient& location = tool.get_location();
  const auto existing = co_await location.lookup_volume(
      target.name, client::Consistency::kLinearizable, tool.get_deadline());
  pb::VolumeEntry entry;
  if (existing) {
    if (target.must_be_new) {
      co_return make_error(ErrorCode::kExists, "volume {} exists: choose another name",
                           target.name);
    }
    CO_TRY_ASSIGN(
        entry, co_await location.start_job(VolumeId{existing->volume().id()}, pb::JOB_KIND_RESTORE,
                                           target.server, tool.get_deadline()));
  } else if (existing.error().code == ErrorCode::kNoSuchVolume) {
    CO_TRY_ASSIGN(entry, co_await create_empty_volume(tool, target.name, target.server,
                                                      header->header().settings()));
  } else {
    co_return std::unexpected(existing.error());
  }

  stream::Encoder encoder;
  encoder.add_record(*header);
  DamageCountingSource counting_source(source);
  const auto produce_chunks = [&](ChunkSink sink) {
    return encode_records(tool, counting_source, encoder, std::move(sink));
  };
  CO_TRY_ASSIGN(RestoreReport report,
                co_await run_restore_job(tool, entry, target.discards_current, produce_chunks));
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
