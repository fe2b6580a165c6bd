#include "store/key_index.h"

#include <algorithm>

#include "base/limits.h"
#include "base/prefetch.h"
#include "store/background_work.h"

namespace cellfs::store {
namespace {

// A run of insertions has far fewer CPU cache misses than single ones.
constexpr size_t kMergeBytes = 64 * kKiB;
// Patched values mostly replace each other. Unmerged, they would fill the memory of a checkpoint
// with few keys, and its small table would multiply the work of compactions.
constexpr size_t kPatchedMergeBytes = 16 * kKiB;
// Bounds the time for which a reader merges if the merging thread falls behind.
constexpr size_t kMaxAppendedBytes = 2 * kMiB;

uint64_t get_prefix(std::string_view key) { return take_ordered(key); }

}  // namespace

KeyIndex::Shard& KeyIndex::get_shard(std::string_view key) const {
  const uint64_t prefix = get_prefix(key);
  return shards_[prefix == 0 ? 0 : 1 + prefix % (shards_.size() - 1)];
}

void KeyIndex::apply_operations(std::string_view operations,
                                std::deque<std::string>& patched_values, bool is_replay) {
  for (std::string_view rest = operations; !rest.empty();) {
    const std::string_view key = take_operation(rest).key;
    if (!key.empty()) prefetch_for_write(&get_shard(key));
  }
  std::unique_lock<std::mutex> lock;
  int64_t added_bytes = 0;
  std::vector<Shard*> full_shards;
  Shard* overdue_shard = nullptr;
  while (!operations.empty()) {
    Operation operation = take_operation(operations);
    if (operation.key.empty()) continue;
    // After a crash during a checkpoint, the tables can be ahead of the replayed log.
    if (is_replay && operation.type == OperationType::kInsert) operation.type = OperationType::kPut;
    const bool is_patch = operation.type == OperationType::kPatch;
    if (is_patch) operation = {OperationType::kPut, operation.key, patched_values.at(0)};
    Shard& shard = get_shard(operation.key);
    if (lock.mutex() != &shard.append_mutex) {
      if (lock) lock.unlock();
      lock = std::unique_lock(shard.append_mutex);
    }
    const size_t old_size = shard.appended_operations.size();
    append_operation(shard.appended_operations, operation);
    const size_t new_size = shard.appended_operations.size();
    added_bytes += new_size - old_size;
    if (is_patch) patched_values.pop_front();
    if (new_size > (is_patch ? kPatchedMergeBytes : kMergeBytes) &&
        !std::exchange(shard.is_merge_posted, true)) {
      full_shards.push_back(&shard);
    }
    if (new_size > kMaxAppendedBytes) overdue_shard = &shard;
  }
  lock = {};
  recent_bytes_ += added_bytes;
  if (overdue_shard != nullptr) merge_shard(*overdue_shard);
  for (Shard* shard : full_shards) {
    merger_.post([this, shard] {
      set_background_account(nullptr, sched::kUrgentAccount);
      yield_to_users();
      merge_shard(*shard);
    });
  }
}

void KeyIndex::take_appended_operations(Shard& shard) {
  const std::lock_guard lock(shard.append_mutex);
  shard.is_merge_posted = false;
  shard.recent.add_operations(std::exchange(shard.appended_operations, {}));
}

const Updates& KeyIndex::merge_recent_updates(Shard& shard) const {
  take_appended_operations(shard);
  const Updates& updates = shard.recent.get_updates();
  if (const int64_t change = shard.recent.take_memory_change()) recent_bytes_ += change;
  return updates;
}

void KeyIndex::merge_shard(Shard& shard) const {
  const std::lock_guard lock(shard.mutex);
  if (&shard == &shards_.front() && !shard.recent.has_merged_updates())
    return take_appended_operations(shard);
  merge_recent_updates(shard);
}

Result<std::optional<std::string>> KeyIndex::get(std::string_view key) const {
  yield_to_users();
  {
    Shard& shard = get_shard(key);
    const std::lock_guard lock(shard.mutex);
    for (const Updates* layer : {&merge_recent_updates(shard), &shard.frozen.get_updates()}) {
      if (const auto entry = layer->find(key); entry != layer->end()) return entry->second.value;
    }
  }
  return tables_.get(key);
}

Result<std::vector<KeyValue>> KeyIndex::scan(KeyRange& range, size_t count) const {
  yield_to_users();
  Shard& shard = get_shard(range.begin);
  KeyRange page = range;  // Shrinks to what every layer has covered.
  Updates updates;
  std::unique_lock lock(shard.mutex);
  const uint64_t freeze_count = shard.freeze_count;
  for (const Updates* layer : {&merge_recent_updates(shard), &shard.frozen.get_updates()}) {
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
    take_appended_operations(shard);
    std::swap(shard.frozen, shard.recent);
    ++shard.freeze_count;
  }
  recent_bytes_ = 0;
}

Result<> KeyIndex::write_frozen_updates(const pb::StoreCheckpoint& checkpoint) {
  std::map<uint64_t, std::vector<TableUpdate>> updates_by_prefix;
  const auto add_update = [&](const TableUpdate& update) {
    yield_to_users();
    updates_by_prefix[get_prefix(update.key)].push_back(update);
  };
  std::vector<OperationRuns> used_runs;  // A reader that merges them drops the shard's references.
  for (Shard& shard : shards_) {
    std::unique_lock lock(shard.mutex);
    if (!shard.frozen.has_merged_updates()) {
      used_runs.push_back(shard.frozen.get_unmerged_runs());
      lock.unlock();
      std::ranges::for_each(coalesce_operations(used_runs.back()), add_update);
      continue;
    }
    const Updates& frozen = shard.frozen.get_updates();  // Constant from now on.
    lock.unlock();
    for (const auto& [key, update] : frozen) add_update({key, update.value});
  }
  std::vector<TableUpdate> updates;
  for (const auto& [prefix, part] : updates_by_prefix)
    updates.insert(updates.end(), part.begin(), part.end());
  if (updates.empty()) return {};
  TRY(tables_.ingest(updates, checkpoint));
  for (Shard& shard : shards_) {
    yield_to_users();
    UpdateBuffer written;  // Destroyed outside the lock.
    const std::lock_guard lock(shard.mutex);
    std::swap(written, shard.frozen);
  }
  return {};
}

}  // namespace cellfs::store
