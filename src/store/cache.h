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
    if (entry == nullptr) return std::nullopt;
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
      shard.enqueue_entry(key, *entry);
      shard.add_charge(entry_charge_);
    }
    std::swap(entry->value, value);  // The old value is destroyed outside the lock.
    shard.add_charge(charge - std::exchange(entry->charge, charge));
    evict_excess(shard);
  }

  void erase(const Key& key) {
    Value value{};
    Shard& shard = get_shard(key);
    const std::lock_guard lock(shard.mutex);
    Entry* const entry = shard.entries.find(key);
    if (entry == nullptr) return;
    std::swap(entry->value, value);
    shard.erase_entry(key, *entry);
  }

  void set_capacity(size_t capacity) {
    shard_capacity_ = capacity / kShardCount;
    for (Shard& shard : shards_) {
      const std::lock_guard lock(shard.mutex);
      evict_excess(shard);
    }
  }

  // These take no lock.
  bool is_half_empty(const Key& key) { return get_shard(key).charge < shard_capacity_ / 2; }
  size_t get_charge() const {
    size_t charge = 0;
    for (const Shard& shard : shards_) charge += shard.charge;
    return charge;
  }

 private:
  struct Entry {
    Value value{};
    uint32_t charge = 0;
    // Modulo 2^16. Tells the entry from an erased one of the same key; a false match only evicts
    // it.
    uint16_t queue_position = 0;
    bool is_referenced = false;
  };

  struct HashWithinShard {
    size_t operator()(const Key& key) const { return boost::hash<Key>()(key) / kShardCount; }
  };

  struct Shard {
    // `change` counts modulo 2^64.
    void add_charge(size_t change) { charge.store(charge + change, std::memory_order_relaxed); }

    void enqueue_entry(const Key& key, Entry& entry) {
      entry.queue_position = front_position + queue.size();
      queue.push_back(key);
    }

    void erase_entry(const Key& key, const Entry& entry) {
      add_charge(-size_t{entry.charge});
      entries.erase(key);
    }

    std::mutex mutex;
    std::atomic<size_t> charge = 0;
    uint16_t front_position = 0;
    // Has every key of `entries`. An erased key stays, and is charged, until it reaches the front.
    std::deque<Key> queue;
    ProbingMap<Key, Entry, HashWithinShard> entries;
  };

  void evict_excess(Shard& shard) {
    while (shard.charge > shard_capacity_) {
      const Key key = shard.queue.front();
      shard.queue.pop_front();
      const uint16_t position = shard.front_position++;
      Entry* const entry = shard.entries.find(key);
      const bool is_current = entry != nullptr && entry->queue_position == position;
      if (is_current && std::exchange(entry->is_referenced, false)) {
        shard.enqueue_entry(key, *entry);
        continue;
      }
      shard.add_charge(-entry_charge_);
      if (is_current) shard.erase_entry(key, *entry);
    }
  }

  Shard& get_shard(const Key& key) { return shards_[boost::hash<Key>()(key) % kShardCount]; }

  std::atomic<size_t> shard_capacity_;
  size_t entry_charge_;
  std::array<Shard, kShardCount> shards_;
};

}  // namespace cellfs::store
