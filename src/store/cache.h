#pragma once

#include <array>
#include <atomic>
#include <boost/align/aligned_allocator.hpp>
#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <mutex>
#include <optional>

#include "base/prefetch.h"

namespace cellfs::store {

// A thread-safe map that keeps the sum of its charges within a capacity, by second-chance eviction.
template <typename Key, typename Value, size_t kShardCount = 256>
class Cache {
 public:
  // `entry_charge` is added to the charge of each value.
  Cache(size_t capacity, size_t entry_charge)
      : shard_capacity_(capacity / kShardCount), entry_charge_(entry_charge) {}

  std::optional<Value> find(const Key& key) {
    Shard& shard = get_shard(key);
    const std::lock_guard lock(shard.mutex);
    const auto entry = shard.entries.find(key);
    if (entry == shard.entries.end() || !entry->second.has_value) return std::nullopt;
    // A needless store would take the cache line from other CPUs.
    if (!entry->second.is_referenced) entry->second.is_referenced = true;
    return entry->second.value;
  }

  // Lets a later `find` overlap its first CPU cache miss with the caller's.
  void prefetch(const Key& key) { prefetch_memory(&get_shard(key), 2 * kCacheLineBytes); }

  // Replaces an existing value.
  void insert(const Key& key, Value value, size_t charge) {
    Shard& shard = get_shard(key);
    const std::lock_guard lock(shard.mutex);
    const auto [entry, is_new] = shard.entries.try_emplace(key);
    if (is_new) shard.queue.push_back(key);
    std::swap(entry->second.value, value);  // The old value is destroyed outside the lock.
    entry->second.has_value = true;
    shard.set_charge(entry->second, charge + entry_charge_);
    while (shard.charge > shard_capacity_) shard.evict_oldest();
  }

  void erase(const Key& key) {
    Value value{};
    Shard& shard = get_shard(key);
    const std::lock_guard lock(shard.mutex);
    const auto entry = shard.entries.find(key);
    if (entry == shard.entries.end()) return;
    std::swap(entry->second.value, value);
    entry->second.has_value = entry->second.is_referenced = false;
    shard.set_charge(entry->second, entry_charge_);  // The entry stays until the queue reaches it.
  }

  void set_capacity(size_t capacity) {
    shard_capacity_ = capacity / kShardCount;
    for (Shard& shard : shards_) {
      const std::lock_guard lock(shard.mutex);
      while (shard.charge > shard_capacity_) shard.evict_oldest();
    }
  }

  // Takes no lock.
  size_t get_charge() const {
    size_t charge = 0;
    for (const Shard& shard : shards_) charge += shard.charge;
    return charge;
  }

 private:
  struct Entry {
    Value value{};
    uint32_t charge = 0;
    bool has_value = false;
    bool is_referenced = false;
  };

  struct alignas(64) Shard {
    void set_charge(Entry& entry, size_t entry_charge) {
      charge.store(charge + entry_charge - entry.charge, std::memory_order_relaxed);
      entry.charge = entry_charge;
    }

    void evict_oldest() {
      const auto entry = entries.find(queue.front());
      queue.pop_front();
      if (std::exchange(entry->second.is_referenced, false)) {
        queue.push_back(entry->first);
      } else {
        set_charge(entry->second, 0);
        entries.erase(entry);
      }
    }

    std::mutex mutex;
    // Over-aligned to get huge pages: see heap/heap.cc.
    boost::unordered_flat_map<
        Key, Entry, boost::hash<Key>, std::equal_to<Key>,
        boost::alignment::aligned_allocator<std::pair<const Key, Entry>, kCacheLineBytes>>
        entries;
    std::deque<Key> queue;  // Every key of `entries`, once.
    std::atomic<size_t> charge = 0;
  };

  Shard& get_shard(const Key& key) { return shards_[boost::hash<Key>()(key) % kShardCount]; }

  std::atomic<size_t> shard_capacity_;
  size_t entry_charge_;
  std::array<Shard, kShardCount> shards_;
};

}  // namespace cellfs::store
