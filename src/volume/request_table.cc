#include "volume/request_table.h"

namespace cellfs::volume {

void RequestTable::Session::add_record(pb::ExecutedRequest record) {
  watermark = std::max(watermark, record.watermark());
  last_time_ns = std::max(last_time_ns, record.time_ns());
  const uint64_t sequence = record.sequence();
  records.insert_or_assign(sequence, std::move(record));
}

Result<std::optional<std::string>> RequestTable::find_result(const RequestId& request) {
  Shard& shard = get_shard(request.session);
  const std::lock_guard lock(shard.mutex);
  const auto entry = shard.sessions.find(request.session);
  if (entry == shard.sessions.end()) return std::nullopt;
  const Session& session = entry->second;
  if (request.sequence < session.watermark) {
    return make_error(ErrorCode::kOutcomeUnknown, "sequence {} is below the session's watermark {}",
                      request.sequence, session.watermark);
  }
  const auto record = session.records.find(request.sequence);
  if (record == session.records.end()) return std::nullopt;
  return record->second.result();
}

void RequestTable::add_record(pb::ExecutedRequest record, store::Batch& batch) {
  ++added_count_;
  const SessionId id{record.session_id()};
  Shard& shard = get_shard(id);
  const std::lock_guard lock(shard.mutex);
  Session& session = shard.sessions[id];
  const std::string key = make_request_key(id, record.sequence());
  if (session.records.contains(record.sequence())) batch.erase(key);  // Its volume has moved back.
  batch.insert(key, record.SerializeAsString());
  session.add_record(std::move(record));
  while (!session.records.empty() && session.records.begin()->first < session.watermark) {
    batch.erase(make_request_key(id, session.records.begin()->first));
    session.records.erase(session.records.begin());
  }
}

void RequestTable::load_record(pb::ExecutedRequest record) {
  const SessionId id{record.session_id()};
  Shard& shard = get_shard(id);
  const std::lock_guard lock(shard.mutex);
  shard.sessions[id].add_record(std::move(record));
}

std::vector<pb::ExecutedRequest> RequestTable::list_records(StorageId volume) {
  std::vector<pb::ExecutedRequest> records;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    for (const auto& [id, session] : shard.sessions) {
      for (const auto& [sequence, record] : session.records) {
        if (record.storage_id() == volume) records.push_back(record);
      }
    }
  }
  return records;
}

void RequestTable::erase_idle_sessions(int64_t idle_since_ns, store::Batch& batch) {
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    std::erase_if(shard.sessions, [&](const auto& entry) {
      const auto& [id, session] = entry;
      if (session.last_time_ns >= idle_since_ns) return false;
      for (const auto& [sequence, record] : session.records)
        batch.erase(make_request_key(id, sequence));
      return true;
    });
  }
}

}  // namespace cellfs::volume
