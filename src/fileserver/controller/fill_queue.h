// Bounds the fills that one primary's server runs at once, and starts the busiest volumes first.
// No I/O.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <set>
#include <utility>

#include "base/ids.h"

namespace cellfs::fileserver {

// Each has its own permits, so that no catch-up waits for hours behind the rebuilds of large
// volumes. Short fills mostly wait for syncs, which they share, so more of them run.
enum class FillLength { kShort, kLong };

class FillQueue {
 public:
  // `on_grant` may run inside the other methods, and must not call them.
  explicit FillQueue(std::function<void(VolumeId)> on_grant) : on_grant_(std::move(on_grant)) {}

  void request_permit(VolumeId id, FillLength length, double load);
  // Also withdraws a request that waits.
  void release_permit(VolumeId id);
  bool has_permit(VolumeId id) const;

 private:
  struct Request {
    FillLength length{};
    double load = 0;
    bool is_granted = false;
  };

  struct Pool {
    size_t free_count = 0;
    std::set<std::pair<double, VolumeId>, std::greater<>> waiting = {};  // By load.
  };

  void grant_permits(Pool& pool);

  const std::function<void(VolumeId)> on_grant_;
  std::array<Pool, 2> pools_{Pool{.free_count = 64}, Pool{.free_count = 24}};  // By FillLength.
  std::map<VolumeId, Request> requests_;
};

}  // namespace cellfs::fileserver
