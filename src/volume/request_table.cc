#include "volume/request_table.h"

#include "base/busy_error.h"

namespace cellfs::volume {

void RequestTable::Session::add_record(pb::ExecutedRequest record) {
  watermark = std::max(watermark, record.watermark());
  activity_time = Clock::now();
  const uint64_t sequence = record.sequence();
  const bool is_new = records.insert_or_assign(sequence, std::move(record)).second;
  if (is_new && user_record_count != nullptr) ++*user_record_count;
}

void RequestTable::Session::erase_oldest_record(store::Batch& batch) {
  const auto oldest = records.extract(records.begin());
  batch.erase(make_request_key(SessionId{oldest.mapped().session_id()}, oldest.key()));
  if (user_record_count != nullptr) --*user_record_count;
}

void RequestTable::Shard::index_session(SessionId id, const Session& session, StorageId volume) {
  if (session.records.empty() || session.records.begin()->second.storage_id() != volume)
    sessions_by_volume.emplace(volume, id);
}

std::vector<SessionId> RequestTable::Shard::list_sessions(StorageId volume) const {
  std::vector<SessionId> ids;
  for (auto next = sessions_by_volume.lower_bound({volume, SessionId{}});
       next != sessions_by_volume.end() && next->first == volume; ++next) {
    ids.push_back(next->second);
  }
  return ids;
}

std::atomic<size_t>& RequestTable::get_record_count(PrincipalId user) {
  const std::lock_guard lock(users_mutex_);
  return record_counts_by_user_[user];
}

Result<std::optional<std::string>> RequestTable::find_result(const RequestId& request) {
  Shard& shard = get_shard(request.session);
  const std::lock_guard lock(shard.mutex);
  Session& session = shard.sessions[request.session];
  if (session.user_record_count == nullptr) {
    session.user_record_count = &get_record_count(request.user);
    *session.user_record_count += session.records.size();
  }
  if (request.sequence < session.watermark) {
    return make_error(ErrorCode::kOutcomeUnknown, "sequence {} is below the session's watermark {}",
                      request.sequence, session.watermark);
  }
  const auto record = session.records.find(request.sequence);
  if (record != session.records.end()) return record->second.result();
  const bool erases_record =
      !session.records.empty() &&
      session.records.begin()->first < std::min(request.watermark, request.sequence);
  if (erases_record || *session.user_record_count < max_records_per_user_) return std::nullopt;
  return make_busy_error(
      1s, fmt::format("the user's clients have not confirmed the results of {} mutations",
                      max_records_per_user_));
}

void RequestTable::add_record(pb::ExecutedRequest record, store::Batch& batch) {
  const SessionId id{record.session_id()};
  Shard& shard = get_shard(id);
  const std::lock_guard lock(shard.mutex);
  Session& session = shard.sessions[id];
  const std::string key = make_request_key(id, record.sequence());
  if (session.records.contains(record.sequence())) batch.erase(key);  // Its volume has moved back.
  batch.insert(key, record.SerializeAsString());
  shard.index_session(id, session, record.storage_id());
  session.add_record(std::move(record));
  while (!session.records.empty() && session.records.begin()->first < session.watermark) {
    session.erase_oldest_record(batch);
  }
}

void RequestTable::load_record(pb::ExecutedRequest record) {
  const SessionId id{record.session_id()};
  Shard& shard = get_shard(id);
  const std::lock_guard lock(shard.mutex);
  shard.index_session(id, shard.sessions[id], record.storage_id());
  shard.sessions[id].add_record(std::move(record));
}

std::vector<pb::ExecutedRequest> RequestTable::list_records(StorageId volume) {
  std::vector<pb::ExecutedRequest> records;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    for (const SessionId id : shard.list_sessions(volume)) {
      for (const auto& [sequence, record] : shard.sessions.at(id).records) {
        if (record.storage_id() == volume) records.push_back(record);
      }
    }
  }
  return records;
}

void RequestTable::erase_records(StorageId volume, store::Batch& batch) {
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    for (const SessionId id : shard.list_sessions(volume)) {
      Session& session = shard.sessions.at(id);
      const size_t erased_count = std::erase_if(session.records, [&](const auto& entry) {
        const bool is_erased = entry.second.storage_id() == volume;
        if (is_erased) batch.erase(make_request_key(id, entry.first));
        return is_erased;
      });
      if (session.user_record_count != nullptr) *session.user_record_count -= erased_count;
      shard.sessions_by_volume.erase({volume, id});
    }
  }
}

void RequestTable::erase_idle_sessions(TimePoint idle_since, store::Batch& batch) {
  const int64_t now_ns = get_wall_time_ns();
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    for (auto& [id, session] : shard.sessions) {
      if (session.activity_time >= idle_since) continue;
      while (!session.records.empty() &&
             session.records.begin()->second.retention_end_ns() < now_ns) {
        session.erase_oldest_record(batch);
      }
    }
    erase_if(shard.sessions, [](const auto& entry) { return entry.second.records.empty(); });
    std::erase_if(shard.sessions_by_volume,
                  [&](const auto& entry) { return !shard.sessions.contains(entry.second); });
  }
}

}  // namespace cellfs::volume
