#pragma once

#include <atomic>
#include <boost/container_hash/hash.hpp>
#include <optional>
#include <utility>
#include <vector>

#include "base/prefetch.h"

namespace cellfs::store {

// A hash map with linear probing. Unlike in the libraries' maps, an entry's address follows from
// its key alone, so it can be prefetched without a lock or an earlier CPU cache miss
// (journal/cache-misses.md). Only `prefetch` is thread-safe. Every change invalidates pointers.
template <typename Key, typename Value, typename Hash>
class ProbingMap {
 public:
  ProbingMap() { resize(kMinSlotCount); }

  // Returns null if `key` is absent.
  Value* find(const Key& key) {
    Slot& slot = slots_[find_index(key)];
    return slot ? &slot->second : nullptr;
  }

  // `key` must be absent. Its value is value-initialized.
  Value& insert(const Key& key) {
    if (++size_ * 100 > slots_.size() * max_load_percent_) resize(slots_.size() * 2);
    return slots_[find_index(key)].emplace(key, Value()).second;
  }

  // `key` must be present.
  void erase(const Key& key) {
    const size_t mask = slots_.size() - 1;
    size_t gap = find_index(key);
    // Moves back each entry whose probe sequence crosses the gap.
    for (size_t index = (gap + 1) & mask; slots_[index]; index = (index + 1) & mask) {
      if (((index - Hash()(slots_[index]->first)) & mask) < ((index - gap) & mask)) continue;
      slots_[gap] = std::move(slots_[index]);
      gap = index;
    }
    slots_[gap].reset();
    --size_;
  }

  // During a resize the address may be wrong, which is harmless.
  void prefetch(const Key& key) const {
    prefetch_memory(slots_address_ + (Hash()(key) & index_mask_) * sizeof(Slot), 2 * sizeof(Slot));
  }

 private:
  using Slot = std::optional<std::pair<Key, Value>>;
  // In ordinary pages. The fault of a huge page would hold the caller's lock for up to 7 ms.
  using Slots = std::vector<Slot>;

  static constexpr size_t kMinSlotCount = 4;

  // The slot of `key`, or the empty one at which its probe sequence ends.
  size_t find_index(const Key& key) const {
    const size_t mask = slots_.size() - 1;
    size_t index = Hash()(key) & mask;
    while (slots_[index] && slots_[index]->first != key) index = (index + 1) & mask;
    return index;
  }

  void resize(size_t slot_count) {
    for (Slot& slot : std::exchange(slots_, Slots(slot_count))) {
      if (slot) slots_[find_index(slot->first)].swap(slot);
    }
    slots_address_ = reinterpret_cast<uintptr_t>(slots_.data());
    index_mask_ = slot_count - 1;
  }

  Slots slots_;  // Their count is a power of two.
  std::atomic<uintptr_t> slots_address_ = 0;
  std::atomic<size_t> index_mask_ = 0;
  // Differs among maps, because the page faults of a cache's shards must not come all at once.
  const size_t max_load_percent_ = 50 + boost::hash_value(std::pair(this, 0)) % 26;
  // Apart from the above, which every CPU keeps cached because only a resize changes them.
  alignas(kCacheLineBytes) size_t size_ = 0;
};

}  // namespace cellfs::store
