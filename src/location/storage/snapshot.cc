#include "location/storage/snapshot.h"

#include "base/checksum.h"
#include "base/record_format.h"

namespace cellfs::location {
namespace {

constexpr std::string_view kFileKind = "snapshot";
constexpr size_t kChunkRecordCount = 1000;

void load_chunk(Database& database, pb::SnapshotChunk& chunk) {
  if (chunk.has_counters()) database.counters = chunk.counters();
  if (chunk.has_token_keys()) database.token_keys = chunk.token_keys();
  for (const auto& server : chunk.servers()) database.servers[server.name()] = server;
  for (auto& entry : *chunk.mutable_volumes()) database.volumes.put(std::move(entry));
  for (const auto& dropped : chunk.dropped_volumes()) {
    database.volumes.put_dropped(dropped.server(), dropped.volume_id(), dropped.generation());
  }
  for (auto& record : *chunk.mutable_completions()) database.ended_jobs.add(std::move(record));
  for (auto& record : *chunk.mutable_principals()) database.directory.put(std::move(record));
  for (auto& record : *chunk.mutable_requests()) database.requests.add(std::move(record));
  for (auto& record : *chunk.mutable_audit_records()) database.audit_log.add(std::move(record));
}

}  // namespace

SnapshotEncoder::SnapshotEncoder(Database& database)
    : volumes_(database.volumes), base_(database.applied), data_(make_file_header(kFileKind)) {
  volumes_.start_scan();
  *get_chunk().mutable_counters() = database.counters;
  *get_chunk().mutable_token_keys() = database.token_keys;
  for (const auto& [name, server] : database.servers) *get_chunk().add_servers() = server;
  for (const auto& [server, feed] : database.volumes.get_feeds()) {
    for (const auto& [id, generation] : feed.drop_generations_by_id) {
      pb::DroppedVolume& dropped = *get_chunk().add_dropped_volumes();
      dropped.set_server(server);
      dropped.set_volume_id(id);
      dropped.set_generation(generation);
    }
  }
  for (const auto& record : database.ended_jobs.get_records()) {
    *get_chunk().add_completions() = record;
  }
  for (const auto& [generation, id] : database.directory.get_ids_by_generation()) {
    *get_chunk().add_principals() = *database.directory.find_by_id(id);
  }
  for (const auto& record : database.requests.get_records()) {
    *get_chunk().add_requests() = record;
  }
  for (const auto& record : database.audit_log.get_records()) {
    *get_chunk().add_audit_records() = record;
  }
}

pb::SnapshotChunk& SnapshotEncoder::get_chunk() {
  return record_count_++ % kChunkRecordCount == 0 ? chunks_.emplace_back() : chunks_.back();
}

bool SnapshotEncoder::copy_volumes(size_t max_count) {
  return volumes_.continue_scan(max_count, *chunks_.emplace_back().mutable_volumes());
}

size_t SnapshotEncoder::encode_copies() {
  for (const pb::SnapshotChunk& chunk : std::exchange(chunks_, {})) append_record(data_, chunk);
  return data_.size();
}

std::string SnapshotEncoder::finish_encoding() {
  encode_copies();
  pb::SnapshotChunk last_chunk;
  *last_chunk.mutable_base() = base_;
  last_chunk.set_prefix_checksum(compute_checksum(data_));
  append_record(data_, last_chunk);
  return std::move(data_);
}

std::string encode_snapshot(Database& database) {
  SnapshotEncoder encoder(database);
  while (encoder.copy_volumes()) encoder.encode_copies();
  return encoder.finish_encoding();
}

Result<Database> decode_snapshot(std::string_view data) {
  std::string_view remainder = data;
  TRY(take_file_header(remainder, kFileKind));
  Database database;
  while (true) {
    const std::string_view prefix = data.substr(0, data.size() - remainder.size());
    pb::SnapshotChunk chunk;
    if (!take_record(remainder, chunk) ||
        (chunk.has_base() && chunk.prefix_checksum() != compute_checksum(prefix))) {
      return make_error(ErrorCode::kCorrupt, "the snapshot is damaged at or before offset {}",
                        prefix.size());
    }
    load_chunk(database, chunk);
    if (!chunk.has_base()) continue;
    database.applied = chunk.base();
    return database;
  }
}

}  // namespace cellfs::location
