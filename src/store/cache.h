#pragma once

#include <array>
#include <atomic>
#include <boost/container_hash/hash.hpp>
#include <deque>
#include <mutex>
#include <optional>

#include "store/probing_map.h"

namespace cellfs::store {

// A thread-safe map that keeps the sum of its charges within a capacity, by second-chance eviction.
template <typename Key, typename Value, size_t kShardCount = 256>
class Cache {
 public:
  // `entry_charge` is added to the charge of each value.
  Cache(size_t capacity, size_t entry_charge)
      : shard_capacity_(capacity / kShardCount), entry_charge_(entry_charge) {}

  std::optional<Value> find(const Key& key) {
    return find(key, [](const Value&) {});
  }

  // Calls prefetch_value(const Value&) before it copies the value.
  std::optional<Value> find(const Key& key, auto prefetch_value) {
    Shard& shard = get_shard(key);
    const std::lock_guard lock(shard.mutex);
    Entry* const entry = shard.entries.find(key);
    if (entry == nullptr || !entry->has_value) return std::nullopt;
    prefetch_value(entry->value);
    // A needless store would take the cache line from other CPUs.
    if (!entry->is_referenced) entry->is_referenced = true;
    return entry->value;
  }

  // Lets the CPU cache misses of a later use of `key` overlap with the caller's. Takes no lock.
  void prefetch(const Key& key) {
    const Shard& shard = get_shard(key);
    prefetch_for_write(&shard.mutex);
    shard.entries.prefetch(key);
  }

  // Replaces an existing value.
  void insert(const Key& key, Value value, size_t charge) {
    Shard& shard = get_shard(key);
    const std::lock_guard lock(shard.mutex);
    Entry* entry = shard.entries.find(key);
    if (entry == nullptr) {
      entry = &shard.entries.insert(key);
      shard.queue.push_back(key);
    }
    std::swap(entry->value, value);  // The old value is destroyed outside the lock.
    entry->has_value = true;
    shard.set_charge(*entry, charge + entry_charge_);
    while (shard.charge > shard_capacity_) shard.evict_oldest();
  }

  void erase(const Key& key) {
    Value value{};
    Shard& shard = get_shard(key);
    const std::lock_guard lock(shard.mutex);
    Entry* const entry = shard.entries.find(key);
    if (entry == nullptr) return;
    std::swap(entry->value, value);
    entry->has_value = entry->is_referenced = false;
    shard.set_charge(*entry, entry_charge_);  // The entry stays until the queue reaches it.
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

  struct HashWithinShard {
    size_t operator()(const Key& key) const { return boost::hash<Key>()(key) / kShardCount; }
  };

  struct Shard {
    void set_charge(Entry& entry, size_t entry_charge) {
      charge.store(charge + entry_charge - entry.charge, std::memory_order_relaxed);
      entry.charge = entry_charge;
    }

    void evict_oldest() {
      const Key key = queue.front();
      queue.pop_front();
      Entry& entry = *entries.find(key);
      if (std::exchange(entry.is_referenced, false)) {
        queue.push_back(key);
      } else {
        set_charge(entry, 0);
        entries.erase(key);
      }
    }

    std::mutex mutex;
    std::atomic<size_t> charge = 0;
    std::deque<Key> queue;  // Every key of `entries`, once.
    ProbingMap<Key, Entry, HashWithinShard> entries;
  };

  Shard& get_shard(const Key& key) { return shards_[boost::hash<Key>()(key) % kShardCount]; }

  std::atomic<size_t> shard_capacity_;
  size_t entry_charge_;
  std::array<Shard, kShardCount> shards_;
};

}  // namespace cellfs::store
