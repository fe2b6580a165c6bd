#include "store/tables/table_scanner.h"

#include "store/tables/rocksdb_support.h"

namespace cellfs::store {

Result<std::vector<KeyValue>> TableScanner::scan(rocksdb::DB& database, const KeyRange& range,
                                                 size_t max_count) {
  const std::thread::id thread = std::this_thread::get_id();
  std::unique_lock lock(mutex_);
  const uint64_t discard_count = discard_count_;
  Iterators::node_type node = idle_iterators_.extract(idle_iterators_.try_emplace(thread).first);
  lock.unlock();

  auto& [upper_bound, iterator] = node.mapped();
  upper_bound = range.end;
  if (!iterator) {
    rocksdb::ReadOptions options;
    options.iterate_upper_bound = &upper_bound;
    iterator.reset(database.NewIterator(options));
  }
  std::vector<KeyValue> entries;
  for (iterator->Seek(range.begin); iterator->Valid(); iterator->Next()) {
    entries.push_back({iterator->key().ToString(), iterator->value().ToString()});
    if (entries.size() == max_count) break;
  }
  TRY(to_result(iterator->status()));

  lock.lock();
  if (discard_count == discard_count_) idle_iterators_.insert(std::move(node));
  lock.unlock();
  return entries;
}

void TableScanner::discard_iterators() {
  Iterators discarded;  // Destroyed outside the lock.
  const std::lock_guard lock(mutex_);
  ++discard_count_;
  discarded.swap(idle_iterators_);
}

}  // namespace cellfs::store
