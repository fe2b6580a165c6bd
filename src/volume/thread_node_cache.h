#pragma once

#include <vector>

#include "volume/partition_context.h"

namespace cellfs::volume {

// One thread's most used nodes, in front of the shared cache. A hit writes no memory that another
// thread uses, not even a reference count, so all cores can read one directory at once.
class ThreadNodeCache {
 public:
  struct Key {
    uint64_t volume_serial = 0;  // Unique within the process.
    NodeKey node{};
    SnapshotId snapshot{};
    uint64_t stamp = 0;  // Read before the node. It changes whenever the node may have changed.

    bool operator==(const Key&) const = default;
  };

  void prefetch_node(const Key& key) { prefetch_object(&get_slot(key)); }  // Ignores key.stamp.

  // Returns null after a miss.
  NodePtr find_node(const Key& key) {
    Slot& slot = get_slot(key);
    if (slot.key != key || slot.remaining_hit_count == 0) return nullptr;
    --slot.remaining_hit_count;
    return slot.node;
  }

  // Keeps `node` only at its second miss in a row, so that cold nodes cost no allocation.
  void offer_node(const Key& key, const NodePtr& node) {
    Slot& slot = get_slot(key);
    slot = slot.key == key && estimate_memory(*node) <= kMaxNodeBytes
               ? Slot{key, NodePtr(std::make_shared<NodePtr>(node), node.get()), kMaxHitCount}
               : Slot{.key = key};
  }

 private:
  static constexpr size_t kMaxNodeBytes = 16 * kKiB;
  static constexpr size_t kSlotCount = 512;  // More would themselves miss the CPU's cache.
  // An occasional miss shows the shared cache that the node is still in use.
  static constexpr uint32_t kMaxHitCount = 256;

  struct alignas(64) Slot {
    Key key;
    NodePtr node;
    uint32_t remaining_hit_count = 0;
  };

  Slot& get_slot(const Key& key) {
    return slots_[boost::hash_value(std::tie(key.volume_serial, key.node, key.snapshot)) %
                  kSlotCount];
  }

  std::vector<Slot> slots_{kSlotCount};
};

}  // namespace cellfs::volume
