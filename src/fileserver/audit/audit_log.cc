#include "fileserver/audit/audit_log.h"

#include <algorithm>
#include <numeric>

#include "base/clock.h"

namespace cellfs::fileserver {
namespace {

using volume::RecordTable;

constexpr int kCategoryBits = 2;
constexpr int kChunkNumberBits = 30;
constexpr uint64_t kIndexId = 0;  // In the table of tails. No user has the ID 0.

// It is also the ID of the ring's tail.
uint64_t make_ring_id(PrincipalId user, AuditCategory category) {
  return uint64_t{static_cast<uint32_t>(user)} << kCategoryBits | std::to_underlying(category);
}

uint64_t make_chunk_id(uint64_t ring, uint32_t number) {
  return ring << kChunkNumberBits | number % (uint32_t{1} << kChunkNumberBits);
}

template <typename Message>
Result<Message> parse_value(const std::string& value) {
  Message message;
  if (message.ParseFromString(value)) return message;
  return make_error(ErrorCode::kCorrupt, "the volume has a malformed {}", message.GetTypeName());
}

Result<pb::FileAuditIndex> load_index(volume::Transaction& transaction) {
  TRY_ASSIGN(const std::string value, transaction.get_record(RecordTable::kAuditTails, kIndexId));
  TRY_ASSIGN(pb::FileAuditIndex index, parse_value<pb::FileAuditIndex>(value));
  if (index.first_numbers_size() == index.rings_size() &&
      index.chunk_counts_size() == index.rings_size()) {
    return index;
  }
  return make_error(ErrorCode::kCorrupt, "the lists of the volume's audit index differ in length");
}

void erase_ring(pb::FileAuditIndex& index, int position) {
  const auto erase_element = [&](auto* list) { list->erase(list->begin() + position); };
  erase_element(index.mutable_rings());
  erase_element(index.mutable_first_numbers());
  erase_element(index.mutable_chunk_counts());
}

Result<> drop_oldest_chunk(volume::Transaction& transaction, pb::FileAuditIndex& index,
                           int position) {
  const uint32_t number = index.first_numbers(position);
  TRY(transaction.set_record(RecordTable::kAuditChunks,
                             make_chunk_id(index.rings(position), number), {}));
  index.set_first_numbers(position, number + 1);
  index.set_chunk_counts(position, index.chunk_counts(position) - 1);
  if (index.chunk_counts(position) == 0) erase_ring(index, position);
  return {};
}

// Returns the number of the next chunk.
Result<uint32_t> seal_tail(volume::Transaction& transaction, uint64_t ring, std::string tail,
                           const AuditLimits& limits) {
  TRY_ASSIGN(const auto chunk, parse_value<pb::FileAuditChunk>(tail));
  TRY(transaction.set_record(RecordTable::kAuditChunks, make_chunk_id(ring, chunk.number()),
                             std::move(tail)));
  TRY_ASSIGN(pb::FileAuditIndex index, load_index(transaction));
  const auto& counts = index.chunk_counts();
  uint32_t chunk_count = 1;
  const int position = std::ranges::find(index.rings(), ring) - index.rings().begin();
  if (position < index.rings_size()) {
    chunk_count += counts[position];
    erase_ring(index, position);
  }
  index.add_rings(ring);
  index.add_first_numbers(chunk.number() + 1 - chunk_count);
  index.add_chunk_counts(chunk_count);
  if (chunk_count > limits.ring_chunk_count) {
    TRY(drop_oldest_chunk(transaction, index, index.rings_size() - 1));
  } else if (std::reduce(counts.begin(), counts.end()) > limits.volume_chunk_count) {
    TRY(drop_oldest_chunk(transaction, index, std::ranges::max_element(counts) - counts.begin()));
  }
  TRY(transaction.set_record(RecordTable::kAuditTails, kIndexId, index.SerializeAsString()));
  return chunk.number() + 1;
}

}  // namespace

Result<> append_audit_record(volume::Transaction& transaction, PrincipalId user,
                             AuditCategory category, pb::FileAuditRecord record,
                             const AuditLimits& limits) {
  const uint64_t ring = make_ring_id(user, category);
  TRY_ASSIGN(std::string tail, transaction.get_record(RecordTable::kAuditTails, ring));
  record.set_time_ns(get_wall_time_ns());
  record.set_volume_version(transaction.get_usage().version);
  pb::FileAuditChunk addition;
  addition.mutable_records()->Add(std::move(record));
  if (!tail.empty() && tail.size() + addition.ByteSizeLong() > limits.chunk_bytes) {
    TRY_ASSIGN(const uint32_t number,
               seal_tail(transaction, ring, std::exchange(tail, {}), limits));
    addition.set_number(number);
  }
  addition.AppendToString(&tail);
  return transaction.set_record(RecordTable::kAuditTails, ring, std::move(tail));
}

Result<bool> has_audit_records(const volume::Volume& volume, PrincipalId user) {
  const uint64_t first_id = make_ring_id(user, {});
  TRY_ASSIGN(const pb::VolumeRecords tails, volume.list_records(RecordTable::kAuditTails, first_id,
                                                                first_id + (1 << kCategoryBits)));
  return !tails.records().empty();
}

Result<AuditLog> load_audit_log(const volume::Volume& volume) {
  std::map<uint64_t, std::map<uint32_t, pb::FileAuditChunk>> rings;
  // In this order, a tail that is sealed meanwhile is replaced by its chunk.
  for (const auto& [table, shift] : {std::pair(RecordTable::kAuditTails, 0),
                                     std::pair(RecordTable::kAuditChunks, kChunkNumberBits)}) {
    TRY_ASSIGN(const pb::VolumeRecords values,
               volume.list_records(table, kIndexId + 1, UINT64_MAX));
    for (const pb::VolumeRecords::Record& value : values.records()) {
      TRY_ASSIGN(auto chunk, parse_value<pb::FileAuditChunk>(value.value()));
      const uint32_t number = chunk.number();
      if (!chunk.records().empty()) rings[value.id() >> shift][number] = std::move(chunk);
    }
  }
  AuditLog log;
  for (auto& [ring, chunks] : rings) {
    const PrincipalId user{static_cast<int32_t>(ring >> kCategoryBits)};
    if (const auto& [number, oldest] = *chunks.begin(); number > 0) {
      int64_t& time_ns = log.expiry_times_ns[user];
      time_ns = std::max(time_ns, oldest.records(0).time_ns());
    }
    for (auto& [number, chunk] : chunks) {
      for (pb::FileAuditRecord& record : *chunk.mutable_records())
        log.entries.push_back({user, std::move(record)});
    }
  }
  std::ranges::sort(log.entries, std::greater(),
                    [](const AuditLog::Entry& entry) { return get_audit_position(entry.record); });
  return log;
}

}  // namespace cellfs::fileserver
