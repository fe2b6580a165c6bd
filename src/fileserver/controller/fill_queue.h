// Bounds the fills that one primary's server runs at once, and starts the busiest volumes first.
// No I/O.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "base/ids.h"

namespace cellfs::fileserver {

// Each has its own permits, so that no fill waits for hours behind less urgent ones.
enum class FillClass {
  kShort,    // Catch-ups and small volumes. They mostly wait for syncs, which they share.
  kRebuild,  // Of a large volume that has one current copy.
  kNext,     // Of a large volume whose standby is in sync.
};

class FillQueue {
 public:
  // `on_grant` may run inside the other methods, and must not call them.
  explicit FillQueue(std::function<void(VolumeId)> on_grant) : on_grant_(std::move(on_grant)) {}

  void request_permit(VolumeId id, FillClass fill_class, const std::string& server, double load);
  // Also withdraws a request that waits.
  void release_permit(VolumeId id);
  bool has_permit(VolumeId id) const;

 private:
  struct Target {
    size_t granted_count = 0;
    std::set<std::pair<double, VolumeId>, std::greater<>> waiting;  // By load.
  };

  struct Pool {
    size_t free_count = 0;
    size_t max_count_per_target = 0;             // Otherwise the slowest target collects them all.
    std::map<std::string, Target> targets = {};  // By server. Never removed.
  };

  struct Request {
    Pool& pool;
    Target& target;
    double load = 0;
    bool is_granted = false;
  };

  static Target* find_next_target(Pool& pool);
  void grant_permits(Pool& pool);

  const std::function<void(VolumeId)> on_grant_;
  // By FillClass. Each fill can have a dump open, so their sum leaves backups some of the 256.
  std::array<Pool, 3> pools_{Pool{.free_count = 192, .max_count_per_target = 64},
                             Pool{.free_count = 24, .max_count_per_target = 24},
                             Pool{.free_count = 8, .max_count_per_target = 8}};
  std::map<VolumeId, Request> requests_;
};

}  // namespace cellfs::fileserver
