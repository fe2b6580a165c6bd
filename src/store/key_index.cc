#include "store/key_index.h"

#include <algorithm>

#include "base/prefetch.h"
#include "base/thread_priority.h"

namespace cellfs::store {
namespace {

uint64_t get_prefix(std::string_view key) { return take_ordered(key); }

}  // namespace

KeyIndex::Shard& KeyIndex::get_shard(std::string_view key) const {
  return shards_[get_prefix(key) % shards_.size()];
}

void KeyIndex::apply_operations(std::string_view operations, bool is_replay) {
  for (std::string_view rest = operations; !rest.empty();) {
    const std::string_view key = take_operation(rest).key;
    if (!key.empty()) prefetch_for_write(&get_shard(key));
  }
  std::unique_lock<std::mutex> lock;
  int64_t added_bytes = 0;
  while (!operations.empty()) {
    Operation operation = take_operation(operations);
    if (operation.key.empty()) continue;
    // After a crash during a checkpoint, the tables can be ahead of the replayed log.
    if (is_replay && operation.type == OperationType::kInsert) operation.type = OperationType::kPut;
    Shard& shard = get_shard(operation.key);
    if (lock.mutex() != &shard.mutex) {
      if (lock) lock.unlock();
      lock = std::unique_lock(shard.mutex);
    }
    added_bytes += shard.recent.add_operation(operation);
  }
  recent_bytes_ += added_bytes;
}

Result<std::optional<std::string>> KeyIndex::get(std::string_view key) const {
  yield_if_low_priority();
  {
    Shard& shard = get_shard(key);
    const std::lock_guard lock(shard.mutex);
    for (UpdateBuffer* layer : {&shard.recent, &shard.frozen}) {
      const Updates& updates = layer->get_updates();
      if (const auto entry = updates.find(key); entry != updates.end()) return entry->second.value;
    }
  }
  return tables_.get(key);
}

Result<std::vector<KeyValue>> KeyIndex::scan(KeyRange& range, size_t count) const {
  yield_if_low_priority();
  Shard& shard = get_shard(range.begin);
  KeyRange page = range;  // Shrinks to what every layer has covered.
  Updates updates;
  std::unique_lock lock(shard.mutex);
  const uint64_t freeze_count = shard.freeze_count;
  for (const Updates* layer : {&shard.recent.get_updates(), &shard.frozen.get_updates()}) {
    size_t copied_count = 0;
    for (auto entry = layer->lower_bound(page.begin);
         entry != layer->end() && entry->first < page.end; ++entry) {
      updates.insert(updates.end(), *entry);
      if (++copied_count == count) page.end = get_successor(entry->first);
    }
  }
  lock.unlock();

  TRY_ASSIGN(std::vector<KeyValue> stored_entries, tables_.scan(page, count));
  if (stored_entries.size() == count) page.end = get_successor(stored_entries.back().key);
  std::vector<KeyValue> entries;
  lock.lock();
  // The tables may now be newer than `updates`.
  if (shard.freeze_count != freeze_count) return entries;
  lock.unlock();

  entries.reserve(stored_entries.size() + updates.size());
  auto stored = stored_entries.begin();
  for (auto& [key, update] : updates) {
    if (key >= page.end) break;
    for (; stored != stored_entries.end() && stored->key <= key; ++stored) {
      if (stored->key != key) entries.push_back(std::move(*stored));
    }
    if (update.value) entries.push_back({key, *std::move(update.value)});
  }
  std::move(stored, stored_entries.end(), std::back_inserter(entries));
  range.begin = std::move(page.end);
  return entries;
}

void KeyIndex::freeze_updates() {
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    CHECK(shard.frozen.get_updates().empty());
    std::swap(shard.frozen, shard.recent);
    ++shard.freeze_count;
  }
  recent_bytes_ = 0;
}

Result<> KeyIndex::write_frozen_updates() {
  std::map<uint64_t, std::vector<TableUpdate>> updates_by_prefix;
  for (Shard& shard : shards_) {
    std::unique_lock lock(shard.mutex);
    const Updates& frozen = shard.frozen.get_updates();  // Constant from now on.
    lock.unlock();
    for (const auto& [key, update] : frozen) {
      yield_if_low_priority();
      updates_by_prefix[get_prefix(key)].push_back({key, update.value});
    }
  }
  std::vector<TableUpdate> updates;
  for (const auto& [prefix, part] : updates_by_prefix)
    updates.insert(updates.end(), part.begin(), part.end());
  if (updates.empty()) return {};
  TRY(tables_.ingest(updates));
  for (Shard& shard : shards_) {
    yield_if_low_priority();
    UpdateBuffer written;  // Destroyed outside the lock.
    const std::lock_guard lock(shard.mutex);
    std::swap(written, shard.frozen);
  }
  return {};
}

}  // namespace cellfs::store
