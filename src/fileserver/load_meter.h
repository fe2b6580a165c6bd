#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>

#include "base/ids.h"
#include "base/limits.h"

namespace cellfs::fileserver {

// Estimates the cost of file calls by volume, in the unit of placement.proto. It samples the cost
// at random intervals, so a small call usually changes only a thread-local counter. Thread-safe.
class LoadMeter {
 public:
  // The bytes that a server sends in the CPU time of a call.
  static constexpr size_t kReadCost = 4 * kKiB;
  static constexpr size_t kMutationCost = 16 * kKiB;

  struct Key {
    auto operator<=>(const Key&) const = default;

    VolumeId volume{};
    bool is_release = false;
  };
  using Costs = std::map<Key, uint64_t>;

  void record_call(Key key, size_t cost);
  // Returns the costs since the previous call.
  Costs take_costs();

 private:
  std::mutex mutex_;
  Costs costs_;
};

}  // namespace cellfs::fileserver
