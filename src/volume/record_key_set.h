#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <optional>
#include <span>

#include "volume/keys.h"

namespace cellfs::volume {

// A superset of the keys of a volume's durable records, while they are few. Every removal looks up
// records that rarely exist, and would otherwise read the tables. Not thread-safe.
class RecordKeySet {
 public:
  static constexpr size_t kMaxKeyCount = 1024;

  explicit RecordKeySet(bool is_known_empty) : is_complete_(is_known_empty) {}

  bool is_complete() const { return is_complete_; }
  bool may_contain(NodeKey key) const { return !is_complete_ || keys_.contains(key); }

  // Call it for every change of a record, in commit order.
  void apply_change(NodeKey key, bool exists) {
    if (exists) {
      keys_.insert(key);
      discard_if_full();
    } else {
      keys_.erase(key);
    }
  }

  // Call it for each lookup that reads the tables. Returns a token if the caller should scan the
  // records, until their end or beyond kMaxKeyCount, and then call finish_scan.
  std::optional<uint64_t> start_scan() {
    if (is_complete_ || lookup_count_++ < next_scan_lookup_count_) return std::nullopt;
    // A scan also passes the tombstones of all records that were removed lately.
    next_scan_lookup_count_ += std::clamp(lookup_count_ - 1, kMaxKeyCount, 64 * kMaxKeyCount);
    return discard_count_;
  }

  void finish_scan(uint64_t token, std::span<const NodeKey> keys) {
    if (token != discard_count_) return;
    keys_.insert(keys.begin(), keys.end());
    is_complete_ = true;
    discard_if_full();
  }

 private:
  using Keys = boost::unordered_flat_set<NodeKey>;

  void discard_if_full() {
    if (keys_.size() <= kMaxKeyCount) return;
    keys_ = Keys();
    is_complete_ = false;
    ++discard_count_;
  }

  bool is_complete_;
  Keys keys_;
  uint64_t lookup_count_ = 0;
  uint64_t next_scan_lookup_count_ = 0;
  uint64_t discard_count_ = 0;
};

}  // namespace cellfs::volume
