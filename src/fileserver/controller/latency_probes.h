// Measures how fast this server's disks and its links to other file servers are, for the planner to
// compare. Each figure is the minimum of the last samples: load delays most probes, but only slow
// hardware delays all of them. Used only on the manager's loop.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <string>

#include "fileserver/volumes/context.h"
#include "proto/placement.pb.h"

namespace cellfs::fileserver {

class LatencyWindow {
 public:
  void add_sample(Duration latency) { samples_[sample_count_++ % samples_.size()] = latency; }
  // Zero until the window is full.
  Duration get_minimum() const { return std::ranges::min(samples_); }
  Duration get_last() const { return samples_[(sample_count_ - 1) % samples_.size()]; }

 private:
  std::array<Duration, 8> samples_{};
  size_t sample_count_ = 0;
};

// A write waits in the device behind the server's own, which keep a saturated disk busy for every
// probe. So this subtracts the time that the slowest healthy disk needs for `written_bytes`.
inline Duration discount_own_writes(Duration latency, uint64_t written_bytes) {
  constexpr uint64_t kMinBytesPerMicrosecond = 20;
  const auto busy_time = static_cast<int64_t>(written_bytes / kMinBytesPerMicrosecond) * 1us;
  return std::max<Duration>(latency - busy_time, 1us);
}

class LatencyProbes {
 public:
  explicit LatencyProbes(Context& context) : context_(context) {}

  // Call it periodically. At most one probe of each disk and peer runs at a time.
  void start_probes();
  Duration get_write_latency(const ServedPartition& partition) const;
  void add_peers(pb::ReportLoad::Request& report) const;

 private:
  struct Probe {
    LatencyWindow window;
    bool is_running = false;
    uint64_t position = 0;  // Of a disk, at its last probe.
  };

  Task<> probe_disk(const ServedPartition& partition, Probe& probe);
  Task<> probe_peer(std::string server, Probe& probe);

  Context& context_;
  std::map<const ServedPartition*, Probe> disks_;
  std::map<std::string, Probe> peers_;
};

}  // namespace cellfs::fileserver
